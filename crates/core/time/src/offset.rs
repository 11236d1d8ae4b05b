//! Wall clocks as offsets from this node's monotonic clock. An offset stays put while both clocks run.

use crate::WallTime;
use quillmark_model::Moment;
use smallvec::SmallVec;

/// Clocks that are no further apart agree.
pub(crate) const TOLERANCE_MICROS: u64 = 1_000_000;
/// A clock that gains more at once has stepped. It may be that of a machine that wakes, whose monotonic clock has stood still.
const STEP_MICROS: i64 = 250_000;

/// What a clock showed when this node's monotonic clock began, in microseconds.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offset(pub(crate) i64);

/// The least and the most that an offset can be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Interval {
    pub(crate) least: Offset,
    pub(crate) most: Offset,
}

/// What several clocks say together.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Reading {
    /// From the latest time that most of them have reached, to the earliest that most have not passed.
    pub(crate) interval: Interval,
    /// Whether its ends agree, or differ only for want of exact measurement.
    pub(crate) is_agreed: bool,
}

impl Offset {
    #[inline]
    pub(crate) fn of(time: WallTime, at: Moment) -> Offset {
        Offset(time.0.wrapping_sub(at.0) as i64)
    }

    #[inline]
    pub(crate) fn at(self, now: Moment) -> WallTime {
        WallTime(now.0.saturating_add_signed(self.0))
    }

    #[inline]
    pub(crate) fn agrees_with(self, other: Offset) -> bool {
        self.0.abs_diff(other.0) <= TOLERANCE_MICROS
    }

    /// By how much this clock has stepped ahead since it had the `earlier` offset, if it has.
    #[inline]
    pub(crate) fn step_since(self, earlier: Offset) -> Option<i64> {
        Some(self.0.saturating_sub(earlier.0)).filter(|&step| step > STEP_MICROS)
    }
}

impl Interval {
    pub(crate) fn exactly(offset: Offset) -> Interval {
        Interval { least: offset, most: offset }
    }

    /// The least interval that covers both.
    pub(crate) fn hull(self, other: Interval) -> Interval {
        Interval { least: self.least.min(other.least), most: self.most.max(other.most) }
    }

    /// Moves `offset` in, no further than it must.
    pub(crate) fn admit(self, offset: Offset) -> Offset {
        offset.clamp(self.least, self.most)
    }

    /// A first value. The node's `own` clock gets the benefit of the doubt. Otherwise early is better, since late cannot be undone.
    pub(crate) fn choose(self, own: Offset) -> Offset {
        if self.admit(own) == own { own } else { self.least }
    }
}

impl Reading {
    /// Reads the `clocks` that are heard, of so many `voters`. There is no reading unless they are a majority.
    ///
    /// Whichever majority is heard, the interval covers the median of all. So no two readings contradict each other.
    pub(crate) fn of(clocks: impl Iterator<Item = Interval>, voters: usize) -> Option<Reading> {
        type Ends = SmallVec<[Offset; 16]>;
        let (mut leasts, mut mosts): (Ends, Ends) = clocks.map(|it| (it.least, it.most)).unzip();
        let (low, high) = (leasts.len().checked_sub(voters / 2 + 1)?, voters / 2);
        leasts.sort_unstable();
        mosts.sort_unstable();
        let is_agreed = leasts[high] <= mosts[low] || leasts[high].agrees_with(mosts[low]);
        Some(Reading { interval: Interval { least: leasts[low], most: mosts[high] }, is_agreed })
    }
}
