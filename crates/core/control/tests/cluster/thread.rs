//! The thread that runs a control plane: what it has done, and what waits for it if it is slow.

use quillmark_control::{Action, Backlog, Event};
use std::{collections::VecDeque, time::Duration};

#[derive(Default)]
pub(crate) struct Thread {
    /// How long it takes to read a control message.
    pub(crate) message_time: Duration,
    pub(crate) is_busy: bool,
    pub(crate) mail: VecDeque<Event>,
    pub(crate) backlog: Backlog,
    pub(crate) work: Work,
}

#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Work {
    pub(crate) messages_received: usize,
    pub(crate) heartbeats_sent: usize,
    pub(crate) bytes_stored: usize,
    pub(crate) plans: usize,
}

impl Work {
    pub(crate) fn count(&mut self, action: &Action) {
        match action {
            Action::SendWithTime { .. } => self.heartbeats_sent += 1,
            Action::Store { values, .. } => {
                self.bytes_stored += values.iter().flat_map(|it| &it.1).flatten().count()
            }
            Action::Compute(_) => self.plans += 1,
            _ => {}
        }
    }
}
