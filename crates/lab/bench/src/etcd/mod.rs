//! A three-member etcd on this machine, to compare against.

mod api;
mod batch;
mod client;

pub(crate) use client::{Client, Leader};

use crate::{EtcdLimits, machine::field_kib, record::NodeSample};
use anyhow::{Context, Result};
use quillmark_proto::{ClusterMap, Span};
use std::{
    fs::{self, File},
    net::TcpListener,
    path::Path,
    time::Duration,
};
use tokio::process::{Child, Command};
use tonic::transport::{Channel, Endpoint};

const START_LIMIT: Duration = Duration::from_secs(30);
const MICROS_PER_CLOCK_TICK: u64 = 10_000;

/// etcd's documentation advises its default timeouts on a local network, the largest quota for
/// much data, and regular compaction. A shorter batch interval nearly halves its CPU a posting.
const FLAGS: [&str; 5] = [
    "--backend-batch-interval=10ms",
    "--quota-backend-bytes=8589934592",
    "--auto-compaction-retention=1h",
    "--logger=zap",
    "--log-level=warn",
];

/// Go then collects garbage an eighth as often, which trades memory for a shorter tail.
const GARBAGE_PERCENT: &str = "800";

pub(crate) struct Cluster {
    /// The leader first.
    pub members: Vec<Member>,
    processes: Vec<Child>,
}

#[derive(Clone)]
pub(crate) struct Member {
    pid: u32,
    endpoint: Box<Endpoint>,
    channel: Channel,
}

pub(crate) fn note(EtcdLimits { hot_requests, transactions }: EtcdLimits) -> String {
    format!(
        "etcd's leader gets postings in shared transactions, {transactions} at a time from each \
         connection, and the client refuses the hot load more than {hot_requests} open requests"
    )
}

impl Cluster {
    pub(crate) async fn start(directory: &Path) -> Result<Cluster> {
        let urls = free_urls(6)?;
        let (clients, peers) = urls.split_at(3);
        let initial_nodes: Vec<_> =
            (0..).zip(peers).map(|(n, url)| format!("etcd-{n}={url}")).collect();
        let mut cluster = Cluster { members: Vec::new(), processes: Vec::new() };
        for (number, (client, peer)) in clients.iter().zip(peers).enumerate() {
            let name = format!("etcd-{number}");
            let process = Command::new("etcd")
                .args(["--name", &name, "--initial-cluster", &initial_nodes.join(",")])
                .args(["--listen-client-urls", client, "--advertise-client-urls", client])
                .args(["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer])
                .args(FLAGS)
                .env("GOGC", GARBAGE_PERCENT)
                .current_dir(directory)
                .stderr(File::create(directory.join(format!("{name}.log")))?)
                .kill_on_drop(true)
                .spawn()
                .context("cannot run `etcd`; Debian has it as etcd-server")?;
            let endpoint = Box::new(Endpoint::from_shared(client.clone())?);
            let (pid, channel) = (process.id().context("etcd exited")?, endpoint.connect_lazy());
            cluster.members.push(Member { pid, endpoint, channel });
            cluster.processes.push(process);
        }
        let leader = tokio::time::timeout(START_LIMIT, cluster.find_leader()).await;
        cluster.members.swap(0, leader.context("etcd elected no leader")?);
        Ok(cluster)
    }

    pub(crate) fn leader(&self, limits: EtcdLimits) -> Leader {
        Leader::at(*self.members[0].endpoint.clone(), limits)
    }

    /// etcd is one group, so its leader leads every account.
    pub(crate) fn map(&self, groups: u64) -> ClusterMap {
        let nodes = (1..=self.members.len() as u32).collect();
        ClusterMap {
            groups,
            spans: vec![Span { start: 0, end: groups, nodes, interim_leader: 0 }],
            ..<_>::default()
        }
    }

    pub(crate) async fn stop(mut self) -> Result<()> {
        for process in &mut self.processes {
            process.kill().await?;
        }
        Ok(())
    }

    async fn find_leader(&self) -> usize {
        loop {
            for (index, member) in self.members.iter().enumerate() {
                if api::status(member.channel.clone()).await.is_ok_and(|status| leads(&status)) {
                    return index;
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Member {
    pub(crate) async fn sample(&self) -> Result<NodeSample> {
        let status = api::status(self.channel.clone()).await?;
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid))?;
        let user_and_system = stat.split_whitespace().skip(13).take(2);
        let ticks: u64 = user_and_system.map(str::parse::<u64>).sum::<Result<_, _>>()?;
        let resident_kib = field_kib(&format!("/proc/{}/status", self.pid), "VmRSS:");
        Ok(NodeSample {
            cpu_micros: ticks * MICROS_PER_CLOCK_TICK,
            resident_bytes: resident_kib.unwrap_or(0) << 10,
            // Every member counts each new term, so one election shows as three.
            elections: status.term,
            leaders: leads(&status).into(),
            ..NodeSample::default()
        })
    }
}

fn leads(status: &api::StatusResponse) -> bool {
    status.header.as_ref().is_some_and(|header| header.member == status.leader)
}

/// Ports below those that the kernel gives to outgoing connections.
fn free_urls(count: usize) -> Result<Vec<String>> {
    let ports = rand::random_range(10_000..30_000)..32_768;
    let free = ports.filter_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()).take(count);
    free.map(|listener| Ok(format!("http://{}", listener.local_addr()?))).collect()
}
