//! What the rules of transactions need from a group's ledger.

use crate::{
    Answer, Collection, Credit, Expiry, LookupResult, OutcomeLookup, Oversized, Payee, Promotion,
    TimeRange, Work,
};
use quillmark_proto::{Aborted, Leg, Reply, Request, Transact, limits::ID_BYTES, reply::Outcome};
use smallvec::SmallVec;

/// A copy, to be read.
pub(crate) trait Records {
    /// That of the present step, or else of the last.
    fn time(&self) -> u64;

    fn version(&self) -> u64;

    /// What would come of a leg, whatever locks there are. It changes nothing.
    fn try_leg(&mut self, leg: &Leg) -> Outcome;

    /// The same, for a caller that needs no results.
    fn failure_of(&mut self, leg: &Leg) -> Option<Aborted>;

    /// Answers a plain read as of `time`, whatever locks there are, as if some keys had not had these `later` credits.
    fn read_without<'a>(
        &mut self,
        request: &Request,
        later: impl Iterator<Item = (&'a [u8], i64)>,
        time: u64,
    ) -> Reply;

    fn read_changes(&mut self, time_range: &TimeRange) -> Reply;

    fn lookup(&self, lookup: OutcomeLookup) -> LookupResult;

    /// Whether history shows that an account has no change after `time`.
    fn is_unchanged(&self, account: &[u8], time: u64) -> bool;

    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Shows `visit` those in `[start, end)`, ascending, until it returns false.
    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool);

    /// Passes on what is `found`. If that is nothing, the copy is marked as unreadable.
    fn demand<T>(&self, found: Option<T>) -> Option<T>;

    /// Asserts an invariant that rests on what is stored. Damage can break that as well as a bug can, so it does
    /// not end the process. It marks the copy as unreadable for `what`, and nothing comes of the entry there.
    fn insist(&self, holds: bool, what: &'static str);
}

/// The same, to be changed by an entry.
pub(crate) trait TransactionStore: Records {
    /// Changes a record, which must hold `old`.
    fn replace(&mut self, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>);

    /// Makes the changes of some legs, without their conditions, and raises the group's time to theirs.
    fn commit(&mut self, commit: Commit<'_>);

    /// The same for the credits of a deposit, but that the group's time must be beyond theirs already.
    fn credit(&mut self, payee: &Payee, credits: &[Credit<'_>]);

    fn raise_time(&mut self, time: u64);

    fn collect(&mut self, collection: &Collection) -> Answer;

    /// Whether a change with this id and time waits to be finalized.
    fn has_unfinalized(&mut self, id: &[u8], time: u64) -> bool;

    /// Drops those of some ascending `credits` that `account` has had already. For an unconfirmed one, another attempt's change counts.
    fn drop_those_made(&mut self, account: &[u8], credits: &mut Vec<Credit<'_>>);

    fn expire(&mut self, expiry: &Expiry) -> Reply;

    fn promote(&mut self, promotion: &Promotion) -> Reply;

    /// The reply for a write that must not run, since it has run or may have.
    fn recall(&mut self, work: &Work) -> Option<Reply>;

    /// Whether the present step may store a reply of this size.
    fn allow(&self, reply: &Reply) -> Result<(), Oversized>;

    /// What its legs, which it has all tried, would move to history beyond the usual, if it may move that.
    fn allow_moves(&mut self, work: &Work) -> Result<u32, Oversized>;

    fn remember(&mut self, work: &Work, reply: &Reply);
}

/// One group's share of a write.
pub(crate) struct Commit<'a> {
    /// Those that change their accounts.
    pub(crate) legs: SmallVec<[&'a Leg; 2]>,
    pub(crate) time: u64,
    pub(crate) id: [u8; ID_BYTES],
    /// For its memo and its caller. In the first account's group it has all the legs.
    pub(crate) transact: &'a Transact,
    pub(crate) first_account: &'a [u8],
    /// How many accounts the write changes, in all groups.
    pub(crate) accounts: u32,
    /// The credits that it owes under standing prepares, for its first change to keep.
    pub(crate) outbox: &'a [u8],
    /// A bit for each leg that is in there.
    pub(crate) owed: u16,
}
