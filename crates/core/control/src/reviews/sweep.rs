//! Reviews, paced so that they never crowd out requests.

use crate::View;
use quillmark_model::{Assignment, GroupId, LeaderEligibility, METADATA_GROUP, Moment, World};
use std::{collections::BTreeMap, ops::Range, time::Duration};

const SLICE: Duration = Duration::from_millis(2);
/// A late slice makes up for this many at most.
const MAX_SLICES_AT_ONCE: u32 = 4;
/// No slice is due while more groups than this wait for the workers that take reviews. A request to a group that is queued
/// there waits behind all of them, and those workers get little of a core that is short.
const MOST_QUEUED: usize = 512;
/// But other mail may keep so many there, so one goes this often all the same.
const LONGEST_HOLD: Duration = Duration::from_millis(100);
/// 50,000 a second. Most of these reviews find nothing to do, and take about 8 µs.
const ROUTINE_PER_SLICE: u64 = 100;
/// 150,000 a second, for a node that is stopping and has seconds to find all that it leads.
const HURRIED_PER_SLICE: u64 = 300;
/// 200,000 a second, so that permits alone set the pace of a failover.
const INHERITED_PER_SLICE: u64 = 400;
/// 4,000 a second. Each of these starts a move.
const REASSIGNED_PER_SLICE: u64 = 8;

/// The groups that are owed a review.
#[derive(Debug, Default)]
pub(crate) struct Sweeps {
    metadata: bool,
    is_hurried: bool,
    reassigned: Sweep,
    /// They are among the routine ones too, which may take seconds to reach them.
    inherited: Sweep,
    routine: Sweep,
    /// When the next slice is due, while there is a backlog.
    next_slice: Moment,
    last_slice: Moment,
    /// How many groups were last said to wait for those workers.
    pub(crate) queued: usize,
}

impl Sweeps {
    /// Queues data groups, or with `None` the metadata group.
    pub(crate) fn add(&mut self, groups: Option<Range<GroupId>>) {
        match groups {
            Some(groups) => self.routine.add(groups),
            None => self.metadata = true,
        }
    }

    /// The same for groups whose members have changed in `view`.
    pub(crate) fn add_affected(
        &mut self,
        groups: Option<Range<GroupId>>,
        assignment: &Assignment,
        view: &View,
    ) {
        if let Some(groups) = groups.clone().filter(|_| may_inherit(assignment, view)) {
            self.inherited.add(groups);
        }
        self.add(groups);
    }

    pub(crate) fn add_reassigned(&mut self, groups: Range<GroupId>) {
        self.reassigned.add(groups);
    }

    pub(crate) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub(crate) fn next_wake(&self) -> Option<Moment> {
        let idle =
            [&self.reassigned, &self.inherited, &self.routine].iter().all(|it| it.owed.is_empty());
        (!idle).then_some(self.next_slice)
    }

    /// The groups whose turn has come, and apart from them the inherited ones.
    pub(crate) fn take_due(&mut self, now: Moment) -> (Vec<GroupId>, Vec<GroupId>) {
        let (mut groups, mut inherited) = (Vec::new(), Vec::new());
        groups.extend(std::mem::take(&mut self.metadata).then_some(METADATA_GROUP));
        let mut slices = 0;
        while self.next_slice <= now && slices < MAX_SLICES_AT_ONCE {
            self.next_slice = self.next_slice + SLICE;
            slices += 1;
        }
        self.next_slice = self.next_slice.max(now);
        if self.queued > MOST_QUEUED {
            slices = slices.min(u32::from(now - self.last_slice >= LONGEST_HOLD));
        }
        if slices > 0 {
            self.last_slice = now;
        }
        self.reassigned.take(REASSIGNED_PER_SLICE * u64::from(slices), &mut groups);
        let routine = if self.is_hurried { HURRIED_PER_SLICE } else { ROUTINE_PER_SLICE };
        self.routine.take(routine * u64::from(slices), &mut groups);
        self.inherited.take(INHERITED_PER_SLICE * u64::from(slices), &mut inherited);
        (groups, inherited)
    }
}

