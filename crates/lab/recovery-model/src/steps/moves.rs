//! Moves: how the map lists a newcomer, the group votes it in, and the map drops the old replica.
//!
//! A change of membership takes effect on each member when that member applies it, which is some
//! time after it has been committed. That is how raft-rs works, and not how the Raft paper does.

use super::{raft, twins};
use crate::{
    disks::{Set, bit, each, has, name, names, pairs},
    log::Kind,
    membership::Membership,
    metadata::Map,
    model::{Model, Variant::*},
    state::{Answer, Disk, Member, State},
};

#[derive(Clone, Copy)]
pub(crate) enum Move {
    /// The metadata group starts the next move, whether or not the last is done.
    Start,
    /// The metadata group is told of the seal, and drops those who were leaving.
    Finish,
    /// A disk stores the next version of the map.
    LearnMap(usize),
    /// A leader proposes the next change.
    Propose(usize),
    /// A member learns that the last change in its log is committed, and applies it.
    Apply(usize),
    /// A disk without a replica gets one, from the leader's applied entries up to `len`.
    Snapshot { leader: usize, newcomer: usize, len: u8 },
    /// A voter without a replica gets one in the same way from another voter, which need not lead.
    Copy { voter: usize, newcomer: usize, len: u8 },
}

impl Move {
    pub(super) fn all(model: &Model) -> Vec<Move> {
        let mut all = vec![Move::Start, Move::Finish];
        for disk in each(model.disks()) {
            all.extend([Move::LearnMap(disk), Move::Propose(disk), Move::Apply(disk)]);
        }
        let is_new = |&(_, disk): &(usize, usize)| !has(model.initial, disk);
        for (leader, newcomer) in pairs(model.disks()).filter(is_new) {
            let lens = 1..=model.writes + 4 * model.moves.len() as u8 + 1;
            all.extend(lens.clone().map(|len| Move::Snapshot { leader, newcomer, len }));
            if model.promotes_empty && !model.is(OnlyLeadersCopy) {
                all.extend(lens.map(|len| Move::Copy { voter: leader, newcomer, len }));
            }
        }
        all
    }

