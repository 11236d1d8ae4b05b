//! The deadlines of the outcomes that a group has forgotten.
//!
//! A write with such a deadline may have run already, so it must be refused. Refusing more is safe.
//! But refusing everything up to the latest would let a clock that jumps a day ahead, and comes
//! back, block the group for a day. So a few gaps, in which nothing was forgotten, are kept open.

use super::{
    Identity,
    epoch::{Epoch, Id},
};
use crate::{
    encoding::{Reader, Writer},
    format::Style,
};
use std::ops::{Range, RangeInclusive};

const USUAL_GAPS: usize = 6;
/// A clock that has jumped once may do so many times, and each jump leaves a gap.
const MAX_EXTRA_GAPS: usize = 42;
/// A shorter gap is not worth its place in the summary. A busy group therefore has next to none.
const MIN_GAP_SECONDS: u64 = 10;
const MICROS_PER_SECOND: u64 = 1_000_000;
/// Enough for any time in seconds.
const SECOND_BITS: u32 = 45;

/// Added to the stored number of extra gaps, if an epoch follows.
const HAS_EPOCH: usize = 64;

/// Every deadline up to `latest`, except those in `gaps`.
#[derive(Default)]
pub(crate) struct PrunedDeadlines {
    latest: u64,
    /// In whole seconds, which take less room.
    gaps: Vec<Range<u64>>,
    /// The last second at which the clock was behind `latest`, as it is once a jump is over.
    /// That may still be the true time, should the clock jump again.
    returned: u64,
    /// How many more gaps than usual may be kept. It runs down once the clock is past `latest`.
    extra_gaps: usize,
    /// From the first time that the group has issued an id.
    epoch: Option<Epoch>,
}

impl PrunedDeadlines {
    /// Makes it equal to a new one.
    #[inline]
    pub(super) fn clear(&mut self) {
        self.gaps.clear();
        (self.latest, self.returned, self.extra_gaps, self.epoch) = Default::default();
    }

    /// Fills in a new one.
    pub(crate) fn decode(&mut self, from: &mut Reader<'_>, style: Style) -> Option<()> {
        self.latest = style.read(from)?;
        let count = from.varint()?;
        // A copy of its own can stay in registers.
        let mut rest = *from;
        for _ in 0..count {
            let gap = match style {
                Style::Varints => from_varints(&mut rest)?,
                Style::Words => from_word(&mut rest)?,
            };
            self.gaps.push((gap.start <= gap.end && is_second(gap.end)).then_some(gap)?);
        }
        *from = rest;
        (self.returned, self.extra_gaps) = (from.varint()?, from.varint32()? as usize);
        if style == Style::Words && self.extra_gaps >= HAS_EPOCH {
            self.extra_gaps -= HAS_EPOCH;
            self.epoch = Some(Epoch::decode(from)?);
        }
        is_second(self.returned).then_some(())
    }

    /// A gap's word has its length above its start. If that does not fit, its end follows.
    pub(crate) fn encode(&self, out: &mut Vec<u8>, style: Style) {
        style.write(out, self.latest);
        out.varint(self.gaps.len() as u64);
        for &Range { start, end } in &self.gaps {
            let length = end.wrapping_sub(start);
            if style == Style::Words && (1..1 << (64 - SECOND_BITS)).contains(&length) {
                out.word(length << SECOND_BITS | start);
            } else {
                style.write(out, start);
                out.varint(end);
            }
        }
        out.varint(self.returned);
        out.varint((self.extra_gaps + self.epoch.as_ref().map_or(0, |_| HAS_EPOCH)) as u64);
        self.epoch.iter().for_each(|epoch| epoch.encode(out));
    }

    pub(crate) fn contains(&self, deadline: u64) -> bool {
        let second = deadline / MICROS_PER_SECOND;
        deadline <= self.latest && !self.gaps.iter().any(|gap| gap.contains(&second))
    }

    /// Whether `write` may be among them.
    pub(super) fn may_include(&self, write: &Identity) -> bool {
        self.contains(write.deadline) && !self.epoch.as_ref().is_some_and(|it| it.covers(write))
    }

    /// An id under which it would not be.
    pub(super) fn issue_id(&mut self, write: &Identity) -> Id {
        let epoch = Epoch::for_deadline(self.epoch.take(), write.deadline);
        self.epoch.insert(epoch).id_in_place_of(&write.id)
    }

    pub(crate) fn note_time(&mut self, now: u64) {
        if self.latest.saturating_sub(now) > MIN_GAP_SECONDS * MICROS_PER_SECOND {
            (self.returned, self.extra_gaps) = (now / MICROS_PER_SECOND, MAX_EXTRA_GAPS);
        }
    }

