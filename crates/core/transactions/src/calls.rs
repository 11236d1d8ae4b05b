//! Takes steps to their groups' leaders.
//!
//! A step goes where the map says, and follows hints from there. No node has two copies of it at once, and it is
//! not sent again while the node that has it is being heard, so overload makes no more work. A leader that is out
//! of this node's reach gets it by a *relay*. The nodes that say they hear it come first. Then come the others of its
//! group, and any node if most of those are out of reach too. A link that loses packets is avoided in the same way.

use crate::interface::{LATE_AFTER, LONGEST_STEP};
use quillmark_model::{GroupId, Moment, NodeId};
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::time::Duration;

/// How often open calls are looked at.
const TICK: Duration = Duration::from_millis(10);
/// A node that has a step, and answers nothing at all for this long, is taken to be out of reach.
const SILENCE: Duration = Duration::from_millis(150);
/// Such a node is then avoided for this long, unless it is heard.
const AVOIDANCE: Duration = Duration::from_secs(2);
/// So many copies follow each other without a pause. The pauses then double, up to [`LONGEST_PAUSE`].
const PROMPT_COPIES: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_millis(80);
/// Hints are dropped this often, which bounds them.
const HINT_LIFE: Duration = Duration::from_secs(5);

/// What a node knows of the way to a group.
pub trait Routes {
    /// This node.
    fn own_node(&self) -> NodeId;

    /// The nodes that hold `group`, the likeliest leader first.
    fn holders(&self, group: GroupId) -> impl Iterator<Item = NodeId>;

    /// The nodes that could relay a step to a group that they do not hold.
    fn relays(&self) -> impl Iterator<Item = NodeId>;

    /// Whether `node` should be heard here, and is not.
    fn is_down(&self, node: NodeId) -> bool;

    /// Whether the link to `node` is much later than this node's others, as one that loses packets is.
    fn is_late(&self, _node: NodeId) -> bool {
        false
    }

    /// The nodes that are heard here, and say that they hear `node`.
    fn observers(&self, node: NodeId) -> impl Iterator<Item = NodeId>;
}

/// A copy of a step, for a node that may be this one. Its reply must have the step's tag.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct Dispatch {
    pub to: NodeId,
    pub group: GroupId,
    pub step: Request,
    /// Whether that node is to find the leader by itself.
    pub is_relayed: bool,
}

/// One node's open calls. Each ends with exactly one reply, for its asker `A`.
pub struct Calls<A> {
    /// What is to be sent.
    pub dispatches: Vec<Dispatch>,
    /// The calls that have ended.
    pub replies: Vec<(A, Reply)>,
    open: FxHashMap<u64, Call<A>>,
    last_tag: u64,
    next_tick: Moment,
    known: Known,
}

struct Call<A> {
    asker: A,
    group: GroupId,
    step: Request,
    may_relay: bool,
    began: Moment,
    ends_at: Moment,
    /// The nodes that have yet to answer a copy.
    awaited: SmallVec<[NodeId; 4]>,
    /// The observers of a leader that have had a copy. Each gets one, since their word may be stale.
    asked_observers: SmallVec<[NodeId; 4]>,
    copies: u32,
    /// When another copy may go.
    due: Moment,
}

#[derive(Default)]
struct Known {
    hints: FxHashMap<GroupId, NodeId>,
    hints_end_at: Moment,
    heard_at: FxHashMap<NodeId, Moment>,
    avoided_until: FxHashMap<NodeId, Moment>,
}

impl<A> Default for Calls<A> {
    fn default() -> Self {
        let (dispatches, replies, open, last_tag, next_tick, known) = Default::default();
        Calls { dispatches, replies, open, last_tag, next_tick, known }
    }
}

impl<A> Calls<A> {
    /// Sends `step`, until it is answered or the call `ends_at`. One that is a relay must not ask for another.
    /// That ends soon, so that another can be tried, but not while a node within its reach has the step.
    pub fn begin(
        &mut self,
        (group, mut step, asker): (GroupId, Request, A),
        (ends_at, may_relay): (Moment, bool),
        routes: &impl Routes,
        now: Moment,
    ) {
        if now >= self.known.hints_end_at {
            (self.known.hints, self.known.hints_end_at) = (FxHashMap::default(), now + HINT_LIFE);
        }
        if self.open.is_empty() && self.next_tick <= now {
            self.next_tick = now + TICK;
        }
        self.last_tag += 1;
        step.tag = self.last_tag;
        let (awaited, asked_observers, copies, due) = Default::default();
        let mut call = Call {
            asker,
            group,
            step,
            may_relay,
            began: now,
            ends_at,
            awaited,
            asked_observers,
            copies,
            due,
        };
        self.dispatches.extend(call.send(&self.known, routes, now));
        self.open.insert(self.last_tag, call);
    }

