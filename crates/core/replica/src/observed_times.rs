//! Raises a node's ledger time to the times that its records hold.

use quillmark_ledger::{Command, Head};
use quillmark_model::{Applied, LatestObserved, LogRecord};
use quillmark_time::LedgerClock;

/// For a record of the log. That must be done before anyone is told that this node has it.
pub fn observe_record(clock: &LedgerClock, record: &LogRecord) {
    if let LogRecord::Tail(tail) = record {
        tail.restore.iter().for_each(|head| observe_head(clock, head));
        tail.entries.iter().for_each(|entry| clock.observe_all(Command::observed_in(entry)));
    }
}

/// For a copy's head, unless that is bad.
pub(crate) fn observe_head(clock: &LedgerClock, applied: &Applied) {
    if let Some(Head { time, bounds, .. }) = Head::of(applied) {
        let map_version = applied.membership.epoch;
        clock.observe_all(LatestObserved { time, map_version, kept_after: bounds.kept_after });
    }
}
