//! The fence, which lets a member restart while another is away.
//!
//! The metadata group has everyone shut the absent disk out. A member then writes a *mark*, behind
//! everything queued for its log. In a later incarnation the mark stands for the absent disk's
//! answer, once the metadata group has confirmed that the same fence still stands.

use super::{Twins, moves, recovery, twins, verdict};
use crate::{
    disks::{ALL, Set, bit, each, has, name, names, pairs},
    metadata::Map,
    model::{Model, Variant::*},
    state::{Answer, Mark, State},
};

#[derive(Clone, Copy)]
pub(crate) enum Fence {
    Raise(usize),
    Lift(usize),
    /// `disk` stores the fence of `absent`, as do all other members but the `exceptions`, and marks it.
    Mark {
        disk: usize,
        absent: usize,
        exceptions: Set,
    },
}

impl Fence {
    pub(super) fn all(model: &Model) -> Vec<Fence> {
        let mut all: Vec<_> =
            each(model.fenceable).flat_map(|it| [Fence::Raise(it), Fence::Lift(it)]).collect();
        // A mark that keeps an exception is of use only once the map has dropped that disk.
        let droppable = model.moves.iter().fold(0, |set, wanted| set | model.disks() & !wanted);
        for (disk, absent) in pairs(model.disks()).filter(|pair| has(model.fenceable, pair.1)) {
            let others = (droppable | model.laggards) & !bit(disk) & !bit(absent);
            let sets = (0..=ALL).filter(|set| set & !others == 0);
            all.extend(sets.map(|exceptions| Fence::Mark { disk, absent, exceptions }));
        }
        all
    }

    pub(super) fn is_in_bounds(self, model: &Model, s: &State) -> bool {
        match self {
            Fence::Raise(_) | Fence::Lift(_) => s.fence_edits < model.fence_edits,
            // Only a later incarnation reads a mark.
            Fence::Mark { disk, .. } => {
                let mut to_come = model.rollbacks.iter().skip(s.rollbacks as usize);
                s.restarts < model.restarts && has(model.restartable, disk)
                    || to_come.any(|&disks| has(disks, disk))
            }
        }
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let latest = s.metadata.latest();
        match self {
            Fence::Raise(disk) => has(latest.listed() & !latest.fenced, disk),
            Fence::Lift(disk) => has(latest.fenced, disk),
            Fence::Mark { disk, absent, exceptions } => {
                if !has(up, disk) || !has(latest.fenced | s.map(disk).fenced, absent) {
                    return false;
                }
                let parted_from = s.members[disk].parted_from;
                if parted_from != 0
                    && !has(parted_from, absent)
                    && !model.is(MarkAfterShutdownFence)
                {
                    return false;
                }
                let mut s = *s;
                store_fence(model, &mut s, disk, absent);
                let awaits_only_exceptions =
                    || verdict::awaited(model, &s, disk) & !exceptions == 0;
                let may_mark = !s.members[disk].silent
                    || !s.lists(disk, disk)
                    || model.is(MarkWhileSilent)
                    || model.is(MarkUnneeded) && awaits_only_exceptions();
                may_mark && s.lists(disk, absent)
            }
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) {
        match self {
            Fence::Raise(disk) | Fence::Lift(disk) => {
                let latest = *s.metadata.latest();
                s.metadata.edit(Map { fenced: latest.fenced ^ bit(disk), ..latest });
                s.fence_edits += 1;
            }
            Fence::Mark { disk, absent, exceptions } => {
                let fence = store_fence(model, s, disk, absent);
                let others = s.map(disk).listed() & !bit(absent) & !exceptions & !s.destroyed;
                for other in each(others).filter(|_| !model.is(MarkAlone)) {
                    moves::adopt_map(model, s, other, fence);
                    twins::hear_of_fence(model, s, (disk, other), (absent, fence));
                }
                if has(Twins::exited(s), disk) {
                    return;
                }
                // Any old copy needs the oldest members, though a newcomer may lack one of them.
                let oldest: Set = each(s.map(disk).listed()).take(model.oldest()).map(bit).sum();
                let may_lack = !has(oldest, disk) && !model.is(NewcomerTellsOne);
                // So many of those may go back with it, and forget the fence.
                let may_forget = if model.is(MarkTellsOne) { 0 } else { model.faults - 1 };
                let is_told =
                    (others & oldest & !bit(disk)).count_ones() > u32::from(may_lack) + may_forget;
                let exceptions = if is_told { 0 } else { exceptions };
                let me = &mut s.members[disk];
                let carries = !model.is(MarkWithoutAnswer);
                let answer = if carries { me.answers[absent] } else { Answer::default() };
                me.disk.marks[model.mark_slot(absent)] = Mark { fence, answer, exceptions };
                if !model.is(MarkOvertakes) {
                    me.unsynced = 0;
                }
            }
        }
    }

    pub(super) fn describe(self, s: &State) -> String {
        let version = s.metadata.version + 1;
        match self {
            Fence::Raise(disk) => format!("map {version} fences {}", name(disk)),
            Fence::Lift(disk) => format!("map {version} lifts the fence of {}", name(disk)),
            Fence::Mark { disk, absent, exceptions } => {
                let but = if exceptions == 0 { "" } else { ", with the exception of " };
                format!(
                    "{} marks the fence of {}{but}{}",
                    name(disk),
                    name(absent),
                    names(exceptions)
                )
            }
        }
    }
}

/// Has `disk` store a map in which `absent` is fenced, and returns the version that fenced it.
fn store_fence(model: &Model, s: &mut State, disk: usize, absent: usize) -> u8 {
    if !has(s.map(disk).fenced, absent) {
        moves::adopt_map(model, s, disk, s.metadata.fence(s.metadata.version, absent));
    }
    s.metadata.fence(s.members[disk].disk.map, absent)
}

/// The answer that `disk` may take for that of `absent`, once it has confirmed the map `version`.
pub(crate) fn valid_mark(
    model: &Model,
    s: &State,
    disk: usize,
    absent: usize,
    version: u8,
) -> Option<Answer> {
    let fence = Some(s.metadata.fence(version, absent)).filter(|&fence| fence != 0)?;
    let (mark, listed) =
        (s.members[disk].disk.marks[model.mark_slot(absent)], s.metadata.at(version).listed());
    // A replica that came after the fence has never dealt with that disk, and needs no mark.
    let came_after = || fence < s.metadata.arrival(disk) || model.is(NewcomerSkipsAnyFence);
    if !has(model.initial, disk) && has(listed, disk) && has(listed, absent) && came_after() {
        return Some(Answer::default());
    }
    let is_same = mark.fence == fence || model.is(AnyFence) && mark.fence != 0;
    (is_same && has(listed, absent) && mark.exceptions & listed == 0).then_some(mark.answer)
}

/// Has `disk` take its marks for the answers that it lacks.
pub(super) fn apply_marks(model: &Model, s: &mut State, disk: usize) {
    let me = &s.members[disk];
    if me.silent && (me.confirmed || model.is(MarkUnconfirmed)) {
        let version = me.disk.map;
        for absent in each(model.fenceable & !me.heard) {
            if let Some(answer) = valid_mark(model, s, disk, absent, version) {
                recovery::excuse(s, disk, absent, answer);
            }
        }
    }
}
