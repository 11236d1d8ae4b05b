//! The shutdown fence, which lets a member that was stopped before a fence restart while another is
//! away.
//!
//! It shuts the absent disk out by itself, and notes that behind everything queued for its log. An old
//! copy has the note too. So it counts only if a *confirming peer*, whose answer every incarnation
//! needs, has met no incarnation of that disk since the one that parted.

use super::{Twins, recovery};
use crate::{
    disks::{Set, bit, each, has, name, pairs},
    model::{Model, Variant::*},
    state::{Answer, Disk, Mark, ShutdownFence, State},
};

#[derive(Clone, Copy)]
pub(crate) struct Part {
    disk: usize,
    absent: usize,
}

impl Part {
    pub(super) fn all(model: &Model) -> Vec<Part> {
        let all = pairs(model.disks()).map(|(disk, absent)| Part { disk, absent });
        all.filter(|it| Some(it.disk) == model.parter && has(model.partable, it.absent)).collect()
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let me = &s.members[self.disk];
        s.partings < model.partings
            && has(up, self.disk)
            && me.parted_from == 0
            && (!me.silent || model.is(PartWhileSilent))
            && s.lists(self.disk, self.disk)
            && s.lists(self.disk, self.absent)
    }

    pub(super) fn take(self, model: &Model, s: &mut State) {
        let Part { disk, absent } = self;
        s.partings += 1;
        let oldest: Set = each(s.map(disk).listed()).take(model.oldest()).map(bit).sum();
        let settled = if model.is(NewcomerConfirms) { model.disks() } else { oldest };
        let settled = settled & !if model.is(FencedPeerConfirms) { 0 } else { s.map(disk).fenced };
        let me = &mut s.members[disk];
        let carries = !model.is(ShutdownFenceWithoutAnswer);
        let answer = if carries { me.answers[absent] } else { Answer::default() };
        me.disk.shutdown_fence =
            ShutdownFence { number: s.partings, absent: bit(absent), answer, settled };
        me.parted_from = bit(absent);
        if !model.is(ShutdownFenceOvertakes) {
            me.unsynced = 0;
        }
        for other in each(model.disks() & !bit(disk) & !bit(absent)) {
            if !Twins::shuts_out(s, other, disk) {
                s.members[other].met = s.partings;
            }
        }
    }

    pub(super) fn describe(self) -> String {
        format!("{} parts from {}", name(self.disk), name(self.absent))
    }
}

/// The two meet for an answer. If one is a later incarnation of the disk that parted, the other may
/// be its confirming peer.
pub(super) fn meet(model: &Model, s: &mut State, one: usize, other: usize) {
    let Some(disk) = model.parter.filter(|&it| it == one || it == other) else { return };
    let (confirming_peer, number) =
        (one + other - disk, s.members[disk].disk.shutdown_fence.number);
    if s.members[disk].parted_from != 0 {
        return s.members[confirming_peer].met = number;
    }
    let met = std::mem::take(&mut s.members[confirming_peer].met);
    if s.members[disk].silent && number != 0 && (met == number || model.is(NoConfirmingPeer)) {
        s.members[disk].confirming_peers |= bit(confirming_peer);
    }
}

/// Only the responder meets the other's incarnation. It may still be that incarnation's confirming
/// peer, if they later meet directly, which a direct answer at this moment would have made it too.
pub(super) fn meet_by_relay(model: &Model, s: &mut State, requester: usize, responder: usize) {
    if model.parter == Some(requester) && !model.is(RelayedIncarnationUnmet) {
        meet(model, s, requester, responder);
    }
}

/// Has `disk` take its shutdown fence for the answer that it lacks.
pub(super) fn apply(model: &Model, s: &mut State, disk: usize) {
    let me = &s.members[disk];
    let ShutdownFence { absent, answer, settled, .. } = me.disk.shutdown_fence;
    let listed = s.map(disk).listed();
    if me.silent
        && me.confirmed
        && has(settled, disk)
        && me.confirming_peers & settled & listed & !absent != 0
    {
        for absent in each(absent & listed & !me.heard) {
            let Disk { marks, map, .. } = s.members[disk].disk;
            let mark = has(model.fenceable, absent).then(|| marks[model.mark_slot(absent)]);
            let stands = |it: &Mark| it.fence != 0 && it.fence == s.metadata.fence(map, absent);
            let mark = mark.filter(|it| model.is(MarkOutranksShutdownFence) && stands(it));
            recovery::excuse(s, disk, absent, mark.map_or(answer, |it| it.answer));
        }
    }
}
