//! A client that reads whole groups: their barriers, and which node to ask for each.

pub(super) mod cut;
pub(super) mod range_reader;
pub(super) mod relays;
pub(super) mod retention;
pub(super) mod survey;

use crate::{Pieces, reader::relays::Relays};
use anyhow::{Context, Result};
use futures::{
    StreamExt, TryStreamExt,
    future::{BoxFuture, ready},
    stream,
};
use parking_lot::Mutex;
use quillmark_client::{Client, Committed, Error, Op};
use quillmark_proto::{Piece, ReadGroupsRequest, Request, WantedGroup, group_of, piece::Kind};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tonic::Status;
use xxhash_rust::xxh3::xxh3_64;

/// Barriers are ordinary reads, and compete with clients. So few are sent at a time.
const BARRIERS_IN_FLIGHT: usize = 32;
/// Work is given up after this many timeouts without progress.
const TIMEOUTS_TO_GIVE_UP: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// For at least this long after a node has failed, other replicas are preferred.
const AVOIDANCE: Duration = Duration::from_secs(10);

type Barrier = dyn Fn(u64) -> BoxFuture<'static, Option<WantedGroup>> + Send + Sync;

/// A connection to a cluster, for listing, export, backup and restore.
pub struct Reader {
    pub(crate) client: Client,
    pub(crate) timeout: Duration,
    /// For each group, a number whose bytes name an account there.
    probes: Arc<[u32]>,
    relays: Relays,
    /// If this is a node's own, its [further way](crate::Source::barrier) to a barrier.
    pub(crate) barrier_of_node: Option<Box<Barrier>>,
    failures: Arc<Mutex<BTreeMap<u32, Instant>>>,
    /// The same, by the nodes of the group too. Groups on the same nodes are cut off alike.
    failed_copies: Mutex<BTreeMap<Vec<u32>, BTreeMap<u32, Instant>>>,
    /// The nodes that cannot store their own blocks, and why.
    pub(crate) relayed: Mutex<BTreeMap<u32, String>>,
    /// The nodes that were waited for until the time was up, in place of a copy that could not be
    /// proved. For any other such group they are asked only once.
    pub(crate) awaited_in_vain: Mutex<BTreeSet<u32>>,
    /// How often a restore had begun or ended when its cuts were read.
    pub(crate) restore_edits: Mutex<Option<u32>>,
}

impl Reader {
    /// `timeout` bounds the wait for each answer. With millions of groups, this takes a second.
    pub fn new(client: Client, timeout: Duration) -> Reader {
        let probes = probes(client.map().groups()).into();
        Reader::with_probes(client, timeout, probes)
    }

    /// One for another cut, which knows of the same failures.
    pub(crate) fn for_new_cut(&self) -> Reader {
        let failures = self.failures.clone();
        Reader {
            failures,
            ..Reader::with_probes(self.client.clone(), self.timeout, self.probes.clone())
        }
    }

    fn with_probes(client: Client, timeout: Duration, probes: Arc<[u32]>) -> Reader {
        let (relays, failures, failed_copies, relayed, awaited_in_vain, restore_edits) =
            Default::default();
        Reader {
            client,
            timeout,
            probes,
            relays,
            barrier_of_node: None,
            failures,
            failed_copies,
            relayed,
            awaited_in_vain,
            restore_edits,
        }
    }

    /// The nodes that could not write to the repository, so that their share came by way of this
    /// process, and why.
    pub fn relayed(&self) -> BTreeMap<u32, String> {
        self.relayed.lock().clone()
    }

    pub(crate) fn groups(&self) -> u64 {
        self.probes.len() as u64
    }

    pub(crate) fn all_groups(&self) -> Vec<u64> {
        (0..self.groups()).collect()
    }

    /// The name of some account in `group`.
    pub(crate) fn account_in(&self, group: u64) -> bytes::Bytes {
        self.probes[group as usize].to_le_bytes().to_vec().into()
    }

    /// The lowest hash in `group`, or `None` past the last group.
    pub(crate) fn first_hash(&self, group: u64) -> Option<u64> {
        (u128::from(group) << 64).div_ceil(self.groups().into()).try_into().ok()
    }

    /// The group's first and last.
    pub(crate) fn hashes_of(&self, group: u64) -> (u64, u64) {
        let first = self.first_hash(group).expect("the group exists");
        (first, self.first_hash(group + 1).map_or(u64::MAX, |it| it - 1))
    }

    pub(crate) fn group_at(&self, hash: u64) -> u64 {
        ((u128::from(hash) * u128::from(self.groups())) >> 64) as u64
    }

