//! How the memory that a node may use is found, and divided among its parts.

use crate::cgroups;
use quillmark_feed::Stream;
use quillmark_gateway::{Credits, Options};
use quillmark_placement::MAX_SPANS;
use quillmark_replica::Limits;
use std::{fs, path::Path};

const MIB: u64 = 1 << 20;
/// Less than this would not hold the threads, the buffers of the network and the least caches.
pub const MIN_MEMORY: u64 = 256 * MIB;
/// A quiesced replica, with its mailboxes and its place in the tables that find it.
const REPLICA_BYTES: u64 = 2 << 10;
/// A client's connection with one idle pipeline, and a read of whole groups without its frozen copy.
const CONNECTION_BYTES: u64 = 64 << 10;
const GROUP_READ_BYTES: u64 = 512 << 10;
/// However little memory a node has, a few consumers can share a small cluster's feed.
const MIN_STREAM_BYTES: u64 = 32 * MIB;
/// A node with the memory for it keeps room for a stream of so many, which are those of 60 full nodes.
const MANY_GROUPS: u64 = 4_800_000;
/// Up to this a node may be given more than its machine has, as when settings are shared.
const MAX_UNBACKED_MEMORY: u64 = 256 << 30;
/// Every node holds the whole map, which moves can cut into a span for each group, up to [`MAX_SPANS`].
const SPAN_BYTES: u64 = 128;
/// What the replicas and the map must leave, for the least shares that work.
const MIN_SPARE: u64 = 192 * MIB;
/// The program, its threads' stacks and the log's buffers.
const PROGRAM_BYTES: u64 = 48 * MIB;

/// The most that each part of a node may hold. Even all at once they leave room for the program
/// itself, and for the allocator's slack.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Shares {
    entries: u64,
    indexes: u64,
    calls: u64,
    unsent: u64,
    connections: u64,
    frozen: u64,
    group_reads: u64,
    requests: u64,
    interrupted: u64,
    feed: u64,
    /// What one stream of the whole feed needs beyond that.
    whole_feed: u64,
    store: u64,
}

impl Shares {
    /// The store gets what the others leave. Where that would be under a fifth, they all shrink alike.
    pub(crate) fn new(memory: u64, replicas: u64, groups: u64) -> Shares {
        let spare = memory.saturating_sub(fixed_bytes(replicas, groups)).max(MIN_SPARE);
        let (limits, port) = (Limits::default(), Options::default());
        let part = (32 * MIB + spare / 32).min(spare / 8);
        let stream = Stream::memory_for(&(0..groups.min(MANY_GROUPS))) as u64;
        let wanted = [
            (spare / 8).min(limits.entry_bytes as u64),
            (spare / 8).min(64 * MIB + spare / 16),
            part.min(port.call_bytes),
            part.min(port.unsent_bytes),
            // A fifth of a small node's connections are kept for newcomers, operators and other nodes.
            (part + (part / 3).min(10 * MIB))
                .max(spare / 16)
                .min(port.connections as u64 * CONNECTION_BYTES),
            (part / 2).min(port.frozen_bytes),
            (part / 2).min(port.group_reads as u64 * GROUP_READ_BYTES),
            (spare / 32).min(port.credits.node_bytes),
            spare / 32,
            spare / 32,
            // Streams get over two thirds of the share before this.
            stream.saturating_sub((spare / 48).max(MIN_STREAM_BYTES)).min(spare / 8),
        ];
        let (usable, sum) = (spare - PROGRAM_BYTES - spare / 32, wanted.iter().sum::<u64>());
        // The allocator's waste grows with the cache, so a large node leaves about a quarter.
        let most = spare.saturating_sub(400 * MIB) / 4 * 3;
        let store = usable.saturating_sub(sum).min(most).max(spare / 5);
        let left = sum.min(usable - store);
        let fit = |bytes| (u128::from(bytes) * u128::from(left) / u128::from(sum)) as u64;
        let [
            entries,
            indexes,
            calls,
            unsent,
            connections,
            frozen,
            group_reads,
            requests,
            interrupted,
            feed,
            whole_feed,
        ] = wanted.map(fit);
        Shares {
            entries,
            indexes,
            calls,
            unsent,
            connections,
            frozen,
            group_reads,
            requests,
            interrupted,
            feed,
            whole_feed,
            store,
        }
    }

