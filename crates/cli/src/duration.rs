//! Lengths of time on the command line.

use std::time::Duration;

/// As good as for ever, and still safe to add to a clock's reading, or to count in nanoseconds.
const LONGEST: Duration = Duration::from_secs(100 * 365 * 24 * 3_600);

pub(crate) fn parse(text: &str) -> Result<Duration, humantime::DurationError> {
    Ok(humantime::parse_duration(text)?.min(LONGEST))
}
