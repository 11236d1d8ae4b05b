//! Which of this disk's replicas may vote and answer again, given the peers' answers and one
//! version of the map.

use super::rule::{Evidence, Subject};
use crate::map::shares::shares;
use quillmark_model::{Assignment, Disk, GroupId, METADATA_GROUP, PeerLogPosition};
use quillmark_placement::Map;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Debug)]
pub(crate) struct Verdict {
    pub(super) evidence: Arc<Evidence>,
    pub(super) map: Arc<Map>,
    /// How many replicas may not speak.
    pub(crate) silent: u64,
    /// The disks whose answers they lack.
    pub(crate) awaited: BTreeSet<Disk>,
    /// The disks whose answers keep a replica silent, and may since have changed.
    pub(crate) doubted: BTreeSet<Disk>,
    /// How many of them may have lost their majority, and wait to hear that the map is current.
    pub(crate) stranded: u64,
    /// The groups that were judged apart from their spans, and whether each may speak.
    pub(crate) singled_out: BTreeMap<GroupId, bool>,
}

impl Verdict {
    pub(super) fn new(evidence: Arc<Evidence>, map: Arc<Map>, last: Option<&Verdict>) -> Verdict {
        let (silent, awaited, doubted, stranded, singled_out) = Default::default();
        let mut verdict =
            Verdict { evidence, map, silent, awaited, doubted, stranded, singled_out };
        if verdict.evidence.has_past && !last.is_some_and(Verdict::is_final) {
            verdict.weigh();
        }
        verdict
    }

    pub(super) fn is_about(&self, evidence: &Arc<Evidence>, map: &Arc<Map>) -> bool {
        Arc::ptr_eq(&self.evidence, evidence) && Arc::ptr_eq(&self.map, map)
    }

    /// Whether the two are sure to say the same of every group that their maps place alike.
    pub(crate) fn agrees_with(&self, other: &Verdict) -> bool {
        let is_weighed_alike = Arc::ptr_eq(&self.evidence, &other.evidence)
            && self.evidence.is_map_current(&self.map) == other.evidence.is_map_current(&other.map);
        is_weighed_alike
            || self.silent + other.silent == 0
                && self.evidence.destroyed == other.evidence.destroyed
    }

    /// Whether this disk's replica of `group`, if it has one, may speak.
    pub(crate) fn vouches_for(&self, group: GroupId) -> bool {
        self.silent == 0
            || self.singled_out.get(&group).copied().unwrap_or_else(|| {
                self.map.assignment(group).is_none_or(|found| self.vouches_for_span(found))
            })
    }

    /// The same for all groups with this `assignment` that are not singled out.
    pub(crate) fn vouches_for_span(&self, assignment: &Assignment) -> bool {
        let subject = Subject { assignment, group: None };
        self.silent == 0 || self.evidence.wait(&self.map, subject).is_none()
    }

    /// The highest of the [`peer_positions`](Self::peer_positions) of `group`.
    pub(crate) fn peer_position(&self, group: GroupId) -> PeerLogPosition {
        self.peer_positions(group)
            .map(|(_, peer_position)| peer_position)
            .fold(PeerLogPosition::default(), PeerLogPosition::max)
    }

    /// The peer log positions that have been set for this disk's replica of `group`, and by whom.
    pub(super) fn peer_positions(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = (Disk, PeerLogPosition)> {
        let Verdict { evidence, map, .. } = self;
        let assignment = map.assignment(group).filter(|it| evidence.own_in(map, it).is_some());
        let members = assignment.into_iter().flat_map(|found| evidence.members(map, found));
        let living = members.filter(|&(_, disk)| !self.is_destroyed(disk));
        living.filter_map(move |(_, disk)| {
            Some((disk, evidence.answer_of(disk)?.peer_position(group)?))
        })
    }

    pub(crate) fn is_destroyed(&self, disk: Disk) -> bool {
        self.evidence.is_destroyed(&self.map, disk)
    }

    /// The disks that an operator has declared destroyed here, whether or not the map says so.
    pub(crate) fn declared_destroyed(&self) -> &BTreeSet<Disk> {
        &self.evidence.destroyed
    }

    /// Whether an operator's trust would excuse `disk`, and has yet to.
    pub(crate) fn could_waive(&self, disk: Disk) -> bool {
        self.evidence.may_waive(disk) && !self.evidence.waived.contains(&disk)
    }

    /// The disks that this incarnation has shut out by itself, as it is stopping.
    pub(crate) fn parted(&self) -> &BTreeSet<Disk> {
        &self.evidence.parted
    }

    pub(crate) fn is_map_current(&self) -> bool {
        self.evidence.is_map_current(&self.map)
    }

    /// Whether no later map can bring a replica that has a past.
    fn is_final(&self) -> bool {
        self.silent == 0 && self.evidence.is_map_current(&self.map)
    }

    fn weigh(&mut self) {
        let (evidence, map) = (self.evidence.clone(), self.map.clone());
        let marked = evidence.fence_records.values().map(|record| &record.answer);
        let parted = evidence.confirmed_shutdown_fence().map_or(&[][..], |it| &it.answers);
        let answers = || evidence.answers.values().chain(marked.clone()).chain(parted);
        let changing = answers().flat_map(|answer| &answer.changes).map(|&(group, _)| group);
        let singled_out: BTreeSet<_> = changing.chain([METADATA_GROUP]).collect();
        for &group in &singled_out {
            let subject =
                map.assignment(group).map(|it| Subject { assignment: it, group: Some(group) });
            let may_speak = subject.is_none_or(|subject| self.count(subject, 1));
            self.singled_out.insert(group, may_speak);
            let mentions = answers().filter(|answer| !may_speak && answer.change(group).is_some());
            self.doubted.extend(mentions.map(|answer| answer.disk));
        }
        for (groups, assignment) in shares(&map, evidence.disk.node) {
            let Some(groups) = groups else { continue };
            let apart = singled_out.range(groups.clone()).count() as u64;
            if apart < groups.end - groups.start {
                self.count(Subject { assignment, group: None }, groups.end - groups.start - apart);
            }
        }
    }

    /// Takes note of `groups` replicas that are alike, and returns whether they may speak.
    fn count(&mut self, subject: Subject, groups: u64) -> bool {
        let Some(wait) = self.evidence.wait(&self.map, subject) else { return true };
        self.silent += groups;
        self.stranded +=
            groups * u64::from(self.evidence.awaits_forced_recovery(&self.map, subject));
        self.awaited.extend(wait.awaited);
        false
    }
}
