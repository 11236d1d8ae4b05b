//! What callers and a link's task share: the outbox, and whether the task knows of it.

use super::{direct_writer::DirectWriter, writer::Writer};
use crate::{
    metrics::Metrics,
    shared::Shared,
    wire::{class::Class, hello::Purpose, outbox::Outbox},
};
use parking_lot::Mutex;
use quillmark_model::NodeId;
use std::{
    iter, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

/// After writing this much, a flush leaves the rest to the task, and goes on to the next link.
const FLUSH_BYTES: usize = 64 << 10;
/// A hot link is dialed once it has missed this many messages. A stray one is not worth a connection.
const HOT_MISSES_PER_DIAL: u32 = 16;
/// The same for a lane's link.
const LANE_MISSES_PER_DIAL: u32 = 512;

pub(crate) struct Link {
    pub(crate) peer: NodeId,
    pub(crate) address: String,
    pub(crate) purpose: Purpose,
    /// Of a main link, the hot link to the same address, and then that of each lane after the first.
    sides: Vec<Arc<Link>>,
    pub(crate) direct_writer: DirectWriter,
    state: Mutex<State>,
    wake_task: Notify,
    /// Ends the present connection.
    pub(crate) hang_up: Notify,
    /// Lets the sweep pass over a link without locking it.
    may_hold_lazy: AtomicBool,
    is_connected: AtomicBool,
    misses: AtomicU32,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    /// Without a task there is no connection.
    has_task: bool,
    /// Whether a caller of [`Link::post`] has been told to flush it.
    awaits_flush: bool,
    /// How many connections have failed since the last successful dial.
    failures_in_a_row: u32,
    /// Ends the bulk streams that have been opened since the last hang-up.
    bulk_streams: Option<CancellationToken>,
}

impl Link {
    pub(crate) fn new(peer: NodeId, address: String, lanes: usize) -> Link {
        let link = |purpose, sides| {
            let (direct_writer, state, wake_task, may_hold_lazy, is_connected, misses) =
                Default::default();
            let address = address.clone();
            Link {
                peer,
                address,
                purpose,
                sides,
                direct_writer,
                state,
                wake_task,
                hang_up: Notify::new(),
                may_hold_lazy,
                is_connected,
                misses,
            }
        };
        let side = |purpose| Arc::new(link(purpose, Vec::new()));
        let lane_links = (1..lanes as u8).map(Purpose::LaneLink);
        link(Purpose::Link, iter::once(Purpose::HotLink).chain(lane_links).map(side).collect())
    }

    pub(crate) fn hot_link(&self) -> &Arc<Link> {
        &self.sides[0]
    }

    /// Those of the lanes after the first.
    pub(crate) fn lane_links(&self) -> &[Arc<Link>] {
        &self.sides[1..]
    }

    pub(crate) fn hang_up_sides(&self) {
        self.sides.iter().for_each(|side| side.hang_up.notify_waiters());
    }

    pub(crate) fn hang_up_all(&self) {
        self.hang_up.notify_waiters();
        self.hang_up_sides();
        let bulk_streams = self.state.lock().bulk_streams.take();
        bulk_streams.iter().for_each(CancellationToken::cancel);
    }

    pub(crate) fn next_hang_up(&self) -> CancellationToken {
        self.state.lock().bulk_streams.get_or_insert_default().clone()
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.is_connected.load(Relaxed)
    }

    /// Notes a message that went another way. Returns whether the caller must start the task.
    #[must_use]
    pub(crate) fn note_miss(&self) -> bool {
        let is_hot = self.purpose == Purpose::HotLink;
        let enough = if is_hot { HOT_MISSES_PER_DIAL } else { LANE_MISSES_PER_DIAL };
        self.misses.fetch_add(1, Relaxed) + 1 >= enough
            && self.misses.swap(0, Relaxed) >= enough
            && !mem::replace(&mut self.state.lock().has_task, true)
    }

    pub(crate) fn forget_misses(&self, count: u32) {
        _ = self
            .misses
            .try_update(Relaxed, Relaxed, |it| (it > 0).then(|| it.saturating_sub(count)));
    }

    /// Has `push` queue something. Returns whether the caller must see to a [`flush`](Self::flush).
    #[must_use]
    pub(crate) fn post(&self, push: impl FnOnce(&mut Outbox) -> bool, metrics: &Metrics) -> bool {
        let mut state = self.state.lock();
        if !push(&mut state.outbox) {
            metrics.dropped.add(1);
        }
        self.may_hold_lazy.store(state.outbox.holds(Class::Lazy), Relaxed);
        state.outbox.is_due() && !mem::replace(&mut state.awaits_flush, true)
    }

    /// Writes what is due on this thread, if that needs no waiting. If false, a [`flush`](Self::flush) must follow.
    #[must_use]
    pub(crate) fn try_write(&self, now: Instant, shared: &Shared) -> bool {
        self.direct_writer.borrow(now, |writer| {
            let mut written = 0;
            while written < FLUSH_BYTES {
                if !self.fill(writer, shared) {
                    return true;
                }
                let Some(bytes) = writer.try_write(&shared.metrics) else { break };
                written += bytes;
            }
            // Even if the outbox is empty, since the frame may be unfinished.
            self.wake_task.notify_one();
            false
        })
    }

    /// Wakes the task if something is due. Returns whether there is none, and the caller must start it.
    #[must_use]
    pub(crate) fn flush(&self) -> bool {
        let mut state = self.state.lock();
        state.awaits_flush = false;
        if !state.outbox.is_due() {
            return false;
        }
        let had_task = mem::replace(&mut state.has_task, true);
        drop(state);
        if had_task {
            self.wake_task.notify_one();
        }
        !had_task
    }

    /// Makes any lazy messages due. Returns whether the caller must see to a [`flush`](Self::flush).
    #[must_use]
    pub(crate) fn hurry(&self) -> bool {
        let may_hold_lazy = self.may_hold_lazy.load(Relaxed);
        if may_hold_lazy {
            let mut state = self.state.lock();
            self.may_hold_lazy.store(false, Relaxed);
            state.outbox.hurry();
        }
        may_hold_lazy
    }
}

/// The task's side.
impl Link {
    pub(crate) fn note_connected(&self) {
        self.state.lock().failures_in_a_row = 0;
        self.is_connected.store(true, Relaxed);
    }

    pub(crate) fn note_disconnected(&self) {
        self.is_connected.store(false, Relaxed);
    }

    /// Makes the next frame. False if none is due.
    pub(crate) fn fill(&self, writer: &Writer, shared: &Shared) -> bool {
        let mut state = self.state.lock();
        if !state.outbox.is_due() {
            state.awaits_flush = false;
            return false;
        }
        writer.fill(&mut state.outbox);
        drop(state);
        writer.seal(shared.inbound().stamp());
        true
    }

    /// Whether no message is waiting to be written, in whole or in part.
    pub(crate) fn is_drained(&self) -> bool {
        !self.state.lock().outbox.is_due()
    }

    /// Whether no item has been cut off by the end of a frame.
    pub(crate) fn is_between_items(&self) -> bool {
        self.state.lock().outbox.is_between_items()
    }

    /// Waits for a flush.
    pub(crate) async fn flushed(&self) {
        self.wake_task.notified().await;
    }

    /// Drops all that is queued. Returns the number of failures in a row.
    pub(crate) fn abandon(&self, metrics: &Metrics) -> u32 {
        let mut state = self.state.lock();
        state.failures_in_a_row = state.failures_in_a_row.saturating_add(1);
        let (in_a_row, outbox) = (state.failures_in_a_row, mem::take(&mut state.outbox));
        // Freeing a long queue takes a while, and callers must not wait for that.
        drop(state);
        metrics.dropped.add(outbox.items());
        in_a_row
    }

    /// Whether the task may end. If so, the next flush starts another.
    pub(crate) fn try_close(&self) -> bool {
        let mut state = self.state.lock();
        state.has_task = state.outbox.is_due();
        if state.outbox.items() == 0 {
            state.outbox = Outbox::default(); // Frees its buffers.
        }
        !state.has_task
    }
}
