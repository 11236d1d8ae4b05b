//! The process's recent bulk writes and discards, either of which can hold up the log's syncs.

use crate::time::{Micros, at};
use parking_lot::Mutex;
use std::{collections::VecDeque, ops::Range, time::Instant};

/// Those within this time are added up.
const SLOT: Micros = 10_000;
/// Half a minute, if no slot is empty.
const SLOTS: usize = 3_000;
/// A disk may still be busy with what it was given so long ago.
const AFTERMATH: Micros = 100_000;

/// A process has one store, whose many writers are spared a handle to this.
pub(crate) static OF_PROCESS: Mutex<BulkHistory> = Mutex::new(BulkHistory(VecDeque::new()));

/// What is asked of the disk.
#[derive(Debug, Clone, Copy)]
pub enum Bulk {
    /// Writing a table, a spare file of the log, or the spool.
    Write,
    /// Freeing a part of a file.
    Discard,
}

/// Notes a request of so many `bytes` to the disk. It is for background threads only.
pub fn note_bulk(kind: Bulk, bytes: u64) {
    let mut history = OF_PROCESS.lock();
    history.add(at(Instant::now()), kind, bytes);
}

/// The start of each slot, with its bytes of each kind.
#[derive(Default)]
pub(crate) struct BulkHistory(VecDeque<(Micros, [u64; 2])>);

impl BulkHistory {
    fn add(&mut self, now: Micros, kind: Bulk, bytes: u64) {
        if self.0.back().is_none_or(|(start, _)| now >= start + SLOT) {
            self.0.drain(..self.0.len().saturating_sub(SLOTS - 1));
            self.0.push_back((now, [0; 2]));
        }
        self.0.back_mut().expect("a slot is open").1[kind as usize] += bytes;
    }

    /// The bytes of each kind during a `span`, and just before.
    pub(crate) fn beside(&self, span: &Range<Micros>) -> [u64; 2] {
        let [first, end] = [span.start - AFTERMATH - SLOT, span.end.max(span.start)]
            .map(|time| self.0.partition_point(|&(start, _)| start < time));
        self.0.range(first..end).fold([0; 2], |sum, (_, it)| [sum[0] + it[0], sum[1] + it[1]])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_came_during_a_stall_or_just_before_is_beside_it() {
        let mut history = BulkHistory::default();
        history.add(0, Bulk::Write, 1);
        history.add(950_000, Bulk::Discard, 20);
        history.add(1_010_000, Bulk::Write, 300);
        history.add(1_011_000, Bulk::Write, 4_000);
        history.add(1_050_000, Bulk::Discard, 50_000);
        assert_eq!(history.beside(&(1_000_000..1_040_000)), [4_300, 20]);
        (200..20_000).for_each(|slot| history.add(slot * SLOT, Bulk::Write, 1));
        assert_eq!(history.0.len(), SLOTS);
    }
}