    /// A time that would make room for the extra gaps again, if half of that room has run down.
    pub(crate) fn time_that_makes_room(&self) -> Option<u64> {
        let time = self.latest.checked_sub((MIN_GAP_SECONDS + 1) * MICROS_PER_SECOND)?;
        (time > 0 && self.extra_gaps < MAX_EXTRA_GAPS / 2).then_some(time)
    }

    /// Adds `deadlines`, and perhaps others: those least likely to be used, if the time is `now`.
    pub(crate) fn insert(&mut self, deadlines: RangeInclusive<u64>, now: u64) {
        let [first, last, latest, now] = [*deadlines.start(), *deadlines.end(), self.latest, now]
            .map(|micros| micros / MICROS_PER_SECOND);
        self.latest = self.latest.max(*deadlines.end());
        self.epoch.iter_mut().for_each(|epoch| epoch.forget(*deadlines.end()));
        // No gap is beyond `latest`.
        while first <= latest
            && let Some(gap) = self.take_gap(|gap| gap.start <= last && first < gap.end)
        {
            self.open(gap.start..first);
            self.open(last + 1..gap.end);
        }
        if self.open(latest + 1..first) {
            self.extra_gaps = self.extra_gaps.saturating_sub(1);
        }
        while self.gaps.len() > USUAL_GAPS + self.extra_gaps {
            let mut least = (0, u64::MAX);
            for (place, gap) in (0..self.gaps.len()).zip(&self.gaps) {
                let worth = worth(gap, [now, self.returned]);
                least = if worth < least.1 { (place, worth) } else { least };
            }
            self.gaps.remove(least.0);
        }
    }

    /// Returns whether the gap was long enough to keep.
    fn open(&mut self, gap: Range<u64>) -> bool {
        let is_kept = gap.start + MIN_GAP_SECONDS <= gap.end;
        if is_kept {
            self.gaps.push(gap);
        }
        is_kept
    }

    fn take_gap(&mut self, wanted: impl Fn(&Range<u64>) -> bool) -> Option<Range<u64>> {
        self.gaps.iter().position(wanted).map(|place| self.gaps.remove(place))
    }
}

/// Whether a stored number, which may be damaged, can be worked with as a time in seconds.
fn is_second(number: u64) -> bool {
    number <= u64::MAX / MICROS_PER_SECOND
}

#[inline]
fn from_varints(from: &mut Reader<'_>) -> Option<Range<u64>> {
    Some(from.varint()?..from.varint()?)
}

#[inline]
fn from_word(from: &mut Reader<'_>) -> Option<Range<u64>> {
    let word = from.word()?;
    let start = word & ((1 << SECOND_BITS) - 1);
    match word >> SECOND_BITS {
        0 => Some(start..from.varint()?),
        length => Some(start..start + length),
    }
}

/// A gap's length, against its distance from the nearer of two times.
///
/// The gap that a jump of the clock leaves holds the true time for as long as the gap is long.
/// Until then it is longer than it is distant, which few of a quiet group's other gaps can be.
#[inline]
fn worth(gap: &Range<u64>, [one, other]: [u64; 2]) -> u64 {
    // Seconds are too small to overflow.
    let distance = |time: u64| time.saturating_sub(gap.end) | gap.start.saturating_sub(time);
    (gap.end.wrapping_sub(gap.start) << 16) / (distance(one).min(distance(other)) + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    proptest! {
        #[test]
        fn what_is_forgotten_stays_so(
            steps in vec((0..2_000_000_000u64, 0..60_000_000u64, 0..2_000_000_000u64), 0..40),
        ) {
            let (mut forgotten, mut deadlines) = (PrunedDeadlines::default(), Vec::new());
            for (first, length, now) in steps {
                forgotten.note_time(now);
                forgotten.insert(first..=first + length, now);
                deadlines.extend([first, first + length / 2, first + length]);
                prop_assert!(deadlines.iter().all(|&deadline| forgotten.contains(deadline)));
                prop_assert!(forgotten.gaps.len() <= USUAL_GAPS + MAX_EXTRA_GAPS);
            }
        }

        #[test]
        fn gaps_of_any_length_are_stored_as_they_are(deadlines in vec((any::<u64>(), 0..40u32), 0..9)) {
            let mut forgotten = PrunedDeadlines::default();
            for deadline in deadlines.into_iter().map(|(bits, shift)| bits >> shift) {
                forgotten.insert(deadline..=deadline, deadline);
            }
            for style in [Style::Varints, Style::Words] {
                let (mut bytes, mut read) = (Vec::new(), PrunedDeadlines::default());
                forgotten.encode(&mut bytes, style);
                prop_assert_eq!(read.decode(&mut Reader(&bytes), style), Some(()));
                prop_assert_eq!((read.latest, &read.gaps), (forgotten.latest, &forgotten.gaps));
            }
        }
    }
}
