//! The latest time that most clocks have reached, whether or not any two agree.

use super::origin;
use quillmark_model::{FAR_AHEAD, Moment};

#[derive(Debug, Default)]
pub(super) struct Reached {
    /// It stays while no other clock is heard, and so goes on by the monotonic one.
    pub(super) origin: Option<i64>,
    /// The latest ledger time that this boot was told of as it began.
    ledger_unix_micros: u64,
}

impl Reached {
    pub(super) fn hear_of_ledger_time(&mut self, time: u64) {
        self.ledger_unix_micros = self.ledger_unix_micros.max(time / 1_000);
    }

    /// Takes the origins of all clocks that are heard, this node's among them.
    ///
    /// If two are `deadlocked`, ledger time casts a vote against one that is far behind it. Or that one would have
    /// every write dated before the outage, and its history expire so much sooner.
    pub(super) fn judge(&mut self, mut origins: Vec<i64>, deadlocked: bool, now: Moment) {
        origins.sort_unstable();
        let past = origin(self.ledger_unix_micros, now) - FAR_AHEAD.as_micros() as i64;
        self.origin = match origins[..] {
            [] | [_] => self.origin,
            [earlier, later] if deadlocked && earlier < past => Some(later),
            _ => Some(origins[(origins.len() - 1) / 2]),
        };
    }
}
