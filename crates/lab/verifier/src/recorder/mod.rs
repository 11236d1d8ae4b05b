//! Loads a cluster, moves its replicas, watches it, and writes down all that it says.

mod calls;
mod copies;
mod damage;
mod export;
pub(crate) mod link;
mod load;
mod options;
mod watch;
mod wire;

pub use export::read_export;
pub use options::{Options, parse_duration};

use crate::record::{Command, Event, SECOND, Token, Work};
use crate::{api, books::Teller};
use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use link::Link;
use parking_lot::Mutex;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tokio::{task::JoinHandle, time::sleep, time::timeout};

const ACCOUNTS_PER_GROUP: usize = 2;
/// Clones are recorded under ids from here on, since one process's word does not bind another.
pub(crate) const FIRST_CLONE_ID: u32 = 1000;
/// How many are read together, before the load and after it.
const ACCOUNTS_AT_ONCE: usize = 128;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

struct Account {
    name: String,
    group: u64,
    /// The index of the link that last answered for it, or that a refusal named.
    leader: AtomicU32,
    /// Acknowledged postings that none has been sent to delete, except those that fill a group.
    deletable: Mutex<Vec<Token>>,
    /// Every acknowledged posting.
    acknowledged: Mutex<Vec<Token>>,
}

/// A recording in progress.
pub struct Recorder {
    options: Options,
    addresses: String,
    /// Those of the nodes, and then of their clones.
    all_links: Vec<Link>,
    /// How many of those are in use.
    link_count: AtomicUsize,
    groups: Vec<u64>,
    accounts: Vec<Account>,
    teller: Arc<Teller>,
    next_token: AtomicU64,
    stopping: AtomicBool,
    /// No new move begins meanwhile, since `cluster wait` waits for every one.
    settling: AtomicBool,
    /// Whether some requests have only a gRPC timeout.
    sends_timeouts: AtomicBool,
    /// The node and group of each removal that was acknowledged.
    removed: Mutex<Vec<(u32, u64)>>,
    tasks: Mutex<Vec<JoinHandle<()>>>,
    file: Mutex<BufWriter<File>>,
}

/// Microseconds since 1970, by a clock that never steps.
pub(crate) fn now() -> u64 {
    static ORIGIN: LazyLock<(Instant, Duration)> = LazyLock::new(|| {
        (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default())
    });
    (ORIGIN.1 + ORIGIN.0.elapsed()).as_micros() as u64
}

impl Recorder {
    /// Begins to load the cluster, which must be serving and have no other client that writes.
    pub async fn start(options: Options, addresses: &[String], record: &Path) -> Result<Arc<Self>> {
        let map = timeout(CONNECT_TIMEOUT, first_map(addresses))
            .await
            .context("no node gave a map")??;
        let used = options.used_groups.min(map.groups);
        let groups: Vec<u64> = (0..used).map(|index| index * map.groups / used).collect();
        let nodes = map.nodes.iter().map(|node| (node.id, &node.client_address));
        let clones = options.clones.iter().chain(&options.spare_address);
        let all_links: Vec<Link> = (nodes.chain((FIRST_CLONE_ID..).zip(clones)))
            .map(|(id, address)| Link::new(id, address))
            .collect::<Result<_>>()?;
        let nodes: Vec<_> = map.nodes.iter().map(|it| (it.id, it.client_address.clone())).collect();
        let teller =
            Teller::new(&nodes, &groups, map.groups, rand::random(), options.settle_timeout);
        let recorder = Arc::new(Self {
            teller: teller?,
            addresses: addresses.join(","),
            link_count: AtomicUsize::new(map.nodes.len() + options.clones.len()),
            options,
            all_links,
            accounts: groups.iter().flat_map(|&group| accounts_in(group, map.groups)).collect(),
            groups,
            next_token: AtomicU64::new(1),
            stopping: AtomicBool::new(false),
            settling: AtomicBool::new(false),
            sends_timeouts: AtomicBool::new(false),
            removed: Mutex::default(),
            tasks: Mutex::default(),
            file: Mutex::new(BufWriter::new(File::create(record)?)),
        });
        let accounts = stream::iter(0..recorder.accounts.len()).map(Ok);
        accounts
            .try_for_each_concurrent(ACCOUNTS_AT_ONCE, |account| recorder.open(account))
            .await?;
        recorder.fill().await?;
        recorder.teller.begin(recorder.options.payment_rate).await?;
        let mut tasks = vec![
            tokio::spawn(recorder.clone().hot_load()),
            tokio::spawn(recorder.clone().steady_load()),
            tokio::spawn(recorder.clone().bursts()),
            tokio::spawn(recorder.clone().trial_balances()),
            tokio::spawn(recorder.clone().moves()),
            tokio::spawn(recorder.clone().watch_status()),
            tokio::spawn(recorder.clone().probe_removed()),
        ];
        tasks.extend(
            (0..recorder.all_links.len())
                .map(|link| tokio::spawn(recorder.clone().watch_roles(link))),
        );
        *recorder.tasks.lock() = tasks;
        Ok(recorder)
    }

    /// Records the version at which an account's group begins.
    async fn open(&self, account: usize) -> Result<()> {
        let Account { name, group, .. } = &self.accounts[account];
        let read = self.insist(account, || Work::READ, now() + 60 * SECOND).await;
        let Some(version) = read else { bail!("group {group} did not answer before any fault") };
        self.log(&Event::Account { account, name: name.clone(), group: *group, version });
        Ok(())
    }

