//! What a run is pointed at.

use crate::Share;
use std::{num::NonZero, path::PathBuf};

/// What a run drives.
#[derive(Debug, Clone)]
pub enum Against {
    /// A cluster that the run starts, from this `quillmark` binary.
    LocalCluster(PathBuf),
    /// A cluster that is already running, given by some of its client addresses.
    RunningCluster(Vec<String>),
    /// Three members of the `etcd` on the `PATH`, which the run starts.
    Etcd(EtcdLimits),
}

/// What the client allows itself, since etcd has no admission control.
#[derive(Debug, Clone, Copy)]
pub struct EtcdLimits {
    /// The most requests that all hot loads together have open.
    pub hot_requests: NonZero<usize>,
    /// The most transactions in flight on each connection.
    pub transactions: NonZero<usize>,
}

/// Where and how to run a scenario.
#[derive(Debug, Clone)]
pub struct Setup {
    /// What to drive.
    pub against: Against,
    /// A cluster that the run starts gets a new directory inside this one.
    pub data: PathBuf,
    /// If there are any, its nodes are dealt out to these, and keep their data there instead.
    pub node_disks: Vec<PathBuf>,
    /// Leaves that directory, with the nodes' logs, in place afterwards.
    pub keep_data: bool,
    /// How to connect.
    pub client: quillmark_client::Options,
    /// This machine's part of the load.
    pub share: Share,
    /// When the warm-up begins, in Unix seconds. By default, right after the preload.
    pub start_at: Option<u64>,
}
