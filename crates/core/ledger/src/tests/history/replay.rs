//! Statements against a replay of the writes in the order of their times.

mod cuts;
mod surveys;

use super::*;
use crate::{CutReader, Head, Scanner, weight_of};
use proptest::{collection::vec, prelude::*, sample::select};
use quillmark_proto::{Change, Cut, KeyChange};
use std::collections::BTreeMap;

const ACCOUNTS: [&str; 2] = ["shop", "bank"];
const KEYS: [&str; 4] = ["a\0z", "balance", "balance\0", "note"];

type Keys = BTreeMap<Bytes, Bytes>;

#[derive(Debug, Clone)]
enum Event {
    Write(&'static str, Vec<Op>),
    Prepare(&'static str, Vec<Op>),
    /// One of the intents, and how coarse its time is, or 0 to abort it.
    Resolve(usize, u64),
}

fn event() -> impl Strategy<Value = Event> {
    let key = || select(&KEYS[..]);
    let post = move || (key(), -3..9i64).prop_map(|(key, delta)| Op::add(key, delta, None));
    let ops = move || {
        let put = (key(), 0..9u8, select(&[1, 3, 40usize][..]))
            .prop_map(|(key, number, width)| Op::put(key, format!("{number:0width$}")));
        vec(prop_oneof![put, key().prop_map(Op::delete), post()], 1..4)
    };
    let account = || select(&ACCOUNTS[..]);
    prop_oneof![
        3 => (account(), ops()).prop_map(|(account, ops)| Event::Write(account, ops)),
        1 => (account(), ops()).prop_map(|(account, ops)| Event::Prepare(account, ops)),
        4 => (account(), post()).prop_map(|(account, op)| Event::Prepare(account, vec![op])),
        5 => (0..9usize, 0..9u64).prop_map(|(intent, grain)| Event::Resolve(intent, grain)),
    ]
}

fn statement() -> impl Strategy<Value = (&'static str, Statement)> {
    let time = || prop_oneof![1 => Just(0), 4 => 99..150u64];
    let only_key = select(&[None, None, None, Some(KEYS[0]), Some(KEYS[2]), Some(KEYS[3])][..]);
    (select(&ACCOUNTS[..]), time(), time(), 0..12u32, any::<bool>(), only_key).prop_map(
        |(account, one, other, limit, reverse, only_key)| {
            let after = if other == 0 { one } else { one.min(other) };
            let keys = KEYS.into_iter().filter(|&it| only_key.is_none_or(|only| only == it));
            (
                account,
                Statement {
                    after,
                    through: other,
                    limit,
                    reverse,
                    keys: keys.map(Bytes::from).collect(),
                    of_key: only_key.is_some(),
                    ..<_>::default()
                },
            )
        },
    )
}

/// A group, and what its clients know.
struct Run {
    group: Group,
    /// Changes without their keys, each with its operations. An intent's time is its vote.
    writes: Vec<(Change, Vec<Op>)>,
    intents: Vec<(Change, Vec<Op>)>,
    ids: u128,
}

impl Run {
    fn check_time_range(&mut self, after: u64, through: u64) {
        let (found, quiet_through) = self.group.changes(after, through.max(after)).unwrap();
        for account in ACCOUNTS {
            let due = self.replay(account).into_iter().map(|it| it.0);
            let due = due.filter(|it| after < it.time && it.time <= quiet_through);
            assert!(due.eq(found.iter().filter(|it| it.account == account).cloned()));
        }
        assert!(quiet_through >= through);
    }

    /// Changes may have expired through the first time, and plain ones through the second.
    fn check_expired(
        &mut self,
        account: &'static str,
        asked: &Statement,
        (all, plain): (u64, u64),
    ) {
        let cutoff = told(self.group.ask(account, Statement::default())).after;
        let lost =
            Vec::from_iter(self.replay(account).into_iter().filter(|it| it.0.time <= cutoff));
        assert_eq!(lost.last().map_or(0, |it| it.0.time), cutoff);
        assert!(cutoff <= if lost.iter().all(|it| it.0.memo.is_empty()) { plain } else { all });
        self.check_balance(account, asked.through.max(1), &lost);
        let reply = self.group.ask(account, asked.clone());
        if [asked.after, asked.through].iter().any(|it| (1..cutoff).contains(it)) {
            return assert_eq!(reply.refusal().unwrap().reason(), refusal::Reason::TooOld);
        }
        let asked = Statement { after: asked.after.max(cutoff), ..asked.clone() };
        assert_eq!(self.expected(account, &asked, reply.time), told(reply));
        self.check_time_range(self.group.bounds().kept_after, asked.through);
    }

    /// A past balance is refused only if a later change of it is lost. A cut of balances says the same.
    fn check_balance(&mut self, account: &'static str, time: u64, lost: &[(Change, Keys)]) {
        let is_third = self.group.header.is_third;
        let is_lost = lost.iter().any(|(it, _)| {
            it.time > time && (!is_third || it.keys.iter().any(|it| it.key == "balance"))
        });
        let asked = Statement { through: time, keys: vec!["balance".into()], ..<_>::default() };
        let reply = self.group.ask(account, asked.clone());
        let cut = Cut {
            time,
            only_key: Some("balance".into()),
            account_prefix: account.into(),
            ..Cut::default()
        };
        let mut reader = CutReader::new(Head::of(&self.group.head()).unwrap(), cut).unwrap();
        let (copy, mut in_cut, mut sum) =
            (self.group.data.contents(0, CopyId::BOOTSTRAP), Vec::new(), 0);
        let scan: Scanner<'_> = &|start, end, visit| {
            _ = copy.range(start.to_vec()..end.to_vec()).all(|(key, value)| visit(key, value));
        };
        reader.read(scan, usize::MAX, &mut |account, key, value| {
            sum = weight_of(account, key, value);
            in_cut.push(Bytes::copy_from_slice(value));
        });
        assert_eq!((reader.surplus(sum), reader.lost_balance().is_some()), (Some(0), is_lost));
        if is_lost {
            return assert_eq!(reply.refusal().unwrap().reason(), refusal::Reason::TooOld);
        }
        let mut due = self.expected(account, &asked, time).values;
        due.retain(|it| it.key == "balance");
        assert!(due.iter().map(|it| &it.value).eq(&in_cut));
        assert_eq!(told(reply).values, due);
    }

    fn apply(&mut self, events: Vec<Event>) {
        let (requests, begun): (_, Vec<_>) =
            events.into_iter().filter_map(|it| self.begin(it)).unzip();
        for (reply, begun) in self.group.apply(1, requests).into_iter().zip(begun) {
            let Some((change, ops)) = begun else { continue };
            let write = (Change { time: reply.time, ..change }, ops);
            match reply.outcome {
                Some(Outcome::Done(_)) if write.0.memo.is_empty() => self.writes.push(write),
                _ if matches!(Answer::of(&reply), Some(Answer::Vote(_))) => {
                    self.intents.push(write)
                }
                _ => {}
            }
        }
        assert_eq!(self.group.prove(), Proof::Sound);
    }

    #[allow(clippy::type_complexity)]
    fn begin(&mut self, event: Event) -> Option<(Request, Option<(Change, Vec<Op>)>)> {
        // Ids do not follow the order of votes.
        self.ids = (self.ids + 377) % 1_000;
        let change = |account: &'static str| Change {
            account: account.into(),
            accounts: 1,
            ..Change::default()
        };
        Some(match event {
            Event::Write(account, ops) => (
                Request { account: account.into(), ..request(ops.clone()) },
                Some((change(account), ops)),
            ),
            Event::Prepare(account, ops) => {
                let request_id = self.ids.to_be_bytes().to_vec().into();
                let first_account = if self.group.header.is_third { "payer" } else { "" }.into();
                let change = Change {
                    request_id,
                    accounts: 2,
                    memo: "rent".into(),
                    first_account,
                    ..change(account)
                };
                (prepare(self.ids, Leg::new(account, ops.clone())), Some((change, ops)))
            }
            Event::Resolve(intent, grain) => {
                let (change, ops) = self.intents.remove(intent.checked_rem(self.intents.len())?);
                let id = u128::from_be_bytes(change.request_id[..].try_into().unwrap());
                let (vote, time) = (change.time, change.time.checked_next_multiple_of(grain));
                self.writes.extend(time.map(|time| (Change { time, ..change }, ops)));
                (resolve(id, time.map(|time| Counted { time, vote })), None)
            }
        })
    }

