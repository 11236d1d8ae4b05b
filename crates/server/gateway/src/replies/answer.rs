//! A reply, with what its queue and the histograms need to know of it.

use quillmark_proto::{GroupWindow, Refusal, Reply};
use quillmark_recorder::{Recorder, Trace};
use quillmark_telemetry::{Stage, Telemetry};
use std::time::Instant;

/// A reply on its way out.
pub(crate) struct Answer {
    pub(crate) reply: Reply,
    pub(crate) hot: bool,
    /// Whether it is a large write that had to wait for its pace.
    pub(crate) is_paced: bool,
    /// Whether its request may have changed anything.
    pub(crate) writes: bool,
    pub(crate) window: Option<GroupWindow>,
    /// When its request arrived and when it was answered. Requests that were turned away have
    /// none, or their speed would flatter the histograms.
    pub(crate) times: Option<(Instant, Instant)>,
    /// When it arrived, if it is a payment that was not turned away.
    pub(crate) payment_arrived: Option<Instant>,
    /// Until it is found to be slow.
    pub(crate) trace: Option<Trace>,
}

impl Answer {
    /// For a request that was not let in. These come in floods, so they count as hot.
    pub(crate) fn turned_away(tag: u64, refusal: Refusal, window: Option<GroupWindow>) -> Answer {
        let reply = Reply { tag, ..refusal.into() };
        Answer {
            reply,
            hot: true,
            is_paced: false,
            writes: false,
            window,
            times: None,
            payment_arrived: None,
            trace: None,
        }
    }

    /// Call this as the reply is handed to its connection, for `count` that took as long.
    pub(crate) fn depart(&self, count: u64, telemetry: &Telemetry, now: Instant) {
        if let Some((arrived, answered)) = self.times {
            let hot = self.hot || self.is_paced;
            telemetry.record_many(Stage::Reply, hot, now - answered, count);
            telemetry.record_many(Stage::Total, hot, now - arrived, count);
        }
        if let Some(arrived) = self.payment_arrived {
            telemetry.record_many(Stage::Payment, self.hot, now - arrived, count);
        }
    }

    /// Tells the flight recorder of its request, once at most.
    pub(crate) fn note_if_slow(&mut self, recorder: &Recorder, now: Instant) {
        if let Some(trace) = self.trace.take_if(|it| it.is_slow(now)) {
            recorder.note_slow(trace, &self.reply, now);
        }
    }
}
