//! A node's recent stalls, and what its host has been stealing.

use crate::{
    Cause, Stage, bulk,
    kernel::MachineTicks,
    stall::Stall,
    time::{Micros, length, overlap},
};
use std::{cmp::Reverse, collections::VecDeque, ops::Range};

/// Of those that held up all groups, and as many of the others.
const STALLS_KEPT: usize = 4_096;
/// The most that another node is told of.
const STALLS_SENT: usize = 512;
/// Stalls of one stage and cause are joined across a gap of up to this, which is about a lane's rest.
const JOINED_GAP: Micros = 500;
/// A stall is compared with so many before it, since several threads record theirs in turn.
const JOINED_AMONG: usize = 8;
/// No lock that a lane takes is held for so long.
const LONGEST_LOCK: Micros = 100_000;
/// The host is crowded while it steals one part in so many of the machine's time.
const CROWDED_PARTS: i64 = 50;

#[derive(Default)]
pub(crate) struct History {
    /// Those that held up all groups, and those that held up one.
    stalls: [VecDeque<Stall>; 2],
}

impl History {
    /// Returns the time that it adds to that which was stalled already.
    pub(crate) fn add(&mut self, stall: Stall) -> Micros {
        let stalls = &mut self.stalls[usize::from(stall.group.is_some())];
        let continues = |it: &&mut Stall| {
            let shared = overlap(&it.span, &stall.span);
            (it.stage, it.cause, it.group) == (stall.stage, stall.cause, stall.group)
                && shared.start <= shared.end + JOINED_GAP
                // Or one long stall would lend its weight to all the short ones after it.
                && it.longest.max(stall.longest) <= 4 * it.longest.min(stall.longest)
        };
        let recent = stalls.iter().rev().take(JOINED_AMONG);
        let alike = recent.filter(|it| (it.stage, it.group) == (stall.stage, stall.group));
        let known = alike.map(|it| length(&overlap(&it.span, &stall.span))).max();
        let added = length(&stall.span) - known.unwrap_or(0);
        if let Some(earlier) = stalls.iter_mut().rev().take(JOINED_AMONG).find(continues) {
            let Range { start, end } = earlier.span;
            earlier.span = start.min(stall.span.start)..end.max(stall.span.end);
            earlier.longest = earlier.longest.max(stall.longest);
        } else {
            stalls.drain(..stalls.len().saturating_sub(STALLS_KEPT - 1));
            stalls.push_back(stall);
        }
        added
    }

    /// The longest of those that ended after `since`, and concern any of the sorted `groups`. A sync that is
    /// `unfinished` counts too, or a disk that hangs would pass for a fast one.
    pub(crate) fn select(
        &self,
        since: Micros,
        groups: &[u64],
        unfinished: Option<Stall>,
    ) -> Vec<Stall> {
        let is_wanted = |it: &&Stall| {
            it.span.end > since && it.group.is_none_or(|group| groups.binary_search(&group).is_ok())
        };
        let all = self.stalls.iter().flatten().filter(is_wanted).cloned().chain(unfinished);
        let mut stalls = Vec::from_iter(all);
        stalls.sort_by_key(|it| Reverse(length(&it.span)));
        stalls.truncate(STALLS_SENT);
        for stall in stalls.iter_mut().filter(|it| it.stage == Stage::Log) {
            stall.span.start = stall.span.start.max(since);
            stall.beside = bulk::OF_PROCESS.lock().beside(&stall.span);
        }
        stalls
    }
}

/// The machine's ticks at a few recent times, the oldest first.
#[derive(Default)]
pub(crate) struct Steal(VecDeque<(Micros, MachineTicks)>);

impl Steal {
    /// How far back the host's conduct counts.
    const WINDOW: Micros = 1_000_000;

    pub(crate) fn age(&self, now: Micros) -> Micros {
        self.0.back().map_or(Micros::MAX, |(then, _)| now - then)
    }

    pub(crate) fn add(&mut self, now: Micros, ticks: MachineTicks) {
        self.0.push_back((now, ticks));
        while self.0.get(1).is_some_and(|(then, _)| now - then >= Steal::WINDOW) {
            self.0.pop_front();
        }
    }

    fn recent(&self) -> MachineTicks {
        let Some(((_, first), (_, last))) = self.0.front().zip(self.0.back()) else {
            return MachineTicks::default();
        };
        MachineTicks { stolen: last.stolen - first.stolen, all: last.all - first.all }
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.recent().stolen * CROWDED_PARTS > self.recent().all
    }

    /// A thread that was off its core unasked has waited for one of our own locks, unless the host has stolen
    /// time lately, or it was gone for longer than any lock is held.
    pub(crate) fn judge(&self, stall: &Stall) -> Cause {
        let has_alibi = self.recent().stolen == 0 && stall.longest < LONGEST_LOCK;
        if stall.cause == Cause::Host && has_alibi { Cause::Work } else { stall.cause }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sync(span: Range<Micros>) -> Stall {
        Stall::new(Stage::Log, Cause::Disk, span)
    }

    #[test]
    fn overlapping_stalls_count_once_and_a_long_one_stays_apart_from_short_ones() {
        let mut history = History::default();
        let spans = [0..30_000, 10_000..40_000, 20_000..50_000, 50_000..53_000, 53_200..56_000];
        assert_eq!(spans.map(|it| history.add(sync(it))), [30_000, 10_000, 10_000, 3_000, 2_800]);
        let stalls = history.select(-1, &[], None).into_iter().map(|it| (it.span, it.longest));
        assert_eq!(Vec::from_iter(stalls), [(0..50_000, 30_000), (50_000..56_000, 3_000)]);
    }

    #[test]
    fn a_flood_of_other_groups_stalls_hides_no_sync() {
        let mut history = History::default();
        history.add(sync(0..3_000));
        for group in 0..20_000 {
            let stall = Stall::new(Stage::Apply, Cause::Disk, 0..9_000);
            history.add(Stall { group: Some(group), ..stall });
        }
        let found = history.select(0, &[19_999], None).into_iter().map(|it| it.group);
        assert_eq!(Vec::from_iter(found), [Some(19_999), None]);
        assert_eq!(history.stalls[1].len(), STALLS_KEPT);
    }

    #[test]
    fn the_host_is_blamed_only_while_it_steals_or_for_a_long_pause() {
        let off_core = |length| Stall::new(Stage::Lane, Cause::Host, 0..length);
        let mut steal = Steal::default();
        let mut judge = |second: i64, stolen| {
            steal.add(second * 1_000_000, MachineTicks { stolen, all: second * 1_000 });
            (steal.judge(&off_core(5_000)), steal.judge(&off_core(500_000)), steal.is_crowded())
        };
        assert_eq!(judge(0, 7), (Cause::Work, Cause::Host, false));
        assert_eq!(judge(1, 8), (Cause::Host, Cause::Host, false));
        assert_eq!(judge(2, 108), (Cause::Host, Cause::Host, true));
        assert_eq!(judge(3, 108), (Cause::Work, Cause::Host, false));
    }
}
