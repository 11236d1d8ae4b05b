//! Starting, signalling and stopping a cluster's processes.

use crate::error::{Error, failed_to};
use crate::network::{Link, Network, Route, to_client_port};
use crate::{Options, ports::Ports, power::Volume, processes::Family};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quillmark_config::{ClusterFile, NodeEntry};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{process::ExitStatus, time::Duration};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

/// The first line of every cluster file that is written here.
pub const FILE_HEADING: &str =
    "# A cluster on one machine. This file is rewritten at each start.\n";

/// The running cluster. Dropping it kills every node, and leaves the directory as it is.
#[derive(Debug)]
pub struct LocalCluster {
    pub(crate) options: Options,
    pub(crate) paused: BTreeSet<u32>,
    file: ClusterFile,
    running: BTreeMap<u32, Child>,
    family: Family,
    pub(crate) volumes: BTreeMap<u32, Volume>,
    ports: Ports,
    network: Network,
    proxies: JoinSet<()>,
    /// How the first node of each link reaches the second.
    detours: HashMap<Link, NodeEntry>,
}

impl LocalCluster {
    /// Writes `cluster.toml` and starts every node, without waiting for them to be ready.
    pub async fn start(options: Options) -> Result<LocalCluster, Error> {
        fs::create_dir_all(&options.directory)
            .map_err(failed_to(format!("create {}", options.directory.display())))?;
        let mut cluster = LocalCluster {
            file: ClusterFile {
                groups: options.groups,
                replicas: options.replicas,
                nodes: Vec::new(),
            },
            options,
            paused: BTreeSet::new(),
            running: BTreeMap::new(),
            family: Family::new().map_err(failed_to("start the watchdog"))?,
            volumes: BTreeMap::new(),
            ports: Ports::default(),
            network: Network::default(),
            proxies: JoinSet::new(),
            detours: HashMap::new(),
        };
        for _ in 0..cluster.options.nodes + cluster.options.witnesses {
            cluster.list_node()?;
        }
        cluster.file.validate()?;
        cluster.mark_if_new()?;
        write_file(&cluster.cluster_file_path(), &cluster.file)?;
        for id in cluster.ids() {
            cluster.restart(id).await?;
        }
        Ok(cluster)
    }

    /// Lists one more node in `cluster.toml`, starts it, and returns its id.
    ///
    /// Nodes that are already running reach it without a proxy until they restart.
    pub async fn add_node(&mut self) -> Result<u32, Error> {
        let id = self.list_node()?;
        write_file(&self.cluster_file_path(), &self.file)?;
        self.restart(id).await?;
        Ok(id)
    }

    /// Restarts the node on two new ports. Running nodes are not told of the edit to `cluster.toml`.
    pub async fn relocate(&mut self, id: u32) -> Result<(), Error> {
        self.change_ports(id)?;
        self.restart(id).await
    }

    /// Starts the node a second time, on new ports and on a `copy` of its data. Returns the first
    /// process, which is left running.
    pub async fn start_clone(&mut self, id: u32, copy: &Path) -> Result<Child, Error> {
        let original = self.running.remove(&id).ok_or(Error::NotRunning(id))?;
        self.change_ports(id)?;
        self.restart_on(id, copy).await?;
        Ok(original)
    }

    fn change_ports(&mut self, id: u32) -> Result<(), Error> {
        let (client, peer) = (loopback(self.ports.free()?), loopback(self.ports.free()?));
        self.edit_entry(id, |entry| (entry.client, entry.peer) = (client, peer))
    }

    /// Edits the node's entry in `cluster.toml`. It takes effect when the node is next started.
    pub fn edit_entry(&mut self, id: u32, edit: impl FnOnce(&mut NodeEntry)) -> Result<(), Error> {
        let entry = self.file.nodes.iter_mut().find(|node| node.id == id);
        edit(entry.ok_or(Error::UnknownNode(id))?);
        write_file(&self.cluster_file_path(), &self.file)
    }

    /// Replaces [`Options::node_arguments`], for the nodes that are started from now on.
    pub fn set_node_arguments(&mut self, arguments: Vec<String>) {
        self.options.node_arguments = arguments;
    }

    /// The same for [`Options::binary`].
    pub fn set_binary(&mut self, binary: PathBuf) {
        self.options.binary = binary;
    }

