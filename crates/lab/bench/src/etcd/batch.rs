//! Several requests as one of etcd's transactions.
//!
//! etcd cannot add. But every posting adds 1, and etcd counts the writes to each key. So the
//! balance key is overwritten and its version is the balance: one round trip, and no conflicts.

use super::api::{Key, KeyValue, Put, RequestOp, Txn, TxnResponse, VersionIs};
use crate::{answer::Answer, ledger::BALANCE};
use bytes::Bytes;
use quillmark_proto::{OpResult, Request, op::Kind};
use std::collections::{HashSet, VecDeque};

/// What etcd allows a transaction by default.
const MAX_OPERATIONS: usize = 128;

/// Requests, each with its caller. etcd writes no key twice at once, so their accounts differ.
pub(super) struct Batch<Caller>(Vec<(Request, Caller)>);

impl<Caller> Batch<Caller> {
    /// Takes the oldest requests that can go together, and leaves the others in their order.
    pub(super) fn take(waiting: &mut VecDeque<(Request, Caller)>) -> Option<Batch<Caller>> {
        let (mut taken, mut passed_over) = (Vec::new(), Vec::new());
        let (mut accounts, mut operations) = (HashSet::new(), 0);
        while let Some(next) =
            waiting.pop_front_if(|it| operations == 0 || operations + size(&it.0) <= MAX_OPERATIONS)
        {
            if accounts.insert(next.0.account.clone()) {
                operations += size(&next.0);
                taken.push(next);
            } else {
                passed_over.push(next);
            }
        }
        passed_over.into_iter().rev().for_each(|it| waiting.push_front(it));
        (!taken.is_empty()).then_some(Batch(taken))
    }

    /// The latest of its deadlines.
    pub(super) fn deadline_unix_micros(&self) -> u64 {
        self.0.iter().map(|(request, _)| request.deadline_unix_micros).max().unwrap_or(0)
    }

    pub(super) fn transaction(&self) -> Txn {
        let mut txn = Txn::default();
        self.0.iter().for_each(|(request, _)| add_to(&mut txn, request));
        txn
    }

    pub(super) fn answers(self, response: TxnResponse) -> impl Iterator<Item = (Caller, Answer)> {
        let mut found = response.responses.into_iter().map(|op| op.get.or(op.put)?.pair);
        self.0.into_iter().map(move |(request, caller)| {
            if !response.succeeded {
                return (caller, Answer::Unexpected("a new entry already existed".into()));
            }
            let result = |kind: &Kind| {
                let pair = if let Kind::Expect(_) = kind { None } else { found.next().flatten() };
                OpResult { value: value_of(kind, pair), ..OpResult::default() }
            };
            (caller, Answer::Done { results: kinds(&request).map(result).collect(), version: None })
        })
    }

    pub(super) fn callers(self) -> impl Iterator<Item = Caller> {
        self.0.into_iter().map(|(_, caller)| caller)
    }
}

fn kinds(request: &Request) -> impl Iterator<Item = &Kind> {
    request.ops.iter().filter_map(|op| op.kind.as_ref())
}

/// Comparisons are counted apart, and are fewer.
fn size(request: &Request) -> usize {
    kinds(request).filter(|kind| !matches!(kind, Kind::Expect(_))).count()
}

fn add_to(txn: &mut Txn, request: &Request) {
    let full = |key: &Bytes| Bytes::from([&request.account, &b"/"[..], key].concat());
    let put = |key, value, return_previous| RequestOp {
        put: Some(Put { key: full(key), value, return_previous }),
        ..RequestOp::default()
    };
    for kind in kinds(request) {
        let none = RequestOp::default();
        txn.success.push(match kind {
            Kind::Expect(expect) => {
                txn.compare.push(VersionIs { key: full(&expect.key), version: Some(0) });
                continue;
            }
            Kind::Put(entry) => put(&entry.key, entry.value.clone(), false),
            Kind::Add(add) => put(&add.key, Bytes::new(), true),
            Kind::Get(get) => RequestOp { get: Some(Key { key: full(&get.key) }), ..none },
            Kind::Delete(old) => RequestOp { delete: Some(Key { key: full(&old.key) }), ..none },
            _ => unreachable!("scenarios that scan are not run against etcd"),
        });
    }
}

/// An operation's result, from the pair that it read or replaced.
fn value_of(kind: &Kind, pair: Option<KeyValue>) -> Option<Bytes> {
    let writes = pair.as_ref().map_or(0, |pair| pair.version as u64);
    let balance = match kind {
        Kind::Add(_) => writes + 1,
        Kind::Get(get) if get.key == BALANCE => writes,
        _ => return pair.map(|pair| pair.value),
    };
    Some(balance.to_string().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::Op;

    fn batches(accounts: impl Iterator<Item = u8>) -> Vec<Vec<usize>> {
        let ops = vec![Op::expect_missing("k"), Op::put("k", "v"), Op::add(BALANCE, 1, None)];
        let posting = |it| Request { account: vec![it].into(), ops: ops.clone(), ..<_>::default() };
        let mut waiting = accounts.map(posting).zip(0..).collect();
        std::iter::from_fn(|| Some(Batch::take(&mut waiting)?.callers().collect())).collect()
    }

    #[test]
    fn an_account_is_in_a_transaction_only_once() {
        assert_eq!(batches([1, 1, 2, 1, 2].into_iter()), [vec![0, 2], vec![1, 4], vec![3]]);
    }

    #[test]
    fn a_transaction_stays_within_the_limit_on_operations() {
        assert_eq!(batches(0..100), [Vec::from_iter(0..64), Vec::from_iter(64..100)]);
    }
}
