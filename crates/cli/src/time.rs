//! Ledger times, as people type and read them.

use anyhow::{Context, Result, ensure};
use jiff::{Timestamp, civil::DateTime, tz::Offset};
use std::ops::Range;

/// For the help of a command that takes a time.
pub(crate) const HELP: &str = "T is a ledger time, or a date and time such as 2026-01-31T17:00 or \
    2026-01-31T17:00:00+01:00. Without an offset it is UTC. A date alone is the midnight at which \
    that day begins.";

/// From a date without dashes, to a Unix time in microseconds.
const OTHER_UNITS: Range<u64> = 10_u64.pow(7)..10_u64.pow(16);

/// Reads a ledger time, or a date and time.
pub(crate) fn parse(text: &str) -> Result<u64> {
    let text = text.trim();
    if let Ok(time) = text.parse() {
        ensure!(
            !OTHER_UNITS.contains(&time),
            "a ledger time is in nanoseconds, so that one is in 1970. {HELP}"
        );
        return Ok(time);
    }
    let instant = text.parse::<Timestamp>().or_else(|_| in_utc(text))?;
    u64::try_from(instant.as_nanosecond()).ok().context("it must lie between 1970 and 2554")
}

fn in_utc(text: &str) -> Result<Timestamp> {
    let time: DateTime = text.parse().ok().context(HELP)?;
    ensure!(!text.contains('['), "give an offset, such as +01:00, and not the name of a zone");
    Ok(Offset::UTC.to_timestamp(time)?)
}

/// The date and time that a ledger time stands for, in UTC. [`parse`] gives that very time back.
pub(crate) fn date(time: u64) -> Timestamp {
    Timestamp::from_nanosecond(time.into()).expect("64 bits of nanoseconds end in 2554")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_people_type_it() {
        for text in [
            "1769817600000000000",
            " 2026-01-31 ",
            "2026-01-31T00:00",
            "2026-01-31 00:00:00",
            "2026-01-31t00:00:00z",
            "2026-01-31T01:00:00+01:00",
            "2026-01-30 19:00-05",
        ] {
            assert_eq!(parse(text).unwrap(), 1_769_817_600_000_000_000, "{text}");
        }
    }

    #[test]
    fn what_is_no_time_is_refused() {
        let zoned = "2026-01-31T00:00[Europe/Paris]";
        for text in
            ["", "-1", "today", "31/01/2026", "2026-02-30", "1969-12-31", "2600-01-01", zoned]
        {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_date_or_a_unix_time_in_digits_is_not_taken_for_nanoseconds() {
        for text in ["20260131", "1769817600", "1769817600000", "1769817600000000"] {
            assert!(parse(text).is_err(), "{text}");
        }
        assert_eq!(parse("0").unwrap(), 0);
    }

    #[test]
    fn a_date_names_its_ledger_time_exactly() {
        for time in [0, 1, 1_769_817_600_123_456_789, u64::MAX] {
            assert_eq!(parse(&date(time).to_string()).unwrap(), time);
        }
    }
}
