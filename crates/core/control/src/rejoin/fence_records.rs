//! Fence records, which let a node restart while a neighbour is away.
//!
//! Once a disk is fenced, this node sends it nothing. A fence record is then written behind
//! everything else in the log, so any copy of this disk that has the fence record also has every
//! promise that it made to the fenced one. While that same fence stands there can have been no
//! later promise, and a restart need not wait for that disk's answer. A copy from before the fence
//! record lacks it, and does wait.

use super::fence_record::FenceRecord;
use super::{Answer, Verdict};
use crate::{
    StartError,
    codec::{self, Recovered},
    map::shares::shares,
    outbox::{Actions, Storing},
};
use quillmark_liveness::{HEARTBEAT_INTERVAL, Monitor};
use quillmark_model::{Assignment, Disk, MapVersion, Moment};
use quillmark_placement::{DiskState, Map};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const KEY_PREFIX: &str = "mark/";
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct FenceRecords {
    /// What this incarnation found, until it knows whether their fences stand.
    found: Vec<FenceRecord>,
    stored: BTreeMap<Disk, FenceRecord>,
    /// What `stored` will be once the write in flight is durable.
    storing: Option<BTreeMap<Disk, FenceRecord>>,
    next_look: Moment,
    next_review: Moment,
    /// The version of the map on which nothing was left to write.
    complete_for: MapVersion,
}

impl FenceRecords {
    pub(super) fn recover(recovered: &Recovered) -> Result<FenceRecords, StartError> {
        let keys = recovered.keys().filter(|key| key.starts_with(KEY_PREFIX));
        let found: Vec<FenceRecord> = keys
            .filter_map(|key| codec::recover(recovered, key).transpose())
            .collect::<Result<_, _>>()?;
        let stored = found.iter().map(|record| (record.answer.disk, record.clone())).collect();
        Ok(FenceRecords {
            found,
            stored,
            storing: None,
            next_look: Moment(0),
            next_review: Moment(0),
            complete_for: 0,
        })
    }

    /// The fence records of earlier incarnations whose fences still stand in `map`, which must be
    /// current.
    pub(super) fn take_valid(&mut self, map: &Map) -> Vec<FenceRecord> {
        self.found.drain(..).filter(|record| record.stands_in(map)).collect()
    }

    /// Whether a restart would do without the answer of `disk`, in all the groups whose other
    /// members are present.
    pub(crate) fn cover(&self, disk: Disk, map: &Map, monitor: &Monitor) -> bool {
        self.stored.get(&disk).is_some_and(|record| {
            record.stands_in(map) && !record.exceptions.iter().any(|&it| monitor.is_present(it))
        })
    }

    /// Writes the fence records that are due, and deletes those whose fences were lifted. The view
    /// of this `verdict` must have been published, so that nothing more is sent to the disks that
    /// it fences.
    pub(super) fn tend(
        &mut self,
        verdict: &Verdict,
        monitor: &Monitor,
        now: Moment,
        outbox: &mut Actions,
    ) {
        let map = &verdict.map;
        let is_due =
            self.storing.is_none() && self.complete_for != map.version() && now >= self.next_look;
        if !is_due || !verdict.evidence.is_map_current(map) {
            return;
        }
        self.next_look = now + HEARTBEAT_INTERVAL;
        let mut fence_records = self.stored.clone();
        let lifted = fence_records.extract_if(.., |_, record| !record.stands_in(map));
        let mut values: Vec<_> = lifted.map(|(disk, _)| (key(disk), None)).collect();
        let mut is_complete = true;
        for (disk, state) in map.inactive_disks() {
            let DiskState::Fenced(fence) = state else { continue };
            let known = fence_records.get(&disk).map(|record| &record.exceptions);
            let own = verdict.evidence.disk;
            let is_neighbour = disk != own && (disk.node == own.node || monitor.watches(disk.node));
            // A later incarnation could use such a fence record to get past the confirming peer of
            // this one's shutdown fence.
            let may_confirm = !verdict.parted().is_empty() && !verdict.parted().contains(&disk);
            if !is_neighbour || may_confirm || known.is_some_and(BTreeSet::is_empty) {
                continue;
            }
            is_complete = false;
            // A fence record that is merely partial can wait, and a look costs a pass over the
            // local spans.
            if known.is_some() && now < self.next_review {
                continue;
            }
            let is_better =
                |record: &FenceRecord| known.is_none_or(|old| record.exceptions.len() < old.len());
            if let Some(record) = FenceRecord::make(disk, fence, verdict, monitor).filter(is_better)
            {
                values.push((key(disk), Some(codec::encode(&record))));
                fence_records.insert(disk, record);
            }
        }
        if now >= self.next_review {
            self.next_review = now + REVIEW_INTERVAL;
        }
        if is_complete {
            self.complete_for = map.version();
        }
        if !values.is_empty() {
            self.storing = Some(fence_records);
            outbox.store(Storing::FenceRecords, values);
        }
    }

    pub(crate) fn finish_store(&mut self) {
        self.stored = self.storing.take().expect("a store of marks was begun");
    }
}

impl FenceRecord {
    /// A fence record for `fenced`, once every replica that shares a group with it has recovered,
    /// and every member of those groups that is present has stored the fence.
    fn make(
        fenced: Disk,
        fence: MapVersion,
        verdict: &Verdict,
        monitor: &Monitor,
    ) -> Option<FenceRecord> {
        let Verdict { evidence, map, .. } = verdict;
        let lists = |it: &Assignment, disk| it.replicas().any(|id| map.disk_of(id) == Some(disk));
        let shared = shares(map, evidence.disk.node).filter(|(_, assignment)| {
            lists(assignment, evidence.disk) && lists(assignment, fenced)
        });
        let mut exceptions = BTreeSet::new();
        for (groups, assignment) in shared {
            if verdict.silent > 0 && !groups?.all(|group| verdict.vouches_for(group)) {
                return None;
            }
            let knows_fence = |disk| disk != fenced && monitor.map_version_of(disk) >= fence;
            if evidence.must_ask_one_of(map, assignment, knows_fence) {
                continue;
            }
            let older = assignment.replicas().filter(|id| id.version() < fence);
            let others = older.filter_map(|id| map.disk_of(id)).filter(|&disk| {
                ![evidence.disk, fenced].contains(&disk) && !verdict.is_destroyed(disk)
            });
            exceptions.extend(others.filter(|&disk| monitor.map_version_of(disk) < fence));
        }
        let answer = evidence.answer_of(fenced).cloned();
        let answer = answer.unwrap_or_else(|| Arc::new(Answer::empty(fenced, 0)));
        let is_ripe = !exceptions.iter().any(|&disk| monitor.is_present(disk));
        is_ripe.then_some(FenceRecord { fence, answer, exceptions })
    }

    fn stands_in(&self, map: &Map) -> bool {
        map.state_of(self.answer.disk) == Some(DiskState::Fenced(self.fence))
    }
}

fn key(disk: Disk) -> String {
    format!("{KEY_PREFIX}{}/{:x}", disk.node, disk.id.0)
}
