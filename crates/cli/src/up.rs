//! `quillmark up`

use crate::target::credentials;
use anyhow::{Result, ensure};
use quillmark_config::ClusterFile;
use quillmark_launcher::{LocalCluster, Options};
use std::{path::PathBuf, time::Duration};
use tokio::signal::unix::{SignalKind, signal};

const START_LIMIT: Duration = Duration::from_secs(300);
const STOP_GRACE: Duration = Duration::from_secs(10);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many nodes to start
    #[arg(long, default_value_t = 3)]
    nodes: u32,
    /// How many groups the accounts are spread over; fixed once the cluster is founded
    #[arg(long, default_value_t = 1000)]
    groups: u64,
    /// Receives cluster.toml, and each node's data and log
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The first node's client port; the others follow it
    #[arg(long, default_value_t = 7101)]
    port: u16,
    #[command(flatten)]
    node: NodeFlags,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Passed to every node (see `quillmark node --help`)")]
struct NodeFlags {
    #[arg(long, value_name = "COUNT")]
    workers: Option<String>,
    #[arg(long, value_name = "DURATION")]
    inject_fsync_delay: Option<String>,
    #[arg(long, value_name = "DURATION")]
    inject_delete_delay: Option<String>,
    #[arg(long, value_name = "DURATION")]
    repair_after: Option<String>,
    #[arg(long, value_name = "CERTDIR")]
    tls: Option<String>,
    #[arg(long)]
    insecure: bool,
    #[arg(long)]
    allow_fault_injection: bool,
}

impl NodeFlags {
    fn to_arguments(&self) -> Vec<String> {
        let valued = |name, value: &Option<String>| Some(format!("--{name}={}", value.as_ref()?));
        let flags = [
            valued("workers", &self.workers),
            valued("inject-fsync-delay", &self.inject_fsync_delay),
            valued("inject-delete-delay", &self.inject_delete_delay),
            valued("repair-after", &self.repair_after),
            valued("tls", &self.tls),
            self.insecure.then(|| "--insecure".into()),
            self.allow_fault_injection.then(|| "--allow-fault-injection".into()),
        ];
        flags.into_iter().flatten().collect()
    }
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    check_earlier_cluster(&arguments)?;
    let Arguments { nodes, groups, data, port, node } = arguments;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut cluster = LocalCluster::start(Options {
        base_port: Some(port),
        node_arguments: node.to_arguments(),
        tls: node.tls.as_ref().map(|path| credentials(path.as_ref())).transpose()?,
        ..Options::new(std::env::current_exe()?, data, nodes, groups)
    })
    .await?;
    tokio::select! {
        outcome = watch(&mut cluster) => outcome?,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    eprintln!("Stopping.");
    Ok(cluster.stop(STOP_GRACE).await?)
}

/// Refuses to overwrite the cluster.toml of a cluster of another shape.
fn check_earlier_cluster(Arguments { nodes, groups, data, .. }: &Arguments) -> Result<()> {
    let path = data.join("cluster.toml");
    if path.exists() {
        let file = ClusterFile::load(&path)?;
        ensure!(
            (file.nodes.len(), file.groups) == (*nodes as usize, *groups),
            "{} holds a cluster of another size. Start it with --nodes {} --groups {}, or choose \
             another directory.",
            data.display(),
            file.nodes.len(),
            file.groups
        );
    }
    Ok(())
}

/// Once the cluster has formed it outlives the loss of a node, so that one can be killed on purpose.
async fn watch(cluster: &mut LocalCluster) -> Result<()> {
    for node in &cluster.file().nodes {
        let (pid, log) = (cluster.pid(node.id).unwrap_or_default(), cluster.log_path(node.id));
        println!("node {}  {}  pid {pid}  log {}", node.id, node.client, log.display());
    }
    cluster.wait_ready(START_LIMIT).await?;
    let first = &cluster.file().nodes[0].client;
    println!("Ready. Try `quillmark status --address {first}`. Ctrl-C stops the cluster.");
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        while let Err(exit) = cluster.check_alive() {
            eprintln!("{exit}");
        }
        ensure!(!cluster.running().is_empty(), "every node has exited");
    }
}
