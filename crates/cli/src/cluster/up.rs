//! `quillmark up`

use crate::{cluster::node, support::target::credentials};
use anyhow::{Context, Result, bail, ensure};
use clap::{Arg, ArgMatches, Args, Command, FromArgMatches, parser::ValueSource};
use quillmark_client::NodeConnection;
use quillmark_config::ClusterFile;
use quillmark_launcher::{Error, FILE_HEADING, LocalCluster, Options};
use quillmark_proto::Credentials;
use quillmark_proto::InspectRequest;
use std::fs::{self, File, TryLockError};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::signal::unix::{SignalKind, signal};

const START_LIMIT: Duration = Duration::from_secs(300);
const STOP_GRACE: Duration = Duration::from_secs(10);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many nodes to start
    #[arg(long, default_value_t = 3)]
    nodes: u32,
    /// How many witnesses to start besides, which hold no accounts; with one, three nodes can restart while another is down
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=2))]
    witnesses: u32,
    /// How many groups the accounts are spread over; fixed once the cluster is bootstrapped
    #[arg(long, default_value_t = 1000)]
    groups: u64,
    /// How many replicas each group has: 3 survive any one failure, and 5 any two; fixed likewise
    #[arg(long, default_value_t = 3, value_parser = crate::support::replicas::parser())]
    replicas: usize,
    /// Receives cluster.toml, and each node's data and log
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The first node's client port; the others follow it
    #[arg(long, default_value_t = 7101)]
    port: u16,
    #[command(flatten, next_help_heading = "Passed to every node")]
    node: NodeFlags,
}

/// The node's own flags, checked here and kept as they were typed, to be passed on.
struct NodeFlags {
    parsed: node::Flags,
    typed: Vec<String>,
}

impl Args for NodeFlags {
    fn augment_args(command: Command) -> Command {
        node::Flags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        node::Flags::augment_args_for_update(command)
    }
}

impl FromArgMatches for NodeFlags {
    fn from_arg_matches(matches: &ArgMatches) -> Result<NodeFlags, clap::Error> {
        let as_typed = |flag: &Arg| {
            let (id, name) = (flag.get_id().as_str(), flag.get_long()?);
            let value = matches.get_raw(id)?.next()?.display();
            let takes_value = flag.get_action().takes_values();
            (matches.value_source(id)? == ValueSource::CommandLine).then(|| {
                if takes_value { format!("--{name}={value}") } else { format!("--{name}") }
            })
        };
        let flags = node::Flags::augment_args(Command::new("node"));
        let typed = flags.get_arguments().filter_map(as_typed).collect();
        Ok(NodeFlags { parsed: node::Flags::from_arg_matches(matches)?, typed })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        NodeFlags::from_arg_matches(matches).map(|flags| *self = flags)
    }
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let _lock = lock(&arguments.data)?;
    check_earlier_cluster(&arguments)?;
    let Arguments { nodes, witnesses, groups, replicas, data, port, node } = arguments;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let tls = node.parsed.tls.as_deref().map(credentials).transpose()?;
    let mut cluster = LocalCluster::start(Options {
        witnesses,
        replicas,
        base_port: Some(port),
        node_arguments: node.typed,
        tls: tls.clone(),
        ..Options::new(std::env::current_exe()?, data, nodes, groups)
    })
    .await?;
    tokio::select! {
        outcome = watch(&mut cluster, tls.as_ref()) => outcome?,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    eprintln!("Stopping.");
    Ok(cluster.stop(STOP_GRACE).await?)
}

/// Keeps a second `up` from rewriting the file of a cluster that is running.
fn lock(data: &Path) -> Result<File> {
    let directory = fs::create_dir_all(data).and_then(|()| File::open(data));
    let directory = directory.with_context(|| format!("cannot open {}", data.display()))?;
    match directory.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("{} is in use by another `quillmark up`", data.display())
        }
        // A file system without locks on directories still has each node's own.
        Ok(()) | Err(TryLockError::Error(_)) => Ok(directory),
    }
}