    /// Starts the node with its usual command line, killing it first if it is running.
    pub async fn restart(&mut self, id: u32) -> Result<(), Error> {
        self.restart_on(id, &self.data_directory(id)).await
    }

    pub(crate) async fn restart_on(&mut self, id: u32, data: &Path) -> Result<(), Error> {
        self.kill(id).await?;
        let cluster_file = self.cluster_file_for(id).await?;
        let open_log = || File::options().create(true).append(true).open(self.log_path(id));
        let binary = self.options.binary.clone().into();
        let mut words = self.options.node_wrappers.get(&id).into_iter().flatten().chain([&binary]);
        let mut command = Command::new(words.next().expect("the binary is among them"));
        command
            .args(words)
            .args(["node", "--id", &id.to_string(), "--cluster"])
            .arg(cluster_file)
            .arg("--data")
            .arg(data)
            .args(&self.options.node_arguments)
            .envs(self.options.node_environment.iter().cloned())
            .stdout(open_log().map_err(failed_to("open a node's log"))?)
            .stderr(open_log().map_err(failed_to("open a node's log"))?);
        let run = failed_to(format!("run {}", self.options.binary.display()));
        self.running.insert(id, self.family.spawn(&mut command).map_err(run)?);
        Ok(())
    }

    /// Sends SIGKILL, if the node is running, and waits until it is gone.
    pub async fn kill(&mut self, id: u32) -> Result<(), Error> {
        self.file.node(id).ok_or(Error::UnknownNode(id))?;
        self.paused.remove(&id);
        let Some(mut child) = self.running.remove(&id) else { return Ok(()) };
        child.kill().await.map_err(failed_to(format!("kill node {id}")))
    }

