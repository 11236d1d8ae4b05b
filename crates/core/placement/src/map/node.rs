//! What the map says about a node and its disks.

use quillmark_model::{DiskId, MapVersion};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Where a node is, and what it is there for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Location {
    /// The `host:port` that serves clients.
    pub client: String,
    /// The `host:port` that serves other nodes.
    pub peer: String,
    /// Nodes in one zone may fail together. A node without one is a zone of its own.
    pub zone: Option<String>,
    /// Whether it may hold only the metadata group. That never changes.
    pub witness: bool,
}

type Encoded = (String, String, Place);

/// Quillmark 0.3 stored only the zone. The first two variants have the bytes of its `Option`.
#[derive(Serialize, Deserialize)]
enum Place {
    NoZone,
    Zone(String),
    /// Since cluster version 11.
    Witness(Option<String>),
}

impl From<Location> for Encoded {
    fn from(Location { client, peer, zone, witness }: Location) -> Encoded {
        let place = match witness {
            true => Place::Witness(zone),
            false => zone.map_or(Place::NoZone, Place::Zone),
        };
        (client, peer, place)
    }
}

impl From<Encoded> for Location {
    fn from((client, peer, place): Encoded) -> Location {
        let (zone, witness) = match place {
            Place::NoZone => (None, false),
            Place::Zone(zone) => (Some(zone), false),
            Place::Witness(zone) => (zone, true),
        };
        Location { client, peer, zone, witness }
    }
}

impl Location {
    /// The zone in its one spelling. Compare and show only this: the field is what the node's file says.
    pub fn zone(&self) -> Option<String> {
        quillmark_config::zone_named(self.zone.as_deref())
    }
}

/// What the operator wants of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// It holds and leads its share.
    Active,
    /// It keeps its replicas, but should lead nothing and is given nothing new.
    Drained,
    /// Its replicas are being moved off it.
    Retiring,
    /// No group lists it any more, and it may never return.
    Retired,
}

/// Whether a disk may take part in the groups that list it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    /// It may.
    Active,
    /// It may, but it has gone missing, and will be fenced once the metadata group has moved off it.
    Suspect,
    /// Since this version every node shuts it out, until it joins again.
    Fenced(MapVersion),
    /// An operator has declared it gone, and it may never return.
    Destroyed,
}

impl DiskState {
    /// Whether nothing may be sent to the disk's replicas, or taken from them.
    pub fn is_shut_out(self) -> bool {
        matches!(self, DiskState::Fenced(_) | DiskState::Destroyed)
    }
}

/// One node in the map. Records are never deleted, so a retired id stays refused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// Where it is.
    pub location: Location,
    /// Whether its addresses have ever changed, so that others' `cluster.toml` may have old ones.
    pub moved: bool,
    /// What the operator wants of it.
    pub standing: NodeState,
    /// Whether it has been away so long that its replicas are being moved elsewhere. Each of them
    /// still counts until its own group has voted it out.
    pub given_up: bool,
    /// Whether it is retired, and has said that all its current disk's replicas have stopped for good.
    pub departed: bool,
    /// Each disk that it has run on, with the version from which that one got the new replicas.
    /// Ascending, and never empty. A disk that went and came back is here twice.
    pub(crate) disks: Vec<(MapVersion, DiskId)>,
    /// Those of the disks that are not [`DiskState::Active`].
    pub(crate) states: BTreeMap<DiskId, DiskState>,
}

impl NodeRecord {
    pub(crate) fn admitted(location: Location, disk: DiskId, version: MapVersion) -> NodeRecord {
        NodeRecord {
            location,
            moved: false,
            standing: NodeState::Active,
            given_up: false,
            departed: false,
            disks: vec![(version, disk)],
            states: BTreeMap::new(),
        }
    }

    /// The current disk, on which new replicas are made.
    pub fn disk(&self) -> DiskId {
        self.disks[self.disks.len() - 1].1
    }

    /// The version that made that disk the current one.
    pub fn since(&self) -> MapVersion {
        self.disks[self.disks.len() - 1].0
    }

    /// The disk that was current at `version`.
    pub fn disk_at(&self, version: MapVersion) -> Option<DiskId> {
        self.disks.iter().rfind(|(since, _)| *since <= version).map(|&(_, disk)| disk)
    }

    /// Every disk that the node has run on, oldest first. One that came back is there twice.
    pub fn disks(&self) -> impl Iterator<Item = DiskId> {
        self.disks.iter().map(|&(_, disk)| disk)
    }

    /// The state of `disk`, if the node has ever run on it.
    pub fn state(&self, disk: DiskId) -> Option<DiskState> {
        let is_known = self.disks().any(|known| known == disk);
        is_known.then(|| self.states.get(&disk).copied().unwrap_or(DiskState::Active))
    }

    /// The disks that are not [`DiskState::Active`].
    pub(crate) fn inactive_disks(&self) -> impl Iterator<Item = (DiskId, DiskState)> {
        self.states.iter().map(|(&disk, &state)| (disk, state))
    }

    /// Whether the current disk has gone missing.
    pub fn is_missing(&self) -> bool {
        self.states.contains_key(&self.disk())
    }

    /// Whether the node is meant to go on holding replicas.
    pub fn stays(&self) -> bool {
        !self.is_outgoing() && !self.given_up
    }

    /// Whether that includes replicas of data groups.
    pub fn stays_for_data(&self) -> bool {
        self.stays() && !self.location.witness
    }

    /// Whether an operator has had it retired, be that done or not.
    pub(crate) fn is_outgoing(&self) -> bool {
        matches!(self.standing, NodeState::Retiring | NodeState::Retired)
    }

    /// Whether the cluster has stopped waiting for the node.
    pub fn is_gone(&self) -> bool {
        self.given_up || self.standing == NodeState::Retired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_data_node_is_stored_as_it_was_before_there_were_witnesses() {
        for zone in [None, Some("east".to_owned())] {
            let old = postcard::to_stdvec(&("a:1", "a:2", &zone)).unwrap();
            let mut location =
                Location { client: "a:1".into(), peer: "a:2".into(), zone, witness: false };
            assert_eq!(postcard::to_stdvec(&location).unwrap(), old);
            assert_eq!(postcard::from_bytes(&old).as_ref(), Ok(&location));
            location.witness = true;
            assert_eq!(
                postcard::from_bytes(&postcard::to_stdvec(&location).unwrap()),
                Ok(location)
            );
        }
    }
}
