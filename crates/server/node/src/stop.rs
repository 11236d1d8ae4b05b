//! How a node ends.

use crate::{Error, Node};
use quillmark_control::{Event, StopReason};
use quillmark_model::{LeaderEligibility, ReplicaId, World};
use quillmark_store::exit_at_once;
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};
use tokio::{
    runtime,
    signal::unix::{SignalKind, signal},
    sync::oneshot,
    time::{Instant, sleep},
};

/// The promise is 10 s, and the kernel needs some of that to free a large process.
const EXIT_TIMEOUT: Duration = Duration::from_millis(8_500);
/// Leaves time for the last replies. Groups that are still led here then hold elections.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(7);
/// A node that leads nothing by then has no replies to send, and so this much longer for its marks.
const MARK_GRACE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);
/// A sweep may pass many groups that are led elsewhere before it reaches the next one led here.
const STALL_LIMIT: Duration = Duration::from_secs(4);
/// Lets peers hear that this node is leaving, and clients follow its last redirects.
const FAREWELL: Duration = Duration::from_millis(200);

/// A thread that ends the process in time after SIGTERM, whatever the others are stuck in. It does
/// not log, since the log may be on a disk that has stalled.
pub(crate) struct Watchdog {
    /// Until then the node leads nothing, and so has nothing to hand over.
    is_serving: Arc<AtomicBool>,
}

impl Watchdog {
    pub(crate) fn start() -> io::Result<Watchdog> {
        let runtime = runtime::Builder::new_current_thread().enable_io().build()?;
        let mut terminate = runtime.block_on(async { signal(SignalKind::terminate()) })?;
        let watchdog = Watchdog { is_serving: Arc::default() };
        let is_serving = watchdog.is_serving.clone();
        thread::Builder::new().name("watchdog".into()).spawn(move || {
            runtime.block_on(terminate.recv());
            if is_serving.load(SeqCst) {
                thread::sleep(EXIT_TIMEOUT);
            }
            exit_at_once(0)
        })?;
        Ok(watchdog)
    }
}

/// Returns once a signal or the control plane ends the node.
pub(crate) async fn await_end(
    node: &Node,
    watchdog: &Watchdog,
    stopped: oneshot::Receiver<StopReason>,
) -> Result<(), Error> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    watchdog.is_serving.store(true, SeqCst);
    tokio::select! {
        _ = terminate.recv() => {
            tokio::select! {
                () = hand_over_everything(node) => {}
                () = run_out_of_time(node) => {}
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            tracing::info!(leaders = node.metrics.leaders.get(), "stopping");
        }
        _ = interrupt.recv() => {}
        reason = stopped => match reason.expect("the control plane ends only with a reason") {
            reason @ StopReason::Retired => tracing::info!("{reason}"),
            reason => return Err(reason.into()),
        }
    }
    Ok(())
}

async fn run_out_of_time(node: &Node) {
    sleep(HAND_OVER_TIMEOUT).await;
    if node.metrics.leaders.get() == 0 {
        sleep(MARK_GRACE).await;
    }
}

async fn hand_over_everything(node: &Node) {
    tracing::info!(
        leaders = node.metrics.leaders.get(),
        "handing leaderships over before stopping"
    );
    node.budget.hurry();
    node.control.tell(Event::Leave);
    sleep(FAREWELL).await;
    let (mut fewest, mut progress_at) = (u64::MAX, Instant::now());
    while fewest > 0 && progress_at.elapsed() < STALL_LIMIT && has_successor(node) {
        let leaders = node.metrics.leaders.get();
        if leaders < fewest {
            (fewest, progress_at) = (leaders, Instant::now());
        }
        sleep(POLL).await;
    }
    while !node.control.report().may_stop {
        sleep(POLL).await;
    }
    sleep(FAREWELL).await;
}

fn has_successor(node: &Node) -> bool {
    let Some(view) = node.view.load_full() else { return false };
    let mut peers = view.map().nodes().iter().filter(|(id, _)| **id != node.settings.id);
    peers.any(|(&id, record)| {
        let presence = view.presence(ReplicaId::new(id, record.since()));
        presence.is_some_and(|presence| presence.leader_eligibility != LeaderEligibility::Unwilling)
    })
}