    /// Ends the load, demands a healthy cluster, and reads back every account, and every copy of it.
    pub async fn finish(&self) -> Result<()> {
        self.stopping.store(true, Relaxed);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        for task in tasks {
            task.await?;
        }
        self.teller.stop().await;
        self.settle().await;
        self.teller.close().await;
        self.log(&Event::Books(self.teller.take_books().into()));
        let accounts = stream::iter(0..self.accounts.len());
        let audits = accounts.map(|account| self.audit(account)).buffered(ACCOUNTS_AT_ONCE);
        let versions: Vec<Option<u64>> = audits.collect().await;
        self.read_copies(&versions).await;
        self.log(&Event::End);
        Ok(self.file.lock().flush()?)
    }

    /// Demands what is promised once every fault has been mended, and says if the cluster settled.
    pub async fn settle(&self) -> bool {
        let settled = self.hold_moves().await;
        self.settling.store(false, Relaxed);
        self.command("status", Some(true), self.options.service_timeout).await;
        self.demand("after `cluster wait`").await;
        settled
    }

    /// Begins no more moves until the cluster next settles, and says if those under way ended.
    pub(crate) async fn hold_moves(&self) -> bool {
        self.settling.store(true, Relaxed);
        self.command("cluster wait", Some(true), self.options.settle_timeout).await
    }

    /// Writes to every group until each has taken a write, or its time is up.
    pub async fn demand(&self, why: &str) {
        self.demand_except(why, Vec::new()).await
    }

    pub(crate) async fn demand_except(&self, why: &str, excused: Vec<u64>) {
        let from = now();
        let to = from + self.options.service_timeout.as_micros() as u64;
        let accounts = (0..self.accounts.len()).step_by(ACCOUNTS_PER_GROUP);
        let accounts = accounts.filter(|&account| !excused.contains(&self.accounts[account].group));
        join_all(accounts.map(|account| self.insist(account, || self.deposit(), to))).await;
        self.log(&Event::Demand { why: why.into(), from, to, excused });
    }

    /// Runs a `quillmark` command against the cluster. One that outlasts `limit` has failed.
    pub(crate) async fn command(
        &self,
        line: &str,
        must_succeed: Option<bool>,
        limit: Duration,
    ) -> bool {
        let started = now();
        let (code, output) = self.run(line, limit).await;
        self.log(&Event::Command(Command {
            line: line.into(),
            started,
            ended: now(),
            code,
            must_succeed,
            output,
        }));
        code == Some(0)
    }

    /// A command's exit code, unless it hung, and what it printed. Nothing is recorded.
    pub(crate) async fn run(&self, line: &str, limit: Duration) -> (Option<i32>, String) {
        let mut command = tokio::process::Command::new(&self.options.quillmark);
        command.args(line.split(' ')).env("QUILLMARK_ADDRESS", &self.addresses);
        match timeout(limit, command.stdin(Stdio::null()).kill_on_drop(true).output()).await {
            Ok(Ok(run)) => (
                exit_code(run.status),
                String::from_utf8_lossy(&[run.stdout, run.stderr].concat()).into_owned(),
            ),
            Ok(Err(error)) => (Some(127), error.to_string()),
            Err(_) => (None, format!("still running after {limit:?}")),
        }
    }

    pub(crate) fn log(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("every event is valid JSON");
        writeln!(self.file.lock(), "{line}").expect("the record's disk has room");
    }

    /// Begins or ceases to ask at the spare address, and returns its id in the record.
    pub(crate) fn use_spare_address(&self, is_used: bool) -> u32 {
        self.link_count.store(self.all_links.len() - usize::from(!is_used), Relaxed);
        FIRST_CLONE_ID + self.options.clones.len() as u32
    }

    pub(crate) fn send_timeouts(&self, is_on: bool) {
        self.sends_timeouts.store(is_on, Relaxed);
    }

    fn links(&self) -> &[Link] {
        &self.all_links[..self.link_count.load(Relaxed)]
    }

    fn is_running(&self) -> bool {
        !self.stopping.load(Relaxed)
    }
}

fn exit_code(status: ExitStatus) -> Option<i32> {
    status.code().or(status.signal().map(|signal| 128 + signal))
}

async fn first_map(addresses: &[String]) -> Result<api::ClusterMap> {
    for address in addresses.iter().cycle() {
        let mut cluster = Link::new(0, address)?.cluster();
        match timeout(Duration::from_secs(2), cluster.get_map(api::GetMapRequest::default())).await
        {
            Ok(Ok(map)) if map.get_ref().groups > 0 => return Ok(map.into_inner()),
            _ => sleep(Duration::from_millis(100)).await,
        }
    }
    bail!("no address was given")
}

/// New names that hash to the group, by the formula in the API.
pub(crate) fn names_in(group: u64, groups: u64) -> impl Iterator<Item = String> {
    let run: u32 = rand::random();
    let group_of = move |name: &str| {
        (u128::from(xxhash_rust::xxh3::xxh3_64(name.as_bytes())) * u128::from(groups)) >> 64
    };
    (0u64..)
        .map(move |index| format!("verifier-{run:x}-{index}"))
        .filter(move |name| group_of(name) == group.into())
}

fn accounts_in(group: u64, groups: u64) -> impl Iterator<Item = Account> {
    names_in(group, groups).take(ACCOUNTS_PER_GROUP).map(move |name| Account {
        name,
        group,
        leader: AtomicU32::new(0),
        deletable: Mutex::default(),
        acknowledged: Mutex::default(),
    })
}