    /// Takes what `from` has made of a copy.
    pub fn hear(&mut self, from: NodeId, reply: Reply, routes: &impl Routes, now: Moment) {
        self.known.heard_at.insert(from, now);
        self.known.avoided_until.remove(&from);
        // A relay hands back a hint to a leader that only others hear, so that its asker can turn to one of those.
        let is_handed_back = |leader| {
            self.open.get(&reply.tag).is_some_and(|call| !call.may_relay)
                && routes.is_down(leader)
                && routes.observers(leader).next().is_some()
        };
        let is_astray = |it: &&Refusal| {
            matches!(it.reason(), Reason::NotLeader | Reason::OutcomeUnknown)
                && !is_handed_back(it.leader)
        };
        let Some(&Refusal { leader, .. }) = reply.refusal().filter(is_astray) else {
            let call = self.open.remove(&reply.tag);
            return self.replies.extend(call.map(|it| (it.asker, Reply { tag: 0, ..reply })));
        };
        let Some(call) = self.open.get_mut(&reply.tag) else { return };
        match leader {
            0 => self.known.hints.remove(&call.group),
            _ => self.known.hints.insert(call.group, leader),
        };
        self.dispatches.extend(call.go_on_without(from, &self.known, routes, now));
    }

    /// Notes that `node` will answer nothing that it has been sent so far.
    pub fn lose(&mut self, node: NodeId, routes: &impl Routes, now: Moment) {
        for call in self.open.values_mut().filter(|it| it.awaited.contains(&node)) {
            self.known.avoid(node, call.group, now);
            self.dispatches.extend(call.go_on_without(node, &self.known, routes, now));
        }
    }

    /// Does what is due.
    pub fn tick(&mut self, routes: &impl Routes, now: Moment) {
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK;
        let ended = self.open.extract_if(|_, call| call.is_over(&self.known, routes, now));
        self.replies.extend(ended.map(|(_, it)| (it.asker, Refusal::unanswered(true, "").into())));
        for call in self.open.values_mut().filter(|it| it.due <= now) {
            let is_heard = |node: &NodeId| {
                *node == routes.own_node() || self.known.was_heard(*node, SILENCE, now)
            };
            if !call.awaited.iter().any(is_heard) {
                let is_news = |node: &&NodeId| !self.known.avoids(**node, routes, now);
                if let Some(&node) = call.awaited.iter().find(is_news) {
                    self.known.avoid(node, call.group, now);
                }
                self.dispatches.extend(call.send(&self.known, routes, now));
            }
        }
    }

    /// When [`Calls::tick`] must next be called.
    pub fn timer(&self) -> Option<Moment> {
        (!self.open.is_empty()).then_some(self.next_tick)
    }
}

impl<A> Call<A> {
    fn is_over(&self, known: &Known, routes: &impl Routes, now: Moment) -> bool {
        let is_at_work = |node: &NodeId| {
            *node == routes.own_node()
                || !routes.is_down(*node) && known.was_heard(*node, LONGEST_STEP, now)
        };
        self.ends_at <= now
            && (self.may_relay
                || now - self.began >= LONGEST_STEP
                || !self.awaited.iter().any(is_at_work))
    }

    /// A relay that says it hears `leader`, if this node does not. The group's own nodes come first.
    fn next_observer(
        &mut self,
        leader: NodeId,
        known: &Known,
        routes: &impl Routes,
        now: Moment,
    ) -> Option<NodeId> {
        if !self.may_relay || !routes.is_down(leader) {
            return None;
        }
        let fit = routes.observers(leader).filter(|it| {
            !self.awaited.contains(it)
                && !self.asked_observers.contains(it)
                && !known.avoids(*it, routes, now)
        });
        let observer =
            fit.min_by_key(|&it| routes.holders(self.group).all(|holder| holder != it))?;
        self.asked_observers.push(observer);
        Some(observer)
    }