    /// An account's changes, each with all its keys afterwards.
    fn replay(&mut self, account: &str) -> Vec<(Change, Keys)> {
        self.writes.sort_by_key(|it| (it.0.time, it.0.request_id.clone()));
        let (mut keys, is_third) = (Keys::new(), self.group.header.is_third);
        let run = |(change, ops): &(Change, Vec<Op>)| {
            let mut deltas = BTreeMap::new();
            for op in ops {
                let (key, delta) = (op.key().unwrap().clone(), run_op(op, &mut keys));
                deltas.entry(key).or_insert_with(Vec::new).push(delta);
            }
            let changed = |(key, deltas): (Bytes, Vec<Option<i64>>)| {
                let (sum, is_one) =
                    (deltas.iter().copied().sum::<Option<i64>>(), deltas.len() == 1);
                let (delta, delta_sum) =
                    (sum.filter(|_| is_one), sum.filter(|_| !is_one && is_third));
                KeyChange { value: keys.get(&key).cloned(), key, delta, delta_sum }
            };
            (
                Change { keys: deltas.into_iter().map(changed).collect(), ..change.clone() },
                keys.clone(),
            )
        };
        self.writes.iter().filter(|it| it.0.account == account).map(run).collect()
    }

    fn expected(&mut self, account: &str, asked: &Statement, through: u64) -> StatementResult {
        let mut past = self.replay(account);
        past.retain(|it| it.0.time <= through);
        let keys = past.last().map(|it| it.1.clone()).unwrap_or_default();
        let values = keys
            .into_iter()
            .filter(|it| asked.keys.contains(&it.0))
            .map(|(key, value)| quillmark_proto::Entry { key, value });
        let mut due: Vec<_> =
            past.into_iter().map(|it| it.0).filter(|it| it.time > asked.after).collect();
        due.retain(|it| !asked.of_key || it.keys.iter().any(|it| it.key == asked.keys[0]));
        if asked.reverse {
            due.reverse();
        }
        let mut changes = Vec::new();
        for tied in due.chunk_by(|one, other| one.time == other.time) {
            if changes.len() < asked.limit as usize {
                changes.extend_from_slice(tied);
            }
        }
        let more = asked.limit > 0 && changes.len() < due.len();
        StatementResult {
            after: asked.after,
            through,
            changes,
            more,
            values: values.collect(),
            is_split: false,
        }
    }
}

