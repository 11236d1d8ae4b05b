//! Whose answers a restarted member needs, and when it may speak again.

use crate::{
    Failure,
    disks::{ALL, Set, bit, each, has, those},
    membership::Membership,
    model::{Model, Variant::*},
    state::{Answer, State},
};

/// Those whose answers `disk` still needs, by what it knows so far.
pub(super) fn awaited(model: &Model, s: &State, disk: usize) -> Set {
    let (me, listed) = (&s.members[disk], s.map(disk).listed());
    if !me.silent || !has(listed & !me.unborn, disk) {
        return 0;
    }
    // The three oldest, or five, were the voters when the last move ended. A younger one matters only if it
    // has been made a voter, and then a majority of the voters before it have that in their logs.
    let oldest: Set = each(listed).take(model.oldest()).map(bit).sum();
    let own = Membership::newest_voter(&me.disk.log, model);
    let own = if model.is(OwnLogIgnored) { 0 } else { own };
    let newest_voter = me.answers.iter().map(|answer| answer.newest_voter).fold(own, u8::max);
    let voters = oldest | listed & those(|other| other <= newest_voter as usize);
    let missing = voters & !me.unborn & !me.heard & !bit(disk);

    // One that was never a voter has promised nothing, and any majority can tell it so.
    let may_lack_one =
        !has(voters, disk) && (me.excused & voters == 0 || model.is(MissingAndExcused));
    let is_enough = (may_lack_one || model.is(AllButOne)) && missing.count_ones() == 1
        || model.is(OneAnswer) && me.heard != 0;
    if is_enough { 0 } else { missing }
}

/// Ends the silence of `disk` for the rest of the incarnation, once it knows enough.
pub(super) fn settle(model: &Model, s: &mut State, disk: usize) -> Result<(), Failure> {
    if s.members[disk].silent && s.lists(disk, disk) && awaited(model, s, disk) == 0 {
        let me = &mut s.members[disk];
        // Only the metadata group can say whether one that was voted out is gone, or has been recalled.
        if me.confirmed || me.answers.iter().all(|answer| !answer.voted_out) {
            me.silent = false;
            me.term = me.answers.iter().map(|answer| answer.term).fold(me.term, u8::max);
        }
    }
    forget_what_is_spent(model, s, disk);
    if s.speaks(disk, ALL) && has(s.removed, disk) { Err(Failure::Revived) } else { Ok(()) }
}

/// Clears whatever can no longer make a difference, so that states which behave alike are equal.
fn forget_what_is_spent(model: &Model, s: &mut State, disk: usize) {
    let me = &mut s.members[disk];
    if !me.silent {
        (me.heard, me.excused, me.confirmed, me.unborn, me.confirming_peers) = (0, 0, false, 0, 0);
    }
    let position = me.disk.log.position();
    for (responder, answer) in me.answers.iter_mut().enumerate() {
        if !me.silent && !has(model.fenceable | model.partable, responder) {
            *answer = Answer { floor: answer.floor, ..Answer::default() };
        }
        if answer.floor <= position {
            answer.floor = 0;
        }
        if answer.term <= me.disk.term {
            answer.term = 0;
        }
    }
}
