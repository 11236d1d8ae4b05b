//! Why a node cannot start or go on, and why a command fails.

use quillmark_model::{ClusterVersion, NodeId, Versions};
use quillmark_placement::Refused;

/// Why a command was not, or may not have been, carried out.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CommandError {
    #[error(transparent)]
    Refused(#[from] Refused),
    #[error("this node is not part of a cluster at the moment")]
    NotJoined,
    #[error("this node is already forwarding too many commands")]
    Busy,
    #[error("the metadata group did not answer in time; the command may yet take effect")]
    TimedOut,
}

/// Why a node cannot go on.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum StopReason {
    #[error("this node was retired; to use the machine again, give it a new id and an empty disk")]
    Retired,
    #[error(
        "this disk was declared destroyed, and may never return; to use the node again, start it \
         on an empty directory"
    )]
    Destroyed,
    #[error(
        "the cluster was recovered from a map that does not know this disk; its data has been left \
         alone; if `quillmark cluster recover` was given to an old copy of a disk by mistake, stop \
         that node and start this one again, and otherwise start this one on an empty directory"
    )]
    Forsaken,
    #[error(
        "the data directory belongs to another cluster than most nodes in cluster.toml do; \
         check --data and --cluster"
    )]
    OtherCluster,
    #[error(
        "another process has been started as this node, and has taken its place; if a clone of \
         this machine or disk is running, stop one of the two for good; if none is, a clock was \
         wrong, and it is enough to start this node again"
    )]
    Superseded,
    #[error("cluster.toml says {file} groups, but the cluster has {cluster}; correct the file")]
    GroupCount { file: u64, cluster: u64 },
    #[error(
        "cluster.toml asks for {file} replicas, but the cluster was founded with {cluster}, which \
         cannot change; write `replicas = {cluster}`, or restore a backup into a new cluster"
    )]
    ReplicaCount { file: usize, cluster: usize },
    #[error(
        "this node joined the cluster with `witness = {witness}`, which cannot change; correct \
         cluster.toml, or retire this node and add one with a new id"
    )]
    Role { witness: bool },
    #[error(
        "the cluster is at version {cluster}, and this build runs only {node}; its data has been \
         left alone; start this node with the same build as the others"
    )]
    Version { cluster: ClusterVersion, node: Versions },
    #[error("the cluster cannot be bootstrapped from this cluster.toml: {0}")]
    CannotBootstrap(quillmark_placement::Invalid),
}

/// Why a node cannot start. Nothing has been written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum StartError {
    #[error("cluster.toml has no node {0}")]
    NotListed(NodeId),
    #[error("the data directory belongs to node {0}; check --data and --id")]
    OtherNode(NodeId),
    #[error("the stored value `{0}` is damaged, or was written by another version of Quillmark")]
    Unreadable(String),
    #[error(transparent)]
    Barred(#[from] StopReason),
}
