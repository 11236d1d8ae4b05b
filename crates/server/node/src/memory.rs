//! How the memory that a node may use is found, and divided among its parts.

use quillmark_gateway::{Credits, Options};
use quillmark_replica::Limits;
use std::{fs, path::Path};

const MIB: u64 = 1 << 20;
/// Less than this would not hold the threads, the buffers of the network and the least caches.
pub const MIN_MEMORY: u64 = 256 * MIB;
/// A parked replica, with its mailboxes and its place in the tables that find it.
const REPLICA_BYTES: u64 = 2 << 10;
/// A client's connection without its calls, and a read of whole groups without its frozen copy.
const CONNECTION_BYTES: u64 = 64 << 10;
const GROUP_READ_BYTES: u64 = 512 << 10;
/// Up to this a node may be given more than its machine has, as when settings are shared.
const MAX_UNBACKED_MEMORY: u64 = 256 << 30;
/// Every node holds the whole map, in which moves can make each group a span of its own.
const SPAN_BYTES: u64 = 128;

/// The most that each part of a node may hold. What they leave is for the program itself, and for
/// the allocator's slack.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Shares {
    /// What is left once the replicas and the map are paid for.
    spare: u64,
}

impl Shares {
    pub(crate) fn new(memory: u64, replicas: u64) -> Shares {
        Shares { spare: memory.saturating_sub(replicas * REPLICA_BYTES).max(MIN_MEMORY / 2) }
    }

    pub(crate) fn beside_map(self, groups: u64) -> Shares {
        Shares::new(self.spare.saturating_sub(groups.saturating_mul(SPAN_BYTES)), 0)
    }

    /// For log entries, and for the indexes of outcomes.
    pub(crate) fn entries(self) -> Limits {
        let most = Limits::default();
        let entry_bytes = most.entry_bytes.min((self.spare / 8) as usize);
        let retained_bytes = entry_bytes / 4 * 3;
        let group_log_bytes = most.group_log_bytes.min(retained_bytes / 2);
        let index_bytes = (self.spare / 8).min(64 * MIB + self.spare / 16) as usize;
        Limits { entry_bytes, retained_bytes, group_log_bytes, index_bytes, ..most }
    }

    /// For calls, unsent replies, connections, and reads of whole groups: a like part for each.
    pub(crate) fn client_port(self) -> Options {
        let most = Options::default();
        let part = (32 * MIB + self.spare / 32).min(self.spare / 8).max(32 * MIB);
        Options {
            credits: self.requests(),
            call_bytes: most.call_bytes.min(part),
            unsent_bytes: most.unsent_bytes.min(part),
            connections: most.connections.min((part / CONNECTION_BYTES) as usize),
            frozen_bytes: most.frozen_bytes.min(part / 2),
            group_reads: most.group_reads.min((part / 2 / GROUP_READ_BYTES) as usize),
            ..most
        }
    }

    /// For requests that have been admitted.
    fn requests(self) -> Credits {
        let most = Credits::default();
        Credits { node_bytes: most.node_bytes.min(self.spare / 32), ..most }
    }

    /// For snapshots that broke off, and wait to be resumed.
    pub(crate) fn interrupted_snapshots(self) -> usize {
        (self.spare / 32) as usize
    }

    /// For the store's buffers and cache. A small node needs a larger part for everything else.
    pub(crate) fn store(self) -> u64 {
        (self.spare.saturating_sub(400 * MIB) / 4 * 3).max(self.spare / 4)
    }
}

/// Three quarters of the machine's memory or of the control group's limit, whichever is less. The
/// rest is for the kernel, and for the log's pages. The state store's files bypass the page cache.
pub fn default_memory() -> u64 {
    (available(Path::new("/")).unwrap_or(0) / 4 * 3).max(MIN_MEMORY)
}

/// Why a node with so many replicas cannot run in `memory`, if it cannot.
pub(crate) fn check(memory: u64, replicas: u64) -> Result<(), String> {
    let (given, least) = (memory / MIB, (replicas * REPLICA_BYTES).div_ceil(MIB));
    match available(Path::new("/")) {
        Some(most) if memory > most.max(MAX_UNBACKED_MEMORY) => {
            Err(format!("--memory is {given} MiB, and this machine has only {} MiB", most / MIB))
        }
        _ if given < least => {
            Err(format!("--memory is {given} MiB, and {replicas} replicas alone need {least} MiB"))
        }
        _ => Ok(()),
    }
}

fn available(root: &Path) -> Option<u64> {
    let machine = fs::read_to_string(root.join("proc/meminfo")).ok().and_then(|text| {
        let total = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
        Some(total.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    });
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    memberships.lines().filter_map(|line| group_limit(root, line)).chain(machine).min()
}

/// The lowest limit on a control group or any above it. In a container only the top one is there.
fn group_limit(root: &Path, membership: &str) -> Option<u64> {
    let (controllers, group) = membership.split_once(':')?.1.split_once(':')?;
    let (mount, setting) = match controllers {
        "" => ("sys/fs/cgroup", "memory.max"),
        _ if controllers.split(',').any(|name| name == "memory") => {
            ("sys/fs/cgroup/memory", "memory.limit_in_bytes")
        }
        _ => return None,
    };
    let limit = |group: &Path| {
        fs::read_to_string(root.join(mount).join(group).join(setting)).ok()?.trim().parse().ok()
    };
    Path::new(group.trim_start_matches('/')).ancestors().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn available_with(files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [("proc/meminfo", "MemTotal:  8 kB\n")].iter().chain(files) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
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
        let container = ("sys/fs/cgroup/memory/memory.limit_in_bytes", "2048\n");
        assert_eq!(available_with(&[v1, container]), Some(2048));
    }

    #[test]
    fn memory_that_cannot_work_is_refused() {
        assert!(check(MIN_MEMORY, 1_000).is_ok() && check(16 << 30, 240_000).is_ok());
        assert!(check(MIN_MEMORY, 240_000).is_err() && check(1_000 << 40, 1_000).is_err());
    }

    #[test]
    fn the_shares_leave_room_for_a_map_in_which_every_group_has_moved() {
        let (memory, groups, replicas) = (2048 * MIB, 4_800_000, 240_000);
        let shares = Shares::new(memory, replicas).beside_map(groups);
        let Limits { entry_bytes, index_bytes, .. } = shares.entries();
        let shared = (entry_bytes + index_bytes) as u64 + shares.requests().node_bytes;
        let map = groups * size_of::<quillmark_placement::Span>() as u64;
        assert!(map + replicas * REPLICA_BYTES + shared + shares.store() < memory);
    }

    #[test]
    fn the_shares_leave_some_memory_over() {
        for memory in [MIN_MEMORY, 1024 * MIB, 8192 * MIB, 1 << 40] {
            let shares = Shares::new(memory, 0);
            let entries = shares.entries().entry_bytes as u64;
            assert!(entries + shares.requests().node_bytes + shares.store() < memory / 5 * 4);
        }
    }
}
