//! Restarts, and what can happen to a disk.
//!
//! A restart loses memory and unsynced entries, and is no fault. A disk is *at fault* from when it
//! is replaced by an earlier state of itself until all members have *recovered* at once: each has
//! its answers, and its disk has reached their terms and floors. A destroyed
//! disk is at fault until, besides, the map has dropped it and the others have stored the change
//! that removed it. One disk is at fault at a time among three voters, and two among five.

use super::{Twins, raft};
use crate::{
    disks::{Set, bit, each, has, name, those},
    membership::Membership,
    model::{ANY, Model, Variant::*},
    state::{Backup, Disk, Member, State},
};
use std::mem;

#[derive(Clone, Copy)]
pub(crate) enum Fault {
    Restart(usize),
    /// Keeps the present state of `disk` for the rollback `nth`. A forgotten sync is the case in
    /// which that follows at once.
    BackUp {
        disk: usize,
        nth: usize,
    },
    /// Restores the next backup.
    RollBack,
    Destroy(usize),
}

impl Fault {
    pub(super) fn all(model: &Model) -> Vec<Fault> {
        let mut all = Vec::from_iter((!model.twins).then_some(Fault::RollBack));
        all.extend(each(model.restartable & model.disks()).map(Fault::Restart));
        all.extend(each(model.destructible & model.disks()).map(Fault::Destroy));
        for (nth, disks) in model.rollbacks.iter().enumerate() {
            all.extend(each(disks & model.disks()).map(|disk| Fault::BackUp { disk, nth }));
        }
        all
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let faults = model.faults + u32::from(model.is(TwoFaults));
        let may_fail = |disk| has(up, disk) && (s.at_fault | bit(disk)).count_ones() <= faults;
        match self {
            Fault::Restart(disk) => {
                s.restarts < model.restarts && has(up, disk) && !s.is_tombstone(disk)
            }
            Fault::BackUp { disk, nth } => {
                nth >= s.rollbacks as usize && s.backups[nth].of == 0 && has(up, disk)
            }
            Fault::RollBack => s.backups.get(s.rollbacks as usize).is_some_and(|backup| {
                each(backup.of)
                    .any(|disk| may_fail(disk) && backup.disk != s.members[disk].durable())
            }),
            Fault::Destroy(disk) => s.destroyed.count_ones() < model.faults && may_fail(disk),
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) {
        match self {
            Fault::Restart(disk) => {
                s.restarts += u8::from(model.restarts != ANY);
                incarnation(model, s, disk, s.members[disk].durable());
            }
            Fault::BackUp { disk, nth } => {
                s.backups[nth] = Backup { of: bit(disk), disk: s.members[disk].durable() };
            }
            Fault::RollBack => {
                let backup = mem::take(&mut s.backups[s.rollbacks as usize]);
                s.rollbacks += 1;
                s.at_fault |= backup.of;
                s.gone_back |= backup.of & model.trustable;
                incarnation(model, s, backup.of.trailing_zeros() as usize, backup.disk);
            }
            Fault::Destroy(disk) => {
                incarnation(model, s, disk, Disk::default());
                s.destroyed |= bit(disk);
                s.at_fault |= bit(disk);
            }
        }
    }

    pub(super) fn describe(self, s: &State) -> String {
        match self {
            Fault::Restart(disk) => format!("{} restarts", name(disk)),
            Fault::BackUp { disk, nth } => format!("backup {} is taken of {}", nth + 1, name(disk)),
            Fault::RollBack => format!("backup {} is restored", s.rollbacks + 1),
            Fault::Destroy(disk) => format!("{} is destroyed", name(disk)),
        }
    }
}

/// The commit index is stored only along with something else. So a restart forgets that the last
/// change was committed, though that may be learned again at once.
pub(super) fn incarnation(model: &Model, s: &mut State, disk: usize, mut found: Disk) {
    if model.is(CommitInMemory) {
        found.last_commit = 0;
    }
    let old = s.members[disk];
    // Incarnations are ordered, whatever the disk has forgotten.
    found.roll[disk] = old.disk.roll[disk] + u8::from(model.faults > 1);
    raft::follow(model, s, disk, old.term);
    let heard = if model.is(OldAnswers) { old.heard } else { 0 };
    let applied = found.known_change();
    s.members[disk] = Member { disk: found, term: found.term, applied, heard, ..Member::default() };
    s.members[disk].silent = !s.is_tombstone(disk);
    Twins::note_incarnation(s, disk);
}

/// Ends the faults that are over.
pub(super) fn settle(model: &Model, s: &mut State) {
    settle_group(model, s);
    if s.gone_back != 0 && !model.twins {
        s.gone_back &= s.at_fault | !recovered(model, s);
    }
}

fn recovered(model: &Model, s: &State) -> Set {
    those(|disk| {
        let me = &s.members[disk];
        let has_stored_term = me.term == me.disk.term || model.is(OverUnstored);
        !me.silent && !me.is_below_floor() && has_stored_term
    })
}

fn settle_group(model: &Model, s: &mut State) {
    if s.at_fault == 0 {
        return;
    }
    let group = s.metadata.latest().listed();
    let recovered = recovered(model, s);
    if model.is(OverAlone) {
        s.at_fault &= group & !recovered;
    } else if group & !recovered == 0 {
        let counts_on_destroyed = |disk: usize| {
            let log = s.members[disk].durable().log;
            Membership::after(&log, log.len(), model).members() & s.destroyed != 0
        };
        s.at_fault &= if each(group).any(counts_on_destroyed) { s.destroyed } else { 0 };
    }
}
