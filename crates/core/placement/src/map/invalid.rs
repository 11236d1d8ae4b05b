//! Why something that arrived is not taken.

use quillmark_model::{GroupId, MapVersion, NodeId};

/// Why a map, a delta or a bootstrap was rejected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Invalid {
    #[error("delta {delta} does not follow version {map}")]
    OutOfOrder { map: MapVersion, delta: MapVersion },
    #[error("the version is out of range")]
    Version,
    #[error("the cluster's version does not rise")]
    ClusterVersion,
    #[error("the edit comes to another sum here than where it was planned")]
    Sum,
    #[error("the groups are out of range")]
    Groups,
    #[error("the record of node {0} is malformed, repeated, or goes back in time")]
    Node(NodeId),
    #[error(
        "a bootstrap needs three replicas or five, as many data nodes, and enough peers for each"
    )]
    Bootstrap,
    #[error("a piece of the map is missing")]
    Incomplete,
    #[error("an assignment is malformed")]
    Assignment,
    #[error("the change to group {0} drops a replica early, revives one, or is not marked")]
    Change(GroupId),
}

pub(crate) fn require(condition: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(otherwise) }
}