    /// Sends SIGKILL to every node at once, and waits until they are gone.
    pub async fn kill_all(&mut self) -> Result<(), Error> {
        for id in self.running() {
            self.signal(id, Signal::SIGKILL)?;
        }
        for id in self.running() {
            self.kill(id).await?;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits for the node to exit. After `grace` it is killed.
    pub async fn terminate(&mut self, id: u32, grace: Duration) -> Result<ExitStatus, Error> {
        self.signal(id, Signal::SIGTERM)?;
        self.resume(id)?;
        self.await_exit(id, grace).await
    }

    /// Sends SIGTERM to every node at once, and kills those that are still there after `grace`.
    pub async fn stop(&mut self, grace: Duration) -> Result<(), Error> {
        let deadline = tokio::time::Instant::now() + grace;
        for id in self.running() {
            self.signal(id, Signal::SIGTERM)?;
            self.resume(id)?;
        }
        for id in self.running() {
            self.await_exit(id, deadline - tokio::time::Instant::now()).await?;
        }
        Ok(())
    }

    /// Sends SIGSTOP.
    pub fn pause(&mut self, id: u32) -> Result<(), Error> {
        self.signal(id, Signal::SIGSTOP)?;
        self.paused.insert(id);
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self, id: u32) -> Result<(), Error> {
        self.paused.remove(&id);
        self.signal(id, Signal::SIGCONT)
    }

    /// Fails with [`Error::Exited`] if a node has exited by itself. Each exit is reported once.
    pub fn check_alive(&mut self) -> Result<(), Error> {
        let exit = |(&id, child): (&u32, &mut Child)| Some((id, child.try_wait().ok()??));
        let Some((node, status)) = self.running.iter_mut().find_map(exit) else { return Ok(()) };
        self.running.remove(&node);
        Err(Error::Exited { node, status, log: self.log_tail(node) })
    }

    /// Runs `quillmark` with the words of `line`, aimed at this cluster.
    pub async fn command(&self, line: &str) -> Result<std::process::Output, Error> {
        let mut command = Command::new(&self.options.binary);
        command
            .args(line.split_whitespace())
            .arg("--address")
            .arg(self.client_addresses().join(","));
        command.kill_on_drop(true).output().await.map_err(failed_to(format!("run `{line}`")))
    }

    /// The links between the nodes. Cuts have no effect unless [`Options::proxied`] is set.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The contents of `cluster.toml`, with every node's real addresses.
    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    /// Where `cluster.toml` is.
    pub fn cluster_file_path(&self) -> PathBuf {
        self.options.directory.join("cluster.toml")
    }

    /// Every node, running or not.
    pub fn ids(&self) -> Vec<u32> {
        self.file.nodes.iter().map(|node| node.id).collect()
    }

    /// The nodes that have a process, paused or not.
    pub fn running(&self) -> Vec<u32> {
        self.running.keys().copied().collect()
    }

    /// Every node's client address, in order of id.
    pub fn client_addresses(&self) -> Vec<String> {
        self.file.nodes.iter().map(|node| node.client.clone()).collect()
    }

    /// The node's process id, if it is running.
    pub fn pid(&self, id: u32) -> Option<u32> {
        self.running.get(&id)?.id()
    }

    fn list_node(&mut self) -> Result<u32, Error> {
        let id = self.file.nodes.len() as u32 + 1;
        let founders = self.options.nodes + self.options.witnesses;
        let (client, peer) = self.ports.for_node(id, self.options.base_port, founders)?;
        for port in [client, peer].into_iter().filter(|_| self.options.base_port.is_some()) {
            self.ports.claim(port).map_err(failed_to(format!("use port {port}")))?;
        }
        let (client, peer) = (loopback(client), loopback(peer));
        let witness = id > self.options.nodes && id <= founders;
        let zone = self.options.zones.filter(|_| !witness).map(|it| format!("zone-{}", id % it));
        self.file.nodes.push(NodeEntry { id, client, peer, zone, witness });
        self.make_volume(id)?;
        Ok(id)
    }

    /// Behind proxies, each node has a file of its own that lists its detours to the others.
    async fn cluster_file_for(&mut self, id: u32) -> Result<PathBuf, Error> {
        if !self.options.proxied {
            return Ok(self.cluster_file_path());
        }
        let mut file = self.file.clone();
        for other in file.nodes.iter_mut().filter(|node| node.id != id) {
            *other = self.detour(id, other).await?;
        }
        let path = self.options.directory.join(format!("node-{id}.toml"));
        write_file(&path, &file)?;
        Ok(path)
    }

    async fn detour(&mut self, from: u32, to: &NodeEntry) -> Result<NodeEntry, Error> {
        let (outward, back) = ((from, to.id), (to.id, from));
        if !self.detours.contains_key(&outward) {
            let client = match self.options.forwarding_proxied {
                true => {
                    let target = to.client.clone();
                    self.proxy(Route {
                        target,
                        outward: vec![outward, to_client_port(to.id)],
                        back,
                    })
                    .await?
                }
                false => to.client.clone(),
            };
            // Only handshakes and flow control come back on a peer connection. Holding those with
            // the opposite link would turn every one-way cut into a full one.
            let peer = self
                .proxy(Route { target: to.peer.clone(), outward: vec![outward], back: outward })
                .await?;
            self.detours.insert(outward, NodeEntry { client, peer, ..to.clone() });
        }
        Ok(self.detours[&outward].clone())
    }

    async fn proxy(&mut self, route: Route) -> Result<String, Error> {
        let port = self.ports.free()?;
        let proxy = self.network.proxy(port, route).await.map_err(failed_to("start a proxy"))?;
        self.proxies.spawn(proxy);
        Ok(loopback(port))
    }

    pub(crate) fn signal(&self, id: u32, signal: Signal) -> Result<(), Error> {
        let pid = Pid::from_raw(self.pid(id).ok_or(Error::NotRunning(id))? as i32);
        kill(pid, signal).map_err(Into::into).map_err(failed_to(format!("signal node {id}")))
    }

    /// Waits for the node to exit by itself. After `grace` it is killed.
    pub async fn await_exit(&mut self, id: u32, grace: Duration) -> Result<ExitStatus, Error> {
        let mut child = self.running.remove(&id).ok_or(Error::NotRunning(id))?;
        if tokio::time::timeout(grace, child.wait()).await.is_err() {
            child.start_kill().map_err(failed_to(format!("kill node {id}")))?;
        }
        child.wait().await.map_err(failed_to(format!("wait for node {id}")))
    }
}

fn loopback(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

/// In one step, since a node that has just been started may be reading it.
fn write_file(path: &Path, file: &ClusterFile) -> Result<(), Error> {
    let draft = path.with_extension("draft");
    fs::write(&draft, FILE_HEADING.to_owned() + &file.to_toml())
        .and_then(|()| fs::rename(&draft, path))
        .map_err(failed_to(format!("write {}", path.display())))
}
