//! What a group's one account should hold, worked out without the ledger.

use bytes::Bytes;
use quillmark_proto::{Aborted, Done, Entry, Op, OpResult, Reply, aborted::Reason, reply::Outcome};

pub(crate) const NAME: &str = "account";
const BALANCE: &str = "balance";
const STATE_HASH: &str = "receipt";

/// The balance and the last state hash at each version after 0.
#[derive(Default)]
pub(super) struct Account(Vec<(i64, Bytes)>);

/// Changes the balance unless that would overdraw it, and leaves a state hash.
pub(super) fn deposit_ops(amount: i64, state_hash: Bytes) -> [Op; 2] {
    [Op::add(BALANCE, amount, Some(0)), Op::put(STATE_HASH, state_hash)]
}

pub(super) fn read_ops() -> [Op; 2] {
    [Op::get(BALANCE), Op::get(STATE_HASH)]
}

pub(super) fn scan_ops() -> [Op; 2] {
    [Op::get(BALANCE), Op::scan("", "", 0)]
}

impl Account {
    pub(super) fn version(&self) -> u64 {
        self.0.len() as u64
    }

    /// The size of the state hash that a deposit would replace.
    pub(super) fn replaced_by(&self, amount: i64) -> usize {
        self.0.last().filter(|it| it.0 + amount >= 0).map_or(0, |it| it.1.len())
    }

    pub(super) fn deposit(&mut self, amount: i64, state_hash: Bytes) -> Reply {
        let before = self.0.last().map(|&(balance, _)| balance);
        let balance = before.unwrap_or(0) + amount;
        if balance < 0 {
            let (reason, current) = (Reason::BelowFloor.into(), before.map(text));
            let outcome = Some(Outcome::Aborted(Aborted { reason, op: 0, current, leg: 0 }));
            return Reply { tag: 0, outcome, version: self.version(), time: 0 };
        }
        self.0.push((balance, state_hash));
        done([Some(text(balance)), None], self.version())
    }

    /// The answer to a read at `version`, if there has been such a version.
    pub(super) fn read(&self, version: u64) -> Option<Reply> {
        let Some(place) = version.checked_sub(1) else { return Some(done([None, None], 0)) };
        let (balance, state_hash) = self.0.get(place as usize)?;
        Some(done([Some(text(*balance)), Some(state_hash.clone())], version))
    }

    /// The same for a scan.
    pub(super) fn scan(&self, version: u64) -> Option<Reply> {
        let mut reply = self.read(version)?;
        if let Some(Outcome::Done(Done { results })) = &mut reply.outcome {
            let found =
                [(BALANCE, results[0].value.clone()), (STATE_HASH, results[1].value.take())];
            let entry =
                |(key, value): (&'static str, _)| Some(Entry { key: key.into(), value: value? });
            results[1].entries = found.into_iter().filter_map(entry).collect();
        }
        Some(reply)
    }
}

fn text(balance: i64) -> Bytes {
    balance.to_string().into()
}

fn done(values: [Option<Bytes>; 2], version: u64) -> Reply {
    let result = |value| OpResult { value, ..OpResult::default() };
    let results = values.into_iter().map(result).collect();
    Reply { tag: 0, outcome: Some(Outcome::Done(Done { results })), version, time: 0 }
}
