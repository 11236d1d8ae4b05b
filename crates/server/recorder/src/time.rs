//! Time as a plain number, which can be sent to another node and shifted to its clock.

use std::{
    ops::Range,
    sync::LazyLock,
    time::{Duration, Instant},
};

/// Microseconds on one process's monotonic clock, or a length of time.
pub(crate) type Micros = i64;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn at(instant: Instant) -> Micros {
    match instant.checked_duration_since(*EPOCH) {
        Some(later) => micros(later),
        None => -micros(*EPOCH - instant),
    }
}

pub(crate) const fn micros(length: Duration) -> Micros {
    length.as_micros() as Micros
}

/// What two spans have in common, which may be empty.
pub(crate) fn overlap(one: &Range<Micros>, other: &Range<Micros>) -> Range<Micros> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub(crate) fn length(span: &Range<Micros>) -> Micros {
    (span.end - span.start).max(0)
}
