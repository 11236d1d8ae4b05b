//! The thread that runs the coordinator.
//!
//! Heartbeats come from here, so nothing on it may wait for the disk or for the workers.

use crate::{Node, governor::Governor, loading};
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use quillmark_coordinator::{
    CommandError, Committed, Coordinator, Counts, DiskReport, Event, StopReason, View, Word,
};
use quillmark_model::{ClusterId, GroupId, NodeId};
use quillmark_placement::{Command, Refused};
use quillmark_proto::unix_micros;
use quillmark_store::Store;
use quillmark_wiring::control::{ControlIo, carry_out};
use rustc_hash::FxHashMap;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;
use tonic::Status;

/// Notes from peers that may wait here. Any other event answers something that this node did.
const NOTE_BYTES: usize = 64 << 20;
const NOTE_OVERHEAD_BYTES: usize = 256;
/// Operators' commands on their way to the metadata group. More wait their turn, though not for ever.
const MAX_COMMANDS: usize = 256;
const TURN_LIMIT: Duration = Duration::from_secs(10);

struct Answer {
    caller: oneshot::Sender<Result<Committed, CommandError>>,
    /// Held even if the caller leaves, as the command goes on.
    _turn: OwnedSemaphorePermit,
}

enum Mail {
    Event(Event),
    Command(Command, Answer),
}

/// How other threads reach the coordinator.
#[derive(Clone)]
pub(crate) struct Control {
    mail: Sender<Mail>,
    note_bytes: Arc<AtomicUsize>,
    turns: Arc<Semaphore>,
    report: Arc<Mutex<Report>>,
}

/// What the coordinator has to say besides its view.
#[derive(Clone)]
pub(crate) struct Report {
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) waiting: Vec<String>,
    pub(crate) counts: Counts,
    pub(crate) may_stop: bool,
}

impl Report {
    pub(crate) fn of(coordinator: &Coordinator) -> Report {
        let (cluster, waiting) = (coordinator.cluster(), coordinator.waiting());
        Report { cluster, waiting, counts: coordinator.counts(), may_stop: coordinator.may_stop() }
    }
}

pub(crate) struct Mailbox(Receiver<Mail>);

impl Control {
    pub(crate) fn new(report: Report) -> (Control, Mailbox) {
        let (mail, mailbox) = crossbeam_channel::unbounded();
        let (note_bytes, report) = (Arc::default(), Arc::new(Mutex::new(report)));
        let turns = Arc::new(Semaphore::new(MAX_COMMANDS));
        (Control { mail, note_bytes, turns, report }, Mailbox(mailbox))
    }

    pub(crate) fn tell(&self, event: Event) {
        // It fails only once the node is on its way down.
        let _ = self.mail.send(Mail::Event(event));
    }

    pub(crate) fn offer_note(&self, from: NodeId, bytes: Bytes) {
        if self.note_bytes.load(Relaxed) < NOTE_BYTES {
            self.note_bytes.fetch_add(bytes.len() + NOTE_OVERHEAD_BYTES, Relaxed);
            self.tell(Event::ControlMessage { from, bytes });
        }
    }

    /// The metadata group's decision, or the status of a failure to get one.
    pub(crate) async fn command(
        &self,
        command: Command,
    ) -> Result<Result<Committed, Refused>, Status> {
        let Ok(Ok(turn)) = timeout(TURN_LIMIT, self.turns.clone().acquire_owned()).await else {
            return Err(Status::unavailable(CommandError::Busy.to_string()));
        };
        let (caller, answered) = oneshot::channel();
        let _ = self.mail.send(Mail::Command(command, Answer { caller, _turn: turn }));
        match answered.await.map_err(|_| Status::unavailable("this node is stopping"))? {
            Ok(committed) => Ok(Ok(committed)),
            Err(CommandError::Refused(refused)) => Ok(Err(refused)),
            Err(error) => Err(Status::unavailable(error.to_string())),
        }
    }

    pub(crate) fn report(&self) -> Report {
        self.report.lock().clone()
    }
}

pub(crate) struct Driver {
    node: Arc<Node>,
    store: Arc<Store>,
    coordinator: Coordinator,
    answers: FxHashMap<u64, Answer>,
    commands: u64,
    governor: Governor,
    /// Present from the first view on.
    loader: Option<loading::Orders>,
}

impl Driver {
    pub(crate) fn new(node: Arc<Node>, store: Arc<Store>, coordinator: Coordinator) -> Driver {
        Driver {
            node,
            store,
            coordinator,
            answers: FxHashMap::default(),
            commands: 0,
            governor: Governor::default(),
            loader: None,
        }
    }

    pub(crate) fn run(mut self, mailbox: &Mailbox) -> StopReason {
        let node = self.node.clone();
        loop {
            while let Some(action) = self.coordinator.poll() {
                if let Some(reason) = carry_out(&*node, &mut self, action) {
                    return reason;
                }
            }
            let wake = self.coordinator.next_wake();
            let has_time = self.node.clock.now() < wake;
            let mail =
                has_time.then(|| mailbox.0.recv_deadline(self.node.clock.instant(wake)).ok());
            match mail.flatten() {
                Some(mail) => self.open(mail),
                None => self.tick(mailbox),
            }
        }
    }

    fn open(&mut self, mail: Mail) {
        match mail {
            Mail::Event(event) => {
                if let Event::ControlMessage { bytes, .. } = &event {
                    self.node
                        .control
                        .note_bytes
                        .fetch_sub(bytes.len() + NOTE_OVERHEAD_BYTES, Relaxed);
                }
                self.handle(event);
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
        let log = &self.node.log;
        let (health, room) = (log.health(), self.node.state.room());
        let disk = DiskReport {
            oldest_unsynced: health.oldest_unsynced,
            recent_sync: health.recent_sync,
            is_full: room.is_full,
            is_catching_up: self.node.snapshots.was_catching_up(),
        };
        self.node.budget.set_disk_exhausted(room.is_exhausted());
        self.handle(Event::Disk(disk));
        self.handle(Event::Tick);
        self.governor.govern(&self.node);
        *self.node.control.report.lock() = Report::of(&self.coordinator);
    }

    fn handle(&mut self, event: Event) {
        self.coordinator.handle(event, self.node.clock.now(), unix_micros());
    }
}

impl ControlIo for Driver {
    fn send_note(&mut self, to: NodeId, bytes: Bytes) {
        self.node.transport.note(to, bytes);
    }

    fn set_addresses(&mut self, addresses: BTreeMap<NodeId, String>) {
        self.node.transport.set_addresses(addresses);
    }

    fn publish(&mut self, view: Arc<View>) {
        let node = &self.node;
        node.view.store(Some(view));
        self.loader.get_or_insert_with(|| loading::start(node.clone()));
    }

    fn measure(&mut self, requester: NodeId, groups: Vec<GroupId>) {
        let loader = self.loader.as_ref().expect("a view has been published");
        loader.send((requester, groups)).expect("its thread never ends");
    }

    fn keep_word(&mut self, from: NodeId, word: Word) {
        self.node.watches.keep_word(from, word);
    }

    fn compute(&mut self, job: quillmark_coordinator::Job) {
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
}
