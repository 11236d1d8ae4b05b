//! Sees everything, remembers everything, and panics at the first broken promise.

mod account;
mod aging;
mod books;
mod clocks;
mod consensus;
mod copies;
mod expiry;
mod heritage;
mod history;
mod ledger_time;
mod maps;
mod past;
mod reference;
mod restarts;
mod revivals;

pub(crate) use account::NAME as ACCOUNT;
pub(crate) use books::{Audited, Books, KEYS, MONEY, Record};
#[cfg(test)]
pub(crate) use consensus::decode as membership_in;
pub(crate) use heritage::Heritage;
pub(crate) use history::{AttemptId, Deposit, Operation, OperationId};

use crate::Counts;
use clocks::Clocks;
use consensus::Group;
use copies::Copies;
use history::History;
use maps::Maps;
use quillmark_ledger::{Batch, Command, MemoryData};
use quillmark_model::{
    Body, Data, Disk, Entry, Envelope, GroupId, IncarnationId, LogRecord, LogSummary,
    METADATA_GROUP, MapVersion, Membership, NodeId, PeerLogPosition, Position, ReplicaId, Stored,
};
use quillmark_replica::{LogWrite, Status};
use restarts::Restarts;
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Oracle {
    pub(crate) aging: aging::Aging,
    pub(crate) books: Books,
    pub(crate) clocks: Clocks,
    pub(crate) ledger_time: ledger_time::LedgerTime,
    pub(crate) copies: Copies,
    pub(crate) history: History,
    pub(crate) maps: Maps,
    pub(crate) past: past::Past,
    pub(crate) restarts: Restarts,
    groups: BTreeMap<GroupId, Group>,
    /// The index at which each revived replica has made itself the only voter.
    revivals: BTreeMap<(GroupId, ReplicaId), u64>,
    /// What the map had counted when the first disk was declared destroyed.
    recoveries_at_loss: Option<u32>,
}

impl Oracle {
    /// A replica ended a turn as leader, having started `writes` when it took the time to be `now`.
    pub(crate) fn leads(
        &mut self,
        group: GroupId,
        status: Status,
        incarnation: IncarnationId,
        writes: &[LogWrite],
        now: u64,
    ) {
        let leader = status.id.expect("it leads");
        if let Some(last) = self.group(group).leads(leader, status.term, incarnation) {
            self.restarts.check_log(group, leader, last);
        }
        for write in writes {
            let LogRecord::Tail(tail) = &write.record else { continue };
            self.group(group).proposed(tail);
            for batch in tail.entries.iter().filter_map(|entry| requests_in(group, entry)) {
                self.history.proposed(&batch, now);
            }
        }
    }

    /// A replica in `term` takes these entries to be committed.
    pub(crate) fn handed(&mut self, group: GroupId, term: u64, entries: &[(u64, Entry)]) {
        for (index, entry) in entries {
            self.past.check_commit(group, *index, entry.term);
            if self.group(group).commit(*index, entry, term)
                && let Some(batch) = requests_in(group, entry)
            {
                self.history.committed(group, *index, &batch);
            }
        }
    }

    /// An applier has had a turn, `before` which the copy belonged to that replica.
    pub(crate) fn applied(&mut self, group: GroupId, before: Option<ReplicaId>, data: &MemoryData) {
        let after = data.applied(group).map(|applied| applied.replica);
        if let Some(replica) = before.filter(|_| before != after) {
            self.group(group).check_is_removed(replica);
        }
        data.applied(group).iter().for_each(|applied| self.check_copy(group, applied, data));
    }

    /// A record is given to the log.
    pub(crate) fn writes(&mut self, group: GroupId, record: &LogRecord) {
        if let LogRecord::Tombstone(replica) = record {
            self.group(group).check_is_removed(*replica);
        }
    }

    pub(crate) fn synced(&mut self, group: GroupId, record: &LogRecord) {
        if let LogRecord::Tail(tail) = record {
            self.group(group).synced(tail);
            self.restarts.note_vote(group, tail.replica, tail.hard_state);
        }
    }

    pub(crate) fn sent(&mut self, envelope: &Envelope) {
        // Saying that it does not lead is how a node answers for a replica that is gone.
        if envelope.body == Body::NotLeading {
            return;
        }
        let Envelope { group: id, from, to, term, .. } = *envelope;
        self.maps.check_not_removed(id, from);
        let is_new_vote = self.group(id).sent(envelope);
        let group = &self.groups[&id];
        self.restarts.check_may_speak(id, group, from, &self.maps);
        if is_new_vote {
            let candidate = if matches!(envelope.body, Body::Vote { .. }) { to } else { from };
            self.restarts.check_term(id, from, (term, candidate));
            if matches!(envelope.body, Body::Vote { .. }) {
                group
                    .campaigned_with(to, term)
                    .inspect(|&it| self.restarts.check_log(id, from, it));
            }
        }
    }

    /// `node` starts, on an empty disk or on one with these marks. It `has_company` if another disk
    /// is at fault.
    pub(crate) fn started(
        &mut self,
        node: NodeId,
        disk: Option<(Disk, BTreeMap<Disk, MapVersion>)>,
        has_company: bool,
    ) {
        if self.restarts.twin.is_none() {
            self.maps.twinned.remove(&node);
        }
        self.maps.twinned.entry(node).and_modify(|enforced| *enforced = 0);
        match (disk, self.maps.latest()) {
            (Some(disk), map) => {
                self.restarts.restarted(disk, has_company, map.cloned(), &self.groups)
            }
            (None, _) => self.restarts.first_incarnation(node),
        }
    }

