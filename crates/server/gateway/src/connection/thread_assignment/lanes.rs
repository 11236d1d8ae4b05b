//! The node's lanes, as the connections that they serve see them.

use parking_lot::Mutex;
use std::{
    cell::Cell,
    future::poll_fn,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    task::Poll,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// A lane takes on about 16 MB/s of work in all, which is some 12,000 small requests a second.
const TIME_PER_BYTE: Duration = Duration::from_nanos(60);
/// How far ahead of that rate its connections may get.
const BURST: Duration = Duration::from_millis(40);
/// A lane reads only so much in a round. One whose rounds are longer than this leaves requests unread, where
/// admission cannot see or refuse them. So its connections go home, and for a while it takes on none.
const LONGEST_ROUND: Duration = Duration::from_millis(20);
const RECOVERY: Duration = Duration::from_millis(250);
/// After so many polls of connections' tasks, a lane goes on with its round.
const POLLS_PER_ROUND: usize = 256;

thread_local! {
    /// How often this thread has polled a connection's task.
    static POLLS: Cell<usize> = const { Cell::new(0) };
}

/// The threads that run a node's quiet groups, each with a runtime that has no other thread.
#[derive(Debug, Default)]
pub struct Lanes {
    lanes: Vec<Lane>,
    open: AtomicUsize,
    /// How many connections have been given a lane.
    dealt: AtomicUsize,
}

/// Aligned, since each lane changes its own all the time.
#[derive(Debug)]
#[repr(align(128))]
struct Lane {
    runtime: Handle,
    /// When the work that connections have given it would have been done, at the rate allowed.
    paid_until: Mutex<Instant>,
}

impl Lanes {
    /// The first of them is open.
    pub fn new(runtimes: impl IntoIterator<Item = Handle>) -> Lanes {
        let lane = |runtime| Lane { runtime, paid_until: Mutex::new(Instant::now()) };
        let lanes = Vec::from_iter(runtimes.into_iter().map(lane));
        Lanes { open: lanes.len().min(1).into(), lanes, dealt: 0.into() }
    }

    /// Has connections dealt out anew, at their next requests, to so many of the first lanes.
    pub fn set_open(&self, count: usize) {
        self.open.store(count.min(self.lanes.len()), Relaxed);
    }

    /// Notes that `lane` has been away from its sockets for this `round`.
    pub fn note_round(&self, lane: usize, round: Range<Instant>) {
        if round.end - round.start > LONGEST_ROUND {
            *self.lanes[lane].paid_until.lock() = round.end + BURST + RECOVERY;
        }
    }

    pub(super) fn open(&self) -> usize {
        self.open.load(Relaxed)
    }

    /// The next in turn of the first `open`.
    pub(super) fn deal(&self, open: usize) -> usize {
        self.dealt.fetch_add(1, Relaxed) % open
    }

    pub(super) fn runtime(&self, lane: usize) -> &Handle {
        &self.lanes[lane].runtime
    }

    /// Counts work for `lane`, unless it has no room for it.
    pub(super) fn take_on(&self, lane: usize, bytes: usize, now: Instant) -> bool {
        let mut paid_until = self.lanes[lane].paid_until.lock();
        let then = now.max(*paid_until) + TIME_PER_BYTE * bytes.try_into().unwrap_or(u32::MAX);
        let has_room = then <= now + BURST;
        if has_room {
            *paid_until = then;
        }
        has_room
    }
}

pub(super) fn count_poll() {
    POLLS.set(POLLS.get() + 1);
}

/// Lets the tasks of this thread that are ready run, and then any connections' tasks that those wake.
///
/// The caller must be a spawned task. Unlike Tokio's own yield, this makes no system call.
pub async fn run_ready_connections() {
    let (first, mut seen) = (POLLS.get(), None);
    poll_fn(|context| {
        let polls = POLLS.get();
        if seen.replace(polls) == Some(polls) || polls - first >= POLLS_PER_ROUND {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::runtime::Builder;

    #[test]
    fn a_lane_takes_on_no_work_for_a_while_after_a_long_round() {
        let runtime = Builder::new_current_thread().build().unwrap();
        let (lanes, began) = (Lanes::new([runtime.handle().clone()]), Instant::now());
        lanes.note_round(0, began..began + LONGEST_ROUND);
        assert!(lanes.take_on(0, 100, began + LONGEST_ROUND));

        let ended = began + 2 * LONGEST_ROUND;
        lanes.note_round(0, began..ended);
        assert!(!lanes.take_on(0, 0, ended));
        assert!(lanes.take_on(0, 100, ended + RECOVERY + BURST));
    }
}
