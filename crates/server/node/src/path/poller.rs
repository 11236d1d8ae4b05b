//! A poller's loop: it reads its sockets, runs the quiet groups that they had mail for, and writes.
//!
//! The first has the main links and the light clients, and so runs the groups that this node leads.
//! The second has the append links, and so runs those that it follows. A quiet write meets no other
//! thread on its way through a node, except the one that syncs it.

use super::{Worker, beat::Beat, cores::Escape, wakeup::flushing_own_output};
use crate::Node;
use quillmark_priority::Priority;
use quillmark_scheduler::Lane;
use std::{
    thread,
    time::{Duration, Instant},
};
use tokio::task::yield_now;

/// The most that a node has.
pub(crate) const MAX_POLLERS: usize = 2;
/// The second poller writes next to nothing, but each time that it falls idle a peer must wake it.
const LEAST_FOLLOWERS_BEAT: Duration = Duration::from_micros(200);
/// Deferred turns may overrun a beat by one part in this many of the time that they have waited.
const WAIT_PER_OVERRUN: u32 = 12;

/// Must be the main future of the runtime that its sockets run on, which has no other thread.
pub(crate) async fn run(node: &Node, mut poller: Lane<Worker>) -> ! {
    Priority::Prompt.adopt();
    let index = poller.adopt_thread();
    let mut beat = Beat::at_least(if index == 0 { Duration::ZERO } else { LEAST_FOLLOWERS_BEAT });
    let mut escape = Escape::default();
    loop {
        let mut began = Instant::now();
        read_sockets().await;
        while !poller.has_work() && !node.wakeup.has_output() {
            node.wakeup.rung(index).await;
            began = Instant::now();
        }
        flushing_own_output(|| poller.run_batch());

        let writing = Instant::now();
        flush(node);
        yield_now().await;
        let end_of_beat = began + beat.next(writing.elapsed());
        escape.note_round(began.elapsed());
        run_deferred(node, &mut poller, end_of_beat);
        // Asleep and not polling, it costs those who send it packets or mail no wake-up.
        thread::sleep(end_of_beat - Instant::now());
    }
}

/// The first yield has the runtime look for sockets that are ready, and the second runs their tasks.
pub(crate) async fn read_sockets() {
    yield_now().await;
    yield_now().await;
}

/// Fills the rest of a beat with turns that no client waits for. So they lengthen short rounds, and not long ones.
fn run_deferred(node: &Node, poller: &mut Lane<Worker>, end_of_beat: Instant) {
    while let Some(since) = poller.deferred_since()
        && let now = Instant::now()
        && now < end_of_beat + (now - since) / WAIT_PER_OVERRUN
    {
        flushing_own_output(|| poller.run_deferred());
        flush(node);
    }
}

fn flush(node: &Node) {
    node.wakeup.clear_output();
    node.log.flush();
    node.transport.flush();
}
