//! How a restarted node rejoins its groups, even if its disk has been rolled back.
//!
//! Raft assumes that a disk never loses a vote or an acknowledged entry, but no disk can tell
//! whether it is an old copy. Whatever a replica promised, it promised to another member of its
//! group. So, as in the recovery protocol of Viewstamped Replication, a restarted replica stays
//! silent until the other members have told this incarnation their terms and last entries. It then
//! acts as if it had promised as much: see [`PeerLogPosition`](quillmark_model::PeerLogPosition).
//!
//! - `requester` and `responder` carry those [`Answer`]s between nodes.
//! - `rule` says whose answers a replica needs.
//! - `fence_records` stand in for the answer of a disk that was fenced before the restart.
//! - A `shutdown_fence` stands in for those records, if a stop could not wait for the fence.
//! - `destroyed` keeps an operator's declaration that a disk will never answer.
//! - An operator's trust in this disk stands in for the absent disks' answers, for one incarnation.

mod answer;
mod destroyed;
mod fence_record;
mod fence_records;
mod requester;
mod responder;
mod rule;
mod shutdown_fence;
mod verdict;

pub(crate) use answer::{Answer, Page};
pub(crate) use responder::Responder;
pub(crate) use shutdown_fence::KEY as SHUTDOWN_FENCE_KEY;
pub(crate) use verdict::Verdict;

use crate::{StartError, View, codec::Recovered, message::Body, outbox::Actions};
use destroyed::Destroyed;
use fence_records::FenceRecords;
use quillmark_liveness::Monitor;
use quillmark_model::{
    Disk, GroupId, IncarnationId, LogSummary, METADATA_GROUP, MapVersion, Moment, NodeId,
};
use quillmark_placement::{DiskState, Map};
use requester::Requester;
use rule::Evidence;
use shutdown_fence::ShutdownFence;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

/// Longer than an idle group leaves between its attempts to elect a leader.
const OBSTRUCTION_TIMEOUT: Duration = Duration::from_secs(15);
/// Most often the holder of the peer log position wins its election first, and a new question is
/// needless.
const OBSTRUCTION_DELAY: Duration = Duration::from_millis(500);
/// How often a disk is asked again while what it said of a move keeps a replica silent.
const DOUBT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Rejoin {
    incarnation: IncarnationId,
    evidence: Arc<Evidence>,
    /// What the evidence came to, on the map that it was last weighed against.
    verdict: Option<Arc<Verdict>>,
    has_current_map: bool,
    has_stored_shutdown_fence: bool,
    has_dropped_shutdown_fence: bool,
    pub(crate) requester: Requester,
    pub(crate) fence_records: FenceRecords,
    pub(crate) destroyed: Destroyed,
    /// When each disk's peer log position last held up an election.
    obstructed_at: BTreeMap<Disk, Moment>,
}

impl Rejoin {
    pub(crate) fn new(
        (disk, incarnation): (Disk, IncarnationId),
        has_past: bool,
        recovered: &Recovered,
    ) -> Result<Rejoin, StartError> {
        Ok(Rejoin {
            incarnation,
            evidence: Arc::new(Evidence::new(disk, has_past, ShutdownFence::recover(recovered)?)),
            verdict: None,
            has_current_map: false,
            has_stored_shutdown_fence: false,
            has_dropped_shutdown_fence: false,
            requester: Requester::new(incarnation),
            fence_records: FenceRecords::recover(recovered)?,
            destroyed: Destroyed::recover(recovered, disk)?,
            obstructed_at: BTreeMap::new(),
        })
    }

    /// Whether `disk` has answered at all in this incarnation.
    pub(crate) fn has_answered(&self, disk: Disk) -> bool {
        self.evidence.answers.contains_key(&disk)
    }

    /// Takes an operator's word that no disk has a later map than `version`.
    pub(crate) fn take_as_newest(&mut self, version: MapVersion) {
        if self.evidence.has_past && self.evidence.confirmed.is_none() {
            Arc::make_mut(&mut self.evidence).confirmed = Some(version);
        }
    }

