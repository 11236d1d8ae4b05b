//! A second process on a copy of a disk, while the first runs on.
//!
//! No step involves both, so only one is among the members at a time, and they may change places
//! between any two steps. Their incarnations are numbered. Every disk stores the latest that it
//! knows of, and deals with no earlier one. That knowledge travels with every message, and with the
//! map. It travels with a heartbeat only where the rule waits for one, as no other need ever
//! arrive.

use super::{Election, Move, Raft, Recovery, Step, faults};
use crate::{
    disks::{Set, bit, each, has, name},
    log::Log,
    model::{Model, Variant::*},
    state::{Member, State},
};
use std::mem;
use zerocopy::{Immutable, IntoBytes};

/// What there is to know of the disk that has two processes.
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Twins {
    /// Empty until the second process starts.
    of: Set,
    /// The incarnation of the process that is among the members.
    incarnation: u8,
    other: Member,
    other_incarnation: u8,
    /// Not empty if the other has stored its own removal. One's word does not bind the other.
    other_removed: Set,
}

impl Twins {
    /// Whether `listener` knows of a later incarnation than the one that `speaker` is in.
    pub(crate) fn shuts_out(s: &State, listener: usize, speaker: usize) -> bool {
        has(s.twins.of, speaker)
            && s.members[listener].disk.latest_incarnation > s.twins.incarnation
    }

    /// The disk whose process has heard of a later incarnation, and exited.
    pub(super) fn exited(s: &State) -> Set {
        each(s.twins.of).filter(|&disk| Twins::shuts_out(s, disk, disk)).map(bit).sum()
    }

