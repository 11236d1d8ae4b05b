//! A lane's loop: it reads its sockets, runs the quiet groups that they had mail for, and writes.
//!
//! A lane has its own link to each peer, and some of the light client connections. The first has the main
//! links, and serves the calm alone. A quiet write meets no other thread on its way through a node, except
//! the one that syncs it.

use super::{
    Worker, core_migration::CoreMigration, crowding::Crowding, deferred_turns,
    poll_interval::PollInterval, synced::announce,
};
use crate::Node;
use quillmark_gateway::run_ready_connections;
use quillmark_priority::Priority;
use quillmark_recorder::{Meter, Stage};
use quillmark_scheduler::Lane;
use std::{mem, sync::Arc, thread, time::Instant};
use tokio::task::yield_now;

/// Must be a task of the runtime that its sockets run on, which has no other thread.
pub(crate) async fn run(node: Arc<Node>, mut lane: Lane<Worker>) -> ! {
    Priority::Prompt.apply();
    // Or each rest would be 50 µs longer than asked for.
    _ = nix::sys::prctl::set_timerslack(1);
    let (node, index) = (&*node, lane.adopt_thread());
    let port = node.lanes.port(index);
    let (mut interval, mut escape, mut crowding) =
        (PollInterval::default(), CoreMigration::default(), Crowding::new());
    let (recorder, mut meter, mut due) = (node.recorder(), Meter::new(Stage::Lane), Instant::now());
    loop {
        // Has the runtime look for sockets that are ready, and run their tasks. That is a round's only such look.
        let mut began = Instant::now();
        meter.note(recorder, due..began);
        yield_now().await;
        run_ready_connections().await;
        while !lane.has_work() && !port.has_news() {
            port.rung().await;
            let idle_since = mem::replace(&mut began, Instant::now());
            meter.note_waking(recorder, idle_since..began);
            run_ready_connections().await;
        }
        announce(node, port);
        lane.run_batch();
        announce(node, port);
        flush(node, index);
        run_ready_connections().await;

        let written = Instant::now();
        let crowding = crowding.at(written);
        let end_of_beat = began + interval.next(written - began, crowding);
        escape.note_round(written - began);
        let ended = run_deferred(node, &mut lane, index, end_of_beat).await;
        node.lanes.note_round(node, index, began..ended, crowding);
        meter.note(recorder, began..ended);
        due = end_of_beat.max(ended);
        // Asleep and not polling, it costs those who send it packets or mail no wake-up.
        thread::sleep(end_of_beat - ended);
    }
}

/// Fills the rest of a poll interval with turns that no client waits for. So they lengthen short
/// rounds, and not long ones. Returns when it ended.
async fn run_deferred(
    node: &Node,
    lane: &mut Lane<Worker>,
    index: usize,
    end_of_beat: Instant,
) -> Instant {
    let mut has_run = false;
    while let Some(since) = lane.deferred_since()
        && let Some(count) = deferred_turns::next_batch(since, end_of_beat, Instant::now())
    {
        lane.run_deferred(count);
        has_run = true;
    }
    if has_run {
        flush(node, index);
        run_ready_connections().await;
    }
    Instant::now()
}

fn flush(node: &Node, index: usize) {
    if node.lanes.port(index).take_output() {
        node.log.flush();
        node.transport.flush(index);
    }
}