    /// Takes an operator's word that this disk has not gone back in time, if it is about this
    /// incarnation. The disks that are running must answer all the same.
    pub(crate) fn trust(&mut self, incarnation: IncarnationId, view: &View) {
        if incarnation != self.incarnation {
            return;
        }
        tracing::warn!("an operator says that this disk has not gone back in time");
        let nodes = view.map().nodes().iter();
        let disks = nodes.flat_map(|(&node, it)| it.disks().map(move |id| Disk { node, id }));
        let absent = disks.filter(|disk| view.running_disk(disk.node) != Some(disk.id));
        let waived: Vec<_> = absent.filter(|&disk| self.evidence.may_waive(disk)).collect();
        Arc::make_mut(&mut self.evidence).waived.extend(waived);
    }

    /// Shuts the `absent` disks out for the rest of this incarnation, and has that stored.
    pub(crate) fn part_from(&mut self, absent: BTreeSet<Disk>) {
        assert!(self.evidence.parted.is_empty(), "an incarnation makes only one shutdown fence");
        Arc::make_mut(&mut self.evidence).parted = absent;
    }

    pub(crate) fn has_parted(&self) -> bool {
        !self.evidence.parted.is_empty()
    }

    /// Takes the word of `disk` that it met no incarnation of this node between these two.
    pub(crate) fn hear_confirmation(&mut self, disk: Disk, incarnations: [IncarnationId; 2]) {
        if self.incarnations_to_confirm() == Some(incarnations)
            && !self.evidence.confirming_peers.contains(&disk)
        {
            Arc::make_mut(&mut self.evidence).confirming_peers.insert(disk);
        }
    }

    fn incarnations_to_confirm(&self) -> Option<[IncarnationId; 2]> {
        Some([self.evidence.shutdown_fence.as_ref()?.incarnation, self.incarnation])
    }

    /// Keeps the voters of the metadata group, if these are the logs that this disk asked itself about.
    pub(crate) fn note_own_logs(&mut self, requester: NodeId, logs: &[(GroupId, LogSummary)]) {
        if let Some((METADATA_GROUP, log)) = logs.last()
            && requester == self.evidence.disk.node
        {
            Arc::make_mut(&mut self.evidence).metadata_voters = Some(log.committed.clone());
        }
    }

    /// Weighs all that is known against the durable `map`, which admits this disk. `confirmed` is a
    /// version that the metadata group has called current in this incarnation.
    pub(crate) fn judge(&mut self, map: &Arc<Map>, confirmed: Option<MapVersion>) -> Arc<Verdict> {
        if self.evidence.confirmed.is_none() && confirmed.is_some() {
            Arc::make_mut(&mut self.evidence).confirmed = confirmed;
        }
        if self.evidence.destroyed != *self.destroyed.stored() {
            Arc::make_mut(&mut self.evidence).destroyed = self.destroyed.stored().clone();
        }
        for answer in self.requester.take_answers(map.version()) {
            if self.evidence.answers.get(&answer.disk).is_none_or(|known| **known != answer) {
                Arc::make_mut(&mut self.evidence).answers.insert(answer.disk, Arc::new(answer));
            }
        }
        if self.evidence.is_map_current(map) {
            if !mem::replace(&mut self.has_current_map, true) && self.evidence.has_past {
                for (disk, state) in map.inactive_disks() {
                    if let DiskState::Fenced(fence) = state {
                        Arc::make_mut(&mut self.evidence).fences.insert(disk, fence);
                    }
                }
            }
            for record in self.fence_records.take_valid(map) {
                Arc::make_mut(&mut self.evidence).fence_records.insert(record.answer.disk, record);
            }
        }
        match &self.verdict {
            Some(verdict) if verdict.is_about(&self.evidence, map) => verdict.clone(),
            last => {
                let verdict = Verdict::new(self.evidence.clone(), map.clone(), last.as_deref());
                self.verdict.insert(Arc::new(verdict)).clone()
            }
        }
    }

