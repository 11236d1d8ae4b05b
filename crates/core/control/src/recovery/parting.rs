//! Partings, which stand in for marks when a stop cannot wait for the fence.
//!
//! The node shuts the absent disks out by itself, and notes that behind everything else in its log. So
//! any copy of this disk that has the note also has every promise that this boot made to them. But a
//! later boot may have made more, and then been put back to that copy. So the note counts in a group only
//! if a *witness*, a member whose answer every boot needs, has met no boot of this node in between.

use super::{Answer, Verdict, rule::oldest_until};
use crate::{
    StartError,
    codec::{self, Recovered},
    map::shares::shares,
    outbox::{Actions, Storing},
};
use quillmark_model::{BootId, Disk, MapVersion, ReplicaId};
use quillmark_placement::MIN_VOTERS;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

pub(crate) const KEY: &str = "parting";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Parting {
    pub(super) boot: BootId,
    /// What each absent disk had told this one, since a log may not have reached those floors yet.
    pub(super) answers: Vec<Arc<Answer>>,
    version: MapVersion,
    /// The replicas of that map that were not among the oldest three, or five, of some group here.
    newcomers: BTreeSet<ReplicaId>,
}

impl Parting {
    pub(super) fn recover(recovered: &Recovered) -> Result<Option<Parting>, StartError> {
        codec::recover(recovered, KEY)
    }

    /// Stores one, if every replica has recovered, and returns whether it did. The view of this `verdict`
    /// must have been published, so that nothing more is sent to the disks that it has parted from.
    pub(super) fn store(boot: BootId, verdict: &Verdict, outbox: &mut Actions) -> bool {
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
        let parting = Parting {
            boot,
            answers: evidence.parted.iter().map(answer).collect(),
            version: map.version(),
            newcomers: newcomers.collect(),
        };
        outbox.store(Storing::Parting, vec![(KEY.into(), Some(codec::encode(&parting)))]);
        true
    }

    pub(super) fn delete(outbox: &mut Actions) {
        outbox.store(Storing::Parting, vec![(KEY.into(), None)]);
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
    use super::{
        super::{mark::FenceMark, rule::Evidence},
        *,
    };
    use quillmark_model::{DiskId, VoteFloor};

    #[test]
    fn the_answer_in_a_parting_is_not_hidden_by_an_earlier_one_in_a_mark() {
        let [own, absent, witness] = [1, 2, 3].map(|node| Disk { node, id: DiskId(7) });
        let answer = |covers, term| {
            let floors = vec![(0, VoteFloor { term, ..VoteFloor::default() })];
            Arc::new(Answer { floors, ..Answer::empty(absent, covers) })
        };
        let (marked, nothing) = (answer(5, 1), Arc::new(Answer::empty(absent, 0)));
        for (parted, term) in [(answer(6, 2), 2), (answer(5, 2), 2), (nothing, 1)] {
            let (answers, newcomers) = (vec![parted], BTreeSet::new());
            let parting = Parting { boot: BootId(1), answers, version: 6, newcomers };
            let mut evidence = Evidence::new(own, true, Some(parting));
            let mark = FenceMark { fence: 5, answer: marked.clone(), exceptions: [witness].into() };
            evidence.marks.insert(absent, mark);
            evidence.witnesses.insert(witness);
            assert_eq!(evidence.answer_of(absent).unwrap().floor(0).unwrap().term, term);
        }
    }

    #[test]
    fn the_sample_of_a_parting_is_still_read() {
        let sample = include_bytes!("../../tests/samples/parting-1")[..].into();
        let parting = Parting::recover(&[(KEY.into(), sample)].into()).unwrap().unwrap();
        assert_eq!((parting.boot, parting.version), (BootId(1_000), 6));
        assert!(parting.answer_of(Disk { node: 2, id: DiskId(7) }).is_some());
        assert_eq!(parting.newcomers, [ReplicaId(9)].into());
    }
}
