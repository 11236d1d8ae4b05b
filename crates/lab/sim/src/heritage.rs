//! Groups that were written before there were sums, and the vote by which they get some.

use crate::{event_queue::SECOND, oracle::Heritage, simulation::Simulation, world::Step};
use quillmark_integrity::compat::adoption::{Vote, is_adopted, is_outvoted, is_repair, vote};
use quillmark_integrity::compat::confirmation::{Confirmation, by_operator, confirm};
use quillmark_integrity::mend::acceptance;
use quillmark_integrity::{CopyReport, repair_policy};
use quillmark_ledger::{ContentChecksum, Head};
use quillmark_model::{Applied, CopyId, GroupId, METADATA_GROUP, NodeId, ReplicaId, World};
use quillmark_runtime::snapshots::adopt;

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
                let own = self.prove_copy(node, group).expect("it has voted");
                if is_outvoted(&own, adoption) && own.logged > own.index + 1 {
                    self.later(
                        node,
                        SECOND,
                        Step::Care(group, CopyId(own.copy), repair_policy::Step::Stop),
                    );
                }
            }
            Some(Vote::Short | Vote::Early) if self.is_stuck_unmeasured(node, group) => {
                self.accept_sound_copy(node, group)
            }
            Some(Vote::Short) => self.counts.note("adoptions: put off for want of copies"),
            Some(Vote::Disputed) => self.accept_sound_copy(node, group),
            Some(Vote::Needless | Vote::Early) | None => {}
        }
    }

    /// Whether copies may have differed on their very first entry, so that none can get a state
    /// hash.
    fn is_stuck_unmeasured(&self, leader: NodeId, group: GroupId) -> bool {
        let own = self.describe_copy(leader, group);
        own.is_some_and(|it| !it.has_receipt && it.logged > it.index + 1)
            && self.has_damaged_copy(group)
    }

    fn has_damaged_copy(&self, group: GroupId) -> bool {
        let is_shown = |id: &ReplicaId| self.describe_copy(id.node(), group).is_some();
        self.members(group).into_iter().filter(is_shown).any(|id| !self.is_sound(group, id))
    }

    /// `quillmark cluster mend --accept --node`, by an operator who has looked at the copies.
    pub(crate) fn accept_sound_copy(&mut self, leader: NodeId, group: GroupId) {
        self.counts.note("adoptions: disputed");
        // Where no stored copy is damaged before its adoption, a group must do without an operator.
        if !self.scenario.adopts_late {
            return;
        }
        let mut sound = self.members(group);
        sound.retain(|&id| self.is_sound(group, id));
        let proofs =
            Vec::from_iter(sound.iter().filter_map(|id| self.prove_copy(id.node(), group)));
        let Some(best) = proofs.iter().max_by_key(|it| it.logged) else { return };
        self.accept_copy(leader, group, best);
    }

    /// Accepts the copy that has had this `proof`, unless a second one differs.
    fn accept_copy(&mut self, leader: NodeId, group: GroupId, proof: &CopyReport) {
        let second = self.prove_copy(ReplicaId(proof.replica).node(), group);
        let Some(adoption) = second.and_then(|it| acceptance(proof, &it)) else { return };
        trace!(self, "an operator has group {group} accept the copy of {:?}", adoption.trusted);
        self.damages.accepted.insert(group, adoption);
        self.wire(leader, |io| adopt(io, group, adoption));
    }

    /// The surplus that a snapshot is to state, or `Err` if it must wait.
    pub(crate) fn confirm_snapshot(
        &mut self,
        node: NodeId,
        group: GroupId,
        applied: &Applied,
        to: ReplicaId,
    ) -> Result<Option<ContentChecksum>, ()> {
        if is_adopted(applied) {
            return Ok(None);
        }
        if Head::of(applied).is_none() {
            self.verify_soon(node, group);
            return Err(());
        }
        if self.scenario.adopts_late {
            self.hold_vote(node, group);
        }
        let view = self.process(node).view.clone().expect("replicas act only on a map");
        let wanted = view.assignment(group).map_or(&[][..], |it| &it.wanted);
        let is_gone = |id| view.map().needs_repair(id);
        if !is_repair(group, &applied.membership, to, wanted, is_gone) {
            return Err(());
        }
        let accepted = self.damages.accepted.get(&group).copied();
        let is_destroyed = |id| view.map().disk_of(id).is_none_or(|it| view.is_destroyed(it));
        let ruling = self.rule_on(node, group, |own, others| {
            let given = accepted.and_then(|it| by_operator(own, it));
            given.map_or_else(|| confirm((group, to), own, others, is_destroyed), Ok)
        });
        trace!(self, "node {node} seeks to have its copy of group {group} confirmed: {ruling:?}");
        let (name, surplus) = match ruling.ok_or(())? {
            Confirmation::Given(surplus) => ("unadopted copies: confirmed", Ok(Some(surplus))),
            Confirmation::Waived(surplus) => ("unadopted copies: sent unconfirmed", Ok(surplus)),
            Confirmation::Impossible => {
                if self.is_sound(group, applied.replica) {
                    let proof = self.prove_copy(node, group).expect("it was just described");
                    self.accept_copy(node, group, &proof);
                }
                ("unadopted copies: held back as the last", Err(()))
            }
            Confirmation::Denied => {
                self.accept_sound_copy(node, group);
                ("unadopted copies: denied", Err(()))
            }
            Confirmation::Awaited => {
                self.declare_lost_members(group);
                if self.is_over && self.has_damaged_copy(group) {
                    self.accept_sound_copy(node, group);
                }
                ("unadopted copies: held back for a voter", Err(()))
            }
        };
        self.counts.note(name);
        surplus
    }

    fn declare_lost_members(&mut self, group: GroupId) {
        let disks = self.members(group).into_iter().filter_map(|id| self.disk_of(id));
        for disk in Vec::from_iter(disks.filter(|&it| self.is_over && self.is_lost(it))) {
            self.declare_destroyed(disk);
        }
    }
}
