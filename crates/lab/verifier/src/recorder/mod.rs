//! Loads a cluster, moves its replicas, watches it, and writes down all that it says.

mod calls;
mod export;
mod link;
mod load;
mod watch;
mod wire;

pub use export::read_export;

use crate::api;
use crate::record::{Command, Event, SECOND, Token, Work};
use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use link::Link;
use parking_lot::Mutex;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tokio::{task::JoinHandle, time::sleep, time::timeout};

const ACCOUNTS_PER_GROUP: usize = 2;
/// Clones are recorded under ids from here on, since one process's word does not bind another.
pub(crate) const FIRST_CLONE_ID: u32 = 1000;
/// How many are read together, before the load and after it.
const ACCOUNTS_AT_ONCE: usize = 128;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// What the recorder does to a cluster.
#[derive(Clone, clap::Args)]
pub struct Options {
    /// The `quillmark` binary.
    #[arg(long, default_value = "target/release/quillmark")]
    pub quillmark: PathBuf,
    /// How many of the cluster's groups are written to, moved and watched.
    #[arg(long, default_value_t = 60)]
    pub used_groups: u64,
    /// How many of those are filled to 2 MiB.
    #[arg(long, default_value_t = 8)]
    pub full_groups: usize,
    /// How many of those are kept hot throughout.
    #[arg(long, default_value_t = 0)]
    pub hot_groups: usize,
    /// The most requests a second to each hot group.
    #[arg(long, default_value_t = 1000)]
    pub hot_rate: u32,
    /// Client addresses at which a clone of a node may come up. They are asked like any node.
    #[arg(long, value_delimiter = ',')]
    pub clones: Vec<String>,
    /// The most groups in one move. A move begins every second or so.
    #[arg(long, default_value_t = 4)]
    pub groups_per_move: usize,
    /// Requests a second, besides the bursts.
    #[arg(long, default_value_t = 500)]
    pub rate: u32,
    /// How many postings are sent to one account at once, every five seconds.
    #[arg(long, default_value_t = 1500)]
    pub burst: usize,
    /// How long every group has to take a write, when service is promised.
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    pub service_timeout: Duration,
    /// How long `cluster wait` may take, once every fault has been mended.
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    pub settle_timeout: Duration,
}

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
    links: Vec<Link>,
    groups: Vec<u64>,
    accounts: Vec<Account>,
    next_token: AtomicU64,
    stopping: AtomicBool,
    /// No new move begins meanwhile, since `cluster wait` waits for every one.
    settling: AtomicBool,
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
        let links = (nodes.chain((FIRST_CLONE_ID..).zip(&options.clones)))
            .map(|(id, address)| Link::new(id, address))
            .collect::<Result<_>>()?;
        let recorder = Arc::new(Self {
            options,
            addresses: addresses.join(","),
            links,
            accounts: groups.iter().flat_map(|&group| accounts_in(group, map.groups)).collect(),
            groups,
            next_token: AtomicU64::new(1),
            stopping: AtomicBool::new(false),
            settling: AtomicBool::new(false),
            tasks: Mutex::default(),
            file: Mutex::new(BufWriter::new(File::create(record)?)),
        });
        let accounts = stream::iter(0..recorder.accounts.len()).map(Ok);
        accounts
            .try_for_each_concurrent(ACCOUNTS_AT_ONCE, |account| recorder.open(account))
            .await?;
        recorder.fill().await?;
        let mut tasks = vec![
            tokio::spawn(recorder.clone().hot_load()),
            tokio::spawn(recorder.clone().steady_load()),
            tokio::spawn(recorder.clone().bursts()),
            tokio::spawn(recorder.clone().moves()),
            tokio::spawn(recorder.clone().watch_status()),
        ];
        tasks.extend(
            (0..recorder.links.len()).map(|link| tokio::spawn(recorder.clone().watch_roles(link))),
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

    /// Ends the load, demands a healthy cluster, and reads back every account.
    pub async fn finish(&self) -> Result<()> {
        self.stopping.store(true, Relaxed);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        for task in tasks {
            task.await?;
        }
        self.settle().await;
        let accounts = stream::iter(0..self.accounts.len());
        accounts.for_each_concurrent(ACCOUNTS_AT_ONCE, |account| self.audit(account)).await;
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
        let from = now();
        let to = from + self.options.service_timeout.as_micros() as u64;
        let accounts = (0..self.accounts.len()).step_by(ACCOUNTS_PER_GROUP);
        join_all(accounts.map(|account| self.insist(account, || self.deposit(), to))).await;
        self.log(&Event::Demand { why: why.into(), from, to });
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

/// New accounts that hash to the group, by the formula in the API.
fn accounts_in(group: u64, groups: u64) -> impl Iterator<Item = Account> {
    let run: u32 = rand::random();
    let group_of = move |name: &str| {
        (u128::from(xxhash_rust::xxh3::xxh3_64(name.as_bytes())) * u128::from(groups)) >> 64
    };
    (0u64..)
        .map(move |index| format!("verifier-{run:x}-{index}"))
        .filter(move |name| group_of(name) == group.into())
        .take(ACCOUNTS_PER_GROUP)
        .map(move |name| Account {
            name,
            group,
            leader: AtomicU32::new(0),
            deletable: Mutex::default(),
            acknowledged: Mutex::default(),
        })
}
