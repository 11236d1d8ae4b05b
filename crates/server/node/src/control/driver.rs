//! The thread that runs the control plane.
//!
//! Heartbeats come from here, so nothing on it may wait for the disk or for the workers.

use super::{
    handle::{Answer, Mail, Mailbox, Report},
    set_aside::SetAside,
};
use crate::{
    Node, background_throttle::BackgroundThrottle, loading, memory_balloon::Balloon,
    space::SpaceGauge,
};
use bytes::Bytes;
use crossbeam_channel::Receiver;
use quillmark_control::{
    Backlog, BackpressureGauge, CommandError, Committed, ControlPlane, DiskReport, Event, Redials,
    RemovalAck, StopReason, StoreReport, View,
};
use quillmark_model::{Backpressure, Data, GroupId, NodeId, Versions};
use quillmark_placement::NodeState;
use quillmark_proto::unix_micros;
use quillmark_runtime::control::{ControlIo, carry_out};
use quillmark_store::Store;
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, sync::Arc, time::Instant};

/// With less, a leader could not even propose the deletes that would empty its disk.
pub(crate) const MIN_LEADING_HEADROOM_BYTES: u64 = 1 << 20;

pub(crate) struct Driver {
    node: Arc<Node>,
    store: Arc<Store>,
    control_plane: ControlPlane,
    backlog: Backlog,
    answers: FxHashMap<u64, Answer>,
    commands: u64,
    throttle: BackgroundThrottle,
    lender: Balloon,
    redials: Redials,
    set_aside: SetAside,
    gauge: BackpressureGauge,
    space: SpaceGauge,
    /// Present from the first view on.
    loader: Option<loading::Orders>,
}

impl Driver {
    pub(crate) fn new(node: Arc<Node>, store: Arc<Store>, control_plane: ControlPlane) -> Driver {
        Driver {
            throttle: BackgroundThrottle::new(node.settings.hot_bytes_per_second.is_some()),
            lender: Balloon::default(),
            node,
            store,
            control_plane,
            backlog: Backlog::default(),
            answers: FxHashMap::default(),
            commands: 0,
            redials: Redials::default(),
            set_aside: SetAside::default(),
            gauge: BackpressureGauge::default(),
            space: SpaceGauge::default(),
            loader: None,
        }
    }

    pub(crate) fn run(mut self, mailbox: &Mailbox) -> StopReason {
        let node = self.node.clone();
        loop {
            while let Some(action) = self.control_plane.poll() {
                if let Some(reason) = carry_out(&*node, &mut self, action) {
                    return reason;
                }
            }
            let wake = node.clock.instant(self.control_plane.next_wake());
            let is_idle = mailbox.0.is_empty() && Instant::now() < wake;
            if let Some(event) = is_idle.then(|| self.backlog.pop()).flatten() {
                self.handle(event);
                if Instant::now() >= wake {
                    self.tick(mailbox);
                }
            } else if await_mail(&mailbox.0, wake, |mail| self.open(mail)) {
                self.tick(mailbox);
            }
        }
    }

    fn open(&mut self, mail: Mail) {
        match mail {
            Mail::Event(event) => {
                if let Event::ControlMessage { bytes, .. } = &event {
                    self.node.control.release_message(bytes);
                }
                if let Some(event) = self.backlog.sort(event, &self.control_plane) {
                    self.handle(event);
                }
            }
            Mail::Command(command, answer) => {
                self.commands += 1;
                self.answers.insert(self.commands, answer);
                self.handle(Event::Command { token: self.commands, command });
            }
        }
    }

    fn tick(&mut self, mailbox: &Mailbox) {
        // Heartbeats that have already arrived must count before anyone is judged silent.
        for mail in mailbox.0.try_iter().take(mailbox.0.len()) {
            self.open(mail);
        }
        // Even a node that is never idle must get on with these.
        self.backlog.pop().into_iter().for_each(|event| self.handle(event));
        self.node.client_ports.take_events().for_each(|event| self.handle(event));
        let headroom_bytes = self.node.state.headroom_bytes();
        let backpressure = self.gauge_store();
        let is_store_strained =
            backpressure != Backpressure::None || headroom_bytes < MIN_LEADING_HEADROOM_BYTES;
        let log = &self.node.log;
        let (health, room) = (log.health(), self.node.state.disk_space());
        let disk = DiskReport {
            oldest_unsynced: health.oldest_unsynced,
            recent_sync: health.recent_sync,
            reads: self.gauge.read_times(),
            backlog: self.node.budget.backlogs.own(self.node.clock.now()),
            is_full: room.is_full,
            is_catching_up: self.node.snapshots.was_catching_up()
                || self.node.state.warming().is_warming(),
            is_store_strained,
            is_store_stalled: backpressure == Backpressure::Stalled,
            has_given_way: self.node.budget.stalls.take_giving_way(),
        };
        let Node { budget, transport, .. } = &*self.node;
        budget.stalls.set_syncs(self.control_plane.recent_syncs());
        budget.stalls.set_round_trips(self.control_plane.round_trips());
        budget.stalls.set_link_delays(self.control_plane.link_delays());
        budget.backlogs.set_neighbours(self.control_plane.backlogs(), self.node.clock.now());
        budget.stalls.take_doubted().into_iter().for_each(|peer| transport.drop_side_links(peer));
        self.node.budget.set_disk_headroom(headroom_bytes);
        self.node.budget.set_last_disk_room(self.node.state.last_room_bytes());
        self.node.budget.set_recent_sync(health.recent_sync);
        self.control_plane.set_review_queue(self.node.replicas.unhurried_groups());
        self.handle(Event::Disk(disk));
        if let Some(space) = self.space.measure(&self.node) {
            self.handle(Event::Space(space));
        }
        let hot_work = self.node.budget.hot_usage.take();
        if !self.node.settings.keeps_hot_groups {
            self.handle(Event::HotWork(hot_work));
        }
        self.handle(Event::Tick);
        self.redial_the_unheard();
        self.node.pause_detector.note_tick(self.node.clock.now());
        self.set_aside.make_way(&self.node, &self.store, &self.control_plane);
        self.throttle.adjust(&self.node);
        self.lender.review(&self.node);
        self.node.control.set_report(Report::of(&self.control_plane));
    }