    /// A relay from outside the group, for every second copy, if this node cannot reach a majority of the group.
    fn outside_relay(&self, known: &Known, routes: &impl Routes, now: Moment) -> Option<NodeId> {
        if !self.may_relay || self.copies.is_multiple_of(2) {
            return None;
        }
        let mut holders: SmallVec<[NodeId; 8]> = routes.holders(self.group).collect();
        holders.sort_unstable();
        holders.dedup();
        let avoided = holders.iter().filter(|&&it| known.avoids(it, routes, now));
        let at_work = self.awaited.iter().filter(|it| !holders.contains(it)).count() as u32;
        if 2 * avoided.count() < holders.len() || now - self.began < at_work * LATE_AFTER {
            return None;
        }
        let fit = || {
            routes.relays().filter(|it| {
                *it != routes.own_node()
                    && !holders.contains(it)
                    && !self.awaited.contains(it)
                    && !routes.is_down(*it)
            })
        };
        let turn = self.step.tag as usize + self.copies as usize / 2;
        fit().nth(turn % fit().count().max(1))
    }

    /// A relay that spares the first copies a bad link to `node`. One more hop costs far less than a retransmission.
    fn way_round(
        &self,
        node: NodeId,
        known: &Known,
        routes: &impl Routes,
        now: Moment,
    ) -> Option<NodeId> {
        if !self.may_relay || self.copies >= PROMPT_COPIES || !routes.is_late(node) {
            return None;
        }
        let is_fit = |it: &NodeId| {
            *it != routes.own_node()
                && !self.awaited.contains(it)
                && !known.avoids(*it, routes, now)
        };
        let fit = || routes.observers(node).filter(is_fit);
        // One group's steps take one way, so that they seldom overtake each other.
        fit().nth(self.group as usize % fit().count().max(1))
    }

    fn go_on_without(
        &mut self,
        node: NodeId,
        known: &Known,
        routes: &impl Routes,
        now: Moment,
    ) -> Option<Dispatch> {
        self.awaited.retain(|it| *it != node);
        let Some(doublings) = self.copies.checked_sub(PROMPT_COPIES) else {
            return self.send(known, routes, now);
        };
        self.due = now + LONGEST_PAUSE.min(TICK.saturating_mul(2u32.saturating_pow(doublings)));
        None
    }

    fn send(&mut self, known: &Known, routes: &impl Routes, now: Moment) -> Option<Dispatch> {
        let hint = known.hints.get(&self.group).copied();
        let observer = hint.and_then(|leader| self.next_observer(leader, known, routes, now));
        let is_free = |node: &NodeId| !self.awaited.contains(node);
        let in_turn = |is_fit: &dyn Fn(NodeId) -> bool| {
            let fit = || routes.holders(self.group).filter(|it| is_free(it) && is_fit(*it));
            let place =
                if self.copies == 0 { 0 } else { self.copies as usize % fit().count().max(1) };
            fit().nth(place)
        };
        let is_in_reach = |node| !known.avoids(node, routes, now);
        let relay = hint
            .filter(|&leader| self.may_relay && !is_in_reach(leader))
            .and_then(|_| in_turn(&|node| node != routes.own_node() && is_in_reach(node)));
        let relay = observer.or_else(|| self.outside_relay(known, routes, now)).or(relay);
        let to = relay
            .or(hint.filter(|it| is_free(it) && !routes.is_down(*it)))
            .or_else(|| in_turn(&is_in_reach))
            .or_else(|| in_turn(&|_| true));
        self.due = now + SILENCE;
        let relay = relay.or_else(|| self.way_round(to?, known, routes, now));
        let to = relay.or(to)?;
        self.awaited.push(to);
        self.copies += 1;
        Some(Dispatch {
            to,
            group: self.group,
            step: self.step.clone(),
            is_relayed: relay.is_some(),
        })
    }
}

impl Known {
    fn was_heard(&self, node: NodeId, within: Duration, now: Moment) -> bool {
        self.heard_at.get(&node).is_some_and(|&at| now - at < within)
    }

    fn avoid(&mut self, node: NodeId, group: GroupId, now: Moment) {
        self.avoided_until.insert(node, now + AVOIDANCE);
        self.hints.remove(&group);
    }

    fn avoids(&self, node: NodeId, routes: &impl Routes, now: Moment) -> bool {
        routes.is_down(node) || self.avoided_until.get(&node).is_some_and(|&until| now < until)
    }
}

#[cfg(test)]
mod tests;
