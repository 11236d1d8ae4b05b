//! Whether the state store keeps up with the log, as judged by its own node.

use quillmark_model::{Moment, Strain};
use std::time::Duration;

/// In an ordinary bulk load, large writes wait about this long for one flush.
const FLUSH_ALLOWANCE: Duration = Duration::from_secs(3);
/// By now such writes may hold every thread that applies, though there is room for small ones.
const FLUSH_LIMIT: Duration = Duration::from_secs(10);

/// The state of the local state store.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct StoreReport {
    /// The number of the flush that large writes must wait for, if they must.
    pub awaited_flush: Option<u64>,
    /// Whether small writes must wait for it too.
    pub is_buffer_full: bool,
    /// Whether compaction is so far behind that flushes will soon have to wait for it.
    pub is_overrun: bool,
}

/// Turns reports into a [`Strain`]. A full buffer alone is usual under a bulk load, so it goes by time.
#[derive(Debug, Default)]
pub struct StrainGauge {
    awaited: Option<(u64, Moment)>,
}

impl StrainGauge {
    /// Takes in the latest report.
    pub fn observe(&mut self, report: StoreReport, now: Moment) -> Strain {
        let known = |flush| self.awaited.filter(|it| it.0 == flush).unwrap_or((flush, now));
        self.awaited = report.awaited_flush.map(known);
        let waited = self.awaited.map_or(Duration::ZERO, |(_, since)| now - since);
        let is_late = waited > FLUSH_ALLOWANCE;
        if waited > FLUSH_LIMIT || is_late && report.is_buffer_full {
            Strain::Stalled
        } else if report.is_overrun {
            Strain::Overrun
        } else if is_late {
            Strain::Late
        } else {
            Strain::None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_has_stalled_only_if_one_flush_keeps_its_writers_waiting() {
        let mut gauge = StrainGauge::default();
        let mut at = |second: u64, flush, is_buffer_full| {
            let report =
                StoreReport { awaited_flush: Some(flush), is_buffer_full, is_overrun: false };
            gauge.observe(report, Moment(second * 1_000_000))
        };
        assert!((0..20).all(|second| at(second, second / 2, true) == Strain::None));
        assert_eq!([at(22, 9, false), at(22, 9, true)], [Strain::Late, Strain::Stalled]);
        assert_eq!([at(29, 9, false), at(29, 10, true)], [Strain::Stalled, Strain::None]);
    }
}
