//! What clients are promised.
//!
//! An operation begins when its first attempt reaches a node, and ends when an answer leaves one.
//! No real client could see a narrower interval, so none could catch more.

use super::{
    account::{self, Account},
    expiry::Expiry,
    reference,
};
use bytes::Bytes;
use prost::Message;
use quillmark_ledger::{Batch, MemoryData};
use quillmark_model::{Applied, GroupId};
use quillmark_proto::{Op, Reply, Request, refusal::Reason, reply::Outcome};
use std::collections::{BTreeMap, BTreeSet};

/// What any write may move to history.
const FREELY_REPLACED: usize = 512;

pub(crate) type OperationId = usize;
pub(crate) type AttemptId = usize;

/// A write, or without `deposit` a read.
#[derive(Clone, Copy)]
pub(crate) struct Operation {
    pub(crate) group: GroupId,
    pub(crate) deposit: Option<Deposit>,
    pub(crate) deadline: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Deposit {
    pub(crate) amount: i64,
    pub(crate) padding: usize,
    pub(crate) has_id: bool,
}

#[derive(Default)]
pub(crate) struct History {
    /// Whether every other read is a scan, which sees keys that should not be there.
    pub(crate) has_scans: bool,
    /// Whether payments share the groups. Deposits then only show that a group serves, and the books judge the rest.
    pub(crate) has_only_probes: bool,
    operations: Vec<Record>,
    attempts: Vec<Attempt>,
    groups: BTreeMap<GroupId, Group>,
    repeats: u64,
}

struct Record {
    operation: Operation,
    /// The newest version that anyone had been told of when it began.
    floor: Option<u64>,
    /// What came of the one time that it ran.
    outcome: Option<Reply>,
    complete: bool,
    /// The id that its group issued for it, if it was begun in place of another.
    fresh_id: Option<Bytes>,
    successor: Option<OperationId>,
}

#[derive(Default)]
struct Attempt {
    operation: OperationId,
    /// With this allowance.
    proposed: Option<u32>,
    fate: Option<Fate>,
    /// The last index at which it had too small an allowance, and so no effect.
    void_through: u64,
    /// It was told that it had no effect and never would.
    refused: bool,
}

/// What the log makes of an attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Ran,
    Repeated,
    TooLate,
}

#[derive(Default)]
struct Group {
    account: Account,
    /// The account's version as of each entry that holds requests.
    versions: BTreeMap<u64, u64>,
    newest_told: u64,
    /// The outcomes that must still be remembered, by deadline.
    remembered: BTreeSet<(u64, OperationId)>,
    /// The latest deadline among those that may be forgotten.
    latest_forgotten: u64,
    expiry: Expiry,
}

impl History {
    pub(crate) fn begin(&mut self, operation: Operation) -> OperationId {
        let (floor, outcome, complete, fresh_id, successor) = Default::default();
        self.operations.push(Record { operation, floor, outcome, complete, fresh_id, successor });
        self.operations.len() - 1
    }

    /// Begins the same write again under `fresh_id`, unless that has been done.
    pub(crate) fn renew(&mut self, id: OperationId, fresh_id: Bytes) -> Option<OperationId> {
        if self.operations[id].successor.is_some() {
            return None;
        }
        let successor = self.begin(self.operation(id));
        self.operations[successor].fresh_id = Some(fresh_id);
        Some(*self.operations[id].successor.insert(successor))
    }

    /// The last that was begun in its place, or else itself.
    #[cfg(test)]
    pub(crate) fn latest(&self, id: OperationId) -> OperationId {
        self.operations[id].successor.map_or(id, |next| self.latest(next))
    }

    /// The group has had this deposit before its log begins.
    pub(super) fn begin_with(&mut self, group: GroupId, amount: i64, state_hash: Bytes) {
        let state = self.groups.entry(group).or_default();
        state.newest_told = state.account.deposit(amount, state_hash).version;
        state.versions.insert(0, state.newest_told);
    }

    pub(crate) fn operation(&self, id: OperationId) -> Operation {
        self.operations[id].operation
    }

    pub(crate) fn operation_of(&self, attempt: AttemptId) -> OperationId {
        self.attempts[attempt].operation
    }

