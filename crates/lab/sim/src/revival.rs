//! An operator who gives `quillmark cluster recover`, and who reaches nodes that their peers cannot.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    rescue::Stranded,
    simulation::Simulation,
    world::Event,
};
use quillmark_forced_recovery::{Obstacle, Recovery, Step};
use quillmark_model::{Data, GroupId, NodeId, ReplicaId};
use quillmark_placement::Change;
use quillmark_proto::{DiskName, ReviveRequest, Survivor, Survivors};
use quillmark_runtime::forced_recovery;
use quillmark_runtime::forced_recovery::Log;

/// From the end of the faults.
const TIMEOUT: Micros = 120 * SECOND;
const POLL: Micros = 200 * MILLISECOND;
/// How long a node must have asked for the command before it is given again.
const REACTION_TIME: Micros = 15 * SECOND;

impl Simulation {
    /// Gives the command until it has succeeded once.
    pub(crate) fn run_recover(&mut self) -> Result<(), Stranded> {
        self.declare_graves();
        let deadline = self.storm_until.max(self.event_queue.now()) + TIMEOUT;
        let mut recovery = Recovery::default();
        loop {
            if self.is_raging() && self.rng.percent(5) {
                self.counts.note("recover: begun anew");
                recovery = Recovery::default();
            }
            if !self.is_raging() {
                self.await_calm();
            }
            let obstacle = match self.take_step(&mut recovery) {
                Step::Done { beyond_help: 0, .. } => return Ok(()),
                Step::Done { .. } => return Err(self.check_is_beyond_help()),
                Step::Ask(_) => continue,
                Step::Wait(obstacle) | Step::Order(_, obstacle) => obstacle,
            };
            let is_late = self.event_queue.now() >= deadline;
            // The last node that was to survive may have retired before the disaster.
            if is_late && self.nodes().all(|it| self.running(it).is_none_or(|it| it.view.is_none()))
            {
                return Err(Stranded::NoCopy);
            }
            assert!(!is_late, "recover does not end: {obstacle}");
            match obstacle {
                // A node may have retired by a map that no survivor has.
                Obstacle::Away(disk) if self.machine(disk.node).retired => self.lose(&[disk.node]),
                Obstacle::Groups(_) => {}
                _ => self.counts.note("recover: held up by a node"),
            }
            if self.rng.percent(20) {
                self.declare_graves();
            }
            self.run_for(POLL);
        }
    }

    /// One round of the command. Nodes answer one by one, and orders may come late or never.
    pub(crate) fn take_step(&mut self, recovery: &mut Recovery) -> Step {
        let mut answers = Vec::new();
        for node in self.nodes() {
            answers.extend(self.list_survivors(node, recovery));
            let pause = self.rng.duration(100..30 * MILLISECOND);
            self.run_for(pause);
        }
        // The command cannot wait for a node that no map of theirs has. The manual says to start it.
        let is_known = |node: NodeId| {
            let mut names = answers.iter().flat_map(|it| it.disks.iter().filter_map(|it| it.name));
            let disk = self.mounted(node).map(|it| DiskName { node, id: it.id.0 });
            names.any(|name| Some(name) == disk)
        };
        let was_admitted =
            |node| self.mounted(node).and_then(|it| self.oracle.maps.latest()?.state_of(it));
        let may_know_it = |node| match self.running(node) {
            Some(process) => process.view.is_some(),
            // One that has retired is not started again.
            None => !self.machines[node as usize - 1].retired,
        };
        if self.nodes().any(|it| was_admitted(it).is_some() && may_know_it(it) && !is_known(it)) {
            return Step::Wait(Obstacle::Silence);
        }
        let step = recovery.step(&answers);
        trace!(self, "recover: {step:?}");
        if let Step::Order(orders, _) = &step {
            for (disk, order) in orders.iter().cloned() {
                self.counts.add("recover: leaps ordered", u64::from(order.leap));
                self.counts.add("recover: maps confirmed", u64::from(order.confirm));
                let longest = self.rng.pick(&[MILLISECOND, MILLISECOND, 5 * SECOND]);
                let delay = self.rng.duration(100..longest);
                self.event_queue.after(delay, Event::Revive(disk, Box::new(order)));
            }
        }
        if let Step::Order(_, Obstacle::Cursors) = step {
            self.end_cursors(recovery);
        }
        step
    }

