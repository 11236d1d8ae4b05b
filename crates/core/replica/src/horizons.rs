//! Raises a node's ledger time to the times that its records hold.

use quillmark_ledger::{Command, Head};
use quillmark_model::{Applied, Horizon, LogRecord};
use quillmark_time::LedgerClock;

/// For a record of the log. That must be done before anyone is told that this node has it.
pub fn hear_record(clock: &LedgerClock, record: &LogRecord) {
    if let LogRecord::Tail(tail) = record {
        tail.restore.iter().for_each(|head| hear_head(clock, head));
        tail.entries.iter().for_each(|entry| clock.hear_of(Command::horizon_of(entry)));
    }
}

/// For a copy's head, unless that is bad.
pub(crate) fn hear_head(clock: &LedgerClock, applied: &Applied) {
    if let Some(Head { time, extent, .. }) = Head::of(applied) {
        let map_version = applied.membership.epoch;
        clock.hear_of(Horizon { time, map_version, kept_after: extent.kept_after });
    }
}
