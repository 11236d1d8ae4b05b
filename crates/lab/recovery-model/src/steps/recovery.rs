//! What a restarted member learns from the others, from the metadata group and from the operator.
//! `verdict.rs` decides when that is enough.

use super::{moves, raft, shutdown_fence};
use crate::{
    disks::{A, D, Set, bit, each, has, name, pairs},
    log::Position,
    membership::Membership,
    model::{Model, Variant::*},
    state::{Answer, State},
};

#[derive(Clone, Copy)]
pub(crate) enum Recovery {
    /// The two bring their maps level, and the responder answers. That replaces any earlier answer.
    Ask { requester: usize, responder: usize },
    /// The same through other nodes. The requester does not meet the responder's incarnation.
    AskByRelay { requester: usize, responder: usize },
    /// A linearizable read of the metadata group.
    Confirm(usize),
    /// The operator's word that a disk is destroyed arrives.
    LearnDestroyed { requester: usize, gone: usize },
    /// An empty disk on A's node is taken for A. Only controls have this.
    EmptyAnswer { requester: usize },
}

impl Recovery {
    pub(super) fn all(model: &Model) -> Vec<Recovery> {
        let mut all = Vec::new();
        if !model.moves.is_empty() || model.fenceable | model.partable != 0 {
            all.extend(each(model.disks()).map(Recovery::Confirm));
        }
        for (requester, other) in pairs(model.disks()) {
            all.push(Recovery::Ask { requester, responder: other });
            let relayed = Recovery::AskByRelay { requester, responder: other };
            all.extend(model.relays_answers.then_some(relayed));
            all.push(Recovery::LearnDestroyed { requester, gone: other });
            all.extend((other == A).then_some(Recovery::EmptyAnswer { requester }));
        }
        all
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let m = &s.members;
        let lacks_answer =
            |requester: usize, other| m[requester].silent && !has(m[requester].heard, other);
        let awaits = |requester: usize, other: usize| {
            let Answer { floor, voted_out, .. } = m[requester].answers[other];
            has(up, requester) && (lacks_answer(requester, other) || floor != 0 || voted_out)
        };
        match self {
            Recovery::Ask { requester, responder }
            | Recovery::AskByRelay { requester, responder } => {
                let told = &m[requester].answers[responder];
                let asks_again =
                    told.floor != 0 && !m[requester].silent && !model.is(NoSecondAsking)
                        || told.voted_out && m[requester].silent && !model.is(SilentAsksOnce);
                let lists_both = || {
                    let map = s.metadata.at(m[requester].disk.map.max(m[responder].disk.map));
                    has(map.listed(), requester) && has(map.listed(), responder)
                        || model.is(StaleResponder)
                };
                (lacks_answer(requester, responder) || asks_again)
                    && (has(up, requester) && has(up, responder))
                    && model.can_meet(s, requester, responder, model.answers_cross_fences)
                    && lists_both()
            }
            Recovery::Confirm(disk) => m[disk].silent && !m[disk].confirmed && has(up, disk),
            Recovery::LearnDestroyed { requester, gone } => {
                let is_on_node = model.is(DestroyedNode) && gone == D && has(s.destroyed, A);
                (has(s.destroyed, gone) || is_on_node)
                    && awaits(requester, gone)
                    && s.lists(requester, gone)
            }
            Recovery::EmptyAnswer { requester } => {
                let lowers = model.is(EmptyLowers) && m[requester].answers[A].floor != 0;
                (lowers || model.is(EmptyAnswers)) && awaits(requester, A)
            }
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) {
        match self {
            Recovery::Ask { requester, responder } => {
                ask(model, s, (requester, responder), shutdown_fence::meet)
            }
            Recovery::AskByRelay { requester, responder } => {
                ask(model, s, (requester, responder), shutdown_fence::meet_by_relay)
            }
            Recovery::Confirm(disk) => {
                s.members[disk].confirmed = true;
                let latest = s.metadata.latest();
                s.members[disk].unborn = model.disks() & !latest.listed() & !latest.dropped;
                moves::adopt_map(model, s, disk, s.metadata.version);
            }
            Recovery::LearnDestroyed { requester, gone } => {
                excuse(s, requester, gone, Answer::default())
            }
            Recovery::EmptyAnswer { requester } => excuse(s, requester, A, Answer::default()),
        }
    }

    pub(super) fn describe(self) -> String {
        match self {
            Recovery::Ask { requester, responder } => {
                format!("{} answers {}", name(responder), name(requester))
            }
            Recovery::AskByRelay { requester, responder } => {
                format!("{} answers {} through another node", name(responder), name(requester))
            }
            Recovery::Confirm(disk) => format!("{} reads the metadata group", name(disk)),
            Recovery::LearnDestroyed { requester, gone } => {
                format!("{} takes {} for destroyed", name(requester), name(gone))
            }
            Recovery::EmptyAnswer { requester } => {
                format!("an empty disk answers {} in A's place", name(requester))
            }
        }
    }
}

/// An answer is used only once the requester's map is as new as the responder's, and lists the newest
/// voter. The requester is silent meanwhile, so here it stores that map in the same step.
fn ask(
    model: &Model,
    s: &mut State,
    (requester, responder): (usize, usize),
    meet: fn(&Model, &mut State, usize, usize),
) {
    if !model.is(StaleResponder) {
        moves::adopt_map(model, s, responder, s.members[requester].disk.map);
    }
    meet(model, s, requester, responder);
    raft::swap_rolls(model, s, requester, responder);
    let answer = answer(model, s, requester, responder);
    s.members[requester].heard |= bit(responder);
    s.members[requester].excused &= !bit(responder);
    s.members[requester].answers[responder] = answer;
    moves::adopt_map(model, s, requester, s.metadata.arrival(answer.newest_voter as usize));
    if !model.is(NoMapInAnswer) {
        moves::adopt_map(model, s, requester, s.members[responder].disk.map);
    }
}

fn answer(model: &Model, s: &State, requester: usize, responder: usize) -> Answer {
    let me = &s.members[responder];
    // A node reports only on the groups that, by its own map, it shares with the requester.
    if !me.disk.has_replica || !s.lists(responder, requester) {
        return Answer::default();
    }
    let unless = |variant, value| if model.is(variant) { 0 } else { value };
    Answer {
        // A quiesced replica reports the term on its disk, though it may have been told of a
        // higher.
        term: unless(NoTermFloor, me.disk.term),
        floor: unless(NoLogFloor, floor(model, s, responder)),
        newest_voter: unless(NoNewestVoter, Membership::newest_voter(&me.disk.log, model)),
        voted_out: may_be_dropped(model, s, requester, responder) && !model.is(NoVotedOut),
    }
}

/// A member without a vote could never be elected to pass on what it alone holds. So it reports
/// only what it knows to be committed, which it may have committed itself just before it left.
fn floor(model: &Model, s: &State, responder: usize) -> Position {
    let me = &s.members[responder];
    if model.membership(me).votes(responder) || model.is(WholeLogFromAll) {
        me.disk.log.position()
    } else if model.is(OnlyVotersSetFloors) {
        0
    } else {
        me.disk.log.prefix(me.applied).position().max(me.disk.last_commit)
    }
}

/// Whether the responder's log shows that a later map than its own may have dropped the requester. That
/// takes the seal of the move that its map has last started, or else a later move.
fn may_be_dropped(model: &Model, s: &State, requester: usize, responder: usize) -> bool {
    let (me, epoch) = (&s.members[responder], s.map(responder).epoch);
    let committed = model.membership(me);
    if model.is(VotedOutOnce) {
        let has_had_requester =
            committed.epoch >= s.metadata.at(s.metadata.arrival(requester)).epoch;
        return has_had_requester && !has(committed.members(), requester);
    }
    let last = Membership::after(&me.disk.log, me.disk.log.len(), model);
    !has(committed.members() | last.members(), requester)
        && (last.epoch > epoch || last.epoch == epoch && last.sealed)
}

/// Has `requester` take `answer` in place of one from `absent`.
pub(super) fn excuse(s: &mut State, requester: usize, absent: usize, answer: Answer) {
    let me = &mut s.members[requester];
    (me.heard, me.excused) = (me.heard | bit(absent), me.excused | bit(absent));
    me.answers[absent] = answer;
}
