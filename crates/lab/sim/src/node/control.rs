//! The thread that runs the control plane.

use super::io::Host;
use crate::{
    disk::Disk,
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{Event as Happening, Packet, Step, Ticket},
};
use bytes::Bytes;
use quillmark_control::{Action, CommandError, Committed, Event, RemovalAck, StopReason, View};
use quillmark_model::{GroupId, METADATA_GROUP, NodeId, ReplicaId, World};
use quillmark_replica::Role;
use quillmark_runtime::control::{ControlIo, carry_out};
use std::{collections::BTreeMap, sync::Arc};

/// The same for every event, since they share one queue.
const MAIL_DELAY: Micros = 50;

impl ControlIo for &Host<'_> {
    fn send_control_message(&mut self, to: NodeId, bytes: Bytes) {
        self.simulation().transmit(self.node, to, Packet::ControlMessage(bytes), 0);
    }

    fn set_addresses(&mut self, addresses: BTreeMap<NodeId, String>) {
        self.simulation().process(self.node).addresses = addresses;
    }

    fn publish(&mut self, view: Arc<View>) {
        self.simulation().publish(self.node, view);
    }

    fn measure(&mut self, requester: NodeId, groups: Vec<GroupId>) {
        self.simulation().soon(self.node, Step::Measure(requester, groups));
    }

    fn keep_removal_ack(&mut self, from: NodeId, ack: RemovalAck) {
        self.simulation().process(self.node).removal_acks.insert(from, ack);
    }

    fn compute(&mut self, job: quillmark_control::Job) {
        self.simulation().tell(self.node, Event::Computed(job.run()));
    }

    fn answer(&mut self, token: u64, result: Result<Committed, CommandError>) {
        let (mut simulation, node) = (self.simulation(), self.node);
        trace!(simulation, "node {node} answers command {token}: {result:?}");
        simulation.close_ticket(node, Ticket::Operator(token));
        simulation.counts.add("commands: accepted", u64::from(result.is_ok()));
        simulation.answer_call(token, result);
    }

    fn drop_set_aside(&mut self) {}

    fn quarantine_metadata(&mut self) {
        self.simulation().verify_soon(self.node, METADATA_GROUP);
    }
}

impl Simulation {
    /// Passes an event from another thread.
    pub(crate) fn tell(&mut self, node: NodeId, event: Event) {
        self.later(node, MAIL_DELAY, Step::Control(event));
    }

    pub(crate) fn run_control_plane(&mut self, node: NodeId, event: Event) {
        if let Event::Trust(incarnation) = event {
            self.note_trust(node, incarnation);
        }
        let (now, unix_micros) = self.clocks(node);
        self.process(node).control_plane.handle(event, now, unix_micros);
        let has_repaired = self.process(node).control_plane.counts().maps_repaired > 0;
        assert!(!has_repaired || self.has_met_bad_map(), "node {node} replaced a sound map");
        self.carry_out_actions(node);
    }

    fn has_met_bad_map(&self) -> bool {
        self.machines.iter().any(|machine| machine.has_bad_map)
    }

    pub(super) fn tick(&mut self, node: NodeId) {
        let time = self.event_queue.now();
        if self.process(node).tick_at.take_if(|at| *at <= time).is_some() {
            self.resize_disk(node);
            let space = Event::Space(self.space_of(node));
            let (report, (now, unix_micros)) = (self.disk_report(node), self.clocks(node));
            self.process(node).budget.set_recent_sync(report.recent_sync);
            let syncs = self.process(node).control_plane.recent_syncs();
            self.process(node).budget.stalls.set_syncs(syncs);
            let round_trips = self.process(node).control_plane.round_trips();
            self.process(node).budget.stalls.set_round_trips(round_trips);
            self.process(node).control_plane.handle(Event::Disk(report), now, unix_micros);
            self.process(node).control_plane.handle(space, now, unix_micros);
            let hot_work = Event::HotWork(self.take_hot_work(node));
            self.process(node).control_plane.handle(hot_work, now, unix_micros);
            self.run_control_plane(node, Event::Tick);
        }
    }

    pub(super) fn carry_out_actions(&mut self, node: NodeId) {
        while let Some(action) = self.process(node).control_plane.poll() {
            self.carry_out(node, action);
            if self.running(node).is_none() {
                return;
            }
        }
        self.note_clocks_that_count(node);
        let now = self.event_queue.now();
        let process = self.process(node);
        let has_write_time =
            process.view.as_ref().is_some_and(|it| it.time_of_day().has_write_time());
        assert!(
            has_write_time || !process.has_had_write_time,
            "node {node} has lost the cluster clock"
        );
        process.has_had_write_time = has_write_time;
        let wake = process.time_of(process.control_plane.next_wake()).max(now + MAIL_DELAY);
        if process.tick_at.is_none_or(|at| wake < at) {
            process.tick_at = Some(wake);
            self.later(node, wake - now, Step::Tick);
        }
    }

