//! Runs five nodes on this machine, and takes them through episodes of faults while it records.

mod clock;
mod clones;
mod network;
mod node;
mod steps;

use crate::record::{Cloned, Event};
use crate::recorder::{self, Recorder, now};
use anyhow::{Context, Result, ensure};
use network::Network;
use node::Node;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::fmt::Write;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::{fs, process::Command, sync::Arc};

const NODES: u32 = 5;
/// The number by which steps name a clone, whichever node's it is.
const CLONE: u32 = NODES + 1;
const EPISODES: &str = include_str!("episodes.txt");
/// These follow in their order, so that a seed draws the same episodes and nodes as before them.
const LATER_EPISODES: &str = include_str!("later-episodes.txt");

/// The cluster, and what is done to it.
#[derive(clap::Args)]
pub struct Options {
    /// Episodes by name, or as steps such as 'kill a; serve; start a' [default: all, shuffled].
    pub episodes: Vec<String>,
    /// A new directory, for the nodes' data and logs and for `record.jsonl`.
    #[arg(long)]
    pub data: PathBuf,
    /// How many groups the cluster has.
    #[arg(long, default_value_t = 120)]
    pub groups: u64,
    /// Draws the episodes' order and their nodes.
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u64,
    // Gains episodes that drop real packets; there is nothing to measure. Off because it needs
    // root, and changes the network that it runs in. Turn it on for every full check, in a
    // namespace of its own: journal/checks/independent-check.md.
    /// Also cut links between nodes. Needs root, and `unshare --net` before the command.
    #[arg(long)]
    pub cuts: bool,
    /// Further flags for each node.
    #[arg(
        long,
        default_value = "--workers 4 --memory 1GiB --inject-delete-delay 50ms",
        allow_hyphen_values = true
    )]
    pub node_flags: String,
    /// The load.
    #[command(flatten)]
    pub recorder: recorder::Options,
}

struct Cluster {
    /// The last is the clone.
    nodes: Vec<Node>,
    /// The client and peer address of each.
    addresses: Vec<[String; 2]>,
    cloned: Option<Cloned>,
    /// The nodes of each group, when moves were last held back.
    placement: Vec<(u64, Vec<u32>)>,
    network: Option<Network>,
    file: PathBuf,
    recorder: Arc<Recorder>,
}

/// Runs the episodes, and returns the path of the record.
pub async fn run(options: Options) -> Result<PathBuf> {
    let mut random = StdRng::seed_from_u64(options.seed);
    let episodes = choose_episodes(&options, &mut random);
    let record = options.data.join("record.jsonl");
    let sets_clocks = episodes.iter().any(|(_, steps)| steps.contains("clock "));
    let mut cluster = Cluster::start(&options, &record, sets_clocks).await?;
    eprintln!("seed {}", options.seed);
    for (name, steps) in episodes {
        let mut cast: Vec<u32> = (1..=NODES).collect();
        cast.shuffle(&mut random);
        eprintln!("{} {name}, on nodes {cast:?}", now());
        for step in steps.split(';') {
            let words = step.split_whitespace().map(|word| match word.as_bytes() {
                [part @ b'a'..=b'e'] => cast[usize::from(part - b'a')].to_string(),
                b"x" => CLONE.to_string(),
                _ => word.into(),
            });
            let step = words.collect::<Vec<_>>().join(" ");
            cluster.recorder.log(&Event::Note { at: now(), what: format!("{name}: {step}") });
            cluster.step(&step).await.with_context(|| format!("at the step `{step}`"))?;
            cluster.restart_crashed()?;
        }
        cluster.recorder.send_timeouts(false);
        let settled = cluster.recorder.settle().await;
        cluster.restart_crashed()?;
        if !settled {
            break; // A further fault could then be more than the cluster promises to survive.
        }
    }
    cluster.recorder.finish().await?;
    for node in &mut cluster.nodes {
        node.kill().await?;
    }
    Ok(record)
}

