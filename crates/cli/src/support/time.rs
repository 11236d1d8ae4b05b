//! Ledger times, as people type and read them.

use anyhow::{Context, Result, bail, ensure};
use jiff::{
    Timestamp,
    civil::{Date, DateTime},
    tz::Offset,
};
use quillmark_proto::limits::check_time;
use std::ops::Range;

/// For the help of a command that takes a time.
pub(crate) const HELP: &str = "T is a ledger time, or a date and time such as 2026-01-31T17:00 or \
    2026-01-31T17:00:00+01:00. Without an offset it is UTC. For --after, a date alone is the \
    midnight at which that day begins. As the end of a period it is ambiguous, and so is refused.";

/// From a year, to a date with fractions of a second in digits. As nanoseconds, these end in 2001.
const OTHER_UNITS: Range<u64> = 1..10_u64.pow(18);

/// Reads a ledger time, or a date and time.
pub(crate) fn parse(text: &str) -> Result<u64> {
    let text = text.trim();
    if let Ok(time) = text.parse() {
        ensure!(
            !OTHER_UNITS.contains(&time),
            "a ledger time is in nanoseconds, so that one is {:.0}. {HELP}",
            date(time)
        );
        return Ok(time);
    }
    // In 07-22, as a file's name has it, the minutes would pass for an offset.
    let time_of_day = text.split_once(['T', 't', ' ']).unwrap_or_default().1;
    ensure!(time_of_day.get(2..3) != Some("-"), "put a colon between hours and minutes. {HELP}");
    let instant = text.parse::<Timestamp>().or_else(|_| in_utc(text))?;
    let time = u64::try_from(instant.as_nanosecond()).ok().filter(|&it| check_time(it).is_ok());
    time.context("it must lie between 1974 and 2554, or be 0")
}

/// The same for the end of a period. To many people a date alone would include that day.
pub(crate) fn parse_end(text: &str) -> Result<u64> {
    let (time, text) = (parse(text)?, text.trim());
    if !text.contains(['T', 't', ' '])
        && let Ok(day) = text.parse::<Date>()
    {
        bail!(
            "a date alone does not say whether that day counts. To include it, up to {}T00:00, write \
             {day}T23:59:59.999999999. To end where it begins, write {day}T00:00",
            day.tomorrow()?
        );
    }
    Ok(time)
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
    fn a_date_alone_ends_no_period() {
        let advice = parse_end(" 2026-12-31").unwrap_err().to_string();
        let midnight = parse("2026-12-31").unwrap();
        let ends = [("2026-12-31T00:00", 0), ("2026-12-31T23:59:59.999999999", 86_399_999_999_999)];
        for (spelling, nanos) in ends {
            assert!(advice.contains(spelling), "{advice}");
            assert_eq!(parse_end(spelling).unwrap(), midnight + nanos);
        }
        for time in [0, midnight] {
            assert_eq!(parse_end(&time.to_string()).unwrap(), time);
        }
    }

    #[test]
    fn what_is_no_time_is_refused() {
        let zoned = "2026-01-31T00:00[Europe/Paris]";
        for text in [
            "",
            "-1",
            "today",
            "31/01/2026",
            "2026-02-30",
            "1969-12-31",
            "2600-01-01",
            "2027-01-09T07-22",
            "2027-01-09 07-05",
            zoned,
        ] {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_date_or_a_unix_time_in_digits_is_not_taken_for_nanoseconds() {
        for text in [
            "1",
            "26",
            "2026",
            "202601",
            "20260131",
            "20260131170000000",
            "1769817600",
            "1769817600000",
            "1769817600000000",
        ] {
            assert!(parse(text).is_err(), "{text}");
        }
        assert_eq!(parse("0").unwrap(), 0);
    }

    #[test]
    fn a_date_names_its_ledger_time_exactly() {
        for time in [0, 1_769_817_600_123_456_789, u64::MAX] {
            assert_eq!(parse(&date(time).to_string()).unwrap(), time);
        }
    }
}
