//! Estimates how many of the files' bytes are dead. It reads nothing, and no write pays for it.
//!
//! Each file has a sample of its keys, drawn by size. One that a newer file's filter knows has been overwritten
//! or deleted. Counts of keys could not tell that: a deletion of twenty bytes may hide a value of a megabyte.

use super::{FilterIndex, Run, Slot, Verdicts, bounds::Probe, building::samples_in, probe_filters};
use crate::state::{file::File, keys::Table};
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, BTreeSet};

/// About so many files of a table are looked at, and at least one of each run.
const FILES: usize = 64;
/// A scan passes so many deletions in about a millisecond.
const MANY_DELETIONS: u64 = 8192;

/// The files of one table, at one moment.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Estimator {
    /// By the number of a file, the bytes beneath it for which it has the next version.
    pub(in crate::state) hidden_bytes: BTreeMap<u64, u64>,
    /// The files with many deletions, of which most hide nothing.
    pub(in crate::state) tombstone_heavy: BTreeSet<u64>,
}

/// The runs beneath a file. Later ones can only have fewer keys.
pub(in crate::state) struct Beneath {
    runs: Vec<Run>,
    /// The parts of their filters that have been found intact, by file.
    checked: FxHashSet<(u64, usize)>,
}

impl Estimator {
    pub(super) fn of(runs: &[Run]) -> Estimator {
        let stride = runs.iter().map(|run| run.slots.len()).sum::<usize>() / FILES + 1;
        let mut estimator = Estimator::default();
        for (depth, run) in runs.iter().enumerate() {
            let is_tombstone_heavy = |it: &&Slot| {
                *it.is_tombstone_heavy.get_or_init(|| is_tombstone_heavy(it, &runs[depth + 1..]))
            };
            estimator.tombstone_heavy.extend(
                run.slots.iter().map(|it| &**it).filter(is_tombstone_heavy).map(|it| it.number),
            );
            for slots in run.slots.chunks(stride) {
                // It is always the same one, or trying again and again would find any answer.
                let largest = slots.iter().max_by_key(|slot| slot.bytes);
                let Some(properties) = largest.and_then(|it| it.properties.get()) else { continue };
                let samples = samples_in(&properties.sample);
                let bytes: u64 = slots.iter().map(|slot| slot.bytes).sum();
                let each = bytes / samples.clone().count().max(1) as u64;
                for sample in samples {
                    let mut above = Verdicts::new();
                    probe_filters(&runs[..depth], sample.key, &mut above);
                    if let Some(next) = above.iter().rfind(|it| it.may_hold) {
                        *estimator.hidden_bytes.entry(next.file).or_default() += each;
                    }
                }
            }
        }
        estimator
    }
}

fn is_tombstone_heavy(slot: &Slot, beneath: &[Run]) -> bool {
    let samples = slot.properties.get().into_iter().flat_map(|it| samples_in(&it.sample));
    let deletions = samples.filter(|it| it.is_deletion);
    let votes = deletions
        .map(|it| if probe_filters(beneath, it.key, &mut Verdicts::new()) { -1 } else { 1 });
    slot.deletions >= MANY_DELETIONS && votes.sum::<i32>() > 0
}

impl FilterIndex {
    /// `None` if the file has gone.
    pub(in crate::state) fn beneath(&self, file: &File) -> Option<Beneath> {
        // History's filters say nothing of keys.
        let tables = self.tables().filter(|_| file.first[0] != Table::History as u8)?;
        let number = file.number();
        let runs = &tables[usize::from(file.first[0])];
        runs.iter().flat_map(|run| &run.slots).find(|slot| slot.number == number)?;
        let runs = runs.iter().filter(|run| run.level > file.level).cloned().collect();
        Some(Beneath { runs, checked: FxHashSet::default() })
    }
}

impl Beneath {
    /// Whether it is sure that none of them has `key`. A filter with a bad bit would bring a deleted value back.
    pub(in crate::state) fn lacks(&mut self, key: &[u8]) -> bool {
        let probe = Probe::new(key);
        let mut is_intact = |slot: &Slot| {
            let Some(filter) = slot.filter() else { return false };
            let part = (slot.number, filter.part_for(probe));
            self.checked.contains(&part) || filter.is_intact(part.1) && self.checked.insert(part)
        };
        if probe_filters(&self.runs, key, &mut Verdicts::new()) {
            return false;
        }
        let spoilt =
            self.runs.iter().filter_map(|run| run.slot_for(probe)).find(|it| !is_intact(it));
        spoilt.inspect(|slot| slot.evict()).is_none()
    }
}
