//! `quillmark node`

use anyhow::Result;
use bytesize::ByteSize;
use quillmark_config::{ClusterFile, parse_address};
use quillmark_model::Versions;
use quillmark_node::{AUDIT_LOG, MIN_MEMORY, Settings, last_words};
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The file that lists the cluster's nodes
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Which of those nodes this is
    #[arg(long)]
    id: u32,
    /// Everything the node stores is under here
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Listen for clients here, such as on 0.0.0.0:7100. They are still told the address in the
    /// file [default: that address]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen_client: Option<String>,
    /// The same for the other nodes
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen_peer: Option<String>,
    // Gains probes from a supervisor that has no certificate; there is nothing to measure. Off
    // because it opens a port to anyone. Turn it on with `--tls` under Kubernetes, or behind a load
    // balancer: journal/108-deployment.md.
    /// Also answer the health checks here, without TLS, and with nothing but yes or no
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen_probes: Option<String>,
    #[command(flatten)]
    flags: Flags,
}

/// What the nodes of a cluster usually have in common. `quillmark up` takes these too.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// Threads that run consensus [default: 8 to 12 by the cores, or fewer under a CPU limit]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    workers: Option<u16>,
    /// Keep at least this many lanes open. Half of the workers are lanes, which serve clients and
    /// quiet groups, and more open as the load grows. A higher floor costs CPU under a light load
    // Gains shorter rounds before the load has opened a lane. Off because each open lane has its own
    // packets and system calls. Turn it on where cores are idle anyway: journal/201-lanes.md.
    #[arg(long, env = "QUILLMARK_MIN_LANES", value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=32))]
    min_lanes: u16,
    /// The memory that the process may use, such as 16GiB [default: three quarters of the machine's, or of
    /// the cgroup's limit]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory)]
    memory: Option<u64>,
    /// The most disk to use for the writes that absent nodes have missed. Beyond it they are sent
    /// whole groups [default: an eighth of the disk, up to 64GiB]
    #[arg(long, value_name = "SIZE")]
    spool_size: Option<ByteSize>,
    /// The most that the hot groups which this node leads may write and read together, in MB/s. One
    /// alone gets twice this [default: as much as does not slow quiet requests]
    #[arg(long, value_name = "MB/S", value_parser = clap::value_parser!(u32).range(1..))]
    hot_bandwidth: Option<u32>,
    // Gains a node that stays under the load which it was given. Off because hot groups that share a node
    // get a fraction of what they could. Turn it on to measure one node, as the storm does:
    // journal/84-leaders.md.
    /// Neither hand hot groups to other nodes for the sake of load, nor take theirs
    #[arg(long)]
    keep_hot_groups: bool,
    /// How long a node may be down before its replicas are rebuilt elsewhere
    #[arg(long, default_value = "5m", value_parser = crate::duration::parse)]
    repair_after: Duration,
    /// How often every copy is read, and verified against its checksums. 0s means never
    #[arg(long, default_value = "24h", value_parser = crate::duration::parse)]
    scrub_every: Duration,
    // Gains encryption, and callers with names and roles. Off because it needs certificates first.
    // Turn it on for any node beyond loopback. Between nodes, at 50,000 messages a second, its CPU
    // cost was within the noise (47 µs against 49, one run each): journal/27-peer-links.md.
    /// Use mutual TLS on both ports, with certificates from `quillmark certs`
    #[arg(long, value_name = "CERTDIR")]
    pub(crate) tls: Option<PathBuf>,
    // Gains a cluster on several machines without certificates. No gain in speed has been shown
    // (journal/27-peer-links.md). Off because whoever can connect is then an admin. Turn it on only
    // for a trial, on a network that is all your own: journal/bugs/69-calls-from-web-pages.md.
    /// Allow plain, unauthenticated connections on addresses other than loopback
    #[arg(long, conflicts_with = "tls")]
    insecure: bool,
    // Gains plain gRPC callers that send no request ids; there is nothing to measure. Off because a
    // proxy that repeats calls runs such a write twice. Turn it on only if no proxy ends their HTTP/2,
    // and they cannot be changed: journal/170-writes-without-an-id.md.
    /// Take writes that have no request id from any caller. A proxy that repeats calls can run them twice
    #[arg(long, env = "QUILLMARK_ALLOW_WRITES_WITHOUT_ID")]
    allow_writes_without_id: bool,
    // Gains a log that programs can parse; nothing was measured. Off because people read plain
    // lines more easily. Turn it on where a collector takes the log. No journal entry covers it.
    /// Write the log as lines of JSON
    #[arg(long)]
    log_json: bool,
    // Gains the timing of a slow disk on a fast one. Off because every write waits that much
    // longer. Turn it on only in benchmarks and tests. It is a test's load, so it has no gain to
    // measure: journal/14-overlapping-syncs.md has runs with it.
    /// For testing: add this to every sync of the log
    #[arg(long, default_value = "0s", value_parser = crate::duration::parse)]
    inject_fsync_delay: Duration,
    // Gains the slow deletions that the design must bear, of 400 ms each. Off because it only holds
    // up cleanup. Turn it on only in benchmarks and tests. It has no gain to measure:
    // journal/03-removal-and-cleanup.md.
    /// For testing: add this to the deletion of each removed replica
    #[arg(long, default_value = "0s", value_parser = crate::duration::parse)]
    inject_delete_delay: Duration,
    // Gains a full node's 15,000 files on a small disk. Off because small files cost descriptors
    // and slow compaction. Turn it on only in benchmarks: journal/60-honest-full-groups.md.
    /// For testing: cut the state store's merged files at this size
    #[arg(long, value_name = "SIZE", value_parser = parse_file_size)]
    inject_file_size: Option<u64>,
    // Gains tests of a rolling upgrade with one build; there is nothing to measure. Off because a
    // cluster that is raised to such a version would be misread by the build that really has it. Turn
    // it on only where the data can be thrown away: journal/53-cluster-version.md.
    /// For testing: claim to run one cluster version more than this build does
    #[arg(long, hide = true, requires = "allow_fault_injection")]
    inject_next_version: bool,
    // Gains tests of groups that have no sums; there is nothing to measure. Off because such a group's
    // copies cannot be proved. Turn it on only in tests: journal/49-copies.md.
    /// For testing: adopt no group of version 0.2 until a snapshot of it is to be sent
    #[arg(long, hide = true, requires = "allow_fault_injection")]
    inject_late_adoption: bool,
    // Gains tests of failed syncs and of the scrubber on real nodes; there is nothing to measure.
    // Off because an admin's call could then damage data. Turn it on only where the data can be
    // thrown away: journal/33-scrubber.md.
    /// For testing: let admins slow or fail this node's syncs, and damage its copies
    #[arg(long)]
    allow_fault_injection: bool,
}

