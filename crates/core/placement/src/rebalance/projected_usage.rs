//! How full the disks will be, once every move that is planned so far is done.
//!
//! Hashing makes groups alike in size, but for those with a large account, which the nodes name. So a
//! few numbers from each node stand for all its groups.

use crate::{
    Conditions, Map, Space, Span,
    map::{edit::wanted_on, totals::is_arriving},
    rebalance::{
        space_report::{EVEN, LARGE_FACTOR, RELIEVED, ROOMY},
        tally::Tallies,
    },
};
use quillmark_model::{GroupId, NodeId};
use std::{collections::BTreeMap, ops::Range};

/// A disk that takes replicas off another is left with this many times as much of it free.
const GAP: f64 = 1.5;
/// A disk takes none from a fuller one unless it can take one part in so many of its capacity, or they would trickle.
const BATCH_PARTS: u64 = 50;
/// Sizes are estimates, so only one part in so many of a disk is sent to it before it has reported again.
const UNREPORTED_PARTS: u64 = 16;
/// Ordinary groups are not worth moving off a disk of which they take less than one part in so many.
const NEGLIGIBLE_PARTS: u64 = 20;

/// What the groups take.
pub(crate) struct Sizes {
    /// Any one, without its large accounts. Never 0.
    pub(crate) ordinary: u64,
    /// What those add, on the disk where they take most.
    large: BTreeMap<GroupId, u64>,
}

/// One disk.
#[derive(Clone)]
pub(crate) struct ProjectedUsage {
    space: Space,
    /// What an ordinary group takes there.
    density: u64,
    /// What the ordinary groups that are wanted there take.
    ordinary: u64,
    /// What the large accounts that are wanted there take.
    large: BTreeMap<GroupId, u64>,
    /// The most that it will hold, if all arrives before anything is deleted.
    peak: u64,
    /// The replicas that have arrived since its report.
    unreported: u64,
}

impl Map {
    /// How many replicas of data groups `node` has, wanted or leaving, that no move is still bringing in.
    pub fn settled_replicas(&self, node: NodeId) -> u64 {
        let load = self.spans.totals().share(node).map(|share| share.load).unwrap_or_default();
        load.replicas + load.leaving - load.arriving
    }
}

/// What the accounts that `space` names take in each group.
fn named_groups(map: &Map, space: &Space) -> BTreeMap<GroupId, u64> {
    let mut groups: BTreeMap<GroupId, u64> = BTreeMap::new();
    for account in &space.accounts {
        let bytes = groups.entry(map.group_of(account.hash)).or_default();
        *bytes = bytes.saturating_add(account.bytes);
    }
    groups
}

fn sum(bytes: impl Iterator<Item = u64>) -> u64 {
    bytes.fold(0, u64::saturating_add)
}

impl Sizes {
    pub(crate) fn of(map: &Map, conditions: &Conditions) -> Sizes {
        let spaces = || conditions.spaces.values();
        let copies = sum(spaces().map(Space::copies)).max(1);
        // By the whole cluster's average: a disk that has been relieved may hold nothing smaller.
        let least = (sum(spaces().map(|it| it.data_bytes)) / copies).saturating_mul(LARGE_FACTOR);
        let named = spaces().flat_map(|space| named_groups(map, space));
        let mut sizes = Sizes { ordinary: 0, large: BTreeMap::new() };
        for (group, bytes) in named.filter(|&(_, bytes)| bytes > least) {
            sizes.large.entry(group).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes);
        }
        sizes.ordinary = (sum(spaces().map(|it| sizes.divide(map, it).0)) / copies).max(1);
        sizes
    }

    /// What the ordinary groups take of `space` together, and what each large one does.
    fn divide(&self, map: &Map, space: &Space) -> (u64, BTreeMap<GroupId, u64>) {
        let mut large = named_groups(map, space);
        large.retain(|group, _| self.large.contains_key(group));
        (space.data_bytes.saturating_sub(sum(large.values().copied())), large)
    }

    /// Those of `groups` that have a large account.
    pub(crate) fn large_in(&self, groups: Range<GroupId>) -> impl Iterator<Item = (GroupId, u64)> {
        self.large.range(groups).map(|(&group, &bytes)| (group, bytes))
    }

    /// The parts of `span`, and whether each is one group with a large account, or has none.
    pub(crate) fn sort_out(&self, span: &Span) -> impl Iterator<Item = (Span, bool)> {
        let parts = span.apart_from(self.large_in(span.groups.clone()).map(|(group, _)| group));
        parts.into_iter().map(|part| {
            let is_large = self.large.contains_key(&part.groups.start);
            (part, is_large)
        })
    }

    pub(crate) fn bytes(&self, groups: Range<GroupId>) -> u64 {
        let ordinary = self.ordinary.saturating_mul(groups.end - groups.start);
        sum(self.large_in(groups).map(|(_, bytes)| bytes).chain([ordinary]))
    }

    /// Gives each of `nodes` that has reported its fill.
    pub(crate) fn weigh(&self, nodes: &mut Tallies, map: &Map, conditions: &Conditions) {
        let loads = map.loads();
        for (node, tally) in nodes.iter_mut() {
            tally.fill = conditions.spaces.get(node).map(|space| {
                let (ordinary_bytes, mut large) = self.divide(map, space);
                let density = (ordinary_bytes / space.copies()).max(1);
                let unreported = map.settled_replicas(*node).saturating_sub(space.replicas);
                let coming = (unreported + loads[node].arriving).min(tally.replicas);
                let coming_bytes = self.ordinary.saturating_mul(coming);
                large.retain(|&group, _| {
                    map.assignment(group).is_some_and(|it| wanted_on(it, *node).is_some())
                });
                ProjectedUsage {
                    space: space.clone(),
                    density,
                    ordinary: density
                        .saturating_mul(tally.replicas - coming)
                        .saturating_add(coming_bytes),
                    large,
                    peak: space.data_bytes.saturating_add(coming_bytes),
                    unreported,
                }
            });
        }
        for (&group, &bytes) in &self.large {
            let assignment = map.assignment(group).expect("every hash is in a group");
            for &replica in &assignment.wanted {
                let fill = nodes.get_mut(&replica.node()).and_then(|it| it.fill.as_mut());
                let Some(fill) = fill else { continue };
                // It would be in a report that was made since it came, unless it is small for that disk.
                let is_missed =
                    bytes > fill.space.most_unnamed() && !fill.large.contains_key(&group);
                if is_arriving(assignment, replica) || is_missed && fill.unreported > 0 {
                    fill.expect_large(group, bytes);
                } else if is_missed {
                    // As many replicas may have left as have come. Or it is smaller there, so nothing leaves for it.
                    fill.peak = fill.peak.saturating_add(bytes);
                }
            }
        }
    }
}