/// Whether such groups may have lost their leaders, and this node would be the first to campaign.
fn may_inherit(assignment: &Assignment, view: &View) -> bool {
    let leader_eligibility =
        |id| view.presence(id).filter(|it| !it.is_limping).map(|it| it.leader_eligibility);
    let members = || assignment.wanted.iter().copied();
    let others = || members().filter(|id| id.node() != view.node()).map(leader_eligibility);
    let first = members()
        .filter(|&id| leader_eligibility(id).is_some())
        .min_by_key(|&id| leader_eligibility(id) == Some(LeaderEligibility::Unwilling));
    first.is_some_and(|id| id.node() == view.node())
        && 2 * members().filter(|&id| view.presence(id).is_some()).count() > members().count()
        && (others().any(|it| it.is_none())
            || others().all(|it| it != Some(LeaderEligibility::Eligible)))
}

/// A set of groups, and a hand that goes round and round it.
///
/// Adding a group twice queues it once, so flapping cannot pile up work. The hand never turns back,
/// so flapping cannot starve the later groups either.
#[derive(Debug, Default)]
struct Sweep {
    /// The start and end of ranges that neither overlap nor touch.
    owed: BTreeMap<GroupId, GroupId>,
    hand: GroupId,
}

impl Sweep {
    fn add(&mut self, Range { mut start, mut end }: Range<GroupId>) {
        while let Some((&first, &last)) = self.owed.range(..=end).next_back()
            && last >= start
        {
            self.owed.remove(&first);
            (start, end) = (start.min(first), end.max(last));
        }
        self.owed.insert(start, end);
    }

    fn take(&mut self, mut count: u64, groups: &mut Vec<GroupId>) {
        while count > 0
            && let Some((start, end)) = self.next_range()
        {
            let first = if (start..end).contains(&self.hand) { self.hand } else { start };
            self.hand = end.min(first + count);
            self.owed.remove(&start);
            let remains = [(start, first), (self.hand, end)];
            self.owed.extend(remains.into_iter().filter(|(start, end)| start < end));
            groups.extend(first..self.hand);
            count -= self.hand - first;
        }
    }

    fn next_range(&self) -> Option<(GroupId, GroupId)> {
        let under = self.owed.range(..=self.hand).next_back().filter(|(_, end)| **end > self.hand);
        let ahead = || self.owed.range(self.hand..).chain(&self.owed).next();
        under.or_else(ahead).map(|(&start, &end)| (start, end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(sweep: &mut Sweep, count: u64) -> Vec<GroupId> {
        let mut groups = Vec::new();
        sweep.take(count, &mut groups);
        groups
    }

    #[test]
    fn flapping_neither_piles_up_work_nor_starves_later_groups() {
        let mut sweep = Sweep::default();
        for expected in [[0, 1, 2, 3], [4, 5, 8, 9]] {
            [0..4, 8..10, 2..6].into_iter().for_each(|groups| sweep.add(groups));
            assert_eq!(take(&mut sweep, 4), expected);
        }
        assert_eq!(take(&mut sweep, 99), [0, 1, 2, 3], "visited again after the last change");
        assert!(sweep.owed.is_empty());
    }

    #[test]
    fn reviews_only_trickle_while_the_workers_are_behind() {
        let mut sweeps = Sweeps::default();
        sweeps.add(Some(0..1_000_000));
        for (second, queued, expected) in [(1, MOST_QUEUED + 1, 900), (2, MOST_QUEUED, 50_000)] {
            let mut count = 0;
            sweeps.queued = queued;
            while let Some(now) = sweeps.next_wake().filter(|now| now.0 < second * 1_000_000) {
                count += sweeps.take_due(now).0.len();
            }
            assert_eq!(count, expected);
        }
    }

    #[test]
    fn the_metadata_group_goes_first_and_the_rest_are_paced() {
        let mut sweeps = Sweeps::default();
        sweeps.add(Some(0..100_000));
        sweeps.add_reassigned(100_000..200_000);
        sweeps.add(None);
        let mut groups = Vec::new();
        while let Some(now) = sweeps.next_wake().filter(|now| now.0 < 1_000_000) {
            groups.extend(sweeps.take_due(now).0);
        }
        assert_eq!(groups[..2], [METADATA_GROUP, 100_000]);
        assert_eq!(groups.len(), 1 + 50_000 + 4_000);
    }
}