    pub(crate) fn is_complete(&self, id: OperationId) -> bool {
        self.operations[id].complete
    }

    fn is_scan(&self, read: OperationId) -> bool {
        self.has_scans && read % 2 == 1
    }

    pub(super) fn repeats(&self) -> u64 {
        self.repeats
    }

    /// One more copy of an operation's request reaches a node.
    pub(crate) fn attempt(&mut self, id: OperationId) -> (AttemptId, Request) {
        let Operation { group, deposit, deadline } = self.operation(id);
        self.operations[id].floor.get_or_insert(self.groups.entry(group).or_default().newest_told);
        let attempt = self.attempts.len();
        self.attempts.push(Attempt { operation: id, ..Attempt::default() });
        let read_ops = if self.is_scan(id) { account::scan_ops } else { account::read_ops };
        let ops = deposit.map_or_else(read_ops, |deposit| {
            account::deposit_ops(deposit.amount, state_hash(id, deposit))
        });
        let mut request = Request { deadline_unix_micros: deadline, ..request(ops, attempt) };
        if deposit.is_some_and(|deposit| deposit.has_id) {
            let own = || Bytes::copy_from_slice(&(id as u128).to_be_bytes());
            request.request_id = self.operations[id].fresh_id.clone().unwrap_or_else(own);
        }
        (attempt, request)
    }

    pub(super) fn proposed(&mut self, batch: &Batch, leaders_clock: u64) {
        let writes = batch.requests.iter().zip(batch.allowances());
        for (request, &allowance) in writes.filter(|it| it.0.account == account::NAME) {
            let id = attempt_in(request);
            assert!(
                request.deadline_unix_micros > leaders_clock,
                "attempt {id} was proposed after its deadline"
            );
            // One that had no effect is given more. If it had any, the second fails once it is committed.
            let earlier = self.attempts[id].proposed.replace(allowance);
            assert!(earlier < Some(allowance), "attempt {id} was proposed twice");
        }
    }

    pub(super) fn committed(&mut self, group: GroupId, index: u64, batch: &Batch) {
        if self.has_only_probes {
            return;
        }
        let state = self.groups.entry(group).or_default();
        while let Some(&(deadline, _)) = state.remembered.first()
            && deadline < batch.unix_micros
        {
            state.remembered.pop_first();
            state.latest_forgotten = state.latest_forgotten.max(deadline);
        }
        let refusals = state.expiry.refusals(batch);
        for ((request, &allowance), refused) in
            batch.requests.iter().zip(batch.allowances()).zip(refusals)
        {
            let id = attempt_in(request);
            let attempt = &mut self.attempts[id];
            assert!(
                attempt.proposed.is_some() && attempt.fate.is_none(),
                "attempt {id} came from nowhere"
            );
            let (record, room) = (
                &mut self.operations[attempt.operation],
                request.encoded_len() + allowance as usize,
            );
            attempt.fate = state.run(attempt.operation, record, refused, room);
            // A replay meets again what came before the refusal.
            let is_replayed = attempt.fate.is_none() && index <= attempt.void_through;
            assert!(
                !attempt.refused || is_replayed,
                "attempt {id} was refused, and then committed"
            );
            if attempt.fate.is_none() {
                attempt.void_through = attempt.void_through.max(index);
            }
            self.repeats += u64::from(attempt.fate == Some(Fate::Repeated));
        }
        state.versions.insert(index, state.account.version());
    }

    /// Takes back all that `group` has committed, but for the batches that are `kept`.
    pub(super) fn replay(&mut self, group: GroupId, kept: impl Iterator<Item = (u64, Batch)>) {
        let (told, repeats) = (self.groups.remove(&group).map(|it| it.newest_told), self.repeats);
        for attempt in &mut self.attempts {
            let record = &mut self.operations[attempt.operation];
            if record.operation.group == group {
                attempt.refused &= attempt.fate != Some(Fate::TooLate);
                (attempt.fate, record.outcome) = (None, None);
            }
        }
        kept.for_each(|(index, batch)| self.committed(group, index, &batch));
        let state = self.groups.entry(group).or_default();
        (state.newest_told, self.repeats) =
            (told.unwrap_or(0).min(state.account.version()), repeats);
        for record in self.operations.iter_mut().filter(|it| it.operation.group == group) {
            record.floor = record.floor.map(|floor| floor.min(state.newest_told));
        }
    }

