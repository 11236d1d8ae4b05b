//! Fetching the map, and fetching it again when it seems stale.

use crate::{ConnectError, Map, NodeConnection, Options};
use arc_swap::{ArcSwap, ArcSwapOption};
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_proto::{CLUSTER_HEADER, ClusterMap, GetMapRequest, GetStatusRequest, NodeStatus};
use rand::seq::{IndexedRandom, SliceRandom};
use std::{
    cmp::Reverse,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{self, Instant},
};

/// The least time between two refreshes, however many redirects arrive.
const PAUSE: Duration = Duration::from_millis(250);
/// The most, even with no setback. Otherwise every node but the one in use could be replaced unseen.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A fragmented map is costly to fetch, and redirects serve meanwhile. A million spans add 100 s.
const PAUSE_PER_SPAN: Duration = Duration::from_micros(100);
/// Keeps a page to about 300 kB.
const PAGE_SPANS: u32 = 16_384;
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one node may take, before all are asked. They have as long as connecting had.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How long the other seeds are awaited after one has answered, to see whether they all agree.
const SECOND_OPINIONS: Duration = Duration::from_millis(250);
/// So many seeds are asked at once, and so many answers are enough. Each is a page of the map.
const OPINIONS: usize = 32;
/// How long the finding that only another cluster answers is trusted. It outlasts the next search.
const VERDICT_LIFE: Duration = Duration::from_secs(3);

/// The latest map, readable without a lock.
#[derive(Clone)]
pub(crate) struct SharedMap {
    known: Arc<Knowledge>,
    stale: mpsc::Sender<()>,
}

struct Knowledge {
    map: ArcSwap<Map>,
    /// If so, the next refresh asks at every address before it gives up.
    met_stranger: AtomicBool,
    supplanted_until: ArcSwapOption<Instant>,
}

impl SharedMap {
    /// Takes the map of the seeds' cluster, and keeps it fresh until every clone is gone.
    pub(crate) async fn connect(
        seeds: Vec<String>,
        options: &Options,
    ) -> Result<SharedMap, ConnectError> {
        let known = Arc::new(Knowledge {
            map: ArcSwap::from_pointee(first_map(&seeds, options).await?),
            met_stranger: false.into(),
            supplanted_until: ArcSwapOption::empty(),
        });
        let (stale, reports) = mpsc::channel(1);
        tokio::spawn(keep_fresh(known.clone(), reports, seeds, options.clone()));
        Ok(SharedMap { known, stale })
    }

    pub(crate) fn load(&self) -> arc_swap::Guard<Arc<Map>> {
        self.known.map.load()
    }

    /// Notes that a node of another cluster has one of this cluster's addresses.
    pub(crate) fn note_stranger(&self) {
        self.known.met_stranger.store(true, Relaxed);
        self.suspect_stale();
    }

    /// Whether another cluster answered a moment ago, and this one at none of its addresses.
    pub(crate) fn is_supplanted(&self, now: Instant) -> bool {
        self.known.supplanted_until.load().as_deref().is_some_and(|&until| now < until)
    }

    pub(crate) fn suspect_stale(&self) {
        // If the channel is full, a refresh is due already.
        let _ = self.stale.try_send(());
    }
}

async fn first_map(seeds: &[String], options: &Options) -> Result<Map, ConnectError> {
    let mut attempts: Vec<_> = seeds.iter().map(|seed| ask_seed(seed, options)).collect();
    if attempts.len() > OPINIONS {
        attempts.shuffle(&mut rand::rng());
    }
    let attempts = futures::stream::iter(attempts).buffer_unordered(OPINIONS);
    let mut attempts = pin!(attempts.take_until(time::sleep(options.timeout)).fuse());
    let (mut reasons, mut first) = (Vec::new(), None);
    loop {
        let (mut answers, mut until) = (Vec::new(), None);
        while let Some(attempt) = match until {
            _ if answers.len() == OPINIONS => None,
            Some(until) => time::timeout_at(until, attempts.next()).await.ok().flatten(),
            None => attempts.next().await,
        } {
            match attempt {
                Ok(answer) => {
                    answers.push(answer);
                    until.get_or_insert(Instant::now() + SECOND_OPINIONS);
                }
                Err(error) if reasons.contains(&error.reason) => {}
                Err(error) => reasons.push(error.reason),
            }
        }
        if answers.is_empty() {
            break;
        }
        for (address, _, page) in &answers {
            let (other, cluster) = first.get_or_insert_with(|| (*address, page.cluster.clone()));
            if *cluster != page.cluster {
                let reason = format!("{other} and {address} belong to different clusters");
                return Err(ConnectError::new(&seeds.join(", "), reason));
            }
        }
        // The quickest may be cut off from the others, with a map that is long out of date.
        answers.sort_by_key(|(_, _, page)| Reverse(page.version));
        for (address, node, page) in answers {
            match complete(address, node, page).await {
                Ok(map) => return Ok(map),
                Err(error) => reasons.push(error.reason),
            }
        }
    }
    let reason = if reasons.is_empty() { "no answer".to_owned() } else { reasons.join("; ") };
    Err(ConnectError::new(&seeds.join(", "), reason))
}

/// Gets only the first page, so that the rest is fetched from one seed and not from all.
async fn ask_seed<'a>(
    address: &'a str,
    options: &Options,
) -> Result<(&'a str, NodeConnection, ClusterMap), ConnectError> {
    let node = NodeConnection::open(address, options.tls.as_ref()).await?;
    let page = fetch_page(address, &node, 0).await?;
    Ok((address, node, page))
}

