//! The node's side: sending its copies, and listing or summing accounts for a caller.

pub(super) mod copies;
pub(super) mod page_token;
pub(super) mod scan;
pub(super) mod snapshot_limiter;
pub(super) mod stream_bridge;
pub(super) mod sum_pages;
pub(super) mod surveyor;

use crate::{
    Pieces, Reader, Repository,
    error::Final,
    list_accounts,
    repository::{
        bucket::Intake, difference::Bases, names::plan_name, pack::pack, timeout::Timeouts,
    },
    server::{
        copies::{Call, absent, send_group},
        page_token::PageToken,
        scan::SEEK_BYTES,
        snapshot_limiter::{Room, SnapshotLimiter, Turns},
        stream_bridge::carry,
    },
};
use anyhow::{Context, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use quillmark_client::{Client, Clock, Options};
use quillmark_model::{Applied, Data};
use quillmark_proto::{
    BackupDestination, BackupPlan, Base, Credentials, ListAccountsReply, ListAccountsRequest,
    ReadGroupsRequest, SumReply, SumRequest, WantedGroup,
};
use std::{
    collections::{BTreeSet, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};
use tokio::{
    runtime::Handle,
    sync::{Mutex, Semaphore},
    task::{block_in_place, spawn_blocking},
};
use tonic::Status;

/// How many calls may be filling a part in memory. The rest wait.
const MAX_PACKERS: usize = 4;
/// For each call. They are reads, and compete with clients.
const CONFIRMATIONS_AHEAD: usize = 16;
/// The same for a cut. Its barriers are entries, which share syncs if many are under way.
const BARRIERS_AHEAD: usize = 64;
/// What one of those counts as, in pacing.
const BARRIER_BYTES: usize = 8 << 10;
/// The groups that one exchange with each peer covers.
const CLOSED_GROUPS_AT_ONCE: usize = 1024;
/// Further ones wait, since those whose callers have left still count.
const MAX_LISTINGS: usize = 8;
/// For each answer that a listing needs. It leaves time to try another replica.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const DEFAULT_PAGE_ACCOUNTS: u32 = 1_000;
/// With the longest names, a reply is still under 1 MiB.
const MAX_PAGE_ACCOUNTS: u32 = 3_000;

/// What this crate needs from a node.
pub trait Source: Send + Sync + 'static {
    /// A group's data as it was at one moment.
    type Copy: Send + Sync;

    /// The node's copy, if it has one. May block.
    fn freeze(&self, group: u64) -> Option<Self::Copy>;

    /// One of the copies that it has replaced but kept, counted from 0 for the oldest. May block.
    fn freeze_shelved(&self, _group: u64, _place: usize) -> Option<Self::Copy> {
        None
    }

    /// Whether an unadopted copy is known not to have inherited another's damage. May block.
    fn is_independent(&self, _group: u64, _copy: &Self::Copy) -> bool {
        false
    }

    /// Whether the group's leader, when asked now, counts this node's replica among its members.
    /// The group's ledger time has then reached `through`.
    fn is_member(&self, group: u64, through: u64) -> impl Future<Output = bool> + Send;

    /// Those of `groups` for which that is so without waking them. Their copies are final up to `through`,
    /// whatever their heads say.
    fn closed(
        &self,
        _groups: BTreeSet<u64>,
        _through: u64,
    ) -> impl Future<Output = BTreeSet<u64>> + Send {
        async { BTreeSet::new() }
    }

    /// The version and time of a read of the group, by any way that the node has to its leader.
    fn barrier(&self, _group: u64) -> impl Future<Output = Option<WantedGroup>> + Send {
        async { None }
    }

    /// The head of the node's copy. May block.
    fn applied(&self, group: u64) -> Option<Applied>;

    /// The node's copies as they change, for surveys.
    fn data(&self) -> Option<&dyn Data> {
        None
    }

    /// Whether what has been read of the copy with this head may leave the node now. May block.
    fn may_show(&self, _group: u64, _head: &Applied) -> bool {
        false
    }

    /// Whether reading a head would not block.
    fn has_head_in_memory(&self, _group: u64) -> bool {
        false
    }

    /// Hears that a reading of the node's copy has failed its proof.
    fn verify_soon(&self, group: u64);

    /// Whether `copy` may leave the node now, which a removed or condemned one may not. May block.
    fn may_serve(&self, group: u64, copy: &Self::Copy) -> bool;

    /// Roughly the memory that `copy` holds.
    fn memory_bytes(_copy: &Self::Copy) -> usize {
        0
    }

    /// The head of `copy`.
    fn head(copy: &Self::Copy) -> &Applied;

    /// A [`Scanner`](quillmark_ledger::Scanner) of `copy`. May block.
    fn scan(
        copy: &Self::Copy,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()>;

    /// What tells apart each of the node's reads that is now waiting for its disk.
    fn reads_under_way() -> Vec<(usize, u64)> {
        Vec::new()
    }

    /// Waits until the node can afford to have read `bytes` more.
    fn pace(&self, bytes: usize) -> impl Future<Output = ()> + Send;

    /// What tells the time by which the node sets deadlines.
    fn clock(&self) -> impl Fn() -> u64 + Send + Sync + 'static;

    /// The node's client address, and its credentials.
    fn own_port(&self) -> (Option<String>, Option<Credentials>);

    /// The name of the node's cluster, or nothing while it has none.
    fn cluster(&self) -> String {
        String::new()
    }

    /// How often those credentials have been reloaded.
    fn reloads(&self) -> u64 {
        0
    }
}

/// Answers the calls, on a runtime whose threads may block.
pub struct Server {
    runtime: Handle,
    patience: Timeouts,
    turns: Turns,
    packers: Arc<Semaphore>,
    listings: Arc<Semaphore>,
    reader: Arc<OwnReader>,
}

/// The node as a client of its own cluster, and the count of reloads at which that was made.
#[derive(Default)]
struct OwnReader(Mutex<Option<(u64, Arc<Reader>)>>);

impl OwnReader {
    /// Connects at the first listing, and again whenever the credentials may have changed.
    async fn get(&self, source: &Arc<impl Source>) -> anyhow::Result<Arc<Reader>> {
        let (mut latest, reloads) = (self.0.lock().await, source.reloads());
        if let Some((_, reader)) = latest.as_ref().filter(|it| it.0 == reloads) {
            return Ok(reader.clone());
        }
        Ok(latest.insert((reloads, Arc::new(connect(source).await?))).1.clone())
    }
}

impl Server {
    /// `runtime` must have threads of its own.
    pub fn new(runtime: Handle) -> Server {
        let [packers, listings] =
            [MAX_PACKERS, MAX_LISTINGS].map(|count| Arc::new(Semaphore::new(count)));

        Server {
            runtime,
            patience: Timeouts::new(),
            turns: Turns::new(),
            packers,
            listings,
            reader: Arc::default(),
        }
    }

    /// `Archive.ReadGroups`. The work ends when the stream is dropped.
    pub fn read_groups<S: Source>(
        &self,
        source: Arc<S>,
        request: ReadGroupsRequest,
        room: Room,
    ) -> Result<Pieces, Status> {
        let ReadGroupsRequest {
            groups,
            destination,
            shelved,
            first_hash,
            names_only,
            proves_names,
            looks_ahead_after,
            inspects,
            cut,
            checks_restore: _,
            surveys,
        } = request;
        if surveys {
            let cut = cut.filter(|it| it.time != 0);
            let cut = cut.ok_or_else(|| Status::invalid_argument("a survey needs a cut"))?;
            let pieces = surveyor::answer(source, groups.iter().map(|it| it.group).collect(), cut);
            return Ok(carry(&self.runtime, pieces, S::reads_under_way));
        }
        if cut.is_some() && (names_only || shelved > 0) {
            return Err(Status::invalid_argument("a cut goes with neither names_only nor shelved"));
        }
        let (through, ahead, cost) = match &cut {
            Some(cut) => (cut.time, BARRIERS_AHEAD, BARRIER_BYTES),
            None => (0, CONFIRMATIONS_AHEAD, SEEK_BYTES),
        };
        let snapshot_limiter = SnapshotLimiter { turns: self.turns.clone(), room, shelved };
        let call = Call { first_hash, names_only, proves_names, looks_ahead_after, inspects, cut };
        let asker = source.clone();
        let confirm = move |(wanted, is_closed): (WantedGroup, bool)| {
            let source = asker.clone();
            let confirmed = async move {
                source.pace(if is_closed { SEEK_BYTES } else { cost }).await;
                (wanted, is_closed, is_closed || source.is_member(wanted.group, through).await)
            };
            if is_closed {
                return confirmed.left_future();
            }
            // It goes on while earlier groups are sent, and ends with the call.
            let (task, outcome) = confirmed.remote_handle();
            tokio::spawn(task);
            outcome.right_future()
        };
        let bases = groups.iter().map(|it| it.base).collect();
        let closer = source.clone();
        let close = move |some: Vec<WantedGroup>| {
            mark_closed(closer.clone(), some, through).map(stream::iter)
        };
        let groups = stream::iter(groups).chunks(CLOSED_GROUPS_AT_ONCE).then(close).flatten();
        let groups = groups.map(confirm).buffered(ahead);
        let groups = groups.then(move |(it, is_closed, is_member)| {
            let sent = is_member.then(|| {
                send_group(source.clone(), snapshot_limiter.clone(), (it, is_closed), call.clone())
            });
            async move { sent.ok_or_else(|| absent(it.group))?.await }
        });
        let mut pieces = groups.try_flatten().boxed();
        if let Some(destination) = destination {
            let packed =
                store_at((destination, bases), pieces, self.packers.clone(), self.patience.clone());
            pieces = stream::once(packed).try_flatten().boxed();
        }
        Ok(carry(&self.runtime, pieces, S::reads_under_way))
    }

    /// `Accounts.List`.
    pub async fn list_accounts(
        &self,
        source: Arc<impl Source>,
        ListAccountsRequest { page_token, limit, prefix }: ListAccountsRequest,
    ) -> Result<ListAccountsReply, Status> {
        let token = PageToken::decode(&page_token);
        let token = token.ok_or_else(|| Status::invalid_argument("that is not a page token"))?;
        let limit = if limit == 0 { DEFAULT_PAGE_ACCOUNTS } else { limit.min(MAX_PAGE_ACCOUNTS) };
        let hash = token.hash;
        let list = move |reader: Arc<Reader>| async move {
            list_accounts(&reader, &prefix, hash, limit as usize).await
        };
        let (accounts, next) = self.with_reader(source, list).await?;
        Ok(token.page(accounts, next, MAX_PAGE_ACCOUNTS as usize))
    }

    /// `Accounts.Sum`.
    pub async fn sum_accounts(
        &self,
        source: Arc<impl Source>,
        request: SumRequest,
    ) -> Result<SumReply, Status> {
        let sum = |reader: Arc<Reader>| async move {
            sum_pages::page(&reader.for_new_cut(), request).await
        };
        self.with_reader(source, sum).await
    }

    /// Has the node do one page of `work` as a client of its own cluster.
    async fn with_reader<T: Send + 'static, F: Future<Output = anyhow::Result<T>> + Send>(
        &self,
        source: Arc<impl Source>,
        work: impl FnOnce(Arc<Reader>) -> F + Send + 'static,
    ) -> Result<T, Status> {
        let room = self.listings.clone().acquire_owned().await;
        let reader = self.reader.clone();
        let done = self.runtime.spawn(async move {
            let _held_even_if_the_caller_leaves = room;
            work(reader.get(&source).await?).await
        });
        let done = done.await.map_err(|_| Status::unavailable("the node is stopping"))?;
        done.map_err(|error| match error.downcast() {
            Ok(Final(refusal)) => refusal.into(),
            Err(error) => Status::unavailable(format!("{error:#}")),
        })
    }
}

async fn mark_closed(
    source: Arc<impl Source>,
    groups: Vec<WantedGroup>,
    through: u64,
) -> Vec<(WantedGroup, bool)> {
    let closed = match through {
        0 => BTreeSet::new(),
        _ => source.closed(groups.iter().map(|it| it.group).collect(), through).await,
    };
    groups.into_iter().map(|it| (it, closed.contains(&it.group))).collect()
}

async fn connect(source: &Arc<impl Source>) -> anyhow::Result<Reader> {
    let (address, tls) = source.own_port();
    let clock = Clock(Arc::new(source.clock()));
    let options = Options { timeout: LISTING_TIMEOUT, tls, clock, ..Options::default() };
    let client = Client::connect(address, options).await?;
    // A client joins whichever cluster answers, and a host name can lead anywhere.
    let is_own = client.map().cluster() == source.cluster();
    ensure!(is_own, "another cluster answers at this node's address");
    let mut reader = spawn_blocking(|| Reader::new(client, LISTING_TIMEOUT)).await?;
    // The node keeps the reader.
    let source = Arc::downgrade(source);
    reader.barrier_of_node = Some(Box::new(move |group| {
        let source = source.upgrade();
        async move { source?.barrier(group).await }.boxed()
    }));
    Ok(reader)
}

/// The backup's plan must be visible from here, which proves that a directory is the caller's own.
async fn store_at(
    (destination, groups): (BackupDestination, VecDeque<Option<Base>>),
    pieces: Pieces,
    packers: Arc<Semaphore>,
    patience: Timeouts,
) -> Result<Pieces, Status> {
    let BackupDestination { location, settings, backup, base_index: index } = destination;
    let (room, plan) = (packers.acquire_owned().await, plan_name(&backup));
    let open = async move {
        let repository = block_in_place(|| Repository::at(location, settings, Intake::NODE))?;
        let plan = repository.read::<BackupPlan>(&plan).await?;
        plan.map(|_| repository).context("it does not see the same directory")
    };
    let repository = patience.wait_for(open).await;
    let repository =
        repository.map_err(|error| Status::failed_precondition(format!("{error:#}")))?;
    let packed = pack(pieces, repository, (backup, Bases { index, groups }), Some(patience))
        .inspect(move |_| {
            let _held_until_the_call_ends = &room;
        });
    Ok(packed.boxed())
}