fn choose_episodes<'a>(options: &'a Options, random: &mut StdRng) -> Vec<(&'a str, &'a str)> {
    let [mut known, mut later] = [EPISODES, LATER_EPISODES].map(|text| {
        let lines = text.lines().filter(|line| !line.starts_with('#'));
        lines.filter_map(|line| line.split_once(':')).collect::<Vec<_>>()
    });
    if options.episodes.is_empty() {
        let is_possible = |(_, steps): &(&str, &str)| options.cuts || !steps.contains("heal");
        known.retain(is_possible);
        known.shuffle(random);
        later.retain(is_possible);
        return [known, later].concat();
    }
    known.extend(later);
    let find = |given: &'a String| {
        known.iter().copied().find(|(name, _)| name == given).unwrap_or(("given", given))
    };
    options.episodes.iter().map(find).collect()
}

impl Cluster {
    async fn start(options: &Options, record: &Path, sets_clocks: bool) -> Result<Self> {
        fs::create_dir(&options.data).context("--data must be a new directory")?;
        let network = options.cuts.then(|| Network::new(CLONE)).transpose()?;
        let clock_library = sets_clocks.then(|| clock::build_library(&options.data)).transpose()?;
        let (file, quillmark) = (options.data.join("cluster.toml"), &options.recorder.quillmark);
        let (mut text, mut addresses) = (format!("groups = {}\n", options.groups), Vec::new());
        let mut nodes = Vec::new();
        for id in 1..=CLONE {
            let [client, peer] = free_addresses(&network::host(id))?;
            if id != CLONE {
                write!(text, "\n[[nodes]]\nid = {id}\nclient = \"{client}\"\npeer = \"{peer}\"\n")?;
            }
            addresses.push([client, peer]);
            let mut command = vec![quillmark.display().to_string(), "node".into()];
            command.extend([
                format!("--cluster={}", file.display()),
                format!("--id={id}"),
                "--repair-after=8s".into(),
                "--allow-fault-injection".into(),
            ]);
            command.extend(options.node_flags.split_whitespace().map(String::from));
            let (data, user) =
                (options.data.join(format!("node-{id}")), options.cuts.then(|| network::user(id)));
            let clock_library = clock_library.clone();
            let node =
                Node { command, data, user, process: None, paused_since: None, clock_library };
            if sets_clocks {
                node.set_clock(0)?;
            }
            nodes.push(node);
        }
        fs::write(&file, text)?;
        nodes[..NODES as usize].iter_mut().try_for_each(Node::start)?;
        let init = Command::new(quillmark).arg("init").arg("--cluster").arg(&file).output()?;
        ensure!(init.status.success(), "init failed: {}", String::from_utf8_lossy(&init.stderr));
        let mut clients: Vec<String> = addresses.iter().map(|[client, _]| client.clone()).collect();
        let load = recorder::Options { spare_address: clients.pop(), ..options.recorder.clone() };
        let recorder = Recorder::start(load, &clients, record).await?;
        recorder.settle().await;
        Ok(Self { nodes, addresses, cloned: None, placement: Vec::new(), network, file, recorder })
    }

    fn restart_crashed(&mut self) -> Result<()> {
        for (id, node) in (1..).zip(&mut self.nodes) {
            // The step `ousted` judges how the original of a clone exits.
            if self.cloned.is_none_or(|cloned| cloned.node != id)
                && let Some(status) = node.exit()
            {
                self.recorder.log(&Event::Misbehaved {
                    at: now(),
                    what: format!("node {id} ended with {status}"),
                });
                node.start()?;
            }
        }
        Ok(())
    }
}

/// Outgoing connections come from 127.0.0.1, so they cannot take these ports while a node is down.
fn free_addresses(host: &str) -> Result<[String; 2]> {
    let (client, peer) = (TcpListener::bind((host, 0))?, TcpListener::bind((host, 0))?);
    Ok([client.local_addr()?.to_string(), peer.local_addr()?.to_string()])
}
