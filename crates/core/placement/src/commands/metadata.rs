//! Which nodes keep the metadata group.

use crate::{
    DiskState, MIN_VOTERS, NodeState,
    commands::stuck::MAX_LEAVING,
    map::{
        edit::{MapEdit, wanted_on},
        quorum::wants_majority,
        zones::Zones,
    },
};
use quillmark_model::{NodeId, ReplicaId, Replicas};

fn size_among(candidates: &[NodeId]) -> usize {
    if candidates.len() >= 5 { 5 } else { MIN_VOTERS }
}

/// Five of `candidates`, or three if there are fewer: zones apart first, and then in order.
pub(crate) fn choose(zones: &Zones, mut candidates: Vec<NodeId>) -> Vec<NodeId> {
    let size = size_among(&candidates);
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

impl MapEdit<'_> {
    /// Brings the metadata group to its full size on nodes that stay, changing as little as it can.
    pub(crate) fn mend_metadata(&mut self) {
        let old = &self.map.metadata;
        let members: Vec<NodeId> = old.wanted.iter().map(|id| id.node()).collect();
        let chosen = choose(&Zones::of(&self.map.nodes), self.prudent_candidates());
        let passed_over = |node: &NodeId| self.is_doubtful_heir(*node) && !chosen.contains(node);
        if old.moving.is_some()
            && !members.iter().any(passed_over)
            && members.iter().all(|&node| self.may_keep_metadata(node))
            && (!self.are_most_provisional(&members) || self.are_most_provisional(&chosen))
        {
            return;
        }
        let kept = old.wanted.iter().copied().filter(|id| chosen.contains(&id.node()));
        let added = chosen.iter().filter(|&&node| wanted_on(old, node).is_none());
        let wanted: Replicas = kept.chain(added.map(|&node| self.replica_for(old, node))).collect();
        if wanted.len() >= MIN_VOTERS && wanted != old.wanted {
            let new = self.wanting(old, wanted);
            if wants_majority(&new, |id| self.is_sound(id)) {
                self.map.metadata = new;
            }
        }
    }

    fn are_most_provisional(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().filter(|&&node| self.is_provisional(node)).count() * 2 > nodes.len()
    }

    /// The candidates, with too few provisional disks among them for a majority, if enough are left.
    fn prudent_candidates(&self) -> Vec<NodeId> {
        let all = self.metadata_candidates();
        let (size, mut prudent, mut provisional) = (size_among(&all), all.clone(), 0);
        prudent.retain(|&node| {
            provisional += usize::from(self.is_provisional(node));
            !self.is_provisional(node) || provisional * 2 < size
        });
        if prudent.len() >= size { prudent } else { all }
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
        // Better three members now than five that may never come. It grows again afterwards.
        if candidates.iter().filter(|&&node| !self.is_doubtful_heir(node)).count() >= MIN_VOTERS {
            candidates.retain(|&node| !self.is_doubtful_heir(node));
        }
        if let Some(stand_in) = self.stand_in()
            && candidates.iter().filter(|&&node| self.is_open(node)).count() >= MIN_VOTERS
        {
            candidates.retain(|&node| node != stand_in);
        }
        if candidates.len() < MIN_VOTERS && self.holds_up_a_fence() {
            self.add_last_resorts(&mut candidates);
        }
        candidates
    }

    /// Whether a fence or a retirement waits for a seat to be refilled, and might wait for `node` in vain.
    fn is_doubtful_heir(&self, node: NodeId) -> bool {
        let metadata = &self.map.metadata;
        let is_stuck = self.conditions.is_metadata_stuck && metadata.leaving.len() < MAX_LEAVING;
        let is_doubtful = match wanted_on(metadata, node) {
            Some(_) => self.has_new_seat(node) && (is_stuck || self.is_unwilling(node)),
            // One that has lost its seat may have restarted since. Its replica then waits for that very fence.
            None => self.is_unwilling(node) || self.leaving_on(metadata, node).is_some(),
        };
        let retires = |id: ReplicaId| self.standing(id.node()) == Ok(NodeState::Retiring);
        is_doubtful && (self.holds_up_a_fence() || metadata.replicas().any(retires))
    }

    fn has_new_seat(&self, node: NodeId) -> bool {
        let metadata = &self.map.metadata;
        wanted_on(metadata, node).is_some_and(|id| Some(id.version()) == metadata.moving)
    }

    /// The drained node that was the last to take one of three seats, as a last resort is. It keeps
    /// that only until another node can.
    fn stand_in(&self) -> Option<NodeId> {
        let mut members = self.map.metadata.wanted.clone();
        members.sort_unstable_by_key(|id| id.version());
        let &[_, second, newest] = &members[..] else { return None };
        let is_drained = self.standing(newest.node()) == Ok(NodeState::Drained);
        (is_drained && newest.version() > second.version()).then_some(newest.node())
    }

    /// Whether the metadata group lists a suspect disk, which cannot be fenced until it has left.
    fn holds_up_a_fence(&self) -> bool {
        let mut disks = self.map.metadata.replicas().filter_map(|id| self.map.disk_of(id));
        disks.any(|disk| self.map.state_of(disk) == Some(DiskState::Suspect))
    }

    /// Makes up three `candidates` with nodes that are drained, or else full. Without the fence,
    /// a restart of any other node would stop the groups that it shares with the missing one.
    fn add_last_resorts(&self, candidates: &mut Vec<NodeId>) {
        let staying = self.map.nodes.iter().filter(|(_, it)| it.stays()).map(|(&node, _)| node);
        let mut spare: Vec<NodeId> =
            staying.filter(|&node| !self.is_down(node) && !candidates.contains(&node)).collect();
        let is_stranger = |node| wanted_on(&self.map.metadata, node).is_none();
        spare.sort_by_key(|&node| (self.is_full(node), is_stranger(node)));
        spare.truncate(MIN_VOTERS - candidates.len());
        candidates.extend(spare);
    }

    fn may_keep_metadata(&self, node: NodeId) -> bool {
        // A full disk keeps the replica that it has, but takes one only as a last resort.
        !(self.has_new_seat(node) && self.is_full(node))
            && self.map.nodes[&node].stays()
            && !self.map.nodes[&node].is_missing()
    }
}
