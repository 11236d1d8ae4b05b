//! Turns the system's monotonic clock into the moments that decisions take.

use crate::Node;
use quillmark_model::Moment;
use quillmark_time::TimeOfDay;
use std::time::{Duration, Instant};

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub(crate) fn start() -> Clock {
        Clock { origin: Instant::now() }
    }

    pub(crate) fn now(self) -> Moment {
        Moment(self.origin.elapsed().as_micros() as u64)
    }

    pub(crate) fn instant(self, moment: Moment) -> Instant {
        self.origin + Duration::from_micros(moment.0)
    }
}

impl Node {
    pub(crate) fn time_of_day(&self) -> TimeOfDay {
        self.view.load().as_ref().map(|view| view.time_of_day()).unwrap_or_default()
    }

    /// The time by which deadlines are set and judged.
    pub(crate) fn agreed_unix_micros(&self) -> u64 {
        quillmark_runtime::time::for_deadlines(self).0
    }
}