impl ProjectedUsage {
    fn expect_large(&mut self, group: GroupId, bytes: u64) {
        let there = self.large.entry(group).or_default();
        self.peak = self.peak.saturating_add(bytes.saturating_sub(*there));
        *there = bytes.max(*there);
    }

    pub(crate) fn take(&mut self, groups: Range<GroupId>, sizes: &Sizes) {
        let bytes = sizes.ordinary.saturating_mul(groups.end - groups.start);
        self.ordinary = self.ordinary.saturating_add(bytes);
        self.peak = self.peak.saturating_add(bytes);
        sizes.large_in(groups).for_each(|(group, bytes)| self.expect_large(group, bytes));
    }

    pub(crate) fn give(&mut self, groups: Range<GroupId>) {
        let bytes = self.density.saturating_mul(groups.end - groups.start);
        self.ordinary = self.ordinary.saturating_sub(bytes);
        self.large.retain(|group, _| !groups.contains(group));
    }

    /// What it will hold in the end.
    fn settled(&self) -> u64 {
        sum(self.large.values().copied().chain([self.ordinary]))
    }

    /// How full it will be in the end, where 1 is full.
    pub(crate) fn settled_share(&self) -> f64 {
        self.settled() as f64 / self.space.scale().max(1) as f64
    }

    /// The same, at its fullest.
    pub(crate) fn peak_share(&self) -> f64 {
        self.peak as f64 / self.space.scale().max(1) as f64
    }

    fn room_below(&self, share: f64) -> u64 {
        ((self.space.scale() as f64 * share) as u64).saturating_sub(self.peak)
    }

    /// What new replicas may still take.
    pub(crate) fn room(&self) -> u64 {
        self.space.limit().saturating_sub(self.peak)
    }

    /// What they may take to relieve `giver`, if this disk is enough emptier.
    pub(crate) fn room_to_relieve(&self, giver: &ProjectedUsage) -> Option<u64> {
        self.batch_below(1.0 - GAP * (1.0 - giver.settled_share()))
    }

    /// What they may take without filling it beyond `share`, unless that is too little to bother.
    fn batch_below(&self, share: f64) -> Option<u64> {
        let room = self.room_below(share);
        (room >= self.space.capacity() / BATCH_PARTS).then(|| room.min(self.room()))
    }

    /// Whether a large account of `bytes` is worth the long copy: it would leave room to grow as much again.
    pub(crate) fn suits_large(&self, bytes: u64) -> bool {
        self.room_below(RELIEVED as f64 / 100.0) >= bytes
    }

    /// What they may take only to even out the counts. It stops short of what relief would undo.
    pub(crate) fn room_to_even_out(&self, giver: Option<&ProjectedUsage>) -> u64 {
        let level = giver.map(|giver| giver.settled_share().min(EVEN as f64 / 100.0));
        let to_level = level.and_then(|level| self.batch_below(level));
        self.room_below(ROOMY as f64 / 100.0).max(to_level.unwrap_or(0))
    }

    /// Whether `count` more groups may set out for it now, beside those that are `arriving`.
    pub(crate) fn is_ready_for(&self, count: u64, arriving: u64, sizes: &Sizes) -> bool {
        let unreported = self.unreported + arriving;
        let bytes = sizes.ordinary.saturating_mul(unreported + count);
        unreported == 0 || bytes <= self.space.capacity() / UNREPORTED_PARTS
    }

    /// How many groups it should give up, of the large ones or of the others. If that `is_urgent`, it
    /// is only those that keep it beyond its last mark.
    pub(crate) fn surplus(&self, is_large: bool, is_urgent: bool) -> u64 {
        let (space, settled) = (&self.space, self.settled());
        let excess = match is_urgent {
            true if space.is_full || space.data_bytes > space.last_mark() => {
                settled.saturating_sub(space.last_mark())
            }
            false if space.is_filling() => settled.saturating_sub(space.percent(RELIEVED)),
            _ => 0,
        };
        let is_negligible = self.ordinary < space.capacity() / NEGLIGIBLE_PARTS;
        match is_large {
            true => excess.min(1),
            false if is_negligible && !is_urgent => 0,
            false => excess.div_ceil(self.density),
        }
    }
}
