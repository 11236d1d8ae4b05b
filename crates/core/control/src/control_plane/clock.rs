//! Whose wall clocks the cluster clock follows, and how a node gets it if no neighbour has it.

use super::ControlPlane;
use crate::{message::Body, pacing};
use quillmark_model::{Disk, NodeId};
use quillmark_placement::{DiskState, Map, NodeState};
use quillmark_time::ClockTrouble;
use std::time::Duration;

/// The time between a node's questions. Each may cost a connection.
const ASKING_INTERVAL: Duration = Duration::from_millis(500);
/// A random delay of up to this much for each node comes on top, so a voter is asked about 125 times a second at most.
const DELAY_PER_NODE: Duration = Duration::from_millis(16);

impl ControlPlane {
    pub(super) fn judge_clocks(&mut self) {
        let voters = self.map_store.durable().map(|map| self.clock_voters(map)).unwrap_or_default();
        let before = self.clock.current();
        let verdict = self.clock.evaluate(&voters);
        if verdict.has_write_time() != before.has_write_time() {
            self.monitor.beat_now();
        }
        let is_wrong = verdict.trouble().is_some_and(|it| it != ClockTrouble::Disputed);
        self.monitor.set_clock_wrong(is_wrong);

        // Heartbeats mostly bring the clock before the first question is due.
        if !self.clock.is_out_of_touch() || voters.is_empty() || self.is_retired() {
            self.next_clock_question = self.now + ASKING_INTERVAL;
            self.clock_question_delay = None;
        } else if self.next_clock_question + self.draw_clock_question_delay(&voters) <= self.now {
            self.clock_question_delay = None;
            self.next_clock_question = self.now + ASKING_INTERVAL;
            let is_distant = |&it: &NodeId| it != self.disk.node && !self.monitor.watches(it);
            for voter in voters.into_iter().filter(is_distant) {
                self.outbox.send(voter, Body::AskClock(self.clock.report(voter)));
            }
        }
    }

    /// Whatever puts one node out of touch may do so to all, and they must not all ask at once.
    fn draw_clock_question_delay(&mut self, voters: &[NodeId]) -> Duration {
        let map = self.map_store.durable().filter(|_| !voters.contains(&self.disk.node));
        let longest = map.map(|it| pacing::for_each_node(it, DELAY_PER_NODE)).unwrap_or_default();
        *self.clock_question_delay.get_or_insert_with(|| self.jitter.up_to(longest))
    }

    /// Five nodes, or three if the cluster has fewer. Only retiring a node lowers that number, since
    /// fewer wrong clocks would be most of fewer voters. A voter that is absent or lost is silent.
    ///
    /// The metadata group's members come first, and then the nodes that are likeliest to answer.
    fn clock_voters(&self, map: &Map) -> Vec<NodeId> {
        let has_disk = |&node: &NodeId| {
            map.node(node).map(|it| Disk { node, id: it.disk() }).is_some_and(|disk| {
                map.state_of(disk) != Some(DiskState::Destroyed)
                    && !self.rejoin.destroyed.contains(disk)
            })
        };
        let is_present =
            |&node: &NodeId| map.node(node).is_some_and(|it| !it.is_missing() && !it.is_gone());
        let unretired = map.nodes().iter().filter(|(_, it)| it.standing != NodeState::Retired);
        let nodes = unretired.map(|(&node, _)| node);
        let count = if nodes.clone().nth(4).is_some() { 5 } else { 3 };

        let members = map.metadata().wanted.iter().map(|it| it.node());
        let likeliest = members.chain(nodes.clone().filter(is_present)).chain(nodes.clone());
        let mut voters = Vec::with_capacity(count);
        for node in likeliest.filter(has_disk).chain(nodes) {
            if !voters.contains(&node) {
                voters.push(node);
            }
            if voters.len() == count {
                break;
            }
        }
        voters
    }
}
