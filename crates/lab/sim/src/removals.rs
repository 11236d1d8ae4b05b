//! The callers of `Move`, who ask until every removal is acknowledged, and are then owed silence.

use crate::{
    disk::Disk,
    event_queue::{MILLISECOND, Micros},
    simulation::Simulation,
    world::{Call, Event},
};
use quillmark_control::{CommandError, Committed, Event as Control, RemovalReport, RemovalWatch};
use quillmark_model::{GroupId, NodeId};
use quillmark_placement::{Command, Outcome};
use std::collections::BTreeSet;

const POLL: Micros = 50 * MILLISECOND;

impl Simulation {
    pub(crate) fn call_move(&mut self, groups: Vec<GroupId>, from: NodeId, to: NodeId) {
        let move_id = Some(u128::from(self.rng.any()).to_be_bytes());
        self.counts.note("commands: move");
        self.place_call(Command::Move { groups, from, to, move_id }, from);
    }

    fn place_call(&mut self, command: Command, from: NodeId) {
        let node = self.any_node();
        let Some(incarnation) = self.running(node).map(|process| process.incarnation) else {
            return;
        };
        let token = self.command_at(node, command.clone());
        self.calls.push(Call { command, from, node, incarnation, token, watch: None });
        self.event_queue.after(POLL, Event::FollowMove(token));
    }

    pub(crate) fn answer_call(&mut self, token: u64, result: Result<Committed, CommandError>) {
        self.accepted.extend(result.is_ok().then_some(token));
        self.accepted_by = self.accepted_by.max(result.as_ref().map_or(0, |it| it.version));
        let Some(index) = self.calls.iter().position(|call| call.token == token) else { return };
        match result {
            Ok(Committed { outcome: Outcome::Moving(pending), version }) => {
                self.calls[index].watch = Some(RemovalWatch::new(pending, version));
            }
            _ => drop(self.calls.swap_remove(index)),
        }
    }

    pub(crate) fn follow_move(&mut self, token: u64) {
        let Some(index) = self.calls.iter().position(|call| call.token == token) else { return };
        let mut call = self.calls.swap_remove(index);
        let Some(process) = self.running(call.node).filter(|it| it.incarnation == call.incarnation)
        else {
            return self.repeat(call);
        };
        let is_awake = process.paused_until <= self.event_queue.now() && !self.is_frozen(call.node);
        if let Some((watch, view)) = call.watch.as_mut().zip(process.view.as_ref())
            && is_awake
        {
            let ack = process.removal_acks.get(&call.from).copied();
            let RemovalReport { voted_out, removed } = watch.advance(view.map(), ack);
            self.counts.add("removals: reported as voted out", voted_out.len() as u64);
            for removal in removed {
                trace!(self, "node {} acknowledges {removal:?}", call.node);
                self.counts.note("removals: reported as removed");
                self.oracle.maps.acknowledged(removal);
                self.probe(removal.group, removal.replica);
            }
            if watch.is_over() {
                return self.repeat(call);
            }
            if watch.awaited().len() > 0 {
                self.tell(call.node, Control::AskRemovalAck(call.from));
            }
        }
        self.calls.push(call);
        let pause = if self.is_raging() { POLL } else { 10 * POLL };
        self.event_queue.after(pause, Event::FollowMove(token));
    }

    /// Sometimes asks another node, which has only the map to go by.
    fn repeat(&mut self, call: Call) {
        if self.is_raging() && self.rng.percent(50) {
            self.counts.note("commands: move, repeated");
            self.place_call(call.command, call.from);
        }
    }

    /// Destroys every disk that an open call waits for, and says so. None of them can give its word.
    pub(crate) fn destroy_awaited_disks(&mut self) {
        let watches = self.calls.iter().filter_map(|call| call.watch.as_ref());
        let awaited = watches.flat_map(RemovalWatch::awaited);
        let disks: BTreeSet<_> = awaited.filter_map(|it| self.disk_of(it.replica)).collect();
        for disk in disks {
            if self.mounted(disk.node) != Some(disk) {
                self.machine(disk.node).shelf.retain(|it| it.id != Some(disk.id));
            } else if self.machine(disk.node).retired {
                self.machine(disk.node).disk = Disk::default();
            } else {
                continue;
            }
            self.counts.note("removals: awaited from a disk that is then destroyed");
            self.declare_destroyed(disk);
        }
    }

    /// A call that is still open, though the disk that it waits for is there to give its word.
    pub(crate) fn call_owed_an_answer(&self) -> Option<&Command> {
        let is_owed = |call: &&Call| {
            let machine = &self.machines[call.from as usize - 1];
            let can_speak = |removal| self.oracle.maps.disk_of(removal) == machine.disk.id;
            // A retired node runs on no disk but its last, so any other has to be declared destroyed.
            let record = self.oracle.maps.latest().and_then(|map| map.node(call.from));
            let may_run = !machine.retired || record.map(|it| it.disk()) == machine.disk.id;
            may_run && call.watch.as_ref().is_some_and(|watch| watch.awaited().any(can_speak))
        };
        self.calls.iter().find(is_owed).map(|call| &call.command)
    }
}
