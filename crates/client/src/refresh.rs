//! Fetching the map, and fetching it again when it seems stale.

use crate::{ConnectError, Map, NodeConnection, Options};
use arc_swap::ArcSwap;
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_proto::{GetMapRequest, GetStatusRequest};
use rand::seq::IteratorRandom;
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::{sync::mpsc, time};

/// The least time between two refreshes, however many redirects arrive.
const PAUSE: Duration = Duration::from_millis(250);
/// How long one node may take, before another is asked.
const PATIENCE: Duration = Duration::from_secs(1);

/// The latest map, readable without a lock.
#[derive(Clone)]
pub(crate) struct SharedMap {
    current: Arc<ArcSwap<Map>>,
    stale: mpsc::Sender<()>,
}

impl SharedMap {
    /// Takes the map of whichever seed answers first, and keeps it fresh until every clone is gone.
    pub(crate) async fn connect(
        seeds: Vec<String>,
        options: &Options,
    ) -> Result<SharedMap, ConnectError> {
        let current = Arc::new(ArcSwap::from_pointee(first_map(&seeds, options).await?));
        let (stale, reports) = mpsc::channel(1);
        tokio::spawn(keep_fresh(current.clone(), reports, seeds, options.clone()));
        Ok(SharedMap { current, stale })
    }

    pub(crate) fn load(&self) -> arc_swap::Guard<Arc<Map>> {
        self.current.load()
    }

    pub(crate) fn suspect_stale(&self) {
        // If the channel is full, a refresh is due already.
        let _ = self.stale.try_send(());
    }
}

async fn first_map(seeds: &[String], options: &Options) -> Result<Map, ConnectError> {
    let attempts: FuturesUnordered<_> = seeds.iter().map(|seed| ask_seed(seed, options)).collect();
    let mut attempts = pin!(attempts.take_until(time::sleep(options.timeout)));
    let mut reasons = Vec::new();
    while let Some(attempt) = attempts.next().await {
        match attempt {
            Ok(map) => return Ok(map),
            Err(error) if reasons.contains(&error.reason) => {}
            Err(error) => reasons.push(error.reason),
        }
    }
    let reason = if reasons.is_empty() { "no answer".to_owned() } else { reasons.join("; ") };
    Err(ConnectError::new(&seeds.join(", "), reason))
}

async fn ask_seed(address: &str, options: &Options) -> Result<Map, ConnectError> {
    fetch(address, &NodeConnection::open(address, options.tls.as_ref()).await?).await
}

async fn fetch(address: &str, node: &NodeConnection) -> Result<Map, ConnectError> {
    let reply = node.cluster().get_map(GetMapRequest {}).await;
    let map = reply.map_err(|status| ConnectError::caused_by(address, &status))?.into_inner();
    Map::new(map).ok_or_else(|| ConnectError::new(address, "it has no map yet"))
}

async fn keep_fresh(
    current: Arc<ArcSwap<Map>>,
    mut reports: mpsc::Receiver<()>,
    seeds: Vec<String>,
    options: Options,
) {
    while reports.recv().await.is_some() {
        let known = current.load_full();
        // A random node, so that no dead or lagging one is relied on twice.
        let addresses = known.nodes().iter().map(|node| &node.client_address).chain(&seeds);
        let address = addresses.choose(&mut rand::rng()).expect("a seed gave the first map");
        if let Ok(Some(map)) = time::timeout(PATIENCE, newer_map(address, &known, &options)).await {
            current.store(Arc::new(map));
        }
        time::sleep(PAUSE).await;
    }
}

/// Asks for the version first: a map is large, and most redirects come from failover, not edits.
async fn newer_map(address: &str, known: &Map, options: &Options) -> Option<Map> {
    let node = NodeConnection::open(address, options.tls.as_ref()).await.ok()?;
    let status = node.cluster().get_status(GetStatusRequest::default()).await.ok()?;
    if status.get_ref().map_version <= known.version() {
        return None;
    }
    fetch(address, &node).await.ok().filter(|map| map.version() > known.version())
}
