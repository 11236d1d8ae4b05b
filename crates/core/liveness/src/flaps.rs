//! Flap damping. Peers remember that a neighbour keeps going away, since a node that crashes
//! cannot.

use crate::{SETTLING, SUSPICION, backoff::Backoff};
use quillmark_model::Moment;
use std::time::Duration;

/// A node flaps if it fails again within this long of its return.
const RELAPSE: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Flaps {
    /// When it went away without warning, until it is back.
    failed_at: Option<Moment>,
    is_excused: bool,
    /// From the last absence that counted.
    returned_at: Option<Moment>,
    backoff: Backoff,
}

impl Flaps {
    pub(crate) fn note_failure(&mut self, now: Moment) {
        // One that is still settling has been handed nothing, so this is part of its last failure.
        let is_excused = self.returned_at.is_some_and(|at| now - at < SETTLING);
        (self.failed_at, self.is_excused) = (Some(now), is_excused);
    }

    /// Whether it has failed so lately that a failure of another, noticed `now`, may have the same cause.
    pub(crate) fn has_just_failed(&self, now: Moment) -> bool {
        self.failed_at.is_some_and(|at| now - at <= SUSPICION)
    }

    /// Does not count its present absence.
    pub(crate) fn excuse(&mut self) {
        self.is_excused = true;
    }

    pub(crate) fn note_return(&mut self, now: Moment) {
        let Some(failed_at) = self.failed_at.take().filter(|_| !self.is_excused) else { return };
        if self.returned_at.replace(now).is_some_and(|at| failed_at - at < RELAPSE) {
            self.backoff.restart(now);
        }
    }

    pub(crate) fn is_flapping(&self, now: Moment) -> bool {
        self.backoff.is_running(now)
    }
}
