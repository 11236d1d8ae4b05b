//! Waiting for a map that is known to be current.

use crate::{Node, integrity::comes_true};
use quillmark_control::{Event, View};
use std::{sync::Arc, time::Duration};
use tonic::Status;

/// It outlasts an election.
const TIMEOUT: Duration = Duration::from_secs(4);

impl Node {
    /// A view whose map has every edit that was committed before this call.
    pub(crate) async fn current_view(&self) -> Result<Arc<View>, Status> {
        let asked_at = Some(self.clock.now());
        self.control.tell(Event::ConfirmMap);
        let current = || self.view.load_full().filter(|view| view.current_as_of() >= asked_at);
        comes_true(TIMEOUT, || current().is_some()).await;
        current().ok_or_else(|| {
            Status::unavailable("the metadata group has not confirmed this node's map")
        })
    }
}
