//! The part of an index whose deadlines are too far off to be valid, as after a jump of the clocks.
//!
//! Those outcomes must be found like any others, and may be kept for as long as the jump was wide.
//! But few are added and none is forgotten meanwhile. So they are packed into sorted runs, at eight
//! bytes each.

use crate::keys::Record;
use std::ops::RangeInclusive;

/// No merge makes a longer run, so that none holds up a turn.
const MAX_MERGED: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct FarFuture {
    runs: Vec<Run>,
}

/// What it takes to forget a record without reading it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Outline {
    latest: u64,
    serial: u32,
    pub(crate) outcomes: u32,
    earliest: u64,
    /// What it adds to its copy's sums.
    pub(crate) weight: u64,
}

impl Outline {
    pub(crate) fn new(
        (latest, serial): Record,
        earliest: u64,
        outcomes: usize,
        weight: u64,
    ) -> Outline {
        Outline { latest, serial, outcomes: outcomes as u32, earliest, weight }
    }

    pub(crate) fn record(self) -> Record {
        (self.latest, self.serial)
    }

    pub(crate) fn deadlines(self) -> RangeInclusive<u64> {
        self.earliest..=self.latest
    }
}

struct Run {
    /// Ascending.
    records: Vec<Outline>,
    /// How many of them have been removed. Never all.
    removed: usize,
    /// Ascending: the fingerprint of an id, and the place of its record.
    outcomes: Vec<(u32, u32)>,
}

impl FarFuture {
    pub(crate) fn add(&mut self, record: Outline, fingerprints: &[u32]) {
        let mut outcomes: Vec<_> = fingerprints.iter().map(|&print| (print, 0)).collect();
        outcomes.sort_unstable();
        let mut run = Run { records: vec![record], removed: 0, outcomes };
        let is_alike =
            |earlier: usize, later: usize| earlier <= 2 * later && earlier + later <= MAX_MERGED;
        while let Some(earlier) =
            self.runs.pop_if(|it| is_alike(it.outcomes.len(), run.outcomes.len()))
        {
            run = Run::merge(&[earlier, run]);
        }
        self.runs.push(run);
    }

    pub(crate) fn first(&self) -> Option<Outline> {
        self.runs.iter().map(Run::first).min()
    }

    pub(crate) fn pop_first(&mut self) -> Option<Outline> {
        let place = (0..self.runs.len()).min_by_key(|&place| self.runs[place].first())?;
        let run = &mut self.runs[place];
        let first = run.first();
        run.removed += 1;
        if run.removed == run.records.len() {
            self.runs.remove(place);
        } else if run.removed > run.records.len() / 2 {
            *run = Run::merge(std::slice::from_ref(run));
        }
        Some(first)
    }

    /// The records that hold an outcome with this fingerprint.
    pub(crate) fn candidates(&self, print: u32) -> impl Iterator<Item = Record> {
        self.runs.iter().flat_map(move |run| {
            let onwards = &run.outcomes[run.outcomes.partition_point(|it| it.0 < print)..];
            let places = onwards.iter().take_while(move |it| it.0 == print).map(|it| it.1 as usize);
            places.filter(|&place| place >= run.removed).map(|place| run.records[place].record())
        })
    }

    /// How many records there are.
    pub(crate) fn len(&self) -> usize {
        self.runs.iter().map(|run| run.records.len() - run.removed).sum()
    }

    pub(crate) fn bytes(&self) -> usize {
        let bytes = |run: &Run| size_of_val(&run.records[..]) + size_of_val(&run.outcomes[..]);
        size_of_val(&self.runs[..]) + self.runs.iter().map(bytes).sum::<usize>()
    }
}

impl Run {
    fn first(&self) -> Outline {
        self.records[self.removed]
    }

    /// One run with all that is left of these.
    fn merge(runs: &[Run]) -> Run {
        let left = runs.iter().map(|run| &run.records[run.removed..]);
        let mut records = left.collect::<Vec<_>>().concat();
        records.sort();
        let mut outcomes = Vec::with_capacity(records.iter().map(|it| it.outcomes as usize).sum());
        for run in runs {
            let place = |record| records.partition_point(|it| it < record) as u32;
            let places: Vec<_> = run.records.iter().map(place).collect();
            let left = run.outcomes.iter().filter(|it| it.1 as usize >= run.removed);
            outcomes.extend(left.map(|&(print, old)| (print, places[old as usize])));
        }
        // Unlike the unstable sort, this one only has to merge.
        outcomes.sort();
        Run { records, removed: 0, outcomes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, option, prelude::*};
    use std::collections::BTreeMap;

    proptest! {
        #[test]
        fn it_finds_just_what_was_added_and_not_removed(
            steps in vec(option::weighted(0.7, (0..30u64, vec(0..40u32, 1..9))), 0..120),
        ) {
            let (mut far_future, mut expected) = (FarFuture::default(), BTreeMap::new());
            for (serial, step) in (0..).zip(steps) {
                if let Some((latest, prints)) = step {
                    far_future.add(Outline::new((latest, serial), 0, prints.len(), 0), &prints);
                    expected.insert((latest, serial), prints);
                } else {
                    let first = far_future.pop_first().map(|it| (it.record(), it.outcomes as usize));
                    prop_assert_eq!(first, expected.pop_first().map(|it| (it.0, it.1.len())));
                }
                prop_assert_eq!(far_future.len(), expected.len());
                for print in 0..40 {
                    let mut found: Vec<_> = far_future.candidates(print).collect();
                    found.sort_unstable();
                    found.dedup();
                    let holders = expected.iter().filter(|it| it.1.contains(&print));
                    prop_assert_eq!(found, holders.map(|it| *it.0).collect::<Vec<_>>());
                }
            }
        }
    }
}
