//! The deadline of a request that names none.

use crate::{
    calls::header,
    connection::caller::Caller,
    peers::{DEADLINE_HEADER, TIME_LEFT_HEADER},
};
use quillmark_proto::limits::{DEADLINE_AHEAD_MICROS, DEFAULT_DEADLINE_MICROS};
use tonic::metadata::MetadataMap;

/// A gRPC call's own deadline, if it has one, in Unix microseconds.
#[derive(Debug, Clone, Copy)]
pub(crate) enum CallDeadline {
    None,
    /// Counted from the call's arrival, so it leaves out the time that the call spent on its way.
    Relative(u64),
    /// Worked out by the node that forwarded the call, whose clock may be wrong.
    Absolute(u64),
}

impl CallDeadline {
    pub(crate) fn of<T>(call: &tonic::Request<T>) -> CallDeadline {
        CallDeadline::new(call.metadata(), Caller::of(call).arrived_unix_micros)
    }

    fn new(metadata: &MetadataMap, arrived: u64) -> CallDeadline {
        let header = |name| header(metadata.as_ref(), name)?.to_str().ok();
        let number = |name| header(name)?.parse::<u64>().ok();
        let latest = number(TIME_LEFT_HEADER).map_or(u64::MAX, |left| arrived.saturating_add(left));
        let absolute = number(DEADLINE_HEADER).map(|deadline| deadline.min(latest));
        match (absolute, header("grpc-timeout").and_then(parse_micros)) {
            (Some(deadline), _) => CallDeadline::Absolute(deadline),
            (None, Some(timeout)) => CallDeadline::Relative(arrived.saturating_add(timeout)),
            (None, None) => CallDeadline::None,
        }
    }

    /// For requests that had come by `arrived`.
    pub(crate) fn or_default(self, arrived: u64) -> CallDeadline {
        match self {
            CallDeadline::None => CallDeadline::Relative(arrived + DEFAULT_DEADLINE_MICROS),
            CallDeadline::Relative(call) => {
                CallDeadline::Relative(call.min(arrived + DEADLINE_AHEAD_MICROS))
            }
            absolute @ CallDeadline::Absolute(_) => absolute,
        }
    }

    /// The deadline of a request that names `requested` and arrives `now`.
    pub(crate) fn resolve(self, requested: u64, now: u64) -> u64 {
        match (requested, self) {
            (0, CallDeadline::None) => now + DEFAULT_DEADLINE_MICROS,
            (0, CallDeadline::Relative(call) | CallDeadline::Absolute(call)) => {
                call.min(now + DEADLINE_AHEAD_MICROS)
            }
            (explicit, _) => explicit,
        }
    }
}

fn parse_micros(timeout: &str) -> Option<u64> {
    let (digits, unit) = timeout.split_at_checked(timeout.len().checked_sub(1)?)?;
    let amount: u64 = digits.parse().ok()?;
    let micros_per_unit = match unit {
        "H" => 3_600_000_000,
        "M" => 60_000_000,
        "S" => 1_000_000,
        "m" => 1_000,
        "u" => 1,
        "n" => return Some(amount / 1_000),
        _ => return None,
    };
    Some(amount.saturating_mul(micros_per_unit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_request_goes_before_the_call_and_the_call_before_the_default() {
        for (timeout, requested, expected) in [
            ("2S", 7, 7),
            ("2S", 0, 2_000_100),
            ("5000n", 0, 105),
            ("18446744073709551615H", 0, 60_000_100),
            ("", 0, 5_000_100),
            ("2x", 0, 5_000_100),
        ] {
            let mut metadata = MetadataMap::new();
            metadata.insert("grpc-timeout", timeout.parse().unwrap());
            assert_eq!(CallDeadline::new(&metadata, 100).resolve(requested, 100), expected);
        }
    }

    #[test]
    fn the_limit_on_a_long_timeout_counts_from_the_arrival_and_not_from_the_reading() {
        let (arrived, read) = (100, 70_000_100);
        let hour = CallDeadline::Relative(3_600_000_000);
        assert_eq!(hour.or_default(arrived).resolve(0, read), 60_000_100);
        assert_eq!(hour.or_default(read).resolve(0, read), 130_000_100);
        assert_eq!(CallDeadline::Relative(200).or_default(arrived).resolve(0, arrived), 200);
    }
}