    fn carry_out(&mut self, node: NodeId, action: Action) {
        if let Action::Metadata { token, ref request } = action {
            self.open_ticket(node, Ticket::ControlPlane(token));
            let incarnation = self.process(node).incarnation;
            self.oracle.copies.questions.insert((node, incarnation, token), request.clone());
        }
        match self.wire(node, |io| carry_out(io, &mut &*io, action)) {
            None => {}
            Some(reason) if reason == StopReason::Destroyed || self.is_ghost(node) => {
                self.halt(node);
                self.replace_disk(node);
            }
            Some(StopReason::Forsaken) => {
                let (disk, map) = (self.mounted(node), self.oracle.maps.latest());
                let is_known = disk.zip(map).is_some_and(|(it, map)| map.state_of(it).is_some());
                assert!(self.scenario.has_disaster && !is_known, "node {node} was forsaken");
                self.crash(node);
                self.machine(node).disk = Disk::default();
            }
            Some(StopReason::Superseded) => {
                trace!(self, "node {node} is superseded");
                self.counts.note("nodes: superseded");
                assert!(
                    self.is_superseded(node),
                    "node {node} stopped, though it had no later boot"
                );
                self.crash(node);
            }
            Some(reason) => {
                assert_eq!(reason, StopReason::Retired, "node {node} stopped");
                self.counts.note("nodes: retired");
                self.halt(node);
                self.machine(node).retired = true;
            }
        }
    }

    fn publish(&mut self, node: NodeId, view: Arc<View>) {
        trace!(self, "node {node} publishes {}", self.describe_view(&view));
        let is_excused = self.machine(node).has_bad_map && !self.oracle.maps.has(view.map());
        if !is_excused && !self.is_ghost(node) && self.oracle.maps.published(&view) {
            trace!(self, "{}", self.describe_map());
            self.advance_aging();
        }
        if let Some(old) = self.process(node).view.replace(view.clone()) {
            if self.scenario.all_groups().any(|group| view.vouched(group) && !old.vouched(group)) {
                self.ambush_voucher(node);
            }
            return;
        }
        self.load(node);
    }

    /// The node will not run on a disk that was declared destroyed, so it is given an empty one.
    pub(super) fn replace_disk(&mut self, node: NodeId) {
        trace!(self, "node {node} refuses its disk");
        self.counts.note("nodes: refused a destroyed disk");
        if self.is_ghost(node) {
            return self.lay_ghost(node);
        }
        let disk = self.mounted(node).expect("it has run");
        assert!(self.oracle.restarts.destroyed.contains(&disk), "node {node} gave up a sound disk");
        self.machine(node).disk = Disk::default();
        self.event_queue.after(50 * MILLISECOND, Happening::Start(node));
    }

    pub(crate) fn terminate(&mut self, node: NodeId) {
        self.process(node).leaving = true;
        self.tell(node, Event::Leave);
        self.later(node, 400 * MILLISECOND, Step::Leave(self.event_queue.now() + 7 * SECOND));
    }

    pub(super) fn leave(&mut self, node: NodeId, deadline: Micros) {
        let mut seats = self.process(node).replicas.values();
        let leads = seats.any(|seat| seat.replica.status().role == Role::Leader);
        if (leads || !self.process(node).control_plane.may_stop())
            && self.event_queue.now() < deadline
        {
            return self.later(node, 20 * MILLISECOND, Step::Leave(deadline));
        }
        self.crash(node);
    }

    fn describe_view(&self, view: &View) -> String {
        let present = view.map().nodes().iter().filter_map(|(&node, record)| {
            let presence = view.presence(ReplicaId::new(node, record.since()))?;
            Some(format!("{node}:{:?}", presence.leader_eligibility))
        });
        let unvouched = self.scenario.all_groups().filter(|&group| !view.vouched(group));
        format!(
            "map {} enforced {} present {} unvouched {:?}",
            view.map().version(),
            view.enforced_map_version(),
            present.collect::<Vec<_>>().join(" "),
            unvouched.map(|group| group as i64).collect::<Vec<_>>()
        )
    }

    fn describe_map(&self) -> String {
        let Some(map) = self.oracle.maps.latest() else { return String::new() };
        let nodes =
            map.nodes().iter().map(|(node, record)| format!("\n    map: node {node} {record:?}"));
        let groups = self.scenario.all_groups().filter_map(|group| {
            Some(format!("\n    map: group {} {:?}", group as i64, map.assignment(group)?))
        });
        format!("map {} is{}", map.version(), nodes.chain(groups).collect::<String>())
    }
}
