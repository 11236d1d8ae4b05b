//! How a node ends.

use crate::{Error, Node, control::Verdict};
use quillmark_coordinator::Event;
use quillmark_model::{ReplicaId, Willingness, World};
use std::time::Duration;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::oneshot,
    time::{Instant, sleep},
};

const POLL: Duration = Duration::from_millis(20);
/// A sweep may pass many groups that are led elsewhere before it reaches the next one led here.
const STALL_LIMIT: Duration = Duration::from_secs(6);
/// Lets peers hear that this node is leaving, and clients follow its last redirects.
const FAREWELL: Duration = Duration::from_millis(200);

/// Why a node ended, if it was not an error. The process should end too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    /// A signal asked it to.
    Asked,
    /// Its disk cannot be trusted and has been set aside. Started again, it rejoins as empty.
    Rebuild,
}

pub(crate) async fn await_end(
    node: &Node,
    verdict: oneshot::Receiver<Verdict>,
) -> Result<Exit, Error> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => {
            tokio::select! {
                () = hand_over_everything(node) => {}
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            Ok(Exit::Asked)
        }
        _ = interrupt.recv() => Ok(Exit::Asked),
        verdict = verdict => match verdict.expect("the coordinator ends only with a verdict") {
            Verdict::Stop(reason) => Err(reason.into()),
            Verdict::Rebuild(reason) => {
                tracing::warn!(%reason, "setting this disk's data aside, to rejoin as an empty node");
                quillmark_store::set_aside(&node.settings.data)?;
                Ok(Exit::Rebuild)
            }
        }
    }
}

async fn hand_over_everything(node: &Node) {
    tracing::info!(
        leaders = node.metrics.leaders.get(),
        "handing leaderships over before stopping"
    );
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
    sleep(FAREWELL).await;
    tracing::info!(leaders = node.metrics.leaders.get(), "stopping");
}

fn has_successor(node: &Node) -> bool {
    let Some(view) = node.view.load_full() else { return false };
    let mut peers = view.map().nodes().iter().filter(|(id, _)| **id != node.settings.id);
    peers.any(|(&id, record)| {
        let presence = view.presence(ReplicaId::new(id, record.since));
        presence.is_some_and(|presence| presence.willingness != Willingness::Unwilling)
    })
}
