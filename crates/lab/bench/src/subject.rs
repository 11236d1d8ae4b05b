//! The system under test: starting it, reaching it, and stopping it.

use crate::{
    Against, EtcdLimits, Setup,
    confinement::Confinement,
    etcd, machine,
    monitor::Probe,
    plan::{Plan, Share},
    progress,
    record::Slot,
    scenario::{Event, Scenario, Sends},
    target::Address,
    threads::Threads,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use quillmark_client::{Client, NodeConnection};
use quillmark_launcher::{Error, LocalCluster, Options};
use quillmark_proto::{ClusterMap, GetMapRequest};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use tempfile::TempDir;
use tokio::sync::Mutex;

const START_LIMIT: Duration = Duration::from_secs(120);
/// A run ends rather than take the last of the machine's disk.
const MIN_FREE_BYTES: u64 = 2_000_000_000;

pub(crate) struct Subject {
    pub system: System,
    pub address: Address,
    /// The placement at the start.
    pub map: ClusterMap,
    pub limit: Slot,
    /// Nodes that were told to retire, and so will exit.
    pub retiring: parking_lot::Mutex<Vec<u32>>,
    _confinement: Confinement,
    threads: parking_lot::Mutex<BTreeMap<u32, Threads>>,
    /// Last, so that it is deleted once nothing writes to it.
    directory: Option<TempDir>,
}

pub(crate) enum System {
    Quillmark { client: Client, local: Option<Box<Mutex<LocalCluster>>> },
    Etcd(etcd::Cluster),
}

impl Subject {
    /// Starts or finds the system, and brings `scenario` into line with what it found.
    pub(crate) async fn start(scenario: &mut Scenario, setup: &Setup) -> Result<Subject> {
        if let Against::RunningCluster(seeds) = &setup.against {
            return Subject::find(scenario, seeds, setup).await;
        }
        fs::create_dir_all(&setup.data)?;
        machine::ensure_room(&setup.data, (scenario.cluster.disk_gb * 1e9) as u64)?;
        let mut directory = TempDir::with_prefix_in("quillmark-bench-", &setup.data)?;
        directory.disable_cleanup(setup.keep_data);
        let path = directory.path();
        progress::stage(&format!("starting a cluster in {}", path.display()));
        if machine::is_in_memory(path) {
            scenario.notes.push("the data directory is in memory, so syncs are not real".into());
        }
        // What other programs have left in the page cache would be written back during the run.
        nix::unistd::syncfs(fs::File::open(path)?)?;
        let limit = measure_limit(scenario, path).await?;
        if scenario.cluster.memory_mib.is_some() {
            scenario.notes.push(machine::random_read_limit(path)?);
        }
        let subject = match &setup.against {
            Against::LocalCluster(binary) => {
                let shape = &scenario.cluster;
                let options = Options::new(binary, path, shape.nodes, shape.groups);
                Subject::launch(scenario, options, setup).await?
            }
            &Against::Etcd(limits) => Subject::launch_etcd(scenario, path, limits).await?,
            Against::RunningCluster(_) => unreachable!("it was found above"),
        };
        Ok(Subject { limit, directory: Some(directory), ..subject })
    }

    fn new(system: System, address: Address, map: ClusterMap) -> Subject {
        Subject {
            system,
            address,
            map,
            limit: Slot::default(),
            retiring: Default::default(),
            _confinement: Confinement::default(),
            threads: Default::default(),
            directory: None,
        }
    }

    async fn find(scenario: &mut Scenario, seeds: &[String], setup: &Setup) -> Result<Subject> {
        let subject = Subject::connect(seeds.to_vec(), None, setup).await?;
        scenario.cluster.nodes = subject.map.nodes.len() as u32;
        scenario.cluster.groups = subject.map.groups;
        scenario.cluster.node_args.clear();
        scenario.notes.push("the cluster was already running, with flags of its own".into());
        if scenario.cluster.cold_start {
            scenario.notes.push("the benchmark could not restart it after filling it".into());
        }
        Ok(subject)
    }

    async fn launch(
        scenario: &mut Scenario,
        mut options: Options,
        setup: &Setup,
    ) -> Result<Subject> {
        let confinement = Confinement::prepare(scenario, setup, &mut options)?;
        keep_hot_groups(scenario);
        let mut cluster = LocalCluster::start(Options {
            node_arguments: scenario.cluster.node_args.clone(),
            proxied: scenario.has_event(Event::CutOff),
            forwarding_proxied: false,
            replicas: scenario.cluster.replicas.unwrap_or(options.replicas),
            zones: scenario.cluster.zones.map(u32::from),
            tls: setup.client.tls.clone(),
            ..options
        })
        .await?;
        cluster.wait_ready(START_LIMIT).await?;
        let subject = Subject::connect(cluster.client_addresses(), Some(cluster), setup).await?;
        Ok(Subject { _confinement: confinement, ..subject })
    }

    async fn connect(
        seeds: Vec<String>,
        local: Option<LocalCluster>,
        setup: &Setup,
    ) -> Result<Subject> {
        let client = Client::connect(&seeds, setup.client.clone()).await?;
        let known = client.map();
        let (nodes, spans) = (known.nodes().to_vec(), known.spans().to_vec());
        let map = ClusterMap {
            version: known.version(),
            groups: known.groups(),
            nodes,
            spans,
            ..ClusterMap::default()
        };
        let local = local.map(|cluster| Box::new(Mutex::new(cluster)));
        let options = Box::new(setup.client.clone());
        let address = Address::Quillmark { seeds, options, is_unary: false, retries_busy: false };
        Ok(Subject::new(System::Quillmark { client, local }, address, map))
    }

    async fn launch_etcd(
        scenario: &mut Scenario,
        directory: &Path,
        limits: EtcdLimits,
    ) -> Result<Subject> {
        let has_events = scenario.windows.iter().any(|window| window.event.is_some());
        let scans =
            scenario.cluster.fill_bytes > 0 || scenario.sets.values().any(|set| set.fill_bytes > 0);
        let only_posts = scenario.loads.values().all(|it| it.sends == Sends::Postings && !it.unary);
        ensure!(
            only_posts && !has_events && !scans,
            "etcd is driven with postings only; try `versus`"
        );
        let cluster = etcd::Cluster::start(directory).await?;
        scenario.cluster.nodes = cluster.members.len() as u32;
        scenario.cluster.node_args.clear();
        scenario.name += " against etcd";
        scenario.notes.push(etcd::note(limits));
        let (address, map) =
            (Address::Etcd(cluster.leader(limits)), cluster.map(scenario.cluster.groups));
        Ok(Subject::new(System::Etcd(cluster), address, map))
    }

    /// A lone load machine watches every node; one of many, the leaders that it loads.
    pub(crate) fn nodes_to_watch(&self, plan: &Plan, share: Share) -> Vec<u32> {
        match &self.system {
            System::Etcd(cluster) => (1..=cluster.members.len() as u32).collect(),
            System::Quillmark { .. } if share.count > 1 => plan.nodes.clone(),
            System::Quillmark { .. } => {
                let hosts = self.map.spans.iter().flat_map(|span| span.nodes.iter().copied());
                hosts.collect::<BTreeSet<u32>>().into_iter().collect()
            }
        }
    }

    pub(crate) async fn probe(&self, node: u32) -> Result<Probe> {
        Ok(match &self.system {
            System::Quillmark { .. } => {
                let local = match self.local() {
                    Ok(local) => {
                        let cluster = local.lock().await;
                        Some((cluster.data_directory(node), self.follow(&cluster, node)))
                    }
                    Err(_) => None,
                };
                Probe::Quillmark(self.node(node).await?, local)
            }
            System::Etcd(cluster) => Probe::Etcd(cluster.members[node as usize - 1].clone()),
        })
    }

    pub(crate) async fn node(&self, id: u32) -> Result<NodeConnection> {
        let (System::Quillmark { client, local }, Address::Quillmark { options, .. }) =
            (&self.system, &self.address)
        else {
            bail!("this needs a Quillmark cluster")
        };
        let Some(local) = local else { return Ok(client.node(id).await?) };
        // The client's map does not know the nodes that were added since.
        let address = local.lock().await.file().node(id).context("no such node")?.client.clone();
        Ok(NodeConnection::open(&address, options.tls.as_ref()).await?)
    }

    pub(crate) async fn current_map(&self, node: u32) -> Result<ClusterMap> {
        let exact = GetMapRequest { start: 0, max_spans: u32::MAX };
        Ok(self.node(node).await?.cluster().get_map(exact).await?.into_inner())
    }

    pub(crate) fn local(&self) -> Result<&Mutex<LocalCluster>> {
        match &self.system {
            System::Quillmark { local: Some(local), .. } => Ok(local),
            _ => bail!("this event needs a cluster that the benchmark started itself"),
        }
    }

    /// Holds everything that the run writes.
    pub(crate) fn directory(&self) -> Result<&Path> {
        self.directory.as_ref().map(TempDir::path).context("the cluster is not the benchmark's own")
    }

    pub(crate) async fn data_directory(&self, node: u32) -> Result<PathBuf> {
        Ok(self.local()?.lock().await.data_directory(node))
    }

    /// Starts a local node again, and waits until it is ready.
    pub(crate) async fn restart(&self, node: u32) -> Result<()> {
        self.restart_together(&[node]).await
    }

    pub(crate) async fn restart_together(&self, nodes: &[u32]) -> Result<()> {
        let mut cluster = self.local()?.lock().await;
        for &node in nodes {
            cluster.restart(node).await?;
            self.follow(&cluster, node);
        }
        for &node in nodes {
            cluster.wait_node_ready(node, START_LIMIT).await?;
        }
        Ok(())
    }

    fn follow(&self, cluster: &LocalCluster, node: u32) -> Threads {
        let threads = self.threads.lock().entry(node).or_default().clone();
        threads.follow(cluster.pid(node).unwrap_or_default());
        threads
    }

    /// Returns only once the disk is all but full, or a local node exits unasked.
    /// A full disk is the nodes' own failure if they took more than `room_gb`.
    pub(crate) async fn breakdown(&self, room_gb: f64) -> anyhow::Error {
        loop {
            if let Some(directory) = &self.directory
                && let Err(error) = machine::ensure_room(directory.path(), MIN_FREE_BYTES)
            {
                let taken_gb = machine::disk_usage(directory.path()) as f64 / 1e9;
                return match taken_gb > room_gb {
                    true => {
                        anyhow!("the nodes filled the disk, with {taken_gb:.0} GB for {room_gb:.0}")
                    }
                    false => error.context("something else filled the disk during the run"),
                };
            }
            if let Ok(local) = self.local()
                && let Err(error) = local.lock().await.check_alive()
                && !matches!(&error, Error::Exited { node, status, .. }
                    if self.retiring.lock().contains(node) && status.code().is_some())
            {
                return error.into();
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    pub(crate) async fn stop(self) -> Result<()> {
        match self.system {
            System::Quillmark { local: Some(local), .. } => local.into_inner().kill_all().await?,
            System::Quillmark { local: None, .. } => {}
            System::Etcd(cluster) => cluster.stop().await?,
        }
        Ok(())
    }
}

async fn measure_limit(scenario: &Scenario, directory: &Path) -> Result<Slot> {
    let (limit, directory) = (scenario.limit()?, directory.to_owned());
    let latencies = tokio::task::spawn_blocking(move || limit.measure(&directory)).await?;
    Ok(latencies.context("cannot measure the machine's limit")?.total())
}

/// Has the groups that the scenario wants led by the stressed node stay there.
fn keep_hot_groups(scenario: &mut Scenario) {
    const FLAG: &str = "--keep-hot-groups";
    let is_wanted = scenario.sets.values().any(|set| set.led_by_stressed);
    let flags = &mut scenario.cluster.node_args;
    if is_wanted && !flags.iter().any(|it| it == FLAG) {
        flags.push(FLAG.into());
    }
}
