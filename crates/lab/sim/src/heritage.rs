//! Groups that were written before there were sums, and the vote by which they get some.

use crate::{oracle::Heritage, simulation::Simulation};
use quillmark_copies::adoption::{Vote, is_adopted, is_repair, vote};
use quillmark_model::{Applied, CopyId, GroupId, METADATA_GROUP, NodeId, ReplicaId, World};
use quillmark_wiring::snapshots::adopt;

impl Simulation {
    /// Fills a copy that a bootstrap is about to install.
    pub(crate) fn inherit(&mut self, node: NodeId, group: GroupId, applied: &mut Applied) {
        if let Some(Heritage { summary, contents }) = self.oracle.copies.heritage.clone()
            && group != METADATA_GROUP
            && applied.copy == CopyId::BOOTSTRAP
        {
            applied.summary = summary;
            self.process(node).data.stage(group, applied.copy, contents);
        }
    }

    /// For a group's leader.
    pub(crate) fn hold_vote(&mut self, node: NodeId, group: GroupId) {
        let view = self.process(node).view.clone().expect("replicas act only on a map");
        let wanted = view.assignment(group).map_or(&[][..], |it| &it.wanted);
        let is_gone = |id| view.map().needs_repair(id) && !wanted.contains(&id);
        match self.rule_on(node, group, |own, others| vote(own, others, is_gone)) {
            Some(Vote::Adopt(adoption)) => {
                trace!(self, "node {node} asks group {group} for {adoption:?}");
                self.counts.note("adoptions: proposed");
                self.wire(node, |io| adopt(io, group, adoption));
            }
            Some(Vote::Short) => self.counts.note("adoptions: put off for want of copies"),
            Some(Vote::Disputed) => self.counts.note("adoptions: disputed"),
            Some(Vote::Needless | Vote::Early) | None => {}
        }
    }

    /// Whether a snapshot must wait until its group has been adopted.
    pub(crate) fn awaits_adoption(
        &mut self,
        node: NodeId,
        group: GroupId,
        applied: &Applied,
        to: ReplicaId,
    ) -> bool {
        let view = self.process(node).view.as_deref().expect("replicas act only on a map");
        let wanted = view.assignment(group).map_or(&[][..], |it| &it.wanted);
        let is_gone = |id| view.map().needs_repair(id);
        !is_adopted(applied) && !is_repair(group, &applied.membership, to, wanted, is_gone)
    }
}
