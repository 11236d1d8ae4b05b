//! The shape of a local cluster.

use crate::PowerSwitch;
use quillmark_proto::Credentials;
use std::{collections::BTreeMap, ffi::OsString, path::PathBuf};

/// What to start, and where.
#[derive(Debug, Clone)]
pub struct Options {
    /// The `quillmark` binary.
    pub binary: PathBuf,
    /// Receives `cluster.toml`, and for each node a `node-ID` directory and a `node-ID.log`.
    pub directory: PathBuf,
    /// How many data nodes the cluster begins with. Their ids count from 1.
    pub nodes: u32,
    /// How many witnesses it begins with besides. Their ids follow.
    pub witnesses: u32,
    /// How many groups the cluster has.
    pub groups: u64,
    /// How many replicas each has.
    pub replicas: usize,
    /// How many zones the nodes are dealt out to, in order of id.
    pub zones: Option<u32>,
    /// Node 1's client port; the others follow it. `None` picks free ports.
    pub base_port: Option<u16>,
    /// Appended to every node's command line.
    pub node_arguments: Vec<String>,
    /// Added to every node's environment.
    pub node_environment: Vec<(OsString, OsString)>,
    /// For a node, a command such as `taskset` that is given the node's own, and must `exec` it.
    pub node_wrappers: BTreeMap<u32, Vec<OsString>>,
    /// Whether nodes reach each other through a [`Network`](crate::Network) that can be cut.
    pub proxied: bool,
    /// Whether that goes for forwarded requests too. Nodes then name the proxies in their maps,
    /// so a client that routes by the map is cut off along with the node that it asked.
    pub forwarding_proxied: bool,
    /// How to ask nodes for their status, if `node_arguments` turns TLS on.
    pub tls: Option<Credentials>,
    /// Gives each node a file system of its own, in `node-ID.ext4`, so that its power can be cut.
    pub power: Option<PowerSwitch>,
}

impl Options {
    /// Where the node keeps its data.
    pub fn data_directory(&self, id: u32) -> PathBuf {
        self.directory.join(format!("node-{id}"))
    }

    /// A plain cluster on free ports.
    pub fn new(
        binary: impl Into<PathBuf>,
        directory: impl Into<PathBuf>,
        nodes: u32,
        groups: u64,
    ) -> Options {
        Options {
            binary: binary.into(),
            directory: directory.into(),
            nodes,
            witnesses: 0,
            groups,
            replicas: quillmark_config::DEFAULT_REPLICAS,
            zones: None,
            base_port: None,
            node_arguments: Vec::new(),
            node_environment: Vec::new(),
            node_wrappers: BTreeMap::new(),
            // Gains links that can be cut without root. Off because every packet then takes a
            // further hop, whose cost was not measured. Turn it on to test partitions:
            // journal/checks/checking-histories.md.
            proxied: false,
            forwarding_proxied: true,
            // Gains the status of nodes that use TLS; there is nothing to measure. Off because they
            // are plain by default. Turn it on when `node_arguments` has `--tls`. No journal entry
            // covers it.
            tls: None,
            // Gains the loss of whatever was not synced, which a kill does not bring. Off because
            // it needs root and loop devices. Its cost was not measured. Turn it on to test
            // durability: journal/checks/power-loss.md.
            power: None,
        }
    }
}
