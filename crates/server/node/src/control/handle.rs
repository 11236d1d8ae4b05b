//! How other threads reach the control plane.

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use quillmark_control::{CommandError, Committed, ControlPlane, Counts, Event};
use quillmark_model::{ClusterId, NodeId};
use quillmark_placement::{Command, Refused};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::timeout,
};
use tonic::Status;

/// Control messages from peers that may wait here. Any other event answers something that this node
/// did.
const NOTE_BYTES: usize = 64 << 20;
const NOTE_OVERHEAD_BYTES: usize = 256;
/// Operators' commands on their way to the metadata group. More wait their turn, though not for ever.
const MAX_COMMANDS: usize = 256;
const TURN_LIMIT: Duration = Duration::from_secs(10);

pub(super) struct Answer {
    pub(super) caller: oneshot::Sender<Result<Committed, CommandError>>,
    /// Held even if the caller leaves, as the command goes on.
    _turn: OwnedSemaphorePermit,
}

pub(super) enum Mail {
    Event(Event),
    Command(Command, Answer),
}

#[derive(Clone)]
pub(crate) struct Control {
    mail: Sender<Mail>,
    note_bytes: Arc<AtomicUsize>,
    turns: Arc<Semaphore>,
    report: Arc<Mutex<Report>>,
}

/// What the control plane has to say besides its view.
#[derive(Clone)]
pub(crate) struct Report {
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) waiting: Vec<String>,
    pub(crate) counts: Counts,
    pub(crate) may_stop: bool,
}

impl Report {
    pub(crate) fn of(control_plane: &ControlPlane) -> Report {
        let (cluster, waiting) = (control_plane.cluster(), control_plane.waiting());
        Report {
            cluster,
            waiting,
            counts: control_plane.counts(),
            may_stop: control_plane.may_stop(),
        }
    }
}

pub(crate) struct Mailbox(pub(super) Receiver<Mail>);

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

    pub(crate) fn offer_message(&self, from: NodeId, bytes: Bytes) {
        if self.note_bytes.load(Relaxed) < NOTE_BYTES {
            self.note_bytes.fetch_add(bytes.len() + NOTE_OVERHEAD_BYTES, Relaxed);
            self.tell(Event::ControlMessage { from, bytes });
        }
    }

    /// Gives back the room of a control message that has left the mailbox.
    pub(super) fn release_message(&self, bytes: &Bytes) {
        self.note_bytes.fetch_sub(bytes.len() + NOTE_OVERHEAD_BYTES, Relaxed);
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

    pub(super) fn set_report(&self, report: Report) {
        *self.report.lock() = report;
    }
}