    /// The disk of the pair tells the node of the pair about its `log` of `group`, if it has one.
    pub(crate) fn answered(
        &mut self,
        group: GroupId,
        pair: (NodeId, Disk),
        log: Option<(ReplicaId, LogSummary)>,
    ) {
        if let Some((_, log)) = &log {
            let told = &mut self.group(group).newest_told;
            *told = log.latest.newest_voter.max(*told);
        }
        let heard =
            log.map(|(id, log)| (self.group(group).stored(id).term, log.peer_position.last));
        let (term, position) = heard.unwrap_or_default();
        self.restarts.answered(group, pair, term, position);
    }

    /// The highest floor that `responder` has ever set `requester`.
    pub(crate) fn highest_floor(
        &self,
        group: GroupId,
        requester: ReplicaId,
        responder: ReplicaId,
    ) -> Position {
        let disk_of = |replica| self.maps.latest()?.disk_of(replica);
        let disks = disk_of(requester).zip(disk_of(responder));
        disks
            .map(|(requester, responder)| self.restarts.highest_floor(group, requester, responder))
            .unwrap_or_default()
    }

    /// `disk` has gone back to what is now `found` on it.
    pub(crate) fn rolled_back(&mut self, disk: Disk, found: &BTreeMap<GroupId, Stored>) {
        let map = self.maps.latest().expect("no disk is lost before the bootstrap");
        for (id, group) in &mut self.groups {
            group.rolled_back(|replica| map.disk_of(replica) == Some(disk), found.get(id));
        }
    }

    /// A second process is about to start on a copy of `disk`. Each is judged by its own past.
    pub(crate) fn cloned(&mut self, disk: Disk) {
        let map = self.maps.latest().expect("no disk is cloned before the bootstrap");
        let is_on_it = |replica| map.disk_of(replica) == Some(disk);
        self.groups.values_mut().for_each(|group| group.cloned(is_on_it));
        self.restarts.swap_twins(disk.node);
        self.maps.twinned.insert(disk.node, 0);
    }

    /// The two processes on `disk` change places.
    pub(crate) fn swap_twins(&mut self, disk: Disk) {
        let map = self.maps.latest().expect("no disk is cloned before the bootstrap");
        let is_on_it = |replica| map.disk_of(replica) == Some(disk);
        self.groups.values_mut().for_each(|group| group.swap_twins(is_on_it));
        self.restarts.swap_twins(disk.node);
        self.maps.twinned.insert(disk.node, 0);
    }

    pub(crate) fn twin_deleted(&mut self) {
        self.restarts.twin = None;
    }

    /// Whether the disk of `replica` now has that term and that log.
    pub(crate) fn has_stored(
        &self,
        group: GroupId,
        replica: ReplicaId,
        position: PeerLogPosition,
    ) -> bool {
        let Some(stored) = self.groups.get(&group).map(|group| group.stored(replica)) else {
            return true;
        };
        stored.term >= position.term && !stored.last.is_behind(position.last)
    }

    /// Every membership of `group` that some member may go by.
    pub(crate) fn memberships(&self, group: GroupId) -> Vec<Membership> {
        let bootstrap =
            || Some(Membership::bootstrap(self.maps.latest()?.bootstrap(group)?.voters));
        self.groups.get(&group).map_or_else(|| bootstrap().into_iter().collect(), Group::in_force)
    }

    /// How many of those, at their end, are not committed.
    pub(crate) fn proposed_memberships(&self, group: GroupId) -> usize {
        self.groups.get(&group).map_or(0, Group::proposed_memberships)
    }

    /// Whether the other members have reason to think that `replica` was ever a voter. The map does
    /// not say how many voters the metadata group has.
    pub(crate) fn may_have_voted(&self, group: GroupId, replica: ReplicaId) -> bool {
        group == METADATA_GROUP
            || replica.version() <= self.groups.get(&group).map_or(1, Group::newest_voter)
    }

    /// Whether a restarted member has reason to. An entry that was never committed counts only if some
    /// log still had it when that member asked.
    pub(crate) fn seems_to_have_voted(&self, group: GroupId, replica: ReplicaId) -> bool {
        let newest = |it: &Group| it.newest_told.max(it.membership().newest_voter);
        group == METADATA_GROUP || replica.version() <= self.groups.get(&group).map_or(1, newest)
    }

    pub(crate) fn last_committed(&self, group: GroupId) -> u64 {
        self.groups[&group].last_committed()
    }

    pub(crate) fn committed_position(&self, group: GroupId) -> Position {
        self.groups.get(&group).map_or(Position::BOOTSTRAP, Group::committed_position)
    }

    pub(crate) fn commit_indexes(&self) -> impl Iterator<Item = (GroupId, u64)> {
        self.groups.iter().map(|(&id, group)| (id, group.last_committed()))
    }

    pub(crate) fn add_counts(&self, counts: &mut Counts) {
        let entries = self.groups.values().map(|group| group.last_committed() - 1);
        counts.add("replicas: entries committed", entries.sum());
        counts.add("removals: acknowledged", self.maps.removed().count() as u64);
        counts.add("writes: committed again", self.history.repeats());
    }

    fn group(&mut self, group: GroupId) -> &mut Group {
        self.groups.entry(group).or_insert_with(|| {
            let bootstrap = self.maps.latest().and_then(|map| map.bootstrap(group));
            Group::new(group, bootstrap.expect("replicas act only on a map").voters)
        })
    }
}

/// The clients' requests in an entry.
fn requests_in(group: GroupId, entry: &Entry) -> Option<Batch> {
    match Command::decode(entry).expect("an entry decodes").command {
        _ if group == METADATA_GROUP => None,
        Command::Writes(batch) => Some(batch),
        Command::Prune(time) => Some(Batch::new(time, Vec::new())),
        Command::BeginTerm => Some(Batch::default()),
        Command::Configure(_) | Command::Adopt(_) => None,
    }
}
