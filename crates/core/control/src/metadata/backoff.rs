//! Exponential backoff with jitter, for a node that the metadata group does not answer.
//!
//! A group that is overloaded, or has no leader, is silent to all nodes at once. Their retries
//! must not keep it so. The backoff belongs to the node and not to a request, since reports are
//! replaced every second. The node tries for a second as it always does, which is enough to get
//! past a dead member, and then pauses. Any verdict ends the backoff.

use crate::pacing::{self, Jitter};
use quillmark_model::{IncarnationId, Moment};
use quillmark_placement::Map;
use std::time::Duration;

const ATTEMPT: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// The pause doubles up to this much for each node, so that about 125 nodes are trying at a time.
const PAUSE_PER_NODE: Duration = Duration::from_millis(8);

#[derive(Debug)]
pub(crate) struct Backoff {
    /// When the present attempt began, or the next one will.
    attempt: Option<Moment>,
    /// The last pause, without its jitter.
    pause: Duration,
    jitter: Jitter,
}

impl Backoff {
    pub(super) fn new(incarnation: IncarnationId) -> Backoff {
        Backoff { attempt: None, pause: Duration::ZERO, jitter: Jitter::new(incarnation) }
    }

    /// A verdict has come, or none is awaited any more.
    pub(super) fn reset(&mut self) {
        (self.attempt, self.pause) = (None, Duration::ZERO);
    }

    /// Notes that a verdict is still awaited, and begins a pause if the attempt is over. Returns
    /// about how long that is.
    pub(super) fn wait(&mut self, map: &Map, now: Moment) -> Option<Duration> {
        (now - *self.attempt.get_or_insert(now) >= ATTEMPT).then(|| {
            let longest = pacing::for_each_node(map, PAUSE_PER_NODE);
            self.pause = (self.pause * 2).max(FIRST_PAUSE).min(longest);
            self.attempt = Some(now + self.pause / 2 + self.jitter.up_to(self.pause));
            self.pause
        })
    }

    pub(super) fn is_pausing(&self, now: Moment) -> bool {
        self.attempt.is_some_and(|next| now < next)
    }
}
