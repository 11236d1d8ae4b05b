//! What nodes tell one another of their copies, and the records that they lend.

use crate::{simulation::Simulation, world::Contents};
use bytes::Bytes;
use quillmark_integrity::{
    ChecksumBuilder, CopyReport, Ruling, Standing, Unverified, adoption_in, describe, has_failed,
    mend::{Loan, Search},
};
use quillmark_model::{Applied, CopyId, Cutoffs, Data, GroupId, NodeId, ReplicaId, World};
use quillmark_replica::Role;
use quillmark_runtime::snapshots::{quarantine, resume};
use std::collections::BTreeSet;

impl Simulation {
    /// Asks the members that `node` can reach, and then for the proofs that `rule` demands.
    pub(crate) fn rule_on<T>(
        &mut self,
        node: NodeId,
        group: GroupId,
        rule: impl Fn(&CopyReport, &[CopyReport]) -> Ruling<T>,
    ) -> Option<T> {
        let mut own = self.describe_copy(node, group)?;
        let others = self.others_in_reach(node, group);
        let mut others =
            Vec::from_iter(others.into_iter().filter_map(|it| self.describe_copy(it, group)));
        loop {
            let unproved = match rule(&own, &others) {
                Ok(answer) => return Some(answer),
                Err(Unverified(replicas)) => replicas,
            };
            for report in others.iter_mut().chain([&mut own]) {
                let replica = ReplicaId(report.replica);
                if unproved.contains(&replica) {
                    *report =
                        self.prove_copy(replica.node(), group).expect("it was just described");
                }
            }
        }
    }

    fn others_in_reach(&self, node: NodeId, group: GroupId) -> Vec<NodeId> {
        let view = self.running(node).and_then(|it| it.view.as_ref());
        let members =
            view.and_then(|it| it.assignment(group)).into_iter().flat_map(|it| it.replicas());
        let is_cut = |other: NodeId| {
            self.network.cut_until[node as usize][other as usize] > self.event_queue.now()
        };
        // The map may list a node twice, with one replica on each of two disks.
        let others =
            BTreeSet::from_iter(members.map(ReplicaId::node)).into_iter().filter(|&it| it != node);
        others.filter(|&it| self.reaches(node, it) && !is_cut(it)).collect()
    }

    pub(crate) fn describe_copy(&self, node: NodeId, group: GroupId) -> Option<CopyReport> {
        let (process, replica) = (self.running(node)?, self.replica(node, group)?);
        let own = process.view.as_ref()?.own_replica(group);
        let applied = process.data.applied(group).filter(|it| Some(it.replica) == own)?;
        let mut report = CopyReport {
            logged: replica.summary()?.peer_position.last.index,
            leads: replica.status().role == Role::Leader,
            ..describe(&applied)
        };
        report.set_standing(match process.care.get(&(group, applied.copy)) {
            _ if process.data.has_verdict(group) => Standing::Surrendered,
            _ if process.data.is_unreadable(group) => Standing::Stopped,
            Some(care) if care.has_failed => Standing::Damaged,
            _ => Standing::Serving,
        });
        Some(report)
    }

    pub(crate) fn prove_copy(&mut self, node: NodeId, group: GroupId) -> Option<CopyReport> {
        let mut report = self.describe_copy(node, group)?;
        let (applied, contents) = self.read_copy(node, group)?;
        ChecksumBuilder::from_iter(&contents).conclude(&applied, &mut report);
        let has_failed = has_failed(&report);
        self.counts.note(if has_failed { "proofs: failed" } else { "proofs: passed" });
        self.care_of(node, group, CopyId(report.copy)).has_failed = has_failed;
        Some(report)
    }

    /// Scans a frozen copy. A read may go wrong here as anywhere.
    pub(crate) fn read_copy(&self, node: NodeId, group: GroupId) -> Option<(Applied, Contents)> {
        let (data, mut contents) = (&self.running(node)?.data, Contents::new());
        let applied = data.applied(group)?;
        data.scan(group, applied.copy, &[], &[u8::MAX], &mut |key, value| {
            contents.insert(key.into(), Bytes::copy_from_slice(value));
            true
        });
        let mut cutoffs = Cutoffs::default();
        contents.retain(|key, value| !cutoffs.has_expired(key, value));
        Some((applied, contents))
    }

    pub(super) fn borrow_records(&mut self, node: NodeId, group: GroupId) {
        let Some(report) = self.prove_copy(node, group) else { return };
        let Some(adoption) = adoption_in(&report.adoption) else { return };
        let (applied, own) = self.read_copy(node, group).expect("it was just proved");
        let mut search = Search::new(adoption.surplus);
        for other in self.others_in_reach(node, group) {
            let Some((lender, lent)) = self.read_copy(other, group) else { continue };
            for key in BTreeSet::from_iter(own.keys().chain(lent.keys())) {
                let (own, lent) = (own.get(key).cloned(), lent.get(key).cloned());
                if own != lent {
                    search.offer(lender.replica, Loan { key: key.clone().into(), own, lent });
                }
            }
        }
        if let Some(loans) = search.solve() {
            trace!(self, "  and borrows {} records", loans.len());
            self.counts.note("copies: mended with borrowed records");
            let changes = Vec::from_iter(loans.into_iter().map(|it| (it.key.into(), it.lent)));
            self.process(node).data.write(group, &applied, &changes);
            // No draft may outlast that.
            self.wire(node, |io| [quarantine, resume].map(|tell| tell(io, group, applied.replica)));
            self.prove_copy(node, group);
        }
    }
}
