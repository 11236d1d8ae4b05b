//! Evening out replicas and preferred leaders.
//!
//! Only a node outside the band around the mean causes a transfer, and a transfer never leaves the
//! recipient with more than the donor. The sum of squares therefore falls each time, so this ends.

use super::{pool::Pool, step::Step};
use crate::{
    Span, commands::leader_zones::Favoured, map::copyset::Copyset, rebalance::tally::Tally,
};
use quillmark_model::NodeId;
use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
    ops::RangeInclusive,
};

/// How far from the mean a node may be, in percent. A newcomer to a large cluster can draw only on
/// its few peers, so there a narrower band would mean moving replicas on to make up their loss.
const NARROW_BAND: u64 = 4;
const WIDE_BAND: u64 = 9;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Measure {
    Replicas,
    Leaders,
}

impl Measure {
    fn of(self, tally: &Tally) -> u64 {
        match self {
            Measure::Replicas => tally.replicas,
            Measure::Leaders => tally.leaders,
        }
    }
}

/// Handing over some of the replicas, or the leaderships, of one copyset's groups.
#[derive(Clone, Copy)]
struct Transfer {
    measure: Measure,
    copyset: Copyset,
    from: NodeId,
    to: NodeId,
}

impl Transfer {
    fn suits(&self, span: &Span) -> bool {
        match self.measure {
            Measure::Replicas => !span.pins.contains(&self.from) && !span.pins.contains(&self.to),
            Measure::Leaders => Copyset::of(&span.assignment)[0] == self.from,
        }
    }
}

/// What one round of evening out is after.
struct Goal {
    measure: Measure,
    band: RangeInclusive<u64>,
    /// The nodes that should have equal shares.
    among: BTreeSet<NodeId>,
}

impl Goal {
    fn shortfall(&self, tally: &Tally) -> u64 {
        self.band.start().saturating_sub(self.measure.of(tally))
    }

    fn surplus(&self, tally: &Tally) -> u64 {
        self.measure.of(tally).saturating_sub(*self.band.end())
    }
}

