//! Lengths of time as people write them, such as `0.5ms`, `1h 30m` or `7d`.

use jiff::{
    Span,
    civil::Date,
    fmt::friendly::{SpanParser, SpanPrinter},
};
use serde::{Deserialize, Deserializer, Serializer, de::Error};
use std::time::Duration;

/// As good as for ever, and still safe to add to a clock's reading, or to count in nanoseconds.
const LONGEST: Duration = Duration::from_secs(100 * 365 * 24 * 3_600);
/// The 48 months from this day on have every sequence of lengths.
const FIRST_DAY: Date = Date::constant(2000, 1, 1);

/// Why a text is no length of time.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Invalid {
    #[error("not a length of time such as 0.5ms, 90s, 1h30m or 7d: {0}")]
    Syntax(jiff::Error),
    #[error("a length of time cannot be negative")]
    Negative,
}

/// Reads one. Months and years are as long as they can be, so that nothing is kept for less. Beyond a hundred years, all are alike.
pub fn parse(text: &str) -> Result<Duration, Invalid> {
    let span = match text.trim() {
        "0" => Span::new(),
        text => SpanParser::new().parse_span(text).map_err(Invalid::Syntax)?,
    };
    if span.is_negative() {
        return Err(Invalid::Negative);
    }
    // It fails only past the calendar's end.
    let from = |day| span.to_duration(day).map_or(LONGEST, |it| it.unsigned_abs().min(LONGEST));
    Ok(FIRST_DAY.series(Span::new().months(1)).take(48).map(from).fold(Duration::ZERO, Ord::max))
}

/// For serde's `with`, on a `Duration` or an `Option` of one.
pub fn deserialize<'de, D: Deserializer<'de>, T: From<Duration> + Default>(
    from: D,
) -> Result<T, D::Error> {
    let text = Option::<String>::deserialize(from)?;
    text.map_or(Ok(T::default()), |text| parse(&text).map(T::from).map_err(D::Error::custom))
}

/// Writes what [`deserialize`] reads.
pub fn serialize<S: Serializer>(
    length: &(impl Into<Option<Duration>> + Copy),
    to: S,
) -> Result<S::Ok, S::Error> {
    match (*length).into() {
        Some(length) => to.serialize_some(&SpanPrinter::new().unsigned_duration_to_string(&length)),
        None => to.serialize_none(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_usual_spelling_is_read() {
        for (text, seconds) in [
            ("0", 0.0),
            ("0s", 0.0),
            ("250us", 0.000_25),
            ("0.5ms", 0.000_5),
            (" 1.5s ", 1.5),
            ("5m", 300.0),
            ("5 min", 300.0),
            ("1h30m", 5_400.0),
            ("2 hours 1 second", 7_201.0),
            ("7d", 604_800.0),
            ("1week", 604_800.0),
            ("2mo", 62.0 * 86_400.0),
            ("1y", 366.0 * 86_400.0),
            ("7y", 2_557.0 * 86_400.0),
        ] {
            assert_eq!(parse(text).unwrap(), Duration::from_secs_f64(seconds), "{text}");
        }
        assert!(["101y", "19998y"].iter().all(|text| parse(text).unwrap() == LONGEST));
    }

    #[test]
    fn what_is_written_is_read_back() {
        #[derive(Debug, PartialEq, serde::Serialize, Deserialize)]
        struct Lengths {
            #[serde(with = "super")]
            always: Duration,
            #[serde(default, with = "super")]
            maybe: Option<Duration>,
        }
        for maybe in [None, Some(Duration::ZERO), Some(LONGEST)] {
            let lengths = Lengths { always: Duration::from_micros(90_000_500), maybe };
            assert_eq!(toml::from_str(&toml::to_string(&lengths).unwrap()), Ok(lengths));
        }
    }

    #[test]
    fn what_is_unclear_is_refused() {
        for text in ["", "5", "s", "-5s", "5s ago", "1M", "1.5d", "500000000000y"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
