//! The first worker's loop: it reads the sockets, runs the quiet groups, and writes the sockets.
//!
//! So a quiet write meets no other thread on its way through a node, except the one that syncs it.

use super::{Worker, beat::Beat, synced};
use crate::Node;
use quillmark_priority::Priority;
use quillmark_scheduler::Poller;
use std::{thread, time::Instant};
use tokio::task::yield_now;

/// Must be the main future of the runtime that the links run on, which has no other thread.
pub(crate) async fn run(node: &Node, mut poller: Poller<Worker>) -> ! {
    Priority::Prompt.adopt();
    let mut beat = Beat::default();
    loop {
        let mut began = Instant::now();
        read_sockets().await;
        while !poller.has_work() && !node.wakeup.has_output() && !synced::is_any(node) {
            node.wakeup.rung().await;
            began = Instant::now();
        }
        synced::pass_on(node);
        poller.run_batch();
        // A sync that has ended meanwhile need not wait a round to be acknowledged.
        synced::pass_on(node);

        let writing = Instant::now();
        node.wakeup.clear_output();
        node.log.flush();
        node.transport.flush();
        yield_now().await;
        // Asleep and not polling, it costs those who send it packets or mail no wake-up.
        thread::sleep(beat.next(writing.elapsed()).saturating_sub(began.elapsed()));
    }
}

/// The first yield has the runtime look for sockets that are ready, and the second runs their tasks.
async fn read_sockets() {
    yield_now().await;
    yield_now().await;
}
