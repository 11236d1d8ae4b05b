//! Whose wall clocks the cluster clock follows, and how a node gets it if no neighbour has it.

use super::ControlPlane;
use crate::message::Body;
use quillmark_model::{Disk, NodeId};
use quillmark_placement::{DiskState, Map};
use quillmark_time::ClockTrouble;
use std::time::Duration;

/// The time between a node's questions. Each may cost a connection.
const ASKING_INTERVAL: Duration = Duration::from_millis(500);
/// As many as a metadata group has members.
const STAND_INS: usize = 5;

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
        } else if self.next_clock_question <= self.now {
            self.next_clock_question = self.now + ASKING_INTERVAL;
            let is_distant = |&it: &NodeId| it != self.disk.node && !self.monitor.watches(it);
            for voter in voters.into_iter().filter(is_distant) {
                self.outbox.send(voter, Body::AskClock(self.clock.report(voter)));
            }
        }
    }

    /// The metadata group's nodes. Once that group has lost its majority for good, the first nodes that are left stand in for it.
    fn clock_voters(&self, map: &Map) -> Vec<NodeId> {
        let is_left = |disk: Disk| {
            map.state_of(disk) != Some(DiskState::Destroyed)
                && !self.rejoin.destroyed.contains(disk)
        };
        let members = &map.metadata().wanted;
        let left = members.iter().filter(|&&it| map.disk_of(it).is_some_and(is_left)).count();
        if 2 * left > members.len() && left > 1 {
            return members.iter().map(|it| it.node()).collect();
        }
        let has_disk =
            |&node: &NodeId| map.node(node).is_some_and(|it| is_left(Disk { node, id: it.disk() }));
        let nodes = map.nodes().keys().copied().filter(|&it| map.is_in_cluster(it));
        nodes.filter(has_disk).take(STAND_INS).collect()
    }
}