    /// The disks that a replica here cannot do without, and that are worth a detour. A fenced one is
    /// not: its peer log position could hold up an election for which a fence record would have
    /// sufficed.
    pub(crate) fn missed(&self) -> BTreeSet<Disk> {
        let Some(verdict) = &self.verdict else { return BTreeSet::new() };
        let holders = self.requester.asked().filter(|disk| self.obstructed_at.contains_key(disk));
        let disks = verdict.awaited.iter().chain(&verdict.doubted).copied().chain(holders);
        disks.filter(|&it| verdict.map.state_of(it).is_some_and(|it| !it.is_shut_out())).collect()
    }

    /// Asks `disk` if its answer is wanted, by this `way` or else directly. The heartbeats of the first
    /// node on the way are the clock for this.
    pub(crate) fn ask(&mut self, disk: Disk, way: &[NodeId], now: Moment, outbox: &mut Actions) {
        let Some(verdict) = self.verdict.as_ref().filter(|_| self.evidence.has_past) else {
            return;
        };
        if verdict.map.state_of(disk).is_none() {
            return;
        }
        if !self.evidence.answers.contains_key(&disk) || verdict.awaited.contains(&disk) {
            self.requester.want(disk, now);
        } else if verdict.doubted.contains(&disk) && disk != self.evidence.disk {
            self.requester.want(disk, now + DOUBT_INTERVAL);
        }
        self.requester.send_due(disk, way, now, outbox);
        let is_wanted =
            !verdict.awaited.is_empty() && !self.evidence.confirming_peers.contains(&disk);
        if let Some(incarnations) = self.incarnations_to_confirm().filter(|_| is_wanted)
            && disk != self.evidence.disk
        {
            outbox.send(disk.node, Body::AskConfirmation(incarnations));
        }
    }

    /// The peer log position of `group` has held up an election. An entry that nobody committed can
    /// vanish, and leave a peer log position that no log reaches, so whoever set it is asked again.
    pub(crate) fn note_obstruction(&mut self, group: GroupId, now: Moment) {
        let Some(verdict) = &self.verdict else { return };
        let highest = verdict.peer_position(group).last;
        for (disk, _) in
            verdict.peer_positions(group).filter(|(_, peer_position)| peer_position.last == highest)
        {
            self.obstructed_at.insert(disk, now);
            self.requester.want(disk, now + OBSTRUCTION_DELAY);
        }
    }

    /// The disks whose peer log positions have lately held up an election, and that are absent or
    /// fenced.
    pub(crate) fn obstructing(&self, monitor: &Monitor, now: Moment) -> impl Iterator<Item = Disk> {
        let recent =
            self.obstructed_at.iter().filter(move |(_, at)| now - **at < OBSTRUCTION_TIMEOUT);
        recent.map(|(&disk, _)| disk).filter(|&disk| {
            self.verdict.as_ref().is_some_and(|it| {
                let is_fenced = matches!(it.map.state_of(disk), Some(DiskState::Fenced(_)));
                (is_fenced || !monitor.is_present(disk)) && !it.is_destroyed(disk)
            })
        })
    }

    /// Stores whatever a later incarnation will need.
    pub(crate) fn tend(
        &mut self,
        view: &View,
        monitor: &Monitor,
        now: Moment,
        outbox: &mut Actions,
    ) {
        self.fence_records.tend(view.verdict(), monitor, now, outbox);
        // Every confirming peer has then met this incarnation, so the shutdown fence could only
        // stand in the way of trust.
        let is_spent = self.evidence.shutdown_fence.is_some() && view.vouches_for_all();
        if is_spent
            && !self.has_parted()
            && !mem::replace(&mut self.has_dropped_shutdown_fence, true)
        {
            ShutdownFence::delete(outbox);
        }
        self.has_stored_shutdown_fence = self.has_stored_shutdown_fence
            || ShutdownFence::store(self.incarnation, view.verdict(), outbox);
        self.ask(self.evidence.disk, &[], now, outbox);
    }
}
