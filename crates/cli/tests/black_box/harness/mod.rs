//! A cluster for one test, and ways to wait on it.

mod browser;
mod copies;
mod firewall;
mod fsync_fault;
mod load;
mod payments;
mod probes;
mod shell;
mod wrong_clock;

pub(crate) use browser::Browser;
pub(crate) use firewall::Firewall;
pub(crate) use fsync_fault::FsyncFault;
pub(crate) use load::{Filling, Load};
pub(crate) use payments::Payments;
pub(crate) use probes::{Move, http_get, pipeline};
pub(crate) use shell::{Output, QUILLMARK, quillmark, run, run_within};

use quillmark_client::{Client, Op};
use quillmark_launcher::{LocalCluster, Options};
use quillmark_proto::{Credentials, Request, group_of, unix_micros};
use quillmark_tls::{Identity, Role};
use std::{fs, path::PathBuf, sync::LazyLock, time::Duration};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Enough for every order of every three nodes out of five.
pub(crate) const GROUPS: u64 = 60;
/// Not a threshold on speed: it only turns a hang into a failure.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(55);
/// For tests that write hundreds of megabytes to one group.
pub(crate) const UNTHROTTLED: &str = "--hot-bandwidth=1000";
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Tests run in parallel, and each cluster is several processes with many threads.
static ROOM: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(places()));

fn places() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4))
}

pub(crate) struct Cluster {
    pub(crate) nodes: LocalCluster,
    /// An admin, if the cluster uses TLS.
    pub(crate) client: Client,
    tls: Option<Credentials>,
    directory: TempDir,
    _room: SemaphorePermit<'static>,
}

impl Cluster {
    pub(crate) async fn start(nodes: u32) -> Cluster {
        Cluster::start_with(nodes, &[]).await
    }

    pub(crate) async fn start_with(nodes: u32, flags: &[&str]) -> Cluster {
        let flags = flags.iter().map(ToString::to_string).collect();
        Cluster::launch(nodes, |options| options.node_arguments = flags).await
    }

    /// Three nodes, with their certificates in `path("certs")`.
    pub(crate) async fn start_secure() -> Cluster {
        Cluster::start_secure_with(3).await
    }

    pub(crate) async fn start_secure_with(nodes: u32) -> Cluster {
        Cluster::launch(nodes, |options| {
            let certificates = options.directory.join("certs");
            quillmark_tls::generate(&certificates, 1..=nodes).unwrap();
            let admin = Identity::load(&certificates, Role::Admin).unwrap();
            options.tls = Some(admin.credentials());
            options.node_arguments = vec![format!("--tls={}", certificates.display())];
        })
        .await
    }

    pub(crate) async fn launch(nodes: u32, adjust: impl FnOnce(&mut Options)) -> Cluster {
        Cluster::launch_in(places().min(nodes as usize / 7).max(1), nodes, adjust).await
    }

    /// While no other cluster runs.
    pub(crate) async fn start_alone(nodes: u32) -> Cluster {
        Cluster::launch_in(places(), nodes, |_| ()).await
    }

    async fn launch_in(places: usize, nodes: u32, adjust: impl FnOnce(&mut Options)) -> Cluster {
        let room = ROOM.acquire_many(places as u32).await.unwrap();
        let directory = scratch();
        let mut options = Options::new(QUILLMARK, directory.path(), nodes, GROUPS);
        // Or the map would lead the client through the proxies, and cuts would hit it too.
        options.forwarding_proxied = false;
        adjust(&mut options);
        let tls = options.tls.clone();
        let mut nodes = LocalCluster::start(options).await.unwrap();
        nodes.wait_ready(TIMEOUT).await.unwrap_or_else(|error| panic!("{error}"));
        let client = connect(&nodes, tls.clone()).await;
        Cluster { nodes, client, tls, directory, _room: room }
    }

    /// A client keeps to the cluster that it first met, so disks of another need a new one.
    pub(crate) async fn reconnect(&mut self) {
        self.client = connect(&self.nodes, self.tls.clone()).await;
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn address(&self, node: u32) -> String {
        self.nodes.file().node(node).unwrap().client.clone()
    }

    pub(crate) async fn kill(&mut self, node: u32) {
        self.assert_alive();
        self.nodes.kill(node).await.unwrap();
    }

    /// A signal takes time to arrive, so this waits until every thread has stopped.
    pub(crate) async fn pause(&mut self, node: u32) {
        self.nodes.pause(node).unwrap();
        let threads = format!("/proc/{}/task", self.nodes.pid(node).unwrap());
        let is_stopped = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") T "))
        };
        until("it stops", async || fs::read_dir(&threads).unwrap().flatten().all(is_stopped)).await;
    }

    /// Kills the node if it is running, starts it, and waits until it is ready.
    pub(crate) async fn restart(&mut self, node: u32) {
        self.assert_alive();
        self.nodes.restart(node).await.unwrap();
        let ready = self.nodes.wait_node_ready(node, TIMEOUT).await;
        ready.unwrap_or_else(|error| panic!("{error}"));
    }

    pub(crate) async fn restart_all(&mut self) {
        self.assert_alive();
        self.nodes.kill_all().await.unwrap();
        for node in self.nodes.ids() {
            self.nodes.restart(node).await.unwrap();
        }
        self.nodes.wait_ready(TIMEOUT).await.unwrap_or_else(|error| panic!("{error}"));
    }

    fn assert_alive(&mut self) {
        self.nodes.check_alive().unwrap_or_else(|error| panic!("{error}"));
    }
}

async fn connect(nodes: &LocalCluster, tls: Option<Credentials>) -> Client {
    let options = quillmark_client::Options { timeout: TIMEOUT, tls, ..<_>::default() };
    Client::connect(nodes.client_addresses(), options).await.unwrap()
}

impl Drop for Cluster {
    /// A cluster can hide a crashed node from its clients, but must not hide it from the test.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return self.assert_alive();
        }
        for node in self.nodes.ids() {
            eprintln!("--- node {node}\n{}", self.nodes.log_tail(node));
        }
    }
}

/// On the build's disk, since `/tmp` may be small or in memory.
pub(crate) fn scratch() -> TempDir {
    // Messages name files by their real paths, and `target` may be a symbolic link.
    TempDir::new_in(std::fs::canonicalize(env!("CARGO_TARGET_TMPDIR")).unwrap()).unwrap()
}

/// Polls until `probe` finds something.
pub(crate) async fn find<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(found) = probe().await {
                return found;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let found = tokio::time::timeout(TIMEOUT, poll).await;
    found.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}

/// Polls until `condition` holds.
pub(crate) async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    find(what, async || condition().await.then_some(())).await;
}

/// An account in `group`, one of a family that share `prefix`.
pub(crate) fn account_in(group: u64, prefix: &str) -> String {
    account_among(GROUPS, group, prefix)
}

/// The same for a cluster of so many `groups`.
pub(crate) fn account_among(groups: u64, group: u64, prefix: &str) -> String {
    let mut names = (0..).map(|number| format!("{prefix}-{number}"));
    names.find(|name| group_of(name.as_bytes(), groups) == group).unwrap()
}

/// A request with an id and a deadline, so that it can be sent more than once.
pub(crate) fn request(account: &str, ops: impl Into<Vec<Op>>) -> Request {
    Request {
        account: account.to_owned().into(),
        ops: ops.into(),
        request_id: rand::random::<[u8; 16]>().to_vec().into(),
        deadline_unix_micros: unix_micros() + TIMEOUT.as_micros() as u64,
        ..Request::default()
    }
}
