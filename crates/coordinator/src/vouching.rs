//! When a replica on a restarted disk is known to keep the promises of its earlier boots.
//!
//! Whatever it promised, it promised to another member of its group. So every other member must have
//! shown its witness, and set a floor for what no witness saw. A majority would not do: the one that
//! is missing may be the only one that knows.

use crate::floors::Floors;
use quillmark_model::{Assignment, Floor, GroupId, MapVersion, NodeId, ReplicaId};
use quillmark_placement::Map;

/// What is known about this disk's past.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub(crate) struct Vouching {
    /// The disk has no past, or an operator answers for it. Whatever floors there are still hold.
    pub(crate) trusted: bool,
    /// Those who have set their floors and vouched, with a map no newer than the one here. Ascending.
    /// An older map here might not list every member that the replica has had dealings with.
    pub(crate) vouchers: Vec<NodeId>,
    pub(crate) floors: Floors,
    /// A version that was current at some time in this boot.
    pub(crate) confirmed: Option<MapVersion>,
}

impl Vouching {
    /// The nodes whose word the replica `own` still lacks.
    pub(crate) fn awaited<'a>(
        &'a self,
        map: &'a Map,
        assignment: &'a Assignment,
        own: ReplicaId,
    ) -> impl Iterator<Item = NodeId> + 'a {
        self.may_know_more(map, assignment, own).filter(|&node| !self.has_word_of(node))
    }

    /// Whether nothing more is needed from `node`.
    pub(crate) fn has_word_of(&self, node: NodeId) -> bool {
        self.trusted || self.vouchers.binary_search(&node).is_ok()
    }

    /// The floors that have been set for the replica `own` of `group`, and by whom.
    pub(crate) fn floors<'a>(
        &'a self,
        map: &'a Map,
        (group, assignment): (GroupId, &'a Assignment),
        own: ReplicaId,
    ) -> impl Iterator<Item = (NodeId, Floor)> + 'a {
        self.may_know_more(map, assignment, own).filter_map(move |node| {
            let floors = self.floors.get(&node)?;
            let index = floors.binary_search_by_key(&group, |&(group, _)| group).ok()?;
            Some((node, floors[index].1))
        })
    }

    /// The nodes that `own` may have made a promise to in an earlier boot.
    fn may_know_more<'a>(
        &'a self,
        map: &'a Map,
        assignment: &'a Assignment,
        own: ReplicaId,
    ) -> impl Iterator<Item = NodeId> + 'a {
        let exempt = self.is_newer_than_boot(own);
        let has_had_dealings = move |member: &ReplicaId| {
            !exempt
                && member.node() != own.node()
                && !self.is_newer_than_boot(*member)
                && !was_void_by(map, *member, own.version())
        };
        assignment.replicas().filter(has_had_dealings).map(ReplicaId::node)
    }

    fn is_newer_than_boot(&self, replica: ReplicaId) -> bool {
        self.confirmed.is_some_and(|confirmed| replica.version() > confirmed)
    }
}

/// Whether the disk that `replica` was made on had left the cluster by `version`.
fn was_void_by(map: &Map, replica: ReplicaId, version: MapVersion) -> bool {
    let voided = map.node(replica.node()).and_then(|record| {
        if replica.version() < record.since { Some(record.since) } else { record.voided }
    });
    voided.is_some_and(|voided| voided <= version)
}
