//! The thread that runs the coordinator.

use super::{Step, Ticket, log::Then};
use crate::{
    agenda::{MILLISECOND, Micros, SECOND},
    disk::{Disk, Write},
    network::Packet,
    simulation::{Event as Happening, Simulation},
};
use quillmark_coordinator::{Action, Event, RebuildReason, StopReason, View};
use quillmark_model::{DIRECTORY, NodeId, ReplicaId, Urgency, World};
use quillmark_replica::{Input, Role};
use std::sync::Arc;

/// The same for every event, since they share one queue.
const MAIL_DELAY: Micros = 50;

impl Simulation {
    /// Passes an event from another thread.
    pub(crate) fn tell(&mut self, node: NodeId, event: Event) {
        self.later(node, MAIL_DELAY, Step::Control(event));
    }

    pub(crate) fn coordinate(&mut self, node: NodeId, event: Event) {
        let (now, unix_micros) = self.clocks(node);
        self.process(node).coordinator.handle(event, now, unix_micros);
        self.carry_out_actions(node);
    }

    pub(super) fn tick(&mut self, node: NodeId) {
        let time = self.agenda.now();
        if self.process(node).tick_at.take_if(|at| *at <= time).is_some() {
            let (report, (now, unix_micros)) = (self.disk_report(node), self.clocks(node));
            self.process(node).coordinator.handle(Event::Disk(report), now, unix_micros);
            self.coordinate(node, Event::Tick);
        }
    }

    pub(super) fn carry_out_actions(&mut self, node: NodeId) {
        while let Some(action) = self.process(node).coordinator.poll() {
            self.carry_out(node, action);
            if self.running(node).is_none() {
                return;
            }
        }
        let now = self.agenda.now();
        let process = self.process(node);
        let wake = (process.started_at + process.coordinator.next_wake().0).max(now + MAIL_DELAY);
        if process.tick_at.is_none_or(|at| wake < at) {
            process.tick_at = Some(wake);
            self.later(node, wake - now, Step::Tick);
        }
    }

    fn carry_out(&mut self, node: NodeId, action: Action) {
        match action {
            Action::Send { to, bytes } => drop(self.transmit(node, to, Packet::Note(bytes), 0)),
            Action::Addresses(table) => self.process(node).addresses = table.into_keys().collect(),
            Action::Store { token, values } => {
                self.write(node, Write::Values(values), Urgency::Quiet, Then::Coordinator(token));
            }
            Action::Publish(view) => self.publish(node, view),
            Action::Review(groups) => {
                groups.into_iter().for_each(|group| self.post(node, group, Input::Review));
            }
            Action::Enforce { groups, version } => {
                for group in groups {
                    self.post(node, group, Input::Enforce(version));
                }
            }
            Action::Measure { asker, groups } => self.soon(node, Step::Measure(asker, groups)),
            Action::Directory { token, request } => {
                self.submit(node, DIRECTORY, request, Ticket::Coordinator(token));
            }
            Action::Answer { token, result } => {
                trace!(self, "node {node} answers command {token}: {result:?}");
                self.close_ticket(node, Ticket::Operator(token));
                self.counts.add("commands: accepted", u64::from(result.is_ok()));
            }
            Action::Rebuilt => {}
            Action::Rebuild(reason) => self.rebuild(node, reason),
            Action::Stop(reason) => {
                assert_eq!(reason, StopReason::Retired, "node {node} stopped");
                self.counts.note("nodes: retired");
                self.halt(node);
                self.machine(node).retired = true;
            }
        }
    }

    fn publish(&mut self, node: NodeId, view: Arc<View>) {
        trace!(self, "node {node} publishes {}", self.describe_view(&view));
        if self.oracle.maps.published(&view) {
            trace!(self, "{}", self.describe_map());
        }
        if let Some(old) = self.process(node).view.replace(view.clone()) {
            if self.scenario.all_groups().any(|group| view.vouched(group) && !old.vouched(group)) {
                self.ambush_voucher(node);
            }
            return;
        }
        for group in self.scenario.all_groups() {
            let on_disk = self.process(node).unloaded.contains_key(&group);
            if on_disk || view.own_replica(group).is_some() {
                self.wake(node, group);
            }
        }
    }

    fn rebuild(&mut self, node: NodeId, reason: RebuildReason) {
        trace!(self, "node {node} sets its disk aside: {reason}");
        self.check_rebuild_is_called_for(node, &reason);
        self.counts.note(match reason {
            RebuildReason::RolledBack { .. } => "nodes: rebuilt after a rollback",
            RebuildReason::Replaced => "nodes: rebuilt after finding a replaced disk",
            RebuildReason::Lost => "nodes: rebuilt after being given up on",
        });
        self.halt(node);
        self.machine(node).disk = Disk::default();
        self.agenda.after(50 * MILLISECOND, Happening::Start(node));
    }

    pub(crate) fn terminate(&mut self, node: NodeId) {
        self.process(node).leaving = true;
        self.tell(node, Event::Leave);
        self.later(node, 400 * MILLISECOND, Step::Leave(self.agenda.now() + 6 * SECOND));
    }

    pub(super) fn leave(&mut self, node: NodeId, deadline: Micros) {
        let mut seats = self.process(node).replicas.values();
        let leads = seats.any(|seat| seat.replica.status().role == Role::Leader);
        if leads && self.agenda.now() < deadline {
            return self.later(node, 20 * MILLISECOND, Step::Leave(deadline));
        }
        self.crash(node);
    }

    fn describe_view(&self, view: &View) -> String {
        let present = view.map().nodes().iter().filter_map(|(&node, record)| {
            let presence = view.presence(ReplicaId::new(node, record.since))?;
            Some(format!("{node}:{:?}", presence.willingness))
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
        let nodes = map
            .nodes()
            .iter()
            .map(|(node, record)| format!(" {node}:{:?}@{}", record.standing, record.since));
        let groups = self.scenario.all_groups().filter_map(|group| {
            Some(format!("\n    map: group {} {:?}", group as i64, map.assignment(group)?))
        });
        format!("map {} is{}", map.version(), nodes.chain(groups).collect::<String>())
    }
}
