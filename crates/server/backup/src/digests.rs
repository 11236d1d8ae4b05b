//! Comparing the copy that was read with the others at one entry of the log, as the scrubber does.
//! Unlike a second reading, that works while the group is written to.
//!
//! A large group takes long, so there is no limit on the time. A node is waited for while it answers,
//! and has reached the entry.

mod answers;

use crate::Reader;
use answers::{Aim, Answers};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use quillmark_client::NodeConnection;
use quillmark_proto::{
    Digest, ExamineCopyRequest, ReadGroupsRequest, Revision, WantedGroup, piece::Kind,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use tonic::Status;

/// Each takes one of a node's appointments, and moves and the scrubber need some too.
const AT_ONCE_PER_NODE: usize = 4;
const TRIES: u32 = 10;
/// How many of them may find no other copy in service.
const LONELY_TRIES: u32 = 3;
/// How long the copies are given to reach the entry. It doubles with each try, up to the timeout.
const FIRST_PATIENCE: Duration = Duration::from_millis(200);

/// What came of a comparison.
pub(crate) enum Comparison {
    /// The checksums, by node, of the copy that was read and of at least one other.
    Made(Vec<(u32, Bytes)>),
    /// The copy that was read is out of reach, condemned or replaced. Nothing can vouch for that reading.
    CopyGone,
    /// No other copy could be read at the same entry.
    Failed,
}

/// What the comparisons of one command share, by node.
#[derive(Default)]
pub(crate) struct Links(Mutex<BTreeMap<u32, Arc<Link>>>);

struct Link {
    turns: Arc<Semaphore>,
    connection: Mutex<Option<NodeConnection>>,
    /// When the node last failed to answer in time. For two timeouts from then, it is not waited for.
    fell_silent: Mutex<Option<Instant>>,
}

impl Links {
    fn to(&self, node: u32) -> Arc<Link> {
        let turns = Arc::new(Semaphore::new(AT_ONCE_PER_NODE));
        let (connection, fell_silent) = Default::default();
        let link = Arc::new(Link { turns, connection, fell_silent });
        self.0.lock().entry(node).or_insert(link).clone()
    }
}

/// Makes comparisons.
pub(crate) struct Comparer<'a> {
    pub(crate) reader: &'a Reader,
}

