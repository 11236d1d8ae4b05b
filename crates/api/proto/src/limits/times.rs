//! Which numbers a caller may give as ledger times.

use super::{Invalid, require};

/// From a year in digits, to a Unix time in microseconds. As nanoseconds, these end in 1973.
/// 0 leaves a time open, and 1 is before every write.
const OTHER_UNITS: std::ops::Range<u64> = 2..10_u64.pow(17);

/// Refuses a number that would silently stand for a time before every write.
pub fn check_time(time: u64) -> Result<(), Invalid> {
    require(!OTHER_UNITS.contains(&time), Invalid::TimeUnit(time))
}

/// The same for both ends of `(after, through]`, which must be in order unless `through` is 0.
pub fn check_span(after: u64, through: u64) -> Result<(), Invalid> {
    [after, through].into_iter().try_for_each(check_time)?;
    require(through == 0 || after <= through, Invalid::Span)
}
