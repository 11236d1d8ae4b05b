//! A summary of a group's intents, or of its decisions, in one small record: a histogram of their
//! votes.
//!
//! A hot group deletes tens of thousands of those records a second, and a scan steps over every
//! deletion. So the oldest vote is read from here, and an orphan scan looks only where this shows
//! something old. Records whose votes are close share a *bucket*, which lasts until the last of
//! them has ended.
//!
//! After the buckets of intents comes the time of a [forced recovery](super::forced_recovery), if
//! the group has had intents ever since.

use super::{Records, TransactionStore};
use quillmark_model::section::TRANSACTIONS;
use std::{array, ops::RangeInclusive};

/// While there are fewer buckets, each record gets its own.
const FEW: usize = 8;
/// From then on, one has the votes of this much ledger time.
const SPAN_NANOS: u64 = 2_000_000;
/// With so many, the last takes all that come.
const MOST: usize = 24;

type Stored = [u8; 40];

/// Which records are meant. Each is the last byte of its key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum VoteSummary {
    Intents = b'v',
    Decisions = b'd',
}

/// The least and the greatest.
type Bounds = [u64; 2];

struct Bucket {
    count: u64,
    /// The group's own. Those of different buckets ascend, and do not overlap.
    votes: Bounds,
    births: Bounds,
}

impl VoteSummary {
    /// Counts in the record of an attempt that was `born` then.
    pub(super) fn join(
        self,
        vote: u64,
        born: u64,
        is_first: bool,
        store: &mut impl TransactionStore,
    ) {
        let (old, mut all) = if is_first { Default::default() } else { self.read(store) };
        let is_apart = |Bucket { votes: [first, last], .. }| {
            vote > last && (all.len() < FEW || all.len() < MOST && vote - first >= SPAN_NANOS)
        };
        if all.last().map(Bucket::of).is_none_or(is_apart) {
            all.push(Bucket { count: 1, votes: [vote; 2], births: [born; 2] }.stored());
        } else {
            let widened = |[least, greatest]: Bounds, by: u64| [least.min(by), greatest.max(by)];
            let place = place_of(vote, &all).unwrap_or(0);
            let Bucket { count, votes, births } = Bucket::of(&all[place]);
            let (votes, births) = (widened(votes, vote), widened(births, born));
            all[place] = Bucket { count: count.saturating_add(1), votes, births }.stored();
        }
        self.write(old.as_deref(), &all, store);
    }

    /// Counts one out. Returns a time that no vote of those that are left is before, if any are.
    pub(super) fn leave(self, vote: u64, store: &mut impl TransactionStore) -> Option<u64> {
        let (old, mut all) = self.read(store);
        let place = store.demand(place_of(vote, &all))?;
        match Bucket::of(&all[place]) {
            Bucket { count: ..=1, .. } => _ = all.remove(place),
            bucket => all[place] = Bucket { count: bucket.count - 1, ..bucket }.stored(),
        }
        self.write(old.as_deref(), &all, store);
        all.first().map(|it| Bucket::of(it).votes[0])
    }

    /// When the attempts were born that may have been voted on by `through`. There must be some record.
    pub(super) fn births(self, through: u64, copy: &impl Records) -> Vec<RangeInclusive<u64>> {
        let (_, all) = self.read(copy);
        let old = all.iter().map(Bucket::of).take_while(|it| it.votes[0] <= through);
        old.map(|Bucket { births: [least, greatest], .. }| least..=greatest).collect()
    }

    /// There must be some record.
    pub(super) fn note_forced_recovery(self, time: u64, store: &mut impl TransactionStore) {
        let (old, all) = self.read(store);
        let new = [all.as_flattened(), &time.to_le_bytes()].concat();
        store.replace(&self.key(), old.as_deref(), Some(&new));
    }

    /// That time, if it is in the `stored` buckets.
    pub(super) fn forced_recovery_in(stored: &[u8]) -> Option<u64> {
        stored.as_chunks::<{ size_of::<Stored>() }>().1.try_into().ok().map(u64::from_le_bytes)
    }

    fn write(self, old: Option<&[u8]>, all: &[Stored], store: &mut impl TransactionStore) {
        let forced_recovery = old.and_then(VoteSummary::forced_recovery_in);
        let marked = forced_recovery.map(|time| [all.as_flattened(), &time.to_le_bytes()].concat());
        let new = marked.as_deref().unwrap_or(all.as_flattened());
        store.replace(&self.key(), old, (!all.is_empty()).then_some(new));
    }

    fn read(self, copy: &impl Records) -> (Option<Vec<u8>>, Vec<Stored>) {
        let (old, mut all) = (copy.demand(copy.get(&self.key())), Vec::with_capacity(MOST));
        all.extend_from_slice(old.as_deref().unwrap_or_default().as_chunks().0);
        (old, all)
    }

    pub(super) fn key(self) -> [u8; 2] {
        [TRANSACTIONS, self as u8]
    }
}

impl Bucket {
    fn of(stored: &Stored) -> Bucket {
        let [count, first, last, least, greatest] =
            array::from_fn(|it| u64::from_le_bytes(stored.as_chunks().0[it]));
        Bucket { count, votes: [first, last], births: [least, greatest] }
    }

    fn stored(&self) -> Stored {
        let Bucket { count, votes: [first, last], births: [least, greatest] } = *self;
        let words = [count, first, last, least, greatest].map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("the sizes are equal")
    }
}

/// The last bucket that begins by `vote`.
fn place_of(vote: u64, all: &[Stored]) -> Option<usize> {
    all.partition_point(|it| Bucket::of(it).votes[0] <= vote).checked_sub(1)
}
