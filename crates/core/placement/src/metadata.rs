//! Which nodes keep the metadata group.

use crate::{
    REPLICAS,
    draft::{Draft, wanted_on},
    quorum::wants_majority,
    zones::Zones,
};
use quillmark_model::{NodeId, Replicas};

/// Five of `candidates`, or three if there are fewer: zones apart first, and then in order.
pub(crate) fn choose(zones: &Zones, mut candidates: Vec<NodeId>) -> Vec<NodeId> {
    let size = if candidates.len() >= 5 { 5 } else { REPLICAS };
    let mut chosen: Vec<NodeId> = Vec::new();
    while chosen.len() < size {
        let company =
            |node| chosen.iter().filter(|&&other| zones.zone(other) == zones.zone(node)).count();
        let Some(best) = (0..candidates.len()).min_by_key(|&index| company(candidates[index]))
        else {
            break;
        };
        chosen.push(candidates.remove(best));
    }
    chosen
}

impl Draft<'_> {
    /// Brings the metadata group to its full size on nodes that stay, changing as little as it can.
    pub(crate) fn mend_metadata(&mut self) {
        let old = &self.map.metadata;
        if old.moving.is_some() && old.wanted.iter().all(|&id| self.may_keep_metadata(id.node())) {
            return;
        }
        let chosen = choose(&Zones::of(&self.map.nodes), self.metadata_candidates());
        let kept = old.wanted.iter().copied().filter(|id| chosen.contains(&id.node()));
        let added = chosen.iter().filter(|&&node| wanted_on(old, node).is_none());
        let wanted: Replicas = kept.chain(added.map(|&node| self.replica_for(old, node))).collect();
        if wanted.len() >= REPLICAS && wanted != old.wanted {
            let new = self.wanting(old, wanted);
            if wants_majority(&new, |id| self.is_sound(id)) {
                self.map.metadata = new;
            }
        }
    }

    /// Its members, those that are up and willing first, and then the nodes that could become members.
    fn metadata_candidates(&self) -> Vec<NodeId> {
        let metadata = &self.map.metadata;
        let members = metadata.wanted.iter().map(|id| id.node());
        let mut candidates: Vec<NodeId> =
            members.filter(|node| self.may_keep_metadata(*node)).collect();
        candidates.sort_by_key(|&node| (self.is_down(node), self.is_unwilling(node)));
        let others = self.map.nodes.keys().copied();
        candidates.extend(
            others.filter(|&node| self.is_open(node) && wanted_on(metadata, node).is_none()),
        );
        candidates
    }

    fn may_keep_metadata(&self, node: NodeId) -> bool {
        self.map.nodes[&node].stays() && !self.map.nodes[&node].is_missing()
    }
}
