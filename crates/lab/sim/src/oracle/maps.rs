//! That there is one history of the map, and that removals are final.

use quillmark_control::View;
use quillmark_model::{Disk, DiskId, GroupId, METADATA_GROUP, MapVersion, NodeId, ReplicaId};
use quillmark_placement::{Map, Removal};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub(crate) struct Maps {
    versions: BTreeMap<MapVersion, Arc<Map>>,
    /// The newest map that each disk has ever said it enforces.
    enforced: BTreeMap<Disk, MapVersion>,
    /// Every replica that any map has listed.
    listed: BTreeSet<(GroupId, ReplicaId)>,
    /// Those whose removal an operator could have seen acknowledged.
    removed: BTreeSet<(GroupId, ReplicaId)>,
    /// The nodes whose process has had a twin, with the map that the running one last said it enforces.
    pub(super) twinned: BTreeMap<NodeId, MapVersion>,
}

impl Maps {
    pub(crate) fn latest(&self) -> Option<&Arc<Map>> {
        self.versions.values().next_back()
    }

    /// Whether another node has published this very map.
    pub(crate) fn has(&self, map: &Arc<Map>) -> bool {
        self.versions.get(&map.version()) == Some(map)
    }

    /// Whether more than one node has had a map on its disk.
    pub(crate) fn has_spread(&self) -> bool {
        let node = |(disk, _): (&Disk, _)| disk.node;
        self.enforced.first_key_value().map(node) != self.enforced.last_key_value().map(node)
    }

    /// Whether the cluster has ever given up on a node.
    pub(crate) fn has_given_up(&self) -> bool {
        self.versions.values().flat_map(|map| map.nodes().values()).any(|node| node.given_up)
    }

    pub(crate) fn removed(&self) -> impl Iterator<Item = (GroupId, ReplicaId)> {
        self.removed.iter().copied()
    }

    pub(crate) fn groups_ever_on(&self, disk: Disk) -> impl Iterator<Item = GroupId> {
        let is_on_it = move |id| self.latest().and_then(|map| map.disk_of(id)) == Some(disk);
        self.listed.iter().filter(move |&&(_, id)| is_on_it(id)).map(|&(group, _)| group)
    }

    /// Returns whether its map is news.
    pub(crate) fn published(&mut self, view: &View) -> bool {
        let map = view.map();
        let earlier = self.versions.insert(map.version(), map.clone());
        assert!(earlier.as_ref().is_none_or(|it| it == map), "two maps are {}", map.version());
        if earlier.is_none() {
            for (&node, _) in map.nodes().iter().filter(|(_, it)| it.location.witness) {
                assert!(map.spans_of(node).next().is_none(), "witness {node} is given data");
            }
            for group in (0..map.groups()).chain([METADATA_GROUP]) {
                self.listed.extend(replicas(map, group).map(|replica| (group, replica)));
            }
        }
        self.twinned.entry(view.disk().node).and_modify(|own| *own = view.enforced_map_version());
        let enforced = self.enforced.entry(view.disk()).or_default();
        if view.enforced_map_version() > *enforced {
            *enforced = view.enforced_map_version();
            let map = &self.versions[enforced];
            let is_gone = |&&(group, replica): &&(GroupId, ReplicaId)| {
                map.disk_of(replica) == Some(view.disk())
                    && replica.version() <= map.version()
                    && !replicas(map, group).any(|listed| listed == replica)
            };
            self.removed.extend(self.listed.iter().filter(is_gone));
        }
        earlier.is_none()
    }

    /// A caller of `Move` has been told of `removal`.
    pub(crate) fn acknowledged(&mut self, removal: Removal) {
        let Removal { group, replica } = removal;
        let mut earlier = self.listed.range((group, ReplicaId(0))..=(group, replica));
        let meant = earlier.rfind(|(_, listed)| listed.node() == replica.node());
        self.removed.extend(meant);
    }

    /// The disk that the replica was made on.
    pub(crate) fn disk_of(&self, Removal { replica, .. }: Removal) -> Option<DiskId> {
        Some(self.latest()?.disk_of(replica)?.id)
    }

    /// Whether a twin runs that has not itself enforced this removal. The other's word does not bind it.
    pub(crate) fn is_excused(&self, group: GroupId, replica: ReplicaId) -> bool {
        let is_gone = |map: &Arc<Map>| {
            replica.version() <= map.version() && !replicas(map, group).any(|it| it == replica)
        };
        let enforced = self.twinned.get(&replica.node());
        enforced.is_some_and(|version| !self.versions.get(version).is_some_and(is_gone))
    }

    fn is_removed(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.removed.contains(&(group, replica)) && !self.is_excused(group, replica)
    }

    pub(crate) fn check_not_removed(&self, group: GroupId, replica: ReplicaId) {
        assert!(
            !self.is_removed(group, replica),
            "{replica:?} spoke in group {group} after its removal was acknowledged"
        );
    }

    /// Whether every replica of `group` that `node` has had was removed, on the word of any process.
    pub(crate) fn are_all_removed(&self, group: GroupId, node: NodeId) -> bool {
        let mut listed = self.listed.range((group, ReplicaId(0))..=(group, ReplicaId(u64::MAX)));
        listed.all(|it| it.1.node() != node || self.removed.contains(it))
    }

    pub(crate) fn check_may_serve(&self, group: GroupId, node: NodeId) {
        let mut listed = self.listed.range((group, ReplicaId(0))..=(group, ReplicaId(u64::MAX)));
        assert!(
            listed.any(|&(_, id)| id.node() == node && !self.is_removed(group, id)),
            "node {node} served group {group} after its removal was acknowledged"
        );
    }
}

fn replicas(map: &Map, group: GroupId) -> impl Iterator<Item = ReplicaId> {
    map.assignment(group).into_iter().flat_map(|assignment| assignment.replicas())
}
