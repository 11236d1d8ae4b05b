//! Whether the state store keeps up with the log, as judged by its own node.

use quillmark_model::{Moment, Strain};
use std::{collections::BTreeMap, mem, time::Duration};

/// In an ordinary bulk load, large writes wait about this long for one flush.
const FLUSH_ALLOWANCE: Duration = Duration::from_secs(3);
/// By now such writes may hold every thread that applies, though there is room for small ones.
const FLUSH_LIMIT: Duration = Duration::from_secs(10);
/// No working disk takes this long over one read.
const READ_ALLOWANCE: Duration = Duration::from_secs(3);
const READ_LIMIT: Duration = Duration::from_secs(10);
/// A longer gap between reports means that this node was not running, and nor were its reads.
const LONGEST_GAP: Duration = Duration::from_millis(500);

/// Tells one read from all others: its thread, and its number there.
type ReadId = (usize, u64);

/// The state of the local state store.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct StoreReport {
    /// The number of the flush that large writes must wait for, if they must.
    pub awaited_flush: Option<u64>,
    /// Whether small writes must wait for it too.
    pub is_buffer_full: bool,
    /// Whether compaction is so far behind that flushes will soon have to wait for it.
    pub is_overrun: bool,
    /// The reads that are waiting for the disk.
    pub reads: Vec<ReadId>,
}

/// Turns reports into a [`Strain`]. A full buffer alone is usual under a bulk load, so it goes by time.
#[derive(Debug, Default)]
pub struct StrainGauge {
    awaited: Option<(u64, Moment)>,
    /// How long each has been waiting.
    reads: BTreeMap<ReadId, Duration>,
    observed_at: Moment,
}

impl StrainGauge {
    /// Takes in the latest report.
    pub fn observe(&mut self, report: StoreReport, now: Moment) -> Strain {
        let known = |flush| self.awaited.filter(|it| it.0 == flush).unwrap_or((flush, now));
        self.awaited = report.awaited_flush.map(known);
        let waited = self.awaited.map_or(Duration::ZERO, |(_, since)| now - since);
        let is_late = waited > FLUSH_ALLOWANCE;
        let read = self.longest_read(&report.reads, now);
        if read > READ_LIMIT || waited > FLUSH_LIMIT || is_late && report.is_buffer_full {
            Strain::Stalled
        } else if report.is_overrun {
            Strain::Overrun
        } else if is_late {
            Strain::Late
        } else if read > READ_ALLOWANCE {
            Strain::SlowToRead
        } else {
            Strain::None
        }
    }

    fn longest_read(&mut self, reads: &[ReadId], now: Moment) -> Duration {
        let gap = (now - mem::replace(&mut self.observed_at, now)).min(LONGEST_GAP);
        let waited = |read| self.reads.get(read).map_or(Duration::ZERO, |&it| it + gap);
        self.reads = reads.iter().map(|read| (*read, waited(read))).collect();
        self.reads.values().copied().max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_read_that_hangs_stalls_a_store_but_neither_many_reads_nor_a_pause_do() {
        let mut gauge = StrainGauge::default();
        let mut at = |tenth: u64, reads: &[ReadId]| {
            let report = StoreReport { reads: reads.to_vec(), ..<_>::default() };
            gauge.observe(report, Moment(tenth * 100_000))
        };
        assert!((0..200).all(|tenth| at(tenth, &[(0, tenth / 20)]) == Strain::None));
        assert_eq!(at(999, &[(0, 9)]), Strain::None);
        let strains = Vec::from_iter((1000..1102).map(|tenth| at(tenth, &[(0, tenth), (1, 1)])));
        let expected = [Strain::None, Strain::SlowToRead, Strain::Stalled];
        assert_eq!([strains[30], strains[31], strains[101]], expected);
        assert_eq!(at(1102, &[]), Strain::None);
    }

    #[test]
    fn a_store_has_stalled_only_if_one_flush_keeps_its_writers_waiting() {
        let mut gauge = StrainGauge::default();
        let mut at = |second: u64, flush, is_buffer_full| {
            let report =
                StoreReport { awaited_flush: Some(flush), is_buffer_full, ..<_>::default() };
            gauge.observe(report, Moment(second * 1_000_000))
        };
        assert!((0..20).all(|second| at(second, second / 2, true) == Strain::None));
        assert_eq!([at(22, 9, false), at(22, 9, true)], [Strain::Late, Strain::Stalled]);
        assert_eq!([at(29, 9, false), at(29, 10, true)], [Strain::Stalled, Strain::None]);
    }
}
