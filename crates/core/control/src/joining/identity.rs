//! Checks which node and cluster a disk belongs to, and whether it may still be used.

use crate::{
    Settings, StartError, StopReason,
    codec::{self, Recovered},
    joining::incarnations::Incarnations,
    outbox::{Actions, Storing},
    rejoin::SHUTDOWN_FENCE_KEY,
};
use quillmark_model::Disk;
use quillmark_placement::{DiskState, Map, NodeState};

const IDENTITY_KEY: &str = "identity";

/// The identity that an earlier incarnation gave this disk, if there was one.
pub(crate) fn recover(
    settings: &Settings,
    recovered: &Recovered,
) -> Result<Option<Disk>, StartError> {
    match codec::recover::<Disk>(recovered, IDENTITY_KEY)? {
        Some(disk) if disk.node != settings.node => Err(StartError::OtherNode(disk.node)),
        found => Ok(found),
    }
}

/// Stores the identity, and with it this incarnation. A shutdown fence is of no use to any later
/// one.
pub(crate) fn store(disk: Disk, incarnations: &Incarnations, outbox: &mut Actions) {
    let identity = (IDENTITY_KEY.into(), Some(codec::encode(&disk)));
    let values = [vec![identity], incarnations.values(), vec![(SHUTDOWN_FENCE_KEY.into(), None)]];
    outbox.store(Storing::Identity, values.concat());
}

/// Whether `disk` may be part of the cluster that `map` describes.
pub(crate) fn check(settings: &Settings, disk: Disk, map: &Map) -> Result<(), StopReason> {
    if map.groups() != settings.file.groups {
        return Err(StopReason::GroupCount { file: settings.file.groups, cluster: map.groups() });
    }
    if map.replicas() != settings.file.replicas {
        let (file, cluster) = (settings.file.replicas, map.replicas());
        return Err(StopReason::ReplicaCount { file, cluster });
    }
    if !settings.versions.contains(map.cluster_version()) {
        return Err(StopReason::Version {
            cluster: map.cluster_version(),
            node: settings.versions,
        });
    }
    let is_witness = settings.file.node(disk.node).is_some_and(|it| it.witness);
    match map.node(disk.node) {
        // A retired disk first has to give its word.
        Some(own)
            if own.standing == NodeState::Retired && (own.departed || own.disk() != disk.id) =>
        {
            Err(StopReason::Retired)
        }
        _ if map.state_of(disk) == Some(DiskState::Destroyed) => Err(StopReason::Destroyed),
        Some(own) if own.location.witness != is_witness => {
            Err(StopReason::Role { witness: own.location.witness })
        }
        _ => Ok(()),
    }
}
