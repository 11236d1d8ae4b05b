//! What can be wrong with a `cluster.toml`.

use crate::{MIN_NODES, NODE_ID_LIMIT};
use std::path::PathBuf;

/// Why a file could not be loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: std::io::Error },
    #[error("{}: {cause}", path.display())]
    Invalid { path: PathBuf, cause: Invalid },
}

/// Why no cluster could run from a file's contents.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Invalid {
    #[error("{0}")]
    Syntax(String),
    #[error("`groups` must be at least 1")]
    NoGroups,
    #[error("a cluster needs at least {MIN_NODES} nodes, not {0}")]
    TooFewNodes(usize),
    #[error("`replicas` must be 3 or 5, not {0}")]
    Replicas(usize),
    #[error(
        "{replicas} replicas need at least {replicas} nodes that are not witnesses, not {nodes}"
    )]
    TooFewDataNodes { replicas: usize, nodes: usize },
    #[error("node id {0} is out of range: ids start at 1 and stay below {NODE_ID_LIMIT}")]
    IdOutOfRange(u32),
    #[error("node id {0} is listed twice")]
    DuplicateId(u32),
    #[error("node {node}: `{address}` is not of the form host:port")]
    Address { node: u32, address: String },
    #[error("the address {0} is listed twice")]
    DuplicateAddress(String),
}