impl Step<'_> {
    pub(super) fn even_out(&mut self, measure: Measure) {
        let goal = self.goal(measure);
        // Filling the emptiest nodes relieves the fullest for free.
        for distance in [Goal::shortfall, Goal::surplus] {
            let distance = |tally: &Tally| if tally.open { distance(&goal, tally) } else { 0 };
            let outliers =
                goal.among.iter().filter(|node| distance(&self.topology.nodes[node]) > 0);
            let mut outliers: Vec<NodeId> = outliers.copied().collect();
            outliers.sort_by_key(|node| Reverse(distance(&self.topology.nodes[node])));
            if !outliers.is_empty() && !self.is_busy() {
                self.bring_in(outliers.into(), &goal, distance);
            }
        }
    }

    fn goal(&self, measure: Measure) -> Goal {
        let nodes = &self.topology.nodes;
        let percent =
            if nodes.len() <= self.topology.peer_limit() + 1 { NARROW_BAND } else { WIDE_BAND };
        let favoured = Favoured::of(&self.topology.map_edit.map);
        let takes_part = |&node: &NodeId| measure == Measure::Replicas || favoured.includes(node);
        let among: BTreeSet<NodeId> = nodes.keys().copied().filter(takes_part).collect();
        let total: u64 = among.iter().map(|node| measure.of(&nodes[node])).sum();
        let divisor = 100 * among.len().max(1) as u64;
        let (lowest, highest) = (total * 100 / divisor, (total * 100).div_ceil(divisor));
        let (low, high) =
            ((total * (100 - percent)).div_ceil(divisor), total * (100 + percent) / divisor);
        Goal { measure, band: low.min(lowest)..=high.max(highest), among }
    }

    /// Gives each outlier a piece in turn, for as long as it needs one and one can be had.
    fn bring_in(
        &mut self,
        mut outliers: VecDeque<NodeId>,
        goal: &Goal,
        distance: impl Fn(&Tally) -> u64,
    ) {
        let mut pool = Pool::of(&self.topology);
        while let Some(node) = outliers.pop_front().filter(|_| self.choices_left > 0) {
            let wanted = distance(&self.topology.nodes[&node]).min(self.topology.piece());
            let takes = goal.shortfall(&self.topology.nodes[&node]) > 0;
            if wanted == 0 || takes && !self.has_room(node, wanted) {
                continue;
            }
            let Some(transfer) = self.best_transfer(&pool, goal, node, takes) else { continue };
            let count = wanted.min(self.gap(transfer) / 2).min(self.room(transfer));
            if self.claim_room(transfer.to, count) {
                self.carry_out(&mut pool, transfer, count);
                outliers.push_back(node);
            }
        }
    }

    /// How much more the donor has than the recipient.
    fn gap(&self, Transfer { measure, from, to, .. }: Transfer) -> u64 {
        measure
            .of(&self.topology.nodes[&from])
            .saturating_sub(measure.of(&self.topology.nodes[&to]))
    }

    /// How many groups the recipient's disk has room for.
    fn room(&self, Transfer { measure, from, to, .. }: Transfer) -> u64 {
        let fill = |node| self.topology.nodes[&node].fill.as_ref();
        let taker = fill(to).filter(|_| measure == Measure::Replicas);
        taker.map_or(u64::MAX, |it| it.room_to_even_out(fill(from)) / self.topology.sizes.ordinary)
    }

    fn best_transfer(
        &self,
        pool: &Pool,
        goal: &Goal,
        node: NodeId,
        takes: bool,
    ) -> Option<Transfer> {
        let measure = goal.measure;
        let everyone: Vec<NodeId> = self.topology.nodes.keys().copied().collect();
        let mut best = None;
        let must_hold = !takes || measure == Measure::Leaders;
        for copyset in pool.copysets().filter(|copyset| copyset.contains(&node) == must_hold) {
            let partners =
                if takes || measure == Measure::Leaders { &copyset[..] } else { &everyone };
            for &partner in partners {
                let (from, to) = if takes { (partner, node) } else { (node, partner) };
                let transfer = Transfer { measure, copyset, from, to };
                let merit = self.merit(transfer, goal);
                if merit > best.map(|(merit, _)| merit)
                    && pool.has(copyset, |span| transfer.suits(span))
                {
                    best = merit.map(|merit| (merit, transfer));
                }
            }
        }
        best.map(|(_, transfer)| transfer)
    }

    /// Greater is better, and `None` rules the transfer out.
    fn merit(&self, transfer: Transfer, goal: &Goal) -> Option<(Reverse<usize>, bool, i64)> {
        let Transfer { measure, copyset, from, to } = transfer;
        let (giver, taker) = (&self.topology.nodes[&from], &self.topology.nodes[&to]);
        // Closing a narrow gap is not worth the spans that it would split.
        let least = (self.topology.piece() / 4).max(2);
        if !taker.open || self.gap(transfer) < least || self.room(transfer) < least / 2 {
            return None;
        }
        let harmless = measure.of(giver) >= goal.band.start() + self.topology.piece()
            && measure.of(taker) + self.topology.piece() <= *goal.band.end();
        if measure == Measure::Leaders {
            let is_allowed = goal.among.contains(&from) && goal.among.contains(&to);
            return is_allowed.then_some((Reverse(0), harmless, self.gap(transfer) as i64));
        }
        let fit = self.topology.fit(to, copyset.without(from));
        let allowed = !copyset.contains(&to)
            && self.topology.map_edit.provisional_beside(to, copyset.without(from)).is_none()
            && fit.spread >= self.topology.zones.spread(copyset)
            && fit.excess <= self.topology.peer_limit() / 2;
        allowed.then_some((
            Reverse(fit.excess),
            harmless,
            giver.replicas as i64 - fit.hot_load as i64,
        ))
    }

    fn carry_out(&mut self, pool: &mut Pool, transfer: Transfer, count: u64) {
        let Transfer { measure, from, to, .. } = transfer;
        // A new replica inherits the old one's rank, so choosing well here spares leader transfers later.
        let taker = &self.topology.nodes[&to];
        let needs_leaders = taker.leaders * transfer.copyset.len() as u64 <= taker.replicas;
        let rank = |span: &Span| {
            transfer
                .suits(span)
                .then(|| (Copyset::of(&span.assignment)[0] == from) == needs_leaders)
        };
        for span in pool.take(transfer.copyset, count, rank) {
            let edit = match measure {
                Measure::Replicas => self.topology.transfer(span, from, to),
                Measure::Leaders => {
                    let mut assignment = span.assignment.clone();
                    assignment.wanted.sort_by_key(|id| id.node() != to);
                    self.topology.reassign(span, assignment)
                }
            };
            self.edits.push(edit);
        }
    }
}