    pub(crate) fn answered(&mut self, id: AttemptId, reply: &Reply) {
        let is_scan = self.is_scan(self.operation_of(id));
        let attempt = &mut self.attempts[id];
        if let Some(refusal) = reply.refusal() {
            attempt.refused = refusal.reason() != Reason::OutcomeUnknown;
            let has_effect = attempt.fate.is_some_and(|fate| fate != Fate::TooLate);
            return assert!(!(attempt.refused && has_effect), "attempt {id} ran, but was refused");
        }
        let record = &mut self.operations[attempt.operation];
        if self.has_only_probes {
            return record.complete = true;
        }
        let state = self.groups.entry(record.operation.group).or_default();
        let writes = record.operation.deposit.is_some();
        let expected = match attempt.fate {
            _ if !writes && is_scan => state.account.scan(reply.version),
            _ if !writes => state.account.read(reply.version),
            Some(Fate::Ran | Fate::Repeated) => record.outcome.clone(),
            Some(Fate::TooLate) | None => None,
        };
        assert!(
            expected == Some(Reply { time: 0, ..reply.clone() }),
            "attempt {id} got a wrong answer: {reply:?}, not {expected:?}"
        );
        let advances = writes && matches!(reply.outcome, Some(Outcome::Done(_)));
        let floor = record.floor.expect("it was attempted");
        assert!(
            reply.version >= floor + u64::from(advances),
            "attempt {id} is not linearizable: it saw version {}, though {floor} was already told",
            reply.version
        );
        state.newest_told = state.newest_told.max(reply.version);
        record.complete = true;
    }

    /// Checks that a copy holds what the log up to its position should have left.
    pub(super) fn check_copy(&mut self, group: GroupId, applied: &Applied, data: &MemoryData) {
        if self.has_only_probes {
            return;
        }
        let (state, index) = (self.groups.entry(group).or_default(), applied.position.index);
        let version = state.versions.range(..=index).next_back().map_or(0, |(_, &it)| it);
        let found = reference::read(group, data, &request(account::read_ops(), 0));
        let found = Reply { time: 0, ..found };
        assert!(
            state.account.read(version) == Some(Reply { time: 0, ..found.clone() }),
            "group {group} has wrong contents at {index}: version {}, where {version} is due",
            found.version
        );
    }
}

impl Group {
    /// `None` if the state hash that it would move to history needs more `room`.
    fn run(
        &mut self,
        id: OperationId,
        record: &mut Record,
        refused: bool,
        room: usize,
    ) -> Option<Fate> {
        let Operation { deposit, deadline, .. } = record.operation;
        let deposit = deposit.expect("only writes enter the log");
        if refused {
            let may_be = deposit.has_id && deadline <= self.latest_forgotten;
            assert!(may_be, "operation {id} was refused while its outcome had to be known");
            return Some(Fate::TooLate);
        }
        if record.outcome.is_some() {
            assert!(deposit.has_id, "operation {id} ran twice");
            return Some(Fate::Repeated);
        }
        if self.account.replaced_by(deposit.amount) > FREELY_REPLACED + room {
            return None;
        }
        record.outcome = Some(self.account.deposit(deposit.amount, state_hash(id, deposit)));
        self.remembered.extend(deposit.has_id.then_some((deadline, id)));
        Some(Fate::Ran)
    }
}

fn state_hash(id: OperationId, deposit: Deposit) -> Bytes {
    [&id.to_be_bytes()[..], &vec![0; deposit.padding]].concat().into()
}

/// The tag tells the copies of a request apart in the log, and changes no outcome.
pub(super) fn request(ops: [Op; 2], attempt: AttemptId) -> Request {
    let (tag, account) = (attempt as u64, account::NAME.into());
    Request { tag, account, ops: ops.into(), ..Request::default() }
}

fn attempt_in(request: &Request) -> AttemptId {
    request.tag as AttemptId
}
