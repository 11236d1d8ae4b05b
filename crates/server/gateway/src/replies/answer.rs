//! A reply, with what its queue and the histograms need to know of it.

use quillmark_proto::{GroupWindow, Refusal, Reply};
use quillmark_telemetry::{Stage, Telemetry};
use std::time::Instant;

/// A reply on its way out.
pub(crate) struct Answer {
    pub(crate) reply: Reply,
    pub(crate) hot: bool,
    /// Whether its request may have changed anything.
    pub(crate) writes: bool,
    pub(crate) window: Option<GroupWindow>,
    /// When its request arrived and when it was answered. Requests that were turned away have
    /// none, or their speed would flatter the histograms.
    pub(crate) times: Option<(Instant, Instant)>,
}

impl Answer {
    /// For a request that was not let in. These come in floods, so they count as hot.
    pub(crate) fn turned_away(tag: u64, refusal: Refusal, window: Option<GroupWindow>) -> Answer {
        let reply = Reply { tag, ..refusal.into() };
        Answer { reply, hot: true, writes: false, window, times: None }
    }

    /// Call this as the reply is handed to its connection, for `count` that took as long.
    pub(crate) fn depart(&self, count: u64, telemetry: &Telemetry, now: Instant) {
        if let Some((arrived, answered)) = self.times {
            telemetry.record_many(Stage::Reply, self.hot, now - answered, count);
            telemetry.record_many(Stage::Total, self.hot, now - arrived, count);
        }
    }
}