/// Refuses to write to files that are someone else's, or those of a cluster of another shape.
fn check_earlier_cluster(arguments: &Arguments) -> Result<()> {
    let Arguments { nodes, witnesses, groups, replicas, data, .. } = arguments;
    let path = data.join("cluster.toml");
    let is_own = fs::read_to_string(&path).is_ok_and(|text| text.starts_with(FILE_HEADING));
    let logs = (1..=nodes.saturating_add(*witnesses)).map(|id| data.join(format!("node-{id}.log")));
    for file in logs.chain([path.clone()]) {
        ensure!(
            is_own || file.symlink_metadata().is_err(),
            "{} was not made by `quillmark up`: choose an empty directory",
            file.display()
        );
    }
    if is_own {
        let file = ClusterFile::load(&path)?;
        let (had_nodes, had_witnesses) = (file.data_nodes().count(), file.witnesses().len());
        let mut flags = format!("--nodes {had_nodes} --groups {}", file.groups);
        if had_witnesses > 0 || *witnesses > 0 {
            flags += &format!(" --witnesses {had_witnesses}");
        }
        if file.replicas.max(*replicas) > 3 {
            flags += &format!(" --replicas {}", file.replicas);
        }
        ensure!(
            (had_nodes, had_witnesses) == (*nodes as usize, *witnesses as usize)
                && (file.groups, file.replicas) == (*groups, *replicas),
            "{} holds a cluster of another size. Start it with {flags}, or choose another directory.",
            data.display(),
        );
    }
    Ok(())
}

/// Once the cluster has formed it outlives the loss of a node, so that one can be killed on purpose.
async fn watch(cluster: &mut LocalCluster, tls: Option<&Credentials>) -> Result<()> {
    for node in &cluster.file().nodes {
        let (pid, log) = (cluster.pid(node.id).unwrap_or_default(), cluster.log_path(node.id));
        let role = if node.witness { "  (witness)" } else { "" };
        println!("node {}  {}  pid {pid}  log {}{role}", node.id, node.client, log.display());
    }
    let first = await_ready(cluster, tls).await?;
    println!("Ready. Try `quillmark status --address {first}`. Ctrl-C stops the cluster.");
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        while let Err(exit) = cluster.check_alive() {
            eprintln!("{exit}");
        }
        ensure!(!cluster.running().is_empty(), "every node has exited");
    }
}

/// Returns the address of a node that is ready. A node may exit meanwhile only if the cluster has
/// shut it out, as it has after `cluster retire` or `cluster destroyed`.
async fn await_ready(cluster: &mut LocalCluster, tls: Option<&Credentials>) -> Result<String> {
    let mut exits = Vec::new();
    loop {
        match cluster.wait_ready(START_LIMIT).await {
            Ok(()) => break,
            Err(exit @ Error::Exited { node, .. }) if !cluster.is_new() => exits.push((node, exit)),
            Err(error) => return Err(exits.into_iter().next().map_or(error, |it| it.1).into()),
        }
    }
    let mut views = Vec::new();
    let address = |id| cluster.file().node(id).expect("it was listed").client.clone();
    for node in cluster.running().into_iter().filter(|_| !exits.is_empty()) {
        let mut admin = NodeConnection::open(&address(node), tls).await?.admin();
        views.extend(admin.inspect(InspectRequest {}).await?.into_inner().nodes);
    }
    for (node, exit) in exits {
        let views = || views.iter().filter(|view| view.id == node);
        if views().any(|view| view.standing == "retired") {
            println!("node {node} is retired, and has exited");
        } else if views().any(|view| view.disks.iter().any(|disk| disk.destroyed)) {
            eprintln!("{exit}");
        } else {
            return Err(exit.into());
        }
    }
    Ok(address(*cluster.running().first().context("every node has exited")?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_flags_that_were_typed_are_passed_on() {
        let line = "up --inject-fsync-delay 0.5ms --data here --insecure --nodes 5".split(' ');
        let matches = Arguments::augment_args(Command::new("up")).get_matches_from(line);
        let typed = Arguments::from_arg_matches(&matches).unwrap().node.typed;
        assert_eq!(typed, ["--insecure", "--inject-fsync-delay=0.5ms"]);
    }
}
