//! Lays the stalls of several nodes over one slow request, to find its critical path.
//!
//! A request waits for its leader's threads, and for a majority of its group. So the members are ranked by how
//! long they were stalled, and only the one that completes a majority is charged. Where stalls coincide, the
//! longest is charged. What no stall covers is explained by elimination.

#[cfg(test)]
mod tests;

use crate::{
    Cause, Kind, Stage,
    exchange::Report,
    stall::Stall,
    time::{Micros, length, overlap},
    trace::{Slow, Times},
};
use smallvec::{SmallVec, smallvec};
use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

/// What the rounds and syncs that are too short to be stalls add up to, at most, in a calm write.
const USUAL_REPLICATION: Micros = 4_000;

/// The nodes that hold a group.
#[derive(Debug, Clone, Default)]
pub struct Members {
    /// The one that most likely leads it.
    pub leader: u32,
    /// All that vote.
    pub voters: SmallVec<[u32; 5]>,
}

/// What is known about some slow requests' surroundings.
pub(crate) struct Evidence {
    pub(crate) own_node: u32,
    /// See [`Surroundings::neighbour`](crate::Surroundings::neighbour).
    pub(crate) neighbour: Option<u32>,
    pub(crate) members: BTreeMap<u64, Members>,
    /// Of this node and those that have answered, by this node's clock, each with its round trip.
    pub(crate) reports: BTreeMap<u32, (Report, Micros)>,
}

/// The time spent in one stage, on one node, for one cause.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Part {
    pub(crate) stage: Stage,
    pub(crate) cause: Cause,
    pub(crate) node: u32,
    pub(crate) micros: Micros,
    pub(crate) beside: [u64; 2],
}

/// The longest first. They add up to the request's time.
#[derive(Debug, Default)]
pub(crate) struct Parts(pub(crate) Vec<Part>);

/// Stalls that may have held a request up, each with its node.
type Suspects<'a> = Vec<(u32, &'a Stall)>;

/// The member that completes a group's majority.
struct Decider {
    node: u32,
    /// `None` if it has not answered.
    round_trip: Option<Micros>,
}

impl Evidence {
    pub(crate) fn explain(&self, slow: &Slow) -> Parts {
        let Times { sent, arrived, submitted, taken, answered, ended } = slow.times;
        let mut parts = Parts::default();
        let neighbour = self.neighbour.filter(|_| slow.was_announced());
        let before_turn = if slow.was_announced() { Stage::Transaction } else { Stage::RunQueue };
        for (stage, span, peer) in [
            (Stage::Unread, sent..arrived, None),
            (Stage::Admission, arrived..submitted, None),
            (before_turn, submitted..taken, neighbour),
            (Stage::Reply, answered..ended, None),
        ] {
            self.explain_lanes(stage, span, peer, &mut parts);
        }
        self.explain_wait(slow, taken..answered, &mut parts);
        parts.0.sort_by_key(|it| Reverse(it.micros));
        parts
    }

    /// For a `stage` that needs only this node's lanes, and perhaps one answer from those of a `peer`.
    fn explain_lanes(
        &self,
        stage: Stage,
        span: Range<Micros>,
        peer: Option<u32>,
        parts: &mut Parts,
    ) {
        let stalls = [self.own_node].into_iter().chain(peer).flat_map(|it| self.stalls(it, &span));
        let lanes = stalls.filter(|it| it.1.stage == Stage::Lane).collect();
        let mut rest = cover(lanes, span.clone(), |node, stall, micros| {
            parts.add(stage, stall.cause, node, micros);
        });
        if let Some(peer) = peer {
            let travel = self.reports.get(&peer).map_or(rest, |it| it.1.min(rest));
            parts.add(stage, Cause::Network, peer, travel);
            rest -= travel;
        }
        parts.add(stage, Cause::Work, self.own_node, rest);
    }

    /// For the `span` in which its group or the transaction coordinator had it.
    fn explain_wait(&self, slow: &Slow, span: Range<Micros>, parts: &mut Parts) {
        let (own, is_coordinated) = (self.own_node, slow.trace.is_coordinated);
        let (mut suspects, mut farthest) =
            (Suspects::new(), Decider { node: own, round_trip: Some(0) });
        for group in slow.awaited_groups() {
            let alone = Members { leader: own, voters: smallvec![own] };
            let members = self.members.get(&group).unwrap_or(&alone);
            let leader = if group == slow.trace.group { own } else { members.leader };
            let concerning = |node: u32| {
                self.stalls(node, &span).filter(move |(_, it)| match it.stage {
                    Stage::Log => slow.trace.kind != Kind::Read,
                    Stage::Transaction => is_coordinated && node == leader,
                    _ => it.group.is_none_or(|it| it == group),
                })
            };
            // A majority need not include the leader's own disk.
            suspects.extend(concerning(leader).filter(|(_, it)| it.stage != Stage::Log));
            let stalled = |node| {
                delay(
                    concerning(node).filter(|(_, it)| node != leader || it.stage == Stage::Log),
                    &span,
                )
            };
            let Some(decider) = self.decider(&members.voters, stalled) else { continue };
            suspects.extend(concerning(decider.node));
            let distance = |it: &Decider| it.round_trip.unwrap_or(Micros::MAX);
            // Even if the leader's own disk decided, the entry had to reach the rest of a majority.
            let nearest = self.decider(&members.voters, |_| 0).into_iter().chain([decider]);
            farthest = nearest.chain([farthest]).max_by_key(distance).expect("there are some");
        }
        let rest = cover(suspects, span, |node, stall, micros| {
            if let Some(part) = parts.add(stall.stage, stall.cause, node, micros) {
                part.beside = [0, 1].map(|kind| part.beside[kind].max(stall.beside[kind]));
            }
        });
        self.explain_rest(slow, rest, farthest, parts);
    }