pub(crate) fn run(arguments: Arguments) -> ! {
    let outcome = serve(arguments);
    last_words(&outcome.as_ref().err().map_or(String::new(), |it| format!("error: {it:#}\n")));
    quillmark_node::exit_at_once(outcome.is_err().into())
}

fn serve(arguments: Arguments) -> Result<()> {
    let Arguments { cluster, id, data, listen_client, listen_peer, listen_probes, flags } =
        arguments;
    let _flushed_on_return = crate::support::logging::start(flags.log_json, data.join(AUDIT_LOG))?;
    let memory = flags.memory.unwrap_or_else(quillmark_node::default_memory);
    let memory = quillmark_node::MemoryLimit::new(memory);
    crate::support::allocator::keep_within(memory.clone())?;
    let cluster = ClusterFile::load(cluster)?;
    cluster.zone_warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
    quillmark_node::run(Settings {
        cluster,
        id,
        listen_client,
        listen_peer,
        listen_probes,
        data,
        workers: flags.workers.map_or_else(quillmark_node::default_workers, usize::from),
        min_lanes: flags.min_lanes.into(),
        memory,
        spool_bytes: flags.spool_size.map(|size| size.as_u64()),
        hot_bytes_per_second: flags.hot_bandwidth.map(|it| u64::from(it) * 1_000_000),
        keeps_hot_groups: flags.keep_hot_groups,
        repair_after: flags.repair_after,
        scrub_every: flags.scrub_every,
        adopts_late: flags.inject_late_adoption,
        tls: flags.tls,
        insecure: flags.insecure,
        allows_writes_without_id: flags.allow_writes_without_id,
        sync_delay: flags.inject_fsync_delay,
        delete_delay: flags.inject_delete_delay,
        state_file_bytes: flags.inject_file_size,
        versions: Versions {
            newest: Versions::BUILD.newest + u16::from(flags.inject_next_version),
            ..Versions::BUILD
        },
        allow_fault_injection: flags.allow_fault_injection,
    })?;
    Ok(())
}

fn parse_memory(text: &str) -> Result<u64, String> {
    match text.parse::<ByteSize>()?.as_u64() {
        ..MIN_MEMORY => Err(format!("a node needs at least {}", ByteSize(MIN_MEMORY))),
        bytes => Ok(bytes),
    }
}

fn parse_file_size(text: &str) -> Result<u64, String> {
    let (size, allowed) = (text.parse::<ByteSize>()?, ByteSize::kib(32)..=ByteSize::gib(1));
    let refusal = || format!("it must be from {} to {}", allowed.start(), allowed.end());
    allowed.contains(&size).then_some(size.as_u64()).ok_or_else(refusal)
}
