//! An operator who reshapes the cluster whatever state it is in, and then tests each removal.

use crate::{
    event_queue::SECOND,
    simulation::Simulation,
    world::{Event, Ticket, Waiter},
};
use bytes::Bytes;
use quillmark_control::Event as Control;
use quillmark_model::{
    Applied, Body, ClusterId, CopyId, Envelope, GroupId, METADATA_GROUP, Membership, NodeId,
    Position, ReplicaId,
};
use quillmark_placement::{Change, Command};
use quillmark_replica::{Input, Snapshot};

/// Later than any real term or index, so that a replica that still listened would have to answer.
const FAR_AHEAD: Position = Position { index: 1 << 30, term: 1 << 30 };

impl Simulation {
    /// `quillmark init`, which goes on until the cluster exists, and is never typed again.
    pub(crate) fn init(&mut self) {
        if self.oracle.maps.latest().is_some() {
            return;
        }
        if self.running(1).is_some() {
            let cluster = ClusterId(self.rng.any());
            self.tell(1, Control::Init(cluster));
        }
        self.event_queue.after(SECOND / 10, Event::Init);
    }

    pub(crate) fn next_command(&mut self) {
        self.steer_leaders();
        let node = self.any_node();
        match self.rng.within(0..100) {
            0..65 => self.move_groups(),
            65..70 => self.declare_some_disk_destroyed(),
            70..77 => self.command("commands: drain", Change::Drain(node).into()),
            77..87 => self.command("commands: resume", Change::Resume(node).into()),
            87..92 => self.command("commands: retire", Change::Retire(node).into()),
            _ if self.machines.len() < self.scenario.most_nodes as usize => {
                self.counts.note("commands: add");
                self.add_machine();
            }
            _ => {}
        }
        let removed = self.rng.pick_from(self.oracle.maps.removed());
        removed.into_iter().for_each(|(group, replica)| self.probe(group, replica));
    }

    pub(crate) fn command(&mut self, name: &'static str, command: Command) {
        let node = self.any_node();
        if self.running(node).is_some() {
            self.counts.note(name);
            self.command_at(node, command);
        }
    }

    /// Returns the command's token.
    pub(crate) fn command_at(&mut self, node: NodeId, command: Command) -> u64 {
        let token = self.rng.any();
        trace!(self, "node {node} gets command {token}: {command:?}");
        self.open_ticket(node, Ticket::Operator(token));
        self.tell(node, Control::Command { token, command });
        token
    }

    /// Sends a removed replica all that it would once have answered, past the ingress and the gate.
    pub(crate) fn probe(&mut self, group: GroupId, replica: ReplicaId) {
        let node = replica.node();
        let has_no_view = self.running(node).is_none_or(|process| process.view.is_none());
        if has_no_view || self.is_ghost(node) || self.oracle.maps.is_excused(group, replica) {
            return;
        }
        self.counts.note("removals: probed");
        let from = ReplicaId::new(node % self.scenario.most_nodes + 1, 1);
        let (term, last) = (FAR_AHEAD.term, FAR_AHEAD);
        let bodies = [
            Body::RequestVote {
                pre_vote: true,
                leader_transfer: false,
                last,
                commit: Position::BOOTSTRAP,
            },
            Body::RequestVote {
                pre_vote: false,
                leader_transfer: true,
                last,
                commit: Position::BOOTSTRAP,
            },
            Body::Append {
                previous: Position::BOOTSTRAP,
                entries: <_>::default(),
                commit: 1,
                settled: 0,
            },
            Body::Notice { held: last, commit: 1, settled: 0 },
            Body::ReadIndex { round: 1 },
        ];
        for body in bodies {
            self.post(node, group, Input::Message(Envelope::new(group, from, replica, term, body)));
        }
        let applied = Applied {
            replica,
            copy: CopyId(self.rng.any()),
            position: last,
            membership: Membership::bootstrap([from, replica].into_iter().collect()),
            summary: Bytes::new(),
        };
        self.post(
            node,
            group,
            Input::Snapshot(Box::new(Snapshot { from, leader: from, term, applied })),
        );
        if group != METADATA_GROUP {
            let read = self.begin_operation(group, None, SECOND);
            let (attempt, request) = self.oracle.history.attempt(read);
            self.open_ticket(node, Ticket::Client(attempt));
            self.post(node, group, Input::Request(Box::new(request), Waiter::Client(attempt)));
        }
    }

    pub(crate) fn move_groups(&mut self) {
        let (from, to) = (self.any_node(), self.any_node());
        let Some(map) = self.oracle.maps.latest() else { return };
        let to = if self.rng.percent(30) { 0 } else { to };
        let fits =
            |group| map.replica_on(group, from).is_some() && map.replica_on(group, to).is_none();
        let groups: Vec<_> = (0..self.scenario.groups)
            .filter(|&group| fits(group) && self.rng.percent(70))
            .collect();
        if !groups.is_empty() {
            self.call_move(groups, from, to);
        }
    }

    /// Gives `to` a few groups, and so perhaps new neighbours.
    pub(crate) fn move_groups_to(&mut self, to: NodeId) {
        for _ in 0..4 {
            let from = self.any_node();
            let Some(map) = self.oracle.maps.latest() else { return };
            let fits = |&group: &GroupId| {
                map.replica_on(group, from).is_some() && map.replica_on(group, to).is_none()
            };
            let groups: Vec<_> = (0..self.scenario.groups).filter(fits).collect();
            if !groups.is_empty() {
                self.call_move(groups, from, to);
            }
        }
    }

    /// An operator who knows that a disk is gone may say so at any time.
    fn declare_some_disk_destroyed(&mut self) {
        let lost: Vec<_> = self.accidents.disks().filter(|&&it| self.is_lost(it)).collect();
        if let Some(&disk) = self.rng.pick_from(lost.into_iter()) {
            self.counts.note("commands: destroyed");
            self.declare_destroyed(disk);
        }
    }
}
