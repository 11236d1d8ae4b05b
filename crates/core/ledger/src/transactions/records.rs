//! How intents and decisions are stored, and counted in the head.
//!
//! | Key, after the section | Value |
//! |---|---|
//! | `a`, an attempt | Its intent, and then at home its decision |
//! | `l`, an account, a key | The [lock](super::locks) on that key. With no account, on a request id. With no key, the budget of large legs. With an empty one, the lock on rules and holds. |
//! | `c`, a time, a request id, an account | When that leg was [made late](super::standing::late_legs). With the time 0, when an [unconfirmed](super::standing::unconfirmed) credit was deposited. |
//! | `s`, and `s` with an id | The terms of all [standing prepares](super::standing), and each of those |
//! | `v`, and `d` | The [summaries](super::vote_summary) of the intents, and of the decisions |

use super::{Attempt, Prepare, Records, TransactionStore, vote_summary::VoteSummary};
use crate::encoding::Writer;
use quillmark_model::section::TRANSACTIONS;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use std::ops::{Not, RangeInclusive};

const ATTEMPTS: u8 = b'a';
const LOCKS: u8 = b'l';
/// Enough for a lock, and for a step or a record of a usual payment.
const USUAL_VALUE_BYTES: usize = 512;

/// The most intents and decisions in a group. At 65,000 payments a second, that is 125 ms of them.
const MAX_RECORDS: u32 = 8 << 10;
const MAX_BYTES: u64 = 8 << 20;
/// One entry may commit them all, and cannot be refused.
const MAX_ROOM: u32 = 16 << 20;

/// What a group's head says of its transactions.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    intents: u32,
    decisions: u32,
    /// Of both.
    bytes: u64,
    /// What the intents may yet come to store.
    room: u32,
    /// No intent's is earlier.
    oldest_vote: u64,
    /// No attempt that was born by this time is prepared any more.
    pub(crate) abort_watermark: u64,
    /// No credit that a standing prepare has yet to deposit is earlier. It is 0 if there is none. The summary stores it apart.
    #[serde(skip)]
    pub(crate) standing_from: u64,
    #[serde(skip)]
    pub(super) has_released: bool,
    /// Whether the present entry has held a payment.
    #[serde(skip)]
    pub(crate) has_paid: bool,
    /// Whether the present entry has held a step.
    #[serde(skip)]
    pub(super) has_news: bool,
}

/// What a group's leader must see to the end of.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Unfinished {
    pub intents: u32,
    pub decisions: u32,
    /// What those intents may yet come to store.
    pub room: u32,
    /// No vote of those intents is earlier.
    pub oldest_vote: u64,
    /// The earliest time that its standing prepares keep open, or 0 if it has none.
    pub standing_from: u64,
    /// Whether the last entry has ended an intent, or taken a deposit.
    pub has_released: bool,
}

/// An intent, which has the group's own vote, or a decision, which has all.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub(super) votes: Vec<u64>,
    /// The large values that its commit would move to history. Its locks keep them as they are.
    pub(super) moved: u32,
    pub(super) prepare: Prepare,
    /// It is stored only if it is set.
    #[serde(skip_serializing_if = "Not::not", deserialize_with = "flag_at_end")]
    pub(super) is_vote_withdrawn: bool,
}

/// A key of the section, and what it held when it was read.
pub(super) struct Slot {
    key: Vec<u8>,
    old: Option<Vec<u8>>,
}

impl Tally {
    /// Standing prepares count.
    pub(crate) fn has_intents(&self) -> bool {
        self.intents > 0 || self.standing_from != 0
    }

    /// Standing prepares aside.
    pub(super) fn oldest_intent(&self) -> Option<u64> {
        (self.intents > 0).then_some(self.oldest_vote)
    }

    /// No write that is still to be made here can have an earlier time, or one that the group has passed.
    pub(crate) fn oldest_vote(&self) -> Option<u64> {
        let standing = Some(self.standing_from).filter(|&it| it != 0);
        self.oldest_intent().into_iter().chain(standing).min()
    }

    /// Must follow the requests of each entry. Returns what its leader should hear of, if anything.
    pub(crate) fn close(&mut self, begins_term: bool) -> Option<Unfinished> {
        let unfinished = Unfinished {
            intents: self.intents,
            decisions: self.decisions,
            room: self.room,
            oldest_vote: self.oldest_intent().unwrap_or(0),
            standing_from: self.standing_from,
            has_released: std::mem::take(&mut self.has_released),
        };
        let is_inherited = begins_term && unfinished != Unfinished::default();
        (std::mem::take(&mut self.has_news) || is_inherited).then_some(unfinished)
    }

    /// When the attempts were born whose records may have been voted on by `through`, by their starts.
    pub(super) fn births(&self, through: u64, copy: &impl Records) -> Vec<RangeInclusive<u64>> {
        let kinds =
            [(VoteSummary::Intents, self.intents), (VoteSummary::Decisions, self.decisions)];
        let present = kinds.into_iter().filter(|&(_, count)| count > 0);
        let mut births: Vec<_> = present.flat_map(|(it, _)| it.births(through, copy)).collect();
        births.sort_unstable_by_key(|it| it.clone().into_inner());
        births
    }

    pub(super) fn is_full(&self) -> bool {
        self.intents.saturating_add(self.decisions) >= MAX_RECORDS
            || self.bytes >= MAX_BYTES
            || self.room >= MAX_ROOM
    }