    fn end_cursors(&mut self, recovery: &mut Recovery) {
        let node = self.any_node();
        if self.takes_calls(node) {
            let token = self.command_at(node, Change::NoteRecovery.into());
            if self.run_until(2 * SECOND, |it| it.accepted.contains(&token)) {
                self.counts.note("recover: cursors ended");
                recovery.note_cursors_ended(self.accepted_by);
            }
        }
    }

    fn list_survivors(&mut self, node: NodeId, recovery: &Recovery) -> Option<Survivors> {
        if !self.takes_calls(node) {
            return None;
        }
        let mut answer = self.wire(node, |io| {
            forced_recovery::survivors(io, recovery.question(), |it| io.log_of(it))
        })?;
        let data = &self.process(node).data;
        for Survivor { group, is_condemned, .. } in &mut answer.survivors {
            *is_condemned =
                data.applied(*group).is_some_and(|it| data.is_quarantined(*group, it.copy));
        }
        Some(answer)
    }

    pub(crate) fn deliver_order(&mut self, disk: DiskName, order: ReviveRequest) {
        if self.takes_calls(disk.node) {
            self.reach_time(disk.node, order.time);
            self.wire(disk.node, |io| forced_recovery::revive(io, order, |group| io.log_of(group)));
        }
    }

    pub(crate) fn log_of(&self, node: NodeId, group: GroupId) -> Option<Log> {
        Log::of(self.replica(node, group)?)
    }

    pub(crate) fn takes_calls(&self, node: NodeId) -> bool {
        self.running(node).is_some_and(|process| {
            process.view.is_some()
                && process.paused_until <= self.event_queue.now()
                && process.loading.iter().all(|group| process.replicas[group].has_had_turn)
        })
    }

    /// Whether some node that runs has a member's copy of `group`.
    fn has_running_copy(&self, group: GroupId) -> bool {
        self.nodes().any(|node| {
            let applied = self.running(node).and_then(|it| it.data.applied(group));
            applied.is_some_and(|it| self.members(group).contains(&it.replica))
                && self.log_of(node, group).is_some()
        })
    }

    /// The members of groups with no such copy whose own nodes run, and so could show one.
    pub(crate) fn empty_replicas(&self) -> Vec<(GroupId, ReplicaId)> {
        let uncopied = (0..self.scenario.groups).filter(|&it| !self.has_running_copy(it));
        let members =
            uncopied.flat_map(|group| self.members(group).into_iter().map(move |it| (group, it)));
        members.filter(|it| self.view_of(it.1).is_some()).collect()
    }

    fn check_is_beyond_help(&self) -> Stranded {
        assert!(
            !self.scenario.all_groups().all(|it| self.has_running_copy(it)),
            "recover gave up on a group with a copy"
        );
        Stranded::NoCopy
    }

    /// Runs until every group has got over its lost disks. The command is given again only if a node
    /// asks for it, as a sole voter does that has restarted.
    pub(crate) fn await_repair(&mut self) -> Result<(), Stranded> {
        self.await_calm();
        let deadline = self.event_queue.now() + 2 * TIMEOUT + self.scenario.repair_after;
        let mut content_at = self.event_queue.now();
        while !self.accidents.is_empty() {
            let now = self.event_queue.now();
            assert!(now < deadline, "groups {:?} are not repaired", self.accidents);
            let waiting =
                self.nodes().filter_map(|it| Some(self.running(it)?.control_plane.waiting()));
            if !waiting.flatten().any(|reason| reason.contains("cluster recover")) {
                content_at = now;
            } else if now - content_at > REACTION_TIME {
                self.counts.note("recover: given again after a restart");
                self.run_recover()?;
                content_at = self.event_queue.now();
            }
            self.help_where_needed()?;
            self.run_for(POLL);
        }
        Ok(())
    }
}