/// Returns its delta, if it adds.
fn run_op(op: &Op, keys: &mut Keys) -> Option<i64> {
    let key = op.key().unwrap().clone();
    let old: i64 = keys.remove(&key).map_or(0, |it| str::from_utf8(&it).unwrap().parse().unwrap());
    match &op.kind {
        Some(Kind::Put(put)) => _ = keys.insert(key, put.value.clone()),
        Some(Kind::Add(add)) => {
            keys.insert(key, (add.delta + old).to_string().into());
            return Some(add.delta);
        }
        _ => {}
    }
    None
}

proptest! {
    #[test]
    fn a_statement_is_final_and_shows_the_replay_whatever_the_order_of_decisions(
        entries in vec((vec(event(), 0..7), vec(statement(), 4)), 1..25),
        expiries in vec((90..150u64, 90..150u64, any::<bool>()), 0..3),
        is_third: bool,
    ) {
        let mut run = Run { group: keeping(), writes: Vec::new(), intents: Vec::new(), ids: 0 };
        run.group.header.is_third = is_third;
        let mut asked = Vec::new();
        for (events, statements) in entries {
            run.apply(events);
            for (account, it) in statements {
                asked.push((account, it.clone(), run.group.ask(account, it)));
            }
        }
        run.group.header.time = 1_000;
        run.apply(vec![Event::Resolve(0, 4); run.intents.len()]);
        prop_assert!(run.group.sections().iter().all(|&it| !(NUMBERS + 1..HISTORY).contains(&it)));
        for (account, statement, early) in asked.clone() {
            let late = run.group.ask(account, statement.clone());
            for reply in [late].into_iter().chain(Some(early).filter(|it| !it.is_held())) {
                prop_assert!([0, reply.time].contains(&statement.through));
                prop_assert_eq!(run.expected(account, &statement, reply.time), told(reply));
            }
            run.check_time_range(statement.after, statement.through);
        }
        let mut most = (0, 0);
        for (all, plain, merges) in expiries {
            most = (most.0.max(all), most.1.max(plain).max(all));
            // As a node would, it goes by the head.
            if run.group.bounds().is_due(crate::Thresholds { all, plain }) {
                run.group.expire(all, plain);
            }
            if merges {
                run.group.data.merge();
            }
            for (account, statement, _) in &asked {
                run.check_expired(account, statement, most);
            }
        }
    }
}
