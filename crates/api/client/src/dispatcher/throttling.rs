//! How calls pass through their nodes' throttles.

use super::Dispatcher;
use crate::{
    call::{Call, Flight},
    route::Route,
    throttle::Key,
};
use quillmark_proto::{Refusal, Reply, refusal::Reason};
use std::time::Duration;
use tokio::time::Instant;

/// A copy stops counting once it has been awaited for this long, if later ones have been answered.
/// Its group is stuck, which must not hold up the node's others.
const STUCK_AFTER: Duration = Duration::from_millis(250);
/// And for this many times as long as those take.
const STUCK_LATENCIES: u32 = 8;
/// The least pause after `BUSY` once the retry budget is spent.
const SLOW_RETRY: Duration = Duration::from_millis(100);

impl Dispatcher {
    pub(super) fn note_answer(&mut self, call: &Call, flight: Flight, reply: &Reply, now: Instant) {
        let reason = reply.refusal().map(Refusal::reason);
        if let (Some(sent_at), None | Some(Reason::Busy)) = (flight.throttled_since, reason)
            && let Some(throttle) = self.throttles.get_mut(&call.throttle(flight.node))
        {
            throttle.observe(sent_at, reason.is_some(), now);
        }
    }

    /// A call whose budget is spent still waits its `BUSY` out, but asks seldom, and not at the last moment.
    /// `None` if it should give up.
    pub(super) fn pause_after_busy(
        &mut self,
        node: u32,
        call: &mut Call,
        asked: Duration,
        now: Instant,
    ) -> Option<Duration> {
        let prompt = call.next_backoff(now).max(asked);
        // A group's window bounds its retries, and a write in doubt must learn its outcome.
        let is_exempt = call.may_have_written() || self.windows.get((node, call.group)).is_some();
        let throttle = self.throttles.get_mut(&call.throttle(node)).filter(|_| !is_exempt);
        match throttle.is_none_or(|it| it.pay_for_retry()) {
            true => Some(prompt),
            false => Some(prompt.max(SLOW_RETRY)).filter(|&it| now + it < call.last_chance()),
        }
    }

    pub(super) fn return_room(&mut self, call: &mut Call) {
        if let Some(flight) = &mut call.flight
            && flight.throttled_since.take().is_some()
        {
            let node = flight.node;
            self.throttles.get_mut(&call.throttle(node)).expect("none is removed").limit.close();
        }
    }

    pub(super) fn leave_throttle(&mut self, id: u64, call: &mut Call) {
        if let Some(node) = call.throttled_at.take() {
            let throttle = self.throttles.get_mut(&call.throttle(node));
            throttle.expect("none is removed").withdraw(id, call.company());
        }
    }

    pub(super) fn send_throttled(&mut self, key: Key, now: Instant) {
        while let Some(id) = self.throttles.get_mut(&key).and_then(|it| it.release()) {
            let mut call = self.calls.remove(&id).expect("a call that ends leaves its throttle");
            // It has waited for room, so that is why it fails if its time is up.
            call.found_busy |= now >= call.deadline;
            call.throttled_at = None;
            self.send(id, call, Route::Leader, now);
        }
    }

    /// Refuses the calls that have waited for as long as they can, and frees the room of stuck ones.
    pub(super) fn tick_throttles(&mut self, now: Instant) {
        let Dispatcher { calls, throttles, links, .. } = self;
        throttles.values_mut().for_each(|it| it.tick(now));
        let shed = calls.extract_if(|&id, call| {
            if let Some(flight) = call.flight
                && let Some(waited) = flight.throttled_since.map(|at| now - at)
                && waited >= STUCK_AFTER
                && flight.number < links.progress(flight.node).latest_answered
                && let Some(throttle) = throttles.get_mut(&call.throttle(flight.node))
                && waited >= throttle.limit.latency() * STUCK_LATENCIES
            {
                call.flight = Some(Flight { throttled_since: None, ..flight });
                throttle.limit.close();
            }
            let late_at = call.throttled_at.filter(|_| now >= call.last_chance());
            let throttle = late_at.and_then(|node| throttles.get_mut(&call.throttle(node)));
            throttle.map(|it| it.shed(id, call.company())).is_some()
        });
        for (_, mut call) in shed {
            call.found_busy = true;
            call.give_up();
        }
        for key in Vec::from_iter(self.throttles.keys().copied()) {
            self.send_throttled(key, now);
        }
    }
}