    /// Numbers the incarnation that `disk` has just begun.
    pub(super) fn note_incarnation(s: &mut State, disk: usize) {
        if has(s.twins.of, disk) {
            s.twins.incarnation = s.twins.incarnation.max(s.twins.other_incarnation) + 1;
            s.members[disk].disk.latest_incarnation = s.twins.incarnation;
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Twin {
    /// Starts a process on the next backup. The disk is at fault from then on.
    Start,
    Swap,
    /// The supervisor of a process that has exited starts it again, as the latest.
    Supervise,
}

impl Twin {
    pub(super) fn all(model: &Model) -> Vec<Twin> {
        [Twin::Start, Twin::Swap, Twin::Supervise].into_iter().filter(|_| model.twins).collect()
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State) -> bool {
        match self {
            Twin::Start => s.rollbacks == 0 && s.backups[0].of != 0,
            Twin::Swap => s.twins.of != 0,
            Twin::Supervise => {
                s.restarts < model.restarts && Twins::exited(s) & model.restartable != 0
            }
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) {
        let disk = self.disk(s);
        match self {
            Twin::Start => {
                let (backup, other) = (mem::take(&mut s.backups[0]), s.members[disk]);
                let (of, other_removed) = (backup.of, s.removed & backup.of);
                s.twins = Twins { of, other, other_removed, ..Twins::default() };
                s.rollbacks += 1;
                s.gone_back |= of & model.trustable;
                faults::incarnation(model, s, disk, backup.disk);
            }
            Twin::Swap => {
                let twins = &mut s.twins;
                mem::swap(&mut s.members[disk], &mut twins.other);
                mem::swap(&mut twins.incarnation, &mut twins.other_incarnation);
                let removed = mem::replace(&mut twins.other_removed, s.removed & twins.of);
                s.removed = s.removed & !twins.of | removed;
            }
            Twin::Supervise => {
                s.restarts += 1;
                faults::incarnation(model, s, disk, s.members[disk].durable());
            }
        }
    }

    pub(super) fn describe(self, s: &State) -> String {
        let disk = name(self.disk(s));
        match self {
            Twin::Start => format!("a second process of {disk} starts on backup 1, in boot 1"),
            Twin::Swap => format!("from here on {disk} is its boot {}", s.twins.other_incarnation),
            Twin::Supervise => format!("{disk}, which had exited, is started again"),
        }
    }

    fn disk(self, s: &State) -> usize {
        let disks = if matches!(self, Twin::Start) { s.backups[0].of } else { s.twins.of };
        disks.trailing_zeros() as usize
    }
}

/// Passes on the latest incarnation between those who exchange messages in `step`.
pub(super) fn spread(model: &Model, s: &mut State, step: Step) {
    let (one, others) = match step {
        Step::Recovery(Recovery::Ask { requester, responder }) => (requester, bit(responder)),
        Step::Recovery(Recovery::AskByRelay { .. }) if model.is(RelayedIncarnationUnstored) => {
            return;
        }
        Step::Recovery(Recovery::AskByRelay { requester, responder }) => {
            (requester, bit(responder))
        }
        Step::Recovery(Recovery::Confirm(disk)) => {
            let latest = s.metadata.latest_incarnation.max(s.members[disk].disk.latest_incarnation);
            let is_told = !model.is(MapsTellNoIncarnations);
            return s.metadata.latest_incarnation = if is_told { latest } else { 0 };
        }
        _ if model.is(MessagesTellNoIncarnations) => return,
        Step::Election(Election::Vote { voter, candidate }) => (candidate, bit(voter)),
        Step::Election(Election::Elect { candidate, voters }) => (candidate, voters),
        Step::Move(Move::Apply(disk)) => {
            let index = s.members[disk].disk.log.last_change();
            tell(s, disk, s.incarnations_at_commits[index as usize - 1]);
            return;
        }
        Step::Move(Move::Snapshot { leader, newcomer, .. }) => (leader, bit(newcomer)),
        Step::Raft(
            Raft::Append { leader, follower, .. } | Raft::Heartbeat { leader, follower },
        ) => (leader, bit(follower)),
        _ => return,
    };
    let asked_with = s.members[one].disk.latest_incarnation;
    for other in each(others) {
        let answered_with = tell(s, other, asked_with);
        tell(s, one, answered_with);
    }
}

/// The `leader` finds `prefix` committed. Others learn that only from messages, which bring the
/// incarnations that it knew of. Only shutdown fences rely on this, so the other searches do
/// without it.
pub(super) fn note_commit(model: &Model, s: &mut State, leader: usize, prefix: &Log) {
    if model.twins && model.parter.is_some() && !model.is(CommitsTellNoIncarnations) {
        let incarnation = s.members[leader].disk.latest_incarnation;
        for (index, _) in prefix.changes() {
            let known = &mut s.incarnations_at_commits[index as usize - 1];
            *known = if index > s.committed.len() { incarnation } else { incarnation.min(*known) };
        }
    }
}

/// `disk` is about to store the map `version`. Returns the latest incarnation that it then knows
/// of.
pub(super) fn read_map(model: &Model, s: &mut State, disk: usize, version: u8) -> u8 {
    let latest = tell(s, disk, s.metadata.at(version).latest_incarnation);
    for absent in each(model.fenceable) {
        let (stored, fence) = (s.members[disk].disk.map, s.metadata.fence(version, absent));
        let known = &mut s.members[disk].disk.incarnations_at_fences[model.mark_slot(absent)];
        if fence == 0 || fence > stored {
            *known = if fence == 0 { 0 } else { latest };
        }
    }
    latest
}

/// Before it marks the `fence` of `absent`, `disk` has a heartbeat that shows that `other` has stored
/// it. A member that came after the fence need send none.
pub(super) fn hear_of_fence(
    model: &Model,
    s: &mut State,
    (disk, other): (usize, usize),
    (absent, fence): (usize, u8),
) {
    if s.metadata.arrival(other) < fence && !model.is(HeartbeatsTellNoIncarnations) {
        // If it has gone on to a later map, that says no less.
        let told = &s.members[other].disk;
        let is_same = s.metadata.fence(told.map, absent) == fence;
        let incarnation = if is_same {
            told.incarnations_at_fences[model.mark_slot(absent)]
        } else {
            told.latest_incarnation
        };
        tell(s, disk, incarnation);
    }
}

/// Has `disk` store `incarnation`, and returns the latest that it knows of.
fn tell(s: &mut State, disk: usize, incarnation: u8) -> u8 {
    let latest = &mut s.members[disk].disk.latest_incarnation;
    *latest = incarnation.max(*latest);
    *latest
}