impl Comparer<'_> {
    /// Compares the copy from which `read` came with the group's others.
    pub(crate) async fn compare(&self, group: u64, read: Revision) -> Comparison {
        let mut nodes = BTreeSet::from_iter(self.reader.client.map().nodes_of(group).to_vec());
        nodes.insert(read.node);
        // In ascending order, so that no two comparisons wait for each other.
        let mut turns = Vec::new();
        for &node in &nodes {
            turns.push(self.reader.links.to(node).turns.clone().acquire_owned().await);
        }
        let comparison = self.search(group, read.node, nodes).await;
        // A repair or a restart may have mended the copy since it was read.
        let is_same = |origin: u64| [read.origin, read.second_origin].contains(&origin);
        match comparison {
            Comparison::Made(_)
                if !twice(|| self.origin(group, read.node)).await.is_some_and(is_same) =>
            {
                Comparison::CopyGone
            }
            comparison => comparison,
        }
    }

    /// Looks for an entry at which two copies agree, or at which all that are in service can be read.
    async fn search(&self, group: u64, own: u32, mut nodes: BTreeSet<u32>) -> Comparison {
        let (mut aim, mut comparison) = (Aim::default(), Comparison::Failed);
        let mut lonely = 0;
        for attempt in 0..TRIES {
            let Some(standing) = self.standing(group, own).await else {
                return Comparison::CopyGone;
            };
            let index = aim.next(standing.index);
            let answers = self.gather(group, own, &nodes, index, attempt).await;
            for (node, _) in answers.digests.iter().filter(|it| it.1.is_unreadable) {
                nodes.remove(node);
            }
            if !nodes.contains(&own) {
                return Comparison::CopyGone;
            }
            let sums = answers.sums();
            if sums.len() > 1 && sums.contains_key(&own) {
                comparison = Comparison::Made(Vec::from_iter(sums));
                if answers.is_vouched_for(own) || !answers.has_miss() {
                    break;
                }
            } else if answers.digests.len() < 2 && !answers.has_miss() {
                // No other is in service. If the group needs one, a barrier waits for its return.
                lonely += 1;
                if lonely == LONELY_TRIES || self.reader.barrier(group).await.is_err() {
                    break;
                }
            }
            aim.correct(answers.furthest());
        }
        comparison
    }

    /// Has the copies read at `index`, until one agrees with that of `own`, or none can.
    async fn gather(
        &self,
        group: u64,
        own: u32,
        nodes: &BTreeSet<u32>,
        index: u64,
        attempt: u32,
    ) -> Answers {
        let patience = (FIRST_PATIENCE * (1 << attempt)).min(self.reader.timeout);
        let ask = async |node| (node, self.digest(group, node, index, patience).await);
        let mut pending: FuturesUnordered<_> = nodes.iter().copied().map(ask).collect();
        let (mut answers, mut has_own) = (Answers { index, digests: BTreeMap::new() }, false);
        while let Some((node, digest)) = pending.next().await {
            answers.digests.extend(digest.map(|it| (node, it)));
            has_own |= node == own;
            let sums = answers.sums();
            let is_futile = match has_own {
                true => !sums.contains_key(&own),
                false => sums.is_empty() && pending.len() == 1,
            };
            // At first it is quicker to aim again than to wait for a third node, which may be silent.
            let is_overtaken = attempt < TRIES / 2 && answers.furthest() > index;
            if is_futile || is_overtaken || answers.is_vouched_for(own) {
                break;
            }
        }
        answers
    }

    /// The node's copy at `index`, or else where it is. `None` if it is not in service.
    async fn digest(
        &self,
        group: u64,
        node: u32,
        index: u64,
        patience: Duration,
    ) -> Option<Digest> {
        let watch = async {
            loop {
                sleep(patience).await;
                match self.standing(group, node).await {
                    Some(standing) if standing.index >= index => {}
                    other => return other,
                }
            }
        };
        tokio::select! {
            digest = self.examine(group, node, Some(index)) => digest.filter(is_in_service),
            standing = watch => standing,
        }
    }

    /// Where the node's copy is, if it is in service.
    async fn standing(&self, group: u64, node: u32) -> Option<Digest> {
        let (link, limit) = (self.reader.links.to(node), self.reader.timeout);
        if link.fell_silent.lock().is_some_and(|it| it.elapsed() < 2 * limit) {
            return None;
        }
        let answer = timeout(limit, twice(|| self.examine(group, node, None))).await;
        let answer = answer.inspect_err(|_| *link.fell_silent.lock() = Some(Instant::now()));
        answer.ok()?.filter(is_in_service)
    }

    async fn examine(&self, group: u64, node: u32, index: Option<u64>) -> Option<Digest> {
        let request = ExamineCopyRequest { group, index };
        let call = |it: NodeConnection| async move { it.admin().examine_copy(request).await };
        Some(self.call(node, call).await?.into_inner())
    }

    /// That of the node's present copy. The call leaves out all accounts, so it reads nothing.
    async fn origin(&self, group: u64, node: u32) -> Option<u64> {
        let groups = vec![WantedGroup { group, ..<_>::default() }];
        let (first_hash, names_only) = (u64::MAX, true);
        let request = ReadGroupsRequest { groups, first_hash, names_only, ..<_>::default() };
        let call = |it: NodeConnection| async move { it.archive().read_groups(request).await };
        let limit = self.reader.timeout;
        let mut pieces = timeout(limit, self.call(node, call)).await.ok()??.into_inner();
        loop {
            let piece = timeout(limit, pieces.message()).await.ok()?.ok()??;
            if let Some(Kind::End(revision)) = piece.kind {
                return Some(revision.origin);
            }
        }
    }

    async fn call<T, F>(&self, node: u32, call: impl FnOnce(NodeConnection) -> F) -> Option<T>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let link = self.reader.links.to(node);
        let open = link.connection.lock().clone();
        let connection = match open {
            Some(connection) => connection,
            None => self.reader.client.node(node).await.ok()?,
        };
        *link.connection.lock() = Some(connection.clone());
        call(connection).await.inspect_err(|_| *link.connection.lock() = None).ok()
    }
}

/// Asks again if there is no answer, since the connection may have been an old one.
async fn twice<T, F: Future<Output = Option<T>>>(ask: impl Fn() -> F) -> Option<T> {
    match ask().await {
        None => ask().await,
        answer => answer,
    }
}

fn is_in_service(digest: &Digest) -> bool {
    digest.replica != 0 && !digest.is_condemned
}