    /// The barriers of those `groups` that may have been written to.
    pub(crate) async fn barriers(
        &self,
        groups: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<WantedGroup>> {
        let barriers = stream::iter(groups).map(|group| self.barrier(group));
        let barriers = barriers.buffered(BARRIERS_IN_FLIGHT);
        barriers.try_filter(|it| ready(it.min_version > 0 || it.min_time > 0)).try_collect().await
    }

    /// What a copy must have reached to hold every write that has been acknowledged, and every leg of one.
    pub(crate) async fn barrier(&self, group: u64) -> Result<WantedGroup> {
        let as_node = async { self.barrier_of_node.as_ref()?(group).await };
        self.or_as_node(group, self.barrier_of_client(group), as_node).await
    }

    /// A node may not reach the client port of the group's leader, so its own reader also tries another way.
    pub(crate) async fn or_as_node<T>(
        &self,
        group: u64,
        as_client: impl Future<Output = Result<T>>,
        as_node: impl Future<Output = Option<T>>,
    ) -> Result<T> {
        if self.barrier_of_node.is_none() {
            return as_client.await;
        }
        let leader = self.client.map().nodes_of(group).first().copied().unwrap_or(0);
        self.relays.race(leader, as_client, |_| false, async { as_node.await.map(Ok) }).await
    }

    async fn barrier_of_client(&self, group: u64) -> Result<WantedGroup> {
        let read = self.execute(self.account_in(group), &[Op::get("barrier")]).await;
        let read = read.with_context(|| format!("group {group} does not answer"))?;
        Ok(WantedGroup { group, min_version: read.version, min_time: read.time, ..<_>::default() })
    }

    /// Sends a request until it is done. It must do no harm if it runs twice.
    pub(crate) async fn execute(
        &self,
        account: bytes::Bytes,
        ops: &[Op],
    ) -> Result<Committed, Error> {
        let began = Instant::now();
        loop {
            let request = Request { account: account.clone(), ops: ops.to_vec(), ..<_>::default() };
            let outcome = match request.writes() {
                true => self.client.request(request).await.try_into(),
                false => {
                    self.relays.read(&self.client, request, self.timeout.saturating_mul(2)).await
                }
            };
            match outcome {
                Err(Error::Busy | Error::Expired | Error::Unavailable | Error::OutcomeUnknown)
                    if self.pause_to_retry(began).await => {}
                outcome => return outcome,
            }
        }
    }

    /// False if the trouble has lasted too long.
    pub(crate) async fn pause_to_retry(&self, since: Instant) -> bool {
        tokio::time::sleep(RETRY_PAUSE).await;
        since.elapsed() < self.timeout * TIMEOUTS_TO_GIVE_UP
    }

    pub(crate) fn note_failure(&self, node: u32) {
        self.failures.lock().insert(node, Instant::now());
    }

    pub(crate) fn note_failed_copy(&self, group: u64, node: u32) {
        self.note_failure(node);
        let (mut copies, avoidance) = (self.failed_copies.lock(), avoidance(self.timeout));
        copies.retain(|_, nodes| nodes.values().any(|at| at.elapsed() < avoidance));
        let holders = self.client.map().nodes_of(group).to_vec();
        copies.entry(holders).or_default().insert(node, Instant::now());
    }

    /// The nodes that have failed lately.
    pub(crate) fn avoided(&self) -> Vec<u32> {
        let (failures, avoidance) = (self.failures.lock(), avoidance(self.timeout));
        failures.iter().filter(|(_, at)| at.elapsed() < avoidance).map(|it| *it.0).collect()
    }

    /// The preferred leader, which is the likeliest to be up to date, unless it has failed lately.
    /// `None` if all the group's nodes are `excluded`.
    pub(crate) fn node_for(&self, group: u64, excluded: &[u32]) -> Option<u32> {
        let (map, failures) = (self.client.map(), self.failures.lock());
        let avoidance = avoidance(self.timeout);
        let (nodes, copies) = (map.nodes_of(group), self.failed_copies.lock());
        let failed_at = |node: &u32| {
            [copies.get(nodes), Some(&*failures)]
                .map(|it| it?.get(node).filter(|at| at.elapsed() < avoidance))
        };
        nodes.iter().copied().filter(|node| !excluded.contains(node)).min_by_key(failed_at)
    }

    /// Starts a call. Its stream has no heartbeats, and fails if the node falls silent, or a block
    /// is no longer the one that was proved.
    pub(crate) async fn open(&self, node: u32, request: ReadGroupsRequest) -> Pieces {
        let (timeout, silent) = (self.timeout, || Status::deadline_exceeded("it does not answer"));
        let call = self.relays.read_groups(&self.client, node, request);
        let pieces = match tokio::time::timeout(timeout, call).await.unwrap_or(Err(silent())) {
            Ok(response) => response.into_inner(),
            Err(status) => {
                self.client.suspect_stale_map();
                return stream::iter([Err(status)]).boxed();
            }
        };
        let timed = stream::try_unfold(pieces, move |mut pieces| async move {
            let piece = tokio::time::timeout(timeout, pieces.message()).await;
            Ok(piece.map_err(|_| silent())??.map(|piece| (piece, pieces)))
        });
        let check = async |piece: Piece| match &piece.kind {
            Some(Kind::Block(block)) if xxh3_64(&block.data) != block.checksum => {
                Err(Status::data_loss("a block was damaged on its way"))
            }
            kind => Ok(kind.is_some().then_some(piece)),
        };
        timed.try_filter_map(check).boxed()
    }
}

/// How long a node that has failed is avoided. That must outlast the wait for the next one, or two
/// silent nodes would take turns, and the third would never be asked.
fn avoidance(timeout: Duration) -> Duration {
    AVOIDANCE.max(timeout.saturating_mul(2))
}

fn probes(groups: u64) -> Vec<u32> {
    let (mut probes, mut missing) = (vec![0; groups as usize], groups);
    for number in 1..=u32::MAX {
        let probe = &mut probes[group_of(&number.to_le_bytes(), groups) as usize];
        if *probe == 0 {
            (*probe, missing) = (number, missing - 1);
        }
        if missing == 0 {
            return probes;
        }
    }
    panic!("there are too many groups to find an account in each");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_node_is_still_avoided_when_the_next_has_timed_out() {
        for timeout in [1, 5, 10, 12, 600].map(Duration::from_secs) {
            assert!(avoidance(timeout) > timeout + RETRY_PAUSE, "{timeout:?}");
        }
    }
}
