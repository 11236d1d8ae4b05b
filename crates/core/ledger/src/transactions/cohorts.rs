//! A summary of a group's intents, or of its decisions, in one small record.
//!
//! A hot group deletes tens of thousands of them a second, and a scan steps over every deletion. So the oldest
//! vote is read from here, and a search looks only where this shows something old. Records whose votes are close
//! share a *cohort*, which lasts until the last of them has ended.
//!
//! After the cohorts of intents comes the time of a [revival](super::revival), if the group has had intents ever since.

use super::{Books, Records};
use quillmark_model::section::TRANSACTIONS;
use std::{array, ops::RangeInclusive};

/// While there are fewer cohorts, each record gets its own.
const FEW: usize = 8;
/// From then on, one has the votes of this much ledger time.
const SPAN_NANOS: u64 = 2_000_000;
/// With so many, the last takes all that come.
const MOST: usize = 24;

type Stored = [u8; 40];

/// Which records are meant. Each is the last byte of its key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Cohorts {
    Intents = b'v',
    Decisions = b'd',
}

/// The least and the greatest.
type Bounds = [u64; 2];

struct Cohort {
    count: u64,
    /// The group's own. Those of different cohorts ascend, and do not overlap.
    votes: Bounds,
    births: Bounds,
}

impl Cohorts {
    /// Counts in the record of an attempt that was `born` then.
    pub(super) fn join(self, vote: u64, born: u64, is_first: bool, books: &mut impl Books) {
        let (old, mut all) = if is_first { Default::default() } else { self.read(books) };
        let is_apart = |Cohort { votes: [first, last], .. }| {
            vote > last && (all.len() < FEW || all.len() < MOST && vote - first >= SPAN_NANOS)
        };
        if all.last().map(Cohort::of).is_none_or(is_apart) {
            all.push(Cohort { count: 1, votes: [vote; 2], births: [born; 2] }.stored());
        } else {
            let widened = |[least, greatest]: Bounds, by: u64| [least.min(by), greatest.max(by)];
            let place = place_of(vote, &all).unwrap_or(0);
            let Cohort { count, votes, births } = Cohort::of(&all[place]);
            let (votes, births) = (widened(votes, vote), widened(births, born));
            all[place] = Cohort { count: count.saturating_add(1), votes, births }.stored();
        }
        self.write(old.as_deref(), &all, books);
    }

    /// Counts one out. Returns a time that no vote of those that are left is before, if any are.
    pub(super) fn leave(self, vote: u64, books: &mut impl Books) -> Option<u64> {
        let (old, mut all) = self.read(books);
        let place = books.demand(place_of(vote, &all))?;
        match Cohort::of(&all[place]) {
            Cohort { count: ..=1, .. } => _ = all.remove(place),
            cohort => all[place] = Cohort { count: cohort.count - 1, ..cohort }.stored(),
        }
        self.write(old.as_deref(), &all, books);
        all.first().map(|it| Cohort::of(it).votes[0])
    }

    /// When the attempts were born that may have been voted on by `through`. There must be some record.
    pub(super) fn births(self, through: u64, copy: &impl Records) -> Vec<RangeInclusive<u64>> {
        let (_, all) = self.read(copy);
        let old = all.iter().map(Cohort::of).take_while(|it| it.votes[0] <= through);
        old.map(|Cohort { births: [least, greatest], .. }| least..=greatest).collect()
    }

    /// There must be some record.
    pub(super) fn note_revival(self, time: u64, books: &mut impl Books) {
        let (old, all) = self.read(books);
        let new = [all.as_flattened(), &time.to_le_bytes()].concat();
        books.replace(&self.key(), old.as_deref(), Some(&new));
    }

    /// That time, if it is in the `stored` cohorts.
    pub(super) fn revival_in(stored: &[u8]) -> Option<u64> {
        stored.as_chunks::<{ size_of::<Stored>() }>().1.try_into().ok().map(u64::from_le_bytes)
    }

    fn write(self, old: Option<&[u8]>, all: &[Stored], books: &mut impl Books) {
        let revival = old.and_then(Cohorts::revival_in);
        let marked = revival.map(|time| [all.as_flattened(), &time.to_le_bytes()].concat());
        let new = marked.as_deref().unwrap_or(all.as_flattened());
        books.replace(&self.key(), old, (!all.is_empty()).then_some(new));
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

impl Cohort {
    fn of(stored: &Stored) -> Cohort {
        let [count, first, last, least, greatest] =
            array::from_fn(|it| u64::from_le_bytes(stored.as_chunks().0[it]));
        Cohort { count, votes: [first, last], births: [least, greatest] }
    }

    fn stored(&self) -> Stored {
        let Cohort { count, votes: [first, last], births: [least, greatest] } = *self;
        let words = [count, first, last, least, greatest].map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("the sizes are equal")
    }
}

/// The last cohort that begins by `vote`.
fn place_of(vote: u64, all: &[Stored]) -> Option<usize> {
    all.partition_point(|it| Cohort::of(it).votes[0] <= vote).checked_sub(1)
}
