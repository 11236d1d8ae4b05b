//! Shutdown fences, which stand in for fence records when a stop cannot wait for the map's fence.
//!
//! The stopping node shuts the absent disks out by itself, and records that behind everything else
//! in its log. So any copy of this disk that has the record also has every promise that this
//! incarnation made to them. But a later incarnation may have made more promises, and the disk may
//! then have been rolled back to that copy. So the record counts in a group only if a *confirming
//! peer*, a member whose answer every incarnation needs, has seen no other incarnation of this node
//! in between.

use super::{Answer, Verdict, rule::oldest_until};
use crate::{
    StartError,
    codec::{self, Recovered},
    map::shares::shares,
    outbox::{Actions, Storing},
};
use quillmark_model::{Disk, IncarnationId, MapVersion, ReplicaId};
use quillmark_placement::MIN_VOTERS;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

pub(crate) const KEY: &str = "parting";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct ShutdownFence {
    pub(super) incarnation: IncarnationId,
    /// What each absent disk had told this one, since a log may not have reached those peer log
    /// positions yet.
    pub(super) answers: Vec<Arc<Answer>>,
    version: MapVersion,
    /// The replicas of that map that were not among the oldest three, or five, of some group here.
    newcomers: BTreeSet<ReplicaId>,
}

impl ShutdownFence {
    pub(super) fn recover(recovered: &Recovered) -> Result<Option<ShutdownFence>, StartError> {
        codec::recover(recovered, KEY)
    }

    /// Stores one, if every replica has recovered, and returns whether it did. The view of this `verdict`
    /// must have been published, so that nothing more is sent to the disks that it has parted from.
    pub(super) fn store(
        incarnation: IncarnationId,
        verdict: &Verdict,
        outbox: &mut Actions,
    ) -> bool {
        let Verdict { evidence, map, silent, .. } = verdict;
        if evidence.parted.is_empty() || *silent > 0 {
            return false;
        }
        let answer = |&disk: &Disk| {
            evidence.answer_of(disk).cloned().unwrap_or_else(|| Arc::new(Answer::empty(disk, 0)))
        };
        let newcomers = shares(map, evidence.disk.node).flat_map(|(groups, assignment)| {
            // The metadata group may shrink, and then only its three oldest are sure to be asked.
            let voters = if groups.is_some() { map.replicas() } else { MIN_VOTERS };
            let until = oldest_until(assignment, voters);
            assignment.replicas().filter(move |id| id.version() > until)
        });
        let shutdown_fence = ShutdownFence {
            incarnation,
            answers: evidence.parted.iter().map(answer).collect(),
            version: map.version(),
            newcomers: newcomers.collect(),
        };
        outbox.store(
            Storing::ShutdownFence,
            vec![(KEY.into(), Some(codec::encode(&shutdown_fence)))],
        );
        true
    }

    pub(super) fn delete(outbox: &mut Actions) {
        outbox.store(Storing::ShutdownFence, vec![(KEY.into(), None)]);
    }

    pub(super) fn answer_of(&self, disk: Disk) -> Option<&Arc<Answer>> {
        self.answers.iter().find(|answer| answer.disk == disk)
    }

    /// Whether `replica` has been among those oldest of its group ever since, while it is listed.
    /// Each of those needs the answers of the others.
    pub(super) fn was_settled(&self, replica: ReplicaId) -> bool {
        replica.version() <= self.version && !self.newcomers.contains(&replica)
    }
}

#[cfg(test)]
mod tests {
    use super::super::rule::Evidence;
    use super::*;
    use crate::rejoin::fence_record::FenceRecord;
    use quillmark_model::{DiskId, PeerLogPosition};

    #[test]
    fn the_answer_in_a_parting_is_not_hidden_by_an_earlier_one_in_a_mark() {
        let [own, absent, confirming_peer] = [1, 2, 3].map(|node| Disk { node, id: DiskId(7) });
        let answer = |covers, term| {
            let peer_positions = vec![(0, PeerLogPosition { term, ..PeerLogPosition::default() })];
            Arc::new(Answer { peer_positions, ..Answer::empty(absent, covers) })
        };
        let (marked, nothing) = (answer(5, 1), Arc::new(Answer::empty(absent, 0)));
        for (parted, term) in [(answer(6, 2), 2), (answer(5, 2), 2), (nothing, 1)] {
            let (answers, newcomers) = (vec![parted], BTreeSet::new());
            let shutdown_fence =
                ShutdownFence { incarnation: IncarnationId(1), answers, version: 6, newcomers };
            let mut evidence = Evidence::new(own, true, Some(shutdown_fence));
            let record = FenceRecord {
                fence: 5,
                answer: marked.clone(),
                exceptions: [confirming_peer].into(),
            };
            evidence.fence_records.insert(absent, record);
            evidence.confirming_peers.insert(confirming_peer);
            assert_eq!(evidence.answer_of(absent).unwrap().peer_position(0).unwrap().term, term);
        }
    }

    #[test]
    fn the_sample_of_a_parting_is_still_read() {
        let sample = include_bytes!("../../tests/samples/parting-1")[..].into();
        let shutdown_fence =
            ShutdownFence::recover(&[(KEY.into(), sample)].into()).unwrap().unwrap();
        assert_eq!((shutdown_fence.incarnation, shutdown_fence.version), (IncarnationId(1_000), 6));
        assert!(shutdown_fence.answer_of(Disk { node: 2, id: DiskId(7) }).is_some());
        assert_eq!(shutdown_fence.newcomers, [ReplicaId(9)].into());
    }
}