    /// For log entries, and for the indexes of outcomes.
    pub(crate) fn entries(self) -> Limits {
        let most = Limits::default();
        let (entry_bytes, index_bytes) = (self.entries as usize, self.indexes as usize);
        let retained_bytes = entry_bytes / 4 * 3;
        let group_log_bytes = most.group_log_bytes.min(retained_bytes / 2);
        let recent_bytes = most.recent_bytes.min(self.feed as usize / 4);
        Limits { recent_bytes, entry_bytes, retained_bytes, group_log_bytes, index_bytes, ..most }
    }

    /// For admitted requests, calls, unsent replies, connections, and reads of whole groups.
    pub(crate) fn client_port(self) -> Options {
        let connections = (self.connections / CONNECTION_BYTES) as usize;
        Options {
            credits: Credits { node_bytes: self.requests, ..Credits::default() },
            call_bytes: self.calls,
            unsent_bytes: self.unsent,
            connections,
            pipelines: connections.max(Options::default().pipelines),
            frozen_bytes: self.frozen,
            feed_bytes: (self.feed - self.entries().recent_bytes as u64 / 4 * 5)
                .max(MIN_STREAM_BYTES)
                + self.whole_feed,
            group_reads: (self.group_reads / GROUP_READ_BYTES) as usize,
            ..Options::default()
        }
    }

    /// For snapshots that broke off, and wait to be resumed.
    pub(crate) fn interrupted_snapshots(self) -> usize {
        self.interrupted as usize
    }

    /// For the store's buffers and cache.
    pub(crate) fn store(self) -> u64 {
        self.store
    }
}

/// What the replicas and the map take, whatever the load.
fn fixed_bytes(replicas: u64, groups: u64) -> u64 {
    replicas.saturating_mul(REPLICA_BYTES).saturating_add(groups.min(MAX_SPANS) * SPAN_BYTES)
}

/// Three quarters of the machine's memory or of the control group's limit, whichever is less. The
/// rest is for the kernel, and for the log's pages. The state store's files bypass the page cache.
pub fn default_memory() -> u64 {
    (available(Path::new("/")).unwrap_or(0) / 4 * 3).max(MIN_MEMORY)
}

/// Why a node with so many replicas, of so many groups, cannot run in `memory`, if it cannot.
pub(crate) fn check(memory: u64, replicas: u64, groups: u64) -> Result<(), String> {
    let (given, least) =
        (memory / MIB, fixed_bytes(replicas, groups).div_ceil(MIB) + MIN_SPARE / MIB);
    match available(Path::new("/")) {
        Some(most) if memory > most.max(MAX_UNBACKED_MEMORY) => {
            Err(format!("--memory is {given} MiB, and this machine has only {} MiB", most / MIB))
        }
        _ if given < least => Err(format!(
            "--memory is {given} MiB, and a node with {replicas} replicas and a map of {groups} \
             groups needs {least} MiB"
        )),
        _ => Ok(()),
    }
}

