//! What a thread of the log does once its sync is over.

use super::Mailboxes;
use crate::control::Control;
use quillmark_coordinator::{Event, Gate};
use quillmark_mesh::Mesh;
use quillmark_model::{Envelope, GroupId, Urgency, Witness};
use quillmark_replica::Input;
use quillmark_store::Sink;
use std::sync::Arc;

/// Who waits for a write to the log.
pub(crate) enum AfterSync {
    Replica { group: GroupId, then_send: Vec<Envelope>, urgency: Urgency },
    Coordinator(u64),
}

pub(crate) struct Synced {
    pub(crate) replicas: Mailboxes,
    pub(crate) mesh: Mesh,
    pub(crate) gate: Arc<Gate>,
    pub(crate) control: Control,
}

impl Sink<AfterSync> for Synced {
    fn witnesses(&self) -> Vec<Witness> {
        self.gate.take_changed()
    }

    fn synced(&self, done: Vec<AfterSync>) {
        let mut messages = Vec::with_capacity(done.len());
        let mut delivery = self.replicas.delivery();
        for waiting in done {
            match waiting {
                AfterSync::Replica { group, then_send, urgency } => {
                    // Before its messages go, so that no answer to them can overtake it.
                    delivery.send(group, Input::Persisted, 0);
                    messages.extend(then_send.into_iter().map(|envelope| (envelope, urgency)));
                }
                AfterSync::Coordinator(token) => self.control.tell(Event::Stored(token)),
            }
        }
        drop(delivery);
        self.mesh.send(messages);
    }
}