    fn redial_the_unheard(&mut self) {
        let unheard = self.control_plane.view().into_iter().flat_map(|view| view.unheard());
        for peer in self.redials.take_due(unheard, self.node.clock.now()) {
            self.node.transport.hang_up(peer);
        }
    }

    fn gauge_store(&mut self) -> Backpressure {
        let Node { state, budget, clock, .. } = &*self.node;
        let report = StoreReport {
            awaited_flush: state.engine().awaited_flush(),
            is_buffer_full: !state.has_buffer_room(),
            is_overrun: state.tables().is_overrun(),
            reads: quillmark_store::reads_under_way(),
        };
        let backpressure = self.gauge.observe(report, clock.now());
        budget.set_backpressure(backpressure);
        backpressure
    }

    fn handle(&mut self, event: Event) {
        self.control_plane.handle(event, self.node.clock.now(), unix_micros());
    }
}

/// Opens one mail, unless `wake` comes first. Returns whether a tick is due.
///
/// It is due after mail too, if that was opened late. The control plane has then done what was due
/// and put its next wake off, so a thread that always wakes late would otherwise never tick.
fn await_mail<T>(mailbox: &Receiver<T>, wake: Instant, open: impl FnOnce(T)) -> bool {
    let mail = (Instant::now() < wake).then(|| mailbox.recv_deadline(wake).ok()).flatten();
    mail.map(open).is_none() || Instant::now() >= wake
}

impl ControlIo for Driver {
    fn send_control_message(&mut self, to: NodeId, bytes: Bytes) {
        self.node.transport.control_message(to, bytes);
    }

    fn set_addresses(&mut self, addresses: BTreeMap<NodeId, String>) {
        self.node.transport.set_addresses(addresses);
    }

    fn publish(&mut self, view: Arc<View>) {
        let node = &self.node;
        // A node that cannot run the cluster's version could not read what this one sends.
        let oldest = view.map().cluster_version();
        node.transport.set_versions(Versions { oldest, ..node.settings.versions });
        if let Some(identity) = &node.identity {
            let retired =
                view.map().nodes().iter().filter(|it| it.1.standing == NodeState::Retired);
            identity.note_retired(retired.map(|it| *it.0));
        }
        node.view.store(Some(view));
        node.beginning.views.notify_one();
        self.loader.get_or_insert_with(|| loading::start(node.clone()));
    }

    fn measure(&mut self, requester: NodeId, groups: Vec<GroupId>) {
        let loader = self.loader.as_ref().expect("a view has been published");
        loader.send((requester, groups)).expect("its thread never ends");
    }

    fn keep_removal_ack(&mut self, from: NodeId, ack: RemovalAck) {
        crate::admin::removals::keep_ack(&self.node, from, ack);
    }

    fn compute(&mut self, job: quillmark_control::Job) {
        // There is one job at a time, a few times a second, and only where the metadata group is led.
        let control = self.node.control.clone();
        let planner = std::thread::Builder::new().name("planner".into());
        planner
            .spawn(move || control.tell(Event::Computed(job.run())))
            .expect("a thread can be started");
    }

    fn answer(&mut self, token: u64, result: Result<Committed, CommandError>) {
        if let Some(answer) = self.answers.remove(&token) {
            // The caller may have left, and the command stands all the same.
            let _ = answer.caller.send(result);
        }
    }

    fn drop_set_aside(&mut self) {
        self.store.drop_set_aside();
    }

    fn quarantine_metadata(&mut self) {
        tracing::error!("a record in this node's copy of the metadata group is damaged");
        self.node.copies.verify_soon(quillmark_model::METADATA_GROUP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{thread::sleep, time::Duration};

    #[test]
    fn mail_that_is_opened_late_does_not_take_the_place_of_a_tick() {
        let (post, mailbox) = crossbeam_channel::unbounded();
        let is_tick_due = |time_left, delay| {
            post.send(()).unwrap();
            await_mail(&mailbox, Instant::now() + time_left, |()| sleep(delay))
        };
        let moment = Duration::from_millis(100);
        assert!(!is_tick_due(Duration::from_secs(3600), Duration::ZERO));
        assert!(is_tick_due(moment, moment));
    }
}
