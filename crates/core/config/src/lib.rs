//! `cluster.toml`: how many groups a cluster has, and where its nodes listen. Also how addresses and
//! lengths of time are written, there and elsewhere.

mod address;
pub mod duration;
mod error;
mod limits;
mod zones;

pub use address::{NotAnAddress, is_loopback, parse_address};
pub use error::{Error, Invalid};
pub use limits::{DEFAULT_REPLICAS, MAX_REPLICAS, MIN_NODES, NODE_ID_LIMIT};
pub use zones::{zone_named, zone_warnings};

use serde::{Deserialize, Serialize};
use std::{collections::HashSet, path::Path};

/// The contents of a `cluster.toml`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// How many groups the accounts are spread over. It is fixed at bootstrap.
    pub groups: u64,
    /// How many replicas each group has: 3 or 5. It is fixed at bootstrap.
    #[serde(default = "default_replicas", skip_serializing_if = "is_default_replicas")]
    pub replicas: usize,
    /// The nodes, in the file's order.
    pub nodes: Vec<NodeEntry>,
}

fn default_replicas() -> usize {
    DEFAULT_REPLICAS
}

fn is_default_replicas(replicas: &usize) -> bool {
    *replicas == DEFAULT_REPLICAS
}

/// One `[[nodes]]` table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    /// From 1, and below [`NODE_ID_LIMIT`].
    pub id: u32,
    /// The `host:port` that serves clients.
    pub client: String,
    /// The `host:port` that serves other nodes.
    pub peer: String,
    /// Nodes in one zone may fail together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Whether it holds no accounts, and only helps to keep the map. That is fixed once it has joined.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub witness: bool,
}

impl ClusterFile {
    /// Reads and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<ClusterFile, Error> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path)
            .map_err(|cause| Error::Unreadable { path: path.into(), cause })?;
        ClusterFile::parse(&text).map_err(|cause| Error::Invalid { path: path.into(), cause })
    }

    /// Parses and validates the text of a file.
    pub fn parse(text: &str) -> Result<ClusterFile, Invalid> {
        let file: ClusterFile =
            toml::from_str(text).map_err(|error| Invalid::Syntax(error.to_string()))?;
        file.validate()?;
        Ok(file)
    }

    /// The text that [`ClusterFile::parse`] reads back.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("numbers and strings always serialize")
    }

    /// The entry of node `id`, if the file lists it.
    pub fn node(&self, id: u32) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// The nodes that hold accounts.
    pub fn data_nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(|node| !node.witness)
    }

    /// The ids of the others, ascending.
    pub fn witnesses(&self) -> Vec<u32> {
        let mut ids = Vec::from_iter(self.nodes.iter().filter(|it| it.witness).map(|it| it.id));
        ids.sort_unstable();
        ids
    }

    /// What suggests that a zone is missing or misspelt. A witness is meant to be alone in its zone.
    pub fn zone_warnings(&self) -> Vec<String> {
        zone_warnings(self.data_nodes().map(|node| (node.id, node.zone.as_deref())))
    }

    /// Checks that a cluster could run from this file.
    pub fn validate(&self) -> Result<(), Invalid> {
        if self.groups == 0 {
            return Err(Invalid::NoGroups);
        }
        if self.nodes.len() < MIN_NODES {
            return Err(Invalid::TooFewNodes(self.nodes.len()));
        }
        if ![DEFAULT_REPLICAS, MAX_REPLICAS].contains(&self.replicas) {
            return Err(Invalid::Replicas(self.replicas));
        }
        let (replicas, nodes) = (self.replicas, self.data_nodes().count());
        if nodes < replicas {
            return Err(Invalid::TooFewDataNodes { replicas, nodes });
        }
        let (mut ids, mut addresses) = (HashSet::new(), HashSet::new());
        for node in &self.nodes {
            if !(1..NODE_ID_LIMIT).contains(&node.id) {
                return Err(Invalid::IdOutOfRange(node.id));
            }
            if !ids.insert(node.id) {
                return Err(Invalid::DuplicateId(node.id));
            }
            for address in [&node.client, &node.peer] {
                let Some((host, port)) = address::split(address) else {
                    return Err(Invalid::Address { node: node.id, address: address.clone() });
                };
                if !addresses.insert((host.to_ascii_lowercase(), port)) {
                    return Err(Invalid::DuplicateAddress(address.clone()));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = r#"
        groups = 9
        nodes = [
            { id = 1, client = "127.0.0.1:7101", peer = "127.0.0.1:7201", zone = "east" },
            { id = 2, client = "[::1]:7102", peer = "[::1]:7202" },
            { id = 3, client = "store-3:7101", peer = "store-3:7201" },
        ]"#;

    fn error_with(from: &str, to: &str) -> Invalid {
        ClusterFile::parse(&GOOD.replace(from, to)).unwrap_err()
    }

    #[test]
    fn a_file_survives_a_round_trip() {
        let file = ClusterFile::parse(GOOD).unwrap();
        assert_eq!(file.node(1).unwrap().zone.as_deref(), Some("east"));
        assert_eq!(ClusterFile::parse(&file.to_toml()).unwrap(), file);
    }

    #[test]
    fn a_witness_comes_on_top_of_the_nodes_that_hold_accounts() {
        assert_eq!(
            error_with("id = 3", "witness = true, id = 3"),
            Invalid::TooFewDataNodes { replicas: 3, nodes: 2 }
        );
        assert!(error_with("id = 3", "witness = 1, id = 3").to_string().contains("a boolean"));
        let witness = r#"nodes = [{ id = 4, client = "w:1", peer = "w:2", witness = true },"#;
        let file = ClusterFile::parse(&GOOD.replace("nodes = [", witness)).unwrap();
        assert_eq!(file.witnesses(), [4]);
        assert_eq!(ClusterFile::parse(&file.to_toml()).unwrap(), file);
    }

    #[test]
    fn each_mistake_is_named() {
        assert_eq!(error_with("groups = 9", "groups = 0"), Invalid::NoGroups);
        assert_eq!(error_with("{ id = 3", "# { id = 3"), Invalid::TooFewNodes(2));
        for (count, error) in [
            (5, Invalid::TooFewDataNodes { replicas: 5, nodes: 3 }),
            (4, Invalid::Replicas(4)),
            (1, Invalid::Replicas(1)),
        ] {
            assert_eq!(error_with("groups = 9", &format!("groups = 9\nreplicas = {count}")), error);
        }
        assert_eq!(error_with("id = 3", "id = 0"), Invalid::IdOutOfRange(0));
        assert_eq!(error_with("id = 3", "id = 1048576"), Invalid::IdOutOfRange(1 << 20));
        assert_eq!(error_with("id = 3", "id = 2"), Invalid::DuplicateId(2));
        assert_eq!(error_with("7202", "7102"), Invalid::DuplicateAddress("[::1]:7102".into()));
        assert!(matches!(error_with("3:7201", "3"), Invalid::Address { node: 3, .. }));
        assert!(error_with("zone", "zoen").to_string().contains("unknown field `zoen`"));
    }
}