async fn fetch_page(
    address: &str,
    node: &NodeConnection,
    start: u64,
) -> Result<ClusterMap, ConnectError> {
    let reply = node.cluster().get_map(GetMapRequest { start, max_spans: PAGE_SPANS }).await;
    Ok(reply.map_err(|status| ConnectError::caused_by(address, &status))?.into_inner())
}

/// Adds the later pages to the first, whose version the map keeps.
async fn complete(
    address: &str,
    node: NodeConnection,
    mut map: ClusterMap,
) -> Result<Map, ConnectError> {
    let node = node.only_in(&map.cluster);
    while let Some(end) = map.spans.last().map(|span| span.end).filter(|&end| end < map.groups) {
        let page = time::timeout(PAGE_TIMEOUT, fetch_page(address, &node, end)).await;
        let page = page.map_err(|_| ConnectError::new(address, "it stopped answering"))??;
        if page.spans.last().is_none_or(|span| span.end <= end) {
            break;
        }
        map.spans.extend(page.spans);
        map.nodes = page.nodes;
    }
    Map::new(map).ok_or_else(|| ConnectError::new(address, "it has no map yet"))
}

async fn keep_fresh(
    known: Arc<Knowledge>,
    mut reports: mpsc::Receiver<()>,
    seeds: Vec<String>,
    options: Options,
) {
    loop {
        // Each refresh opens a connection, so clients that began together must not keep step.
        let routine = LONGEST_PAUSE.mul_f64(rand::random_range(0.5..1.0));
        let is_routine = match time::timeout(routine, reports.recv()).await {
            Ok(None) => return,
            report => report.is_err(),
        };
        let map = known.map.load_full();
        let addresses = map.nodes().iter().map(|node| &node.client_address).chain(&seeds);
        let mut addresses: Vec<_> = addresses.map(String::as_str).collect();
        addresses.sort_unstable();
        addresses.dedup();
        // A random node, so that no dead or lagging one is relied on twice.
        let chosen = *addresses.choose(&mut rand::rng()).expect("a seed gave the first map");
        let met_stranger = known.met_stranger.swap(false, Relaxed);
        let found = match time::timeout(TIMEOUT, greet(chosen, &map, &options)).await {
            Ok(member @ Found::Member { .. }) => member,
            Ok(Found::Nobody) if !met_stranger && !is_routine => Found::Nobody,
            _ => find_member(&addresses, &map, &options).await,
        };
        let mut pause = PAUSE;
        match found {
            Found::Member { address, node, map_version } => {
                known.supplanted_until.store(None);
                // A map is large, and most redirects come from failover, not edits.
                if map_version > map.version()
                    && let Some(newer) = newer_map(address, node, &map).await
                {
                    pause += PAUSE_PER_SPAN * newer.spans().len() as u32;
                    known.map.store(Arc::new(newer));
                }
            }
            Found::Stranger => {
                known.met_stranger.store(true, Relaxed);
                known.supplanted_until.store(Some(Arc::new(Instant::now() + VERDICT_LIFE)));
            }
            Found::Nobody => {}
        }
        time::sleep(pause).await;
    }
}

enum Found<'a> {
    Member {
        address: &'a str,
        node: NodeConnection,
        map_version: u64,
    },
    /// Only nodes of another cluster answered.
    Stranger,
    Nobody,
}

/// Asks at all the addresses at once, until a node of the map's cluster answers.
async fn find_member<'a>(addresses: &[&'a str], map: &Map, options: &Options) -> Found<'a> {
    let mut answers: FuturesUnordered<_> =
        addresses.iter().map(|it| greet(it, map, options)).collect();
    let (mut found, began) = (Found::Nobody, Instant::now());
    let mut end = began + options.timeout.clamp(TIMEOUT, LONGEST_PAUSE);
    while let Ok(Some(answer)) = time::timeout_at(end, answers.next()).await {
        match answer {
            Found::Member { .. } => return answer,
            // A member that is as far away has had its time by then.
            Found::Stranger => {
                (found, end) = (answer, end.min(began + TIMEOUT.max(began.elapsed() * 2)))
            }
            Found::Nobody => {}
        }
    }
    found
}

async fn greet<'a>(address: &'a str, map: &Map, options: &Options) -> Found<'a> {
    let Ok(node) = NodeConnection::open(address, options.tls.as_ref()).await else {
        return Found::Nobody;
    };
    let node = node.only_in(map.cluster());
    match node.cluster().get_status(GetStatusRequest::default()).await.map(|it| it.into_inner()) {
        Ok(NodeStatus { map_version: 0, .. }) => Found::Nobody,
        Ok(NodeStatus { map_version, .. }) => Found::Member { address, node, map_version },
        Err(status) if status.metadata().contains_key(CLUSTER_HEADER) => Found::Stranger,
        Err(_) => Found::Nobody,
    }
}

async fn newer_map(address: &str, node: NodeConnection, known: &Map) -> Option<Map> {
    let page = time::timeout(PAGE_TIMEOUT, fetch_page(address, &node, 0)).await.ok()?.ok()?;
    if page.cluster != known.cluster() || page.version <= known.version() {
        return None;
    }
    complete(address, node, page).await.ok()
}
