//! What is promised of copies: one that nothing has damaged is right, however it came about.

use super::{Heritage, Oracle, reference::Reference};
use crate::world::Contents;
use quillmark_ledger::{ContentChecksum, MemoryData, Proof, prove};
use quillmark_model::{Applied, CopyId, GroupId, IncarnationId, METADATA_GROUP, NodeId, ReplicaId};
use quillmark_placement::Map;
use quillmark_proto::{Reply, Request};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub(crate) struct Copies {
    pub(crate) heritage: Option<Heritage>,
    pub(super) references: BTreeMap<GroupId, Reference>,
    /// Those that a revival has ended. An old disk may still have a copy of one.
    pub(super) displaced: Vec<(GroupId, Reference)>,
    /// The stored copies that a fault has touched. A bad cache or a wrong read excuses none.
    damaged: BTreeSet<(GroupId, ReplicaId, CopyId)>,
    /// What control planes have asked of the metadata group, by node, incarnation and token.
    pub(crate) questions: BTreeMap<(NodeId, IncarnationId, u64), Request>,
}

impl Copies {
    pub(crate) fn note_damage(&mut self, group: GroupId, applied: &Applied) {
        self.damaged.insert((group, applied.replica, applied.copy));
    }
}

impl Oracle {
    /// Runs what the group has committed since the last call on its undamaged copy.
    pub(super) fn follow_log(&mut self, id: GroupId) {
        self.group(id);
        let group = &self.groups[&id];
        let heritage = self.copies.heritage.as_ref().filter(|_| id != METADATA_GROUP);
        let fresh = || Reference::new(id, group.first_membership().clone(), heritage);
        let reference = self.copies.references.entry(id).or_insert_with(fresh);
        while let Some(entry) = group.entry(reference.applied.position.index + 1) {
            reference.apply(entry);
            let (applied, data) = (&reference.applied, &reference.data);
            let proof = proof_of(applied, &data.contents(id, applied.copy));
            let is_due = heritage.is_none() || !matches!(proof, Proof::Unadopted(_));
            assert!(
                proof == Proof::Sound || !is_due,
                "a right copy of group {} fails its proof",
                id as i64
            );
            if id != METADATA_GROUP {
                self.history.check_copy(id, &reference.applied, &reference.data);
            }
        }
    }

    pub(crate) fn is_right(&self, group: GroupId, applied: &Applied, data: &MemoryData) -> bool {
        self.copies.references.get(&group).is_some_and(|it| it.matches(applied, data))
    }

    pub(super) fn check_copy(&mut self, group: GroupId, applied: &Applied, data: &MemoryData) {
        self.follow_log(group);
        let is_dropped =
            |map: &Arc<Map>| map.replica_on(group, applied.replica.node()) != Some(applied.replica);
        let mut displaced = self.copies.displaced.iter().filter(|it| it.0 == group);
        if displaced.any(|it| it.1.matches(applied, data))
            && self.maps.latest().is_some_and(is_dropped)
        {
            return;
        }
        let is_damaged = self.copies.damaged.contains(&(group, applied.replica, applied.copy));
        let (is_right, group_name) = (self.is_right(group, applied, data), group as i64);
        assert!(
            is_damaged || is_right,
            "a copy of group {group_name} is wrong, though no fault has touched it: {applied:?}"
        );
        // Copies that are alike add up alike, so each right one need be proved only once.
        if !is_right {
            let proof = proof_of(applied, &data.contents(group, applied.copy));
            assert!(proof != Proof::Sound, "a wrong copy of group {group_name} proves itself");
        }
    }

    /// A frozen copy has been read as `contents`, and its reader has found that it adds up.
    pub(crate) fn check_proved(
        &self,
        what: &str,
        group: GroupId,
        applied: &Applied,
        contents: Contents,
    ) {
        let data = MemoryData::default();
        data.stage(group, applied.copy, contents);
        assert!(
            self.is_right(group, applied, &data),
            "a wrong {what} of group {} was accepted",
            group as i64
        );
    }

    pub(crate) fn check_metadata_reply(&mut self, request: &Request, reply: &Reply) {
        if reply.refusal().is_none() {
            self.follow_log(METADATA_GROUP);
            let is_right = self.copies.references[&METADATA_GROUP].could_answer(request, reply);
            assert!(is_right, "the metadata group gave a wrong answer: {reply:?}");
        }
    }
}

fn proof_of(applied: &Applied, contents: &Contents) -> Proof {
    let mut sums = ContentChecksum::default();
    contents.iter().for_each(|(key, value)| sums.add(key, value));
    prove(applied, sums)
}