    /// For the time that no stall covers.
    fn explain_rest(&self, slow: &Slow, mut rest: Micros, peer: Decider, parts: &mut Parts) {
        let own = self.own_node;
        let mut charge = |stage, cause, node, most: Micros| {
            parts.add(stage, cause, node, most.min(rest));
            rest -= most.min(rest);
        };
        // A transaction's step goes to another leader, and from there to its followers.
        let trips = 1 + Micros::from(slow.trace.is_coordinated);
        let travel = peer.round_trip.map_or(Micros::MAX, |it| it * trips);
        charge(Stage::Replication, Cause::Network, peer.node, travel);
        let during = slow.times.taken..slow.times.answered + USUAL_REPLICATION;
        let resumed = |node: &u32| self.reports.get(node).and_then(|it| it.0.resumed);
        if let Some(node) = [own, peer.node]
            .into_iter()
            .find(|it| resumed(it).is_some_and(|it| during.contains(&it)))
        {
            charge(Stage::Lane, Cause::Host, node, Micros::MAX);
        } else if slow.trace.is_coordinated {
            charge(Stage::Transaction, Cause::Work, own, Micros::MAX);
        } else if slow.was_held || slow.trace.is_hot {
            charge(Stage::Proposal, Cause::Work, own, Micros::MAX);
        }
        charge(Stage::Replication, Cause::Work, own, USUAL_REPLICATION);
        // A host that is slow to wake an idle core leaves no trace in any thread.
        let is_crowded = |node: &u32| self.reports.get(node).is_some_and(|it| it.0.is_crowded);
        match [own, peer.node].into_iter().find(is_crowded) {
            Some(node) => charge(Stage::Replication, Cause::Host, node, Micros::MAX),
            None => charge(Stage::Replication, Cause::Network, peer.node, Micros::MAX),
        }
    }

    /// Ranks the `voters` by their round trips and how long they were `stalled`. Those that are silent come last.
    fn decider(&self, voters: &[u32], stalled: impl Fn(u32) -> Micros) -> Option<Decider> {
        let rank = |&node: &u32| {
            let round_trip = self.reports.get(&node).map(|it| it.1);
            (round_trip.map_or(Micros::MAX, |it| it + stalled(node)), node, round_trip)
        };
        let mut ranked = SmallVec::<[_; 5]>::from_iter(voters.iter().map(rank));
        ranked.sort_unstable();
        ranked.get(voters.len() / 2).map(|&(_, node, round_trip)| Decider { node, round_trip })
    }

    fn stalls(&self, node: u32, span: &Range<Micros>) -> impl Iterator<Item = (u32, &Stall)> {
        let all = self.reports.get(&node).filter(|_| !span.is_empty());
        let during = all.into_iter().flat_map(|it| &it.0.stalls);
        during.filter(move |it| !overlap(&it.span, span).is_empty()).map(move |it| (node, it))
    }
}

/// About how long one member's `stalls` have held a request up during `span`.
fn delay<'a>(stalls: impl Iterator<Item = (u32, &'a Stall)>, span: &Range<Micros>) -> Micros {
    let mut delay = 0;
    // Of a run of rounds or syncs, it waits for the one under way and for its own.
    cover(stalls.collect(), span.clone(), |_, it, micros| {
        delay += micros.min(2 * it.longest.max(0))
    });
    delay
}

/// Charges each moment of `span` to the longest of the `suspects` that covers it. Returns how much none covers.
fn cover(
    mut suspects: Suspects<'_>,
    span: Range<Micros>,
    mut charge: impl FnMut(u32, &Stall, Micros),
) -> Micros {
    suspects.sort_by_key(|(_, stall)| Reverse(stall.longest));
    // They ascend, so each stall looks only at those that it touches. A long request may overlap hundreds.
    let mut gaps: SmallVec<[_; 4]> = smallvec![span];
    for (node, stall @ Stall { span: stalled, .. }) in suspects {
        let first = gaps.partition_point(|gap| gap.end <= stalled.start);
        let end = first + gaps[first..].partition_point(|gap| gap.start < stalled.end);
        if first == end {
            continue;
        }
        charge(
            node,
            stall,
            gaps[first..end].iter().map(|gap| length(&overlap(gap, stalled))).sum(),
        );
        let around = [gaps[first].start..stalled.start, stalled.end..gaps[end - 1].end];
        gaps.drain(first..end);
        gaps.insert_many(first, around.into_iter().filter(|gap| !gap.is_empty()));
    }
    gaps.iter().map(length).sum()
}

impl Parts {
    fn add(&mut self, stage: Stage, cause: Cause, node: u32, micros: Micros) -> Option<&mut Part> {
        if micros <= 0 {
            return None;
        }
        let known =
            self.0.iter().position(|it| (it.stage, it.cause, it.node) == (stage, cause, node));
        let index = known.unwrap_or_else(|| {
            self.0.push(Part { stage, cause, node, micros: 0, beside: [0; 2] });
            self.0.len() - 1
        });
        self.0[index].micros += micros;
        Some(&mut self.0[index])
    }

    /// The cause that cost the most, and the stage in which it did.
    pub(crate) fn verdict(&self) -> (Stage, Cause) {
        let sum = |is_counted: &dyn Fn(&Part) -> bool| -> Micros {
            self.0.iter().filter(|it| is_counted(it)).map(|it| it.micros).sum()
        };
        let cause = Cause::ALL.into_iter().max_by_key(|&cause| sum(&|it| it.cause == cause));
        let cause = cause.expect("there are causes");
        let within = |&stage: &Stage| sum(&|it| (it.stage, it.cause) == (stage, cause));
        (Stage::ALL.into_iter().max_by_key(within).expect("there are stages"), cause)
    }
}
