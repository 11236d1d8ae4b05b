//! When a replica on a restarted disk is known to have forgotten nothing.
//!
//! Whatever the replica promised in an earlier boot, it promised to another member of its group.
//! So every other member must have shown its witness. A majority would not do: the one that is
//! missing may be the only one that knows.

use quillmark_model::{Assignment, MapVersion, NodeId, ReplicaId};
use quillmark_placement::Map;

/// What is known about this disk's past.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub(crate) struct Vouching {
    /// The disk has no past, or an operator answers for it.
    pub(crate) trusted: bool,
    /// Those who vouched in this boot, with a map no newer than the one here. Ascending. An older
    /// map here might not list every member that the replica has had dealings with.
    pub(crate) vouchers: Vec<NodeId>,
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
        let exempt = self.trusted || self.is_newer_than_boot(own);
        let may_know_more = move |member: &ReplicaId| {
            !exempt
                && member.node() != own.node()
                && self.vouchers.binary_search(&member.node()).is_err()
                && !self.is_newer_than_boot(*member)
                && !was_void_by(map, *member, own.version())
        };
        assignment.replicas().filter(may_know_more).map(ReplicaId::node)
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
