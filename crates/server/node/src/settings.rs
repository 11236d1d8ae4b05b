//! What an operator chooses.

use crate::memory::Shares;
use quillmark_config::ClusterFile;
use quillmark_model::{NodeId, Versions};
use quillmark_replica::Limits;
use std::{path::PathBuf, time::Duration};

/// How to run a node.
#[derive(Debug, Clone)]
pub struct Settings {
    /// The cluster that it bootstraps or joins.
    pub cluster: ClusterFile,
    /// Which of that cluster's nodes it is.
    pub id: NodeId,
    /// Where its client port listens, if not on the address that the cluster has for it.
    pub listen_client: Option<String>,
    /// The same for its peer port.
    pub listen_peer: Option<String>,
    /// Where it answers probes that have no certificate.
    pub listen_probes: Option<String>,
    /// Everything it stores is under here.
    pub data: PathBuf,
    /// Threads that run consensus.
    pub workers: usize,
    /// How many of its lanes are open under any load.
    pub min_lanes: usize,
    /// The memory that the process may use.
    pub memory: crate::MemoryLimit,
    /// The most that it keeps on disk for members that lag. By default it follows the size of the disk.
    pub spool_bytes: Option<u64>,
    /// What the hot groups that it leads may write and read, together. By default it follows what the machine can bear.
    pub hot_bytes_per_second: Option<u64>,
    /// Whether it is left out when hot groups are spread.
    pub keeps_hot_groups: bool,
    /// How long a node may be down before its replicas are rebuilt elsewhere.
    pub repair_after: Duration,
    /// How often the scrubber verifies each copy, or zero for never.
    pub scrub_every: Duration,
    /// The directory of certificates, for mutual TLS on both ports.
    pub tls: Option<PathBuf>,
    /// Whether plain connections are allowed off loopback.
    pub insecure: bool,
    /// Whether a write without a request id is taken from a connection that is not marked as direct.
    pub allows_writes_without_id: bool,
    /// Added to every sync of the log.
    pub sync_delay: Duration,
    /// Added to the deletion of each removed replica.
    pub delete_delay: Duration,
    /// The size of the state store's files. By default it follows the size of the disk.
    pub state_file_bytes: Option<u64>,
    /// The cluster versions that it says it can run.
    pub versions: Versions,
    /// Injected: a group without sums is adopted only for the sake of a snapshot.
    pub adopts_late: bool,
    /// Whether admins may inject faults at run time.
    pub allow_fault_injection: bool,
}

impl Settings {
    /// An even part of the cluster's replicas, or a witness's one.
    pub(crate) fn replicas(&self) -> u64 {
        match self.cluster.node(self.id).is_some_and(|it| it.witness) {
            true => 1,
            false => {
                self.cluster.groups * self.cluster.replicas as u64
                    / self.cluster.data_nodes().count() as u64
            }
        }
    }

    /// What the background throttle's shares are of.
    pub(crate) fn usual_hot_bytes_per_second(&self) -> u64 {
        self.hot_bytes_per_second.unwrap_or(Limits::default().hot_bytes_per_second)
    }

    /// How its memory is divided, if it holds that many.
    pub(crate) fn shares(&self) -> Shares {
        Shares::new(self.memory.bytes(), self.replicas(), self.cluster.groups)
    }
}
