//! Keeps readers from the time before history began, in a ledger that holds data of version 0.2.
//!
//! At its start, and after a restore, a node makes a `search` of its own disk, and then asks its `peers`.
//! `statements`, cuts and the feed wait for that. It keeps a `record`.

mod peers;
mod record;
mod search;
pub(crate) mod statements;

pub(crate) use peers::answer;
pub(crate) use record::recover;
pub(crate) use search::Material;

use crate::Node;
use futures::{StreamExt, TryFutureExt};
use quillmark_gateway::Pieces;
use quillmark_ledger::Beginning;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    task::block_in_place,
    time::timeout,
};
use tonic::Status;

/// How long a cut or a stream waits, before its caller had better ask another node.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Knowledge {
    found: watch::Sender<Option<Found>>,
    /// Is told of each new view.
    pub(crate) views: Notify,
    /// What the backup says that is being restored, or 0.
    restored: AtomicU64,
}

#[derive(Clone, Copy)]
struct Found {
    beginning: Beginning,
    /// It holds while the map has this count, which a restore raises.
    recoveries: u32,
    /// Whether the others have had their time to answer. Until then it holds only for this node's groups.
    has_asked: bool,
}

pub(crate) fn start(node: &Arc<Node>, material: Material, stored: Beginning) {
    let (node, runtime) = (node.clone(), node.snapshots.runtime());
    runtime.spawn(async move {
        tokio::join!(run(&node, material, stored), record::keep(&node, stored))
    });
}

/// Notes where the history of a backup begins, as its restore is about to end. The others will ask.
pub(crate) fn note_restored(node: &Node, time: u64) {
    if node.view.load().as_ref().is_some_and(|it| it.map().is_restoring()) {
        node.beginning.restored.store(time, SeqCst);
    }
}

async fn run(node: &Node, material: Material, stored: Beginning) {
    material.await_snapshots(node).await;
    let (mut material, mut beginning) = (Some(material), Beginning::default());
    loop {
        let view = node.view.load_full();
        let Some((recoveries, is_restoring)) =
            view.map(|it| (it.map().retention().recoveries, it.map().is_restoring()))
        else {
            node.beginning.views.notified().await;
            continue;
        };
        let (at_start, mut unread) = (material.take(), Vec::new());
        if is_restoring {
            beginning = Beginning::default();
        } else if beginning.is_empty() {
            (beginning, unread) =
                block_in_place(|| at_start.unwrap_or_else(|| Material::stored(node)).search(node));
            beginning.recall(stored);
            if let time @ 1.. = node.beginning.restored.swap(0, SeqCst) {
                beginning.merge(Beginning::at(time));
            }
        }
        node.beginning.found.send_replace(Some(Found {
            beginning,
            recoveries,
            has_asked: is_restoring,
        }));
        let learn = async {
            if !is_restoring {
                peers::ask_all(node, recoveries, || search::finish(node, unread)).await;
            }
            std::future::pending().await
        };
        let outdated = async {
            while self::recoveries(node) == Some(recoveries) {
                node.beginning.views.notified().await;
                // The cluster's version may have risen.
                update(node, |_| ());
            }
        };
        tokio::select! {
            () = learn => {}
            () = outdated => {}
        }
        beginning = node.beginning.found.borrow().map_or(beginning, |it| it.beginning);
    }
}

fn recoveries(node: &Node) -> Option<u32> {
    Some(node.view.load().as_ref()?.map().retention().recoveries)
}

fn current(node: &Node) -> Option<Found> {
    node.beginning.found.borrow().filter(|it| Some(it.recoveries) == recoveries(node))
}

fn update(node: &Node, change: impl FnOnce(&mut Found)) {
    node.beginning.found.send_modify(|found| _ = found.as_mut().map(change));
}

/// The time before which nothing is known, as far as the node can tell at present.
pub(crate) fn time(node: &Node) -> u64 {
    current(node).map_or(0, |it| it.beginning.time())
}

/// The same once it holds for this node's groups, or even `for_all`.
async fn await_time(node: &Node, for_all: bool, time_limit: Duration) -> Option<u64> {
    let is_enough =
        |it: Found| Some(it.recoveries) == recoveries(node) && (it.has_asked || !for_all);
    let mut found = node.beginning.found.subscribe();
    let found =
        *timeout(time_limit, found.wait_for(|it| it.is_some_and(is_enough))).await.ok()?.ok()?;
    found.map(|it| it.beginning.time())
}

/// The same for the whole ledger.
pub(crate) async fn agreed_time(node: &Node) -> Result<u64, Status> {
    await_time(node, true, TIMEOUT)
        .await
        .ok_or_else(|| Status::unavailable("this node is not ready"))
}

/// Fails unless a ledger whose history begins at `first` is known from `time` on.
pub(crate) fn check(time: u64, first: u64) -> Result<(), Status> {
    if time < first { Err(Status::out_of_range(too_old(first))) } else { Ok(()) }
}

/// Passes `pieces` on, unless they are a cut at a `time` that is not known.
pub(crate) fn screen_cut(node: Arc<Node>, time: Option<u64>, pieces: Pieces) -> Pieces {
    let Some(time) = time else { return pieces };
    let screened = async move { check(time, agreed_time(&node).await?).map(|()| pieces) };
    screened.try_flatten_stream().boxed()
}

fn too_old(first: u64) -> String {
    format!("that time is too old: version 0.2 kept no history, so this ledger's begins at {first}")
}