    /// A map is learned only once it can make a difference, which saves many states and hides
    /// nothing: whatever else needs a newer map fetches it in the same step.
    pub(super) fn is_in_bounds(self, model: &Model, s: &State) -> bool {
        if let Move::Propose(leader) = self {
            return s.members[leader].disk.log.changes().count() < model.changes.into();
        }
        let Move::LearnMap(disk) = self else { return true };
        let me = &s.members[disk];
        me.leads
            || me.silent
            || me.is_below_floor()
            || s.map(disk).fenced != 0
            || has(s.metadata.latest().dropped, disk)
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let (m, latest) = (&s.members, s.metadata.latest());
        match self {
            Move::Start => model
                .moves
                .get(latest.epoch as usize)
                .is_some_and(|wanted| wanted & latest.dropped == 0),
            Move::Finish => {
                let last = if model.is(NoSeal) { Kind::Leave } else { Kind::Seal };
                let mut changes = s.committed.changes();
                latest.moving
                    && changes.any(|(_, it)| (it.epoch(), it.kind()) == (latest.epoch, last))
            }
            Move::LearnMap(disk) => has(up, disk) && m[disk].disk.map < s.metadata.version,
            Move::Propose(leader) => {
                m[leader].leads && has(up, leader) && next_change(model, s, leader).is_some()
            }
            Move::Apply(disk) => {
                let (me, index) = (&m[disk], m[disk].disk.log.last_change());
                has(up, disk)
                    && (me.applied + 1..=me.synced()).contains(&index)
                    && s.committed.starts_with(&me.disk.log.prefix(index))
            }
            Move::Snapshot { leader, newcomer, len }
            | Move::Copy { voter: leader, newcomer, len } => {
                let (from, to) = (&m[leader], &m[newcomer]);
                let may_send = match self {
                    Move::Copy { .. } => {
                        s.speaks(leader, up) && model.membership(from).votes(newcomer)
                    }
                    _ => from.leads,
                };
                may_send
                    && !to.disk.has_replica
                    && !to.silent
                    && (from.applied..=from.disk.log.len()).contains(&len)
                    && from.disk.log.prefix(len).last_change() == from.applied
                    && s.committed.starts_with(&from.disk.log.prefix(len))
                    && has(model.membership(from).members(), newcomer)
                    && (has(up, leader) && has(up, newcomer))
                    && model.can_talk(s, leader, newcomer)
                    && !s.is_tombstone(newcomer)
            }
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) {
        let latest = *s.metadata.latest();
        match self {
            Move::Start => {
                let wanted = model.moves[latest.epoch as usize];
                let (leaving, epoch) = (latest.listed() & !wanted, latest.epoch + 1);
                s.metadata.edit(Map { wanted, leaving, epoch, moving: true, ..latest });
            }
            Move::Finish => {
                let dropped = latest.dropped | latest.leaving;
                s.metadata.edit(Map { leaving: 0, dropped, moving: false, ..latest });
            }
            Move::LearnMap(disk) => adopt_map(model, s, disk, s.members[disk].disk.map + 1),
            Move::Propose(leader) => {
                let kind = next_change(model, s, leader).expect("the step is enabled");
                raft::propose(model, s, leader, s.map(leader).epoch, kind);
            }
            Move::Apply(disk) => raft::apply_change(model, s, disk),
            Move::Snapshot { leader, newcomer, len } => {
                let Member { term, applied, disk: Disk { log, .. }, .. } = s.members[leader];
                adopt_map(model, s, newcomer, s.metadata.arrival(newcomer));
                // It is taken even from a leader that is behind the term of an answer.
                let own_term = s.members[newcomer].term.max(term);
                raft::accept(model, s, newcomer, own_term, &log.prefix(len));
                let me = &mut s.members[newcomer];
                (me.disk.has_replica, me.applied) = (true, applied);
                raft::hear_promise(model, s, leader, newcomer);
                s.members[leader].matched[newcomer] = len;
            }
            Move::Copy { voter, newcomer, len } => {
                let (log, applied) =
                    (s.members[voter].disk.log.prefix(len), s.members[voter].applied);
                adopt_map(model, s, newcomer, s.metadata.arrival(newcomer));
                let own_term = s.members[newcomer].term.max(log.last_term());
                raft::accept(model, s, newcomer, own_term, &log);
                let me = &mut s.members[newcomer];
                (me.disk.has_replica, me.applied) = (true, applied);
            }
        }
    }

    pub(super) fn describe(self, model: &Model, s: &State) -> String {
        let version = s.metadata.version + 1;
        match self {
            Move::Start => {
                let wanted = model.moves[s.metadata.latest().epoch as usize];
                format!("map {version} wants {}", names(wanted))
            }
            Move::Finish => format!("map {version} ends the move"),
            Move::LearnMap(disk) => {
                format!("{} stores map {}", name(disk), s.members[disk].disk.map + 1)
            }
            Move::Propose(leader) => {
                let kind = next_change(model, s, leader).expect("the step is enabled");
                format!("{} proposes {kind:?}", name(leader))
            }
            Move::Apply(disk) => {
                format!("{} applies entry {}", name(disk), s.members[disk].disk.log.last_change())
            }
            Move::Snapshot { leader, newcomer, len } => {
                format!("{} takes a snapshot at entry {len} from {}", name(newcomer), name(leader))
            }
            Move::Copy { voter, newcomer, len } => {
                format!("{} takes a copy at entry {len} from {}", name(newcomer), name(voter))
            }
        }
    }
}

/// Unlike the real one, this leader need not have committed in its term, and promotes any learner
/// that has its snapshot or was a voter before. Unless the model is strict it also proposes its own
/// removal, which the real one can only inherit, a term later. All that only adds behaviours.
fn next_change(model: &Model, s: &State, leader: usize) -> Option<Kind> {
    let (me, map) = (&s.members[leader], s.map(leader));
    if !map.moving || me.applied != me.disk.log.last_change() {
        return None;
    }
    let membership = model.membership(me);
    let was_voter = |disk| {
        has(model.initial, disk) || disk <= Membership::newest_voter(&me.disk.log, model) as usize
    };
    membership.next_step(map.wanted, map.epoch).filter(|kind| match kind {
        Kind::Joint => {
            model.promotes_empty
                || each(membership.learners).all(|disk| me.matched[disk] > 0 || was_voter(disk))
        }
        Kind::Leave => has(membership.voters, leader) || !model.leaver_hands_over,
        _ => true,
    })
}

/// A follower may forget at any time that its last change is committed, as a restart would make it.
/// It can apply it again just before any step, so forgetting at once hides nothing, and saves states.
pub(super) fn forget_commit(s: &mut State, disk: usize) {
    let me = &mut s.members[disk];
    if me.applied != 0 && !me.leads && me.votes == 0 {
        me.applied = me.disk.known_change();
    }
}

/// Has `disk` store `version`, unless it has a later one. Whoever that drops is forgotten, and
/// a replica that it drops is deleted.
pub(super) fn adopt_map(model: &Model, s: &mut State, disk: usize, version: u8) {
    if version <= s.members[disk].disk.map {
        return;
    }
    let latest_incarnation = twins::read_map(model, s, disk, version);
    s.members[disk].disk.map = version;
    let dropped = s.metadata.at(version).dropped;
    for gone in each(dropped) {
        s.members[disk].answers[gone] = Answer::default();
        s.members[disk].heard &= !bit(gone);
        s.members[disk].excused &= !bit(gone);
    }
    if dropped & bit(disk) != 0 {
        raft::follow(model, s, disk, 0);
        let tombstone = Disk { map: version, latest_incarnation, ..Disk::default() };
        s.members[disk] = Member { disk: tombstone, ..Member::default() };
        s.removed |= bit(disk);
    }
}