fn available(root: &Path) -> Option<u64> {
    let machine = fs::read_to_string(root.join("proc/meminfo")).ok().and_then(|text| {
        let total = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
        Some(total.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    });
    // Above `memory.high` the kernel does not kill a process, but all but stops it.
    let settings = ["memory.max", "memory.high", "memory.limit_in_bytes"];
    let groups = cgroups::directories(root, "memory");
    let files = groups.iter().flat_map(|group| settings.map(|name| group.join(name)));
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).chain(machine).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn available_with(files: &[(&str, &str)]) -> Option<u64> {
        let root = cgroups::root_with(&[&[("proc/meminfo", "MemTotal:  8 kB\n")], files].concat());
        available(root.path())
    }

    #[test]
    fn the_lowest_limit_counts_in_either_version_of_control_groups() {
        let v1 = ("proc/self/cgroup", "5:cpu:/other\n4:memory:/pod/node\n");
        let v2 = ("proc/self/cgroup", "0::/pod/node\n");
        let unlimited = ("sys/fs/cgroup/pod/node/memory.max", "max\n");
        assert_eq!(available_with(&[v2, unlimited]), Some(8192));
        let above = ("sys/fs/cgroup/pod/memory.max", "4096\n");
        assert_eq!(available_with(&[v2, unlimited, above]), Some(4096));
        let throttled = ("sys/fs/cgroup/pod/node/memory.high", "3072\n");
        assert_eq!(available_with(&[v2, unlimited, above, throttled]), Some(3072));
        let container = ("sys/fs/cgroup/memory/memory.limit_in_bytes", "2048\n");
        assert_eq!(available_with(&[v1, container]), Some(2048));
    }

    #[test]
    fn memory_that_cannot_work_is_refused() {
        assert!(check(MIN_MEMORY, 1_000, 1_000).is_ok());
        assert!(check(16 << 30, 240_000, 4_800_000).is_ok());
        assert!(check(MIN_MEMORY, 240_000, 240_000).is_err());
        assert!(check(1_000 << 40, 1_000, 1_000).is_err());
    }

    #[test]
    fn memory_that_holds_the_replicas_but_not_the_map_is_refused() {
        assert!(check(1024 * MIB, 240_000, 400_000).is_ok());
        assert!(check(1024 * MIB, 240_000, 4_800_000).is_err());
    }

    #[test]
    fn a_full_node_of_a_thousand_runs_in_8_gib_much_as_one_of_sixty_does() {
        assert!(check(8 << 30, 240_000, 80_000_000).is_ok());
        let [small, large] = [4_800_000, 80_000_000].map(|it| Shares::new(8 << 30, 240_000, it));
        assert!(large.store() > small.store() / 100 * 99);
        assert!(large.client_port().connections > 7_000);
    }

    #[test]
    fn a_stream_of_the_whole_feed_has_room_and_the_store_gives_way_to_it() {
        let stream = |groups| Stream::memory_for(&(0..groups)) as u64;
        for (memory, groups) in [(2 << 30, 240_000), (4 << 30, 1_000_000), (8 << 30, 4_800_000)] {
            let port = Shares::new(memory, 240_000, groups).client_port();
            assert!(port.feed_bytes >= stream(groups), "{groups} groups");
        }
        let (shares, disk) =
            (Shares::new(8 << 30, 240_000, 4_800_000), tempfile::tempdir().unwrap());
        let feed = shares.client_port().feed_bytes + shares.entries().recent_bytes as u64;
        let fixed = PROGRAM_BYTES + fixed_bytes(240_000, 4_800_000);
        assert!(fixed + sum_of(shares, disk.path()) + feed < 8 << 30);
    }

    /// As the parts are told it.
    fn sum_of(shares: Shares, disk: &Path) -> u64 {
        let (limits, port) = (shares.entries(), shares.client_port());
        let store = quillmark_store::Options::fitting(1, shares.store(), disk);
        let counted = limits.entry_bytes + limits.index_bytes + shares.interrupted_snapshots();
        (counted + store.cache_bytes + store.buffer_bytes) as u64
            + (port.credits.node_bytes + port.call_bytes + port.unsent_bytes + port.frozen_bytes)
            + port.connections as u64 * CONNECTION_BYTES
            + port.group_reads as u64 * GROUP_READ_BYTES
    }

    #[test]
    fn the_shares_leave_some_memory_over() {
        for memory in [MIN_MEMORY, 1024 * MIB, 8192 * MIB, 24 << 30, 470 << 30, 1 << 40] {
            let Shares { entries, requests, store, .. } = Shares::new(memory, 0, 0);
            assert!(entries + requests + store < memory / 5 * 4, "{} MiB", memory / MIB);
        }
    }

    #[test]
    fn all_shares_at_once_fit_whatever_memory_is_accepted() {
        assert_all_shares_fit_beside(1);
    }

    #[test]
    #[should_panic(expected = "MiB of")]
    fn they_do_so_while_a_whole_map_is_fetched_that_differs_everywhere() {
        assert_all_shares_fit_beside(2);
    }

    fn assert_all_shares_fit_beside(maps: u64) {
        let disk = tempfile::tempdir().unwrap();
        let sizes = (256..2048).chain((1..=256).map(|gib| gib << 10)).map(|mib| mib * MIB);
        let full = [4_800_000, 80_000_000].map(|groups| (240_000, groups));
        for (replicas, groups) in [(1, 1), (20_000, 20_000)].into_iter().chain(full) {
            // In which as many groups have moved as may.
            let map = MAX_SPANS.min(groups) * size_of::<quillmark_placement::Span>() as u64;
            for memory in sizes.clone().filter(|&it| check(it, replicas, groups).is_ok()) {
                let shared = sum_of(Shares::new(memory, replicas, groups), disk.path());
                let used = PROGRAM_BYTES + maps * map + replicas * REPLICA_BYTES + shared;
                assert!(used < memory, "{} MiB of {}", used / MIB, memory / MIB);
            }
        }
    }
}