    /// Stores a record in an empty slot.
    pub(super) fn insert(
        &mut self,
        slot: Slot,
        record: &Record,
        store: &mut impl TransactionStore,
    ) {
        store.insist(
            slot.old.is_none(),
            "the record of an attempt that is voted on or decided twice",
        );
        self.bytes = self.bytes.saturating_add(slot.set(Some(record), store) as u64);
        let (vote, work) = (record.own_vote(), &record.prepare.work);
        if record.undecided().is_none() {
            VoteSummary::Decisions.join(vote, work.attempt.born, self.decisions == 0, store);
            return self.decisions = self.decisions.saturating_add(1);
        }
        VoteSummary::Intents.join(vote, work.attempt.born, self.intents == 0, store);
        self.room = self.room.saturating_add(record.room());
        self.oldest_vote = self.oldest_intent().unwrap_or(vote);
        self.intents = self.intents.saturating_add(1);
    }

    /// Stores a record with the same votes over the one that was found in a slot.
    pub(super) fn update(
        &mut self,
        slot: Slot,
        record: &Record,
        store: &mut impl TransactionStore,
    ) {
        let others = self.bytes.saturating_sub(slot.old.as_ref().map_or(0, Vec::len) as u64);
        self.bytes = others.saturating_add(slot.set(Some(record), store) as u64);
    }

    /// Deletes the record that was found in a slot, and returns that slot.
    pub(super) fn remove(
        &mut self,
        slot: Slot,
        record: &Record,
        store: &mut impl TransactionStore,
    ) -> Slot {
        assert!(slot.old.is_some(), "an intent or a decision has ended twice");
        let count = if record.undecided().is_some() { self.intents } else { self.decisions };
        store.insist(count > 0, "the count of intents and decisions");
        self.bytes = self.bytes.saturating_sub(slot.old.as_ref().map_or(0, Vec::len) as u64);
        slot.set(None::<&Record>, store);
        if let Some(vote) = record.undecided() {
            self.oldest_vote = VoteSummary::Intents.leave(vote, store).unwrap_or(0);
            self.room = self.room.saturating_sub(record.room());
            self.intents = self.intents.saturating_sub(1);
            self.has_released = true;
        } else {
            VoteSummary::Decisions.leave(record.own_vote(), store);
            self.decisions = self.decisions.saturating_sub(1);
        }
        Slot { old: None, ..slot }
    }
}

impl Record {
    pub(super) fn new(votes: Vec<u64>, moved: u32, prepare: Prepare) -> Record {
        Record { votes, moved, prepare, is_vote_withdrawn: false }
    }

    pub(super) fn find(
        attempt: Attempt,
        tally: &Tally,
        copy: &impl Records,
    ) -> (Slot, Option<Record>) {
        Slot::read(attempt_key(attempt), tally.intents > 0 || tally.decisions > 0, copy)
    }

    fn room(&self) -> u32 {
        self.prepare.work.room().saturating_add(self.moved)
    }

    pub(super) fn own_vote(&self) -> u64 {
        self.votes.first().copied().unwrap_or(0)
    }

    /// Its vote, if it is an intent.
    pub(super) fn undecided(&self) -> Option<u64> {
        self.votes.first().copied().filter(|_| self.votes.len() == 1)
    }
}

impl Slot {
    /// Reads `key`, unless the head shows that it cannot exist.
    pub(super) fn read<T: DeserializeOwned>(
        key: Vec<u8>,
        may_exist: bool,
        copy: &impl Records,
    ) -> (Slot, Option<T>) {
        let old = may_exist.then(|| copy.get(&key)).flatten();
        let value = old.as_ref().and_then(|old| decode(old, copy));
        (Slot { key, old }, value)
    }

    /// Returns the size of what it has stored.
    pub(super) fn set(
        &self,
        value: Option<&impl Serialize>,
        store: &mut impl TransactionStore,
    ) -> usize {
        let new = value.map(encode);
        store.replace(&self.key, self.old.as_deref(), new.as_deref());
        new.map_or(0, |it| it.len())
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_VALUE_BYTES);
    bytes.value(value);
    bytes
}

pub(super) fn decode<T: DeserializeOwned>(value: &[u8], copy: &impl Records) -> Option<T> {
    copy.demand(postcard::from_bytes(value).ok())
}

fn flag_at_end<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(from).unwrap_or(false))
}

pub(super) fn attempt_key(Attempt { born, id, coordinator }: Attempt) -> Vec<u8> {
    joined([&[TRANSACTIONS, ATTEMPTS], &born.to_be_bytes(), &id, &coordinator.to_be_bytes()])
}

/// An account's locks sort as its keys do, and below [`locks_end`].
pub(super) fn lock_key(account: &[u8], key: &[u8]) -> Vec<u8> {
    let length = (account.len() as u16).to_be_bytes();
    joined([&[TRANSACTIONS, LOCKS], &length, account, &[0], key])
}

/// Unlike `concat`, it copies the parts of a fixed size without a call.
#[inline(always)]
fn joined<const N: usize>(parts: [&[u8]; N]) -> Vec<u8> {
    let mut whole = Vec::with_capacity(parts.iter().map(|it| it.len()).sum());
    for part in parts {
        whole.extend_from_slice(part);
    }
    whole
}

/// The budget of its large legs is kept here.
pub(super) fn locks_end(account: &[u8]) -> Vec<u8> {
    let mut end = lock_key(account, &[]);
    *end.last_mut().expect("it ends with a zero") = 1;
    end
}
