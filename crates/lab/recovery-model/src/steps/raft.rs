//! Replication and reads.
//!
//! A request and its reply are one step: a late reply is a receiver that has not yet acted on it,
//! and a late append is a shorter prefix. A leader's `matched` outlives its follower's restart, so
//! it may count an acknowledgement that has been forgotten, until [`hear_promise`] drops that.

use super::twins;
use crate::{
    Failure,
    disks::{DISKS, Set, bit, each, has, name, pairs, those},
    log::{Entry, Kind, Log},
    membership::Membership,
    model::{Model, Variant::*},
    state::{InFlight, State},
};

#[derive(Clone, Copy)]
pub(crate) enum Raft {
    Write(usize),
    Sync(usize),
    /// A leader has a quorum confirm it. This is offered only where the read would be stale.
    Read(usize),
    /// The follower takes the leader's log up to `len`, and acknowledges it.
    Append {
        leader: usize,
        follower: usize,
        len: u8,
    },
    /// The same from a deposed leader, to whom the acknowledgement is of no use.
    LateAppend {
        follower: usize,
        len: u8,
    },
    /// A heartbeat finds that the follower does not hold what it acknowledged. The follower
    /// ignores the commit index and says so, and the leader forgets the acknowledgement.
    Heartbeat {
        leader: usize,
        follower: usize,
    },
}

impl Raft {
    pub(super) fn all(model: &Model) -> Vec<Raft> {
        // One more than the search can use, for the check of progress.
        let lens = 1..=model.writes + 4 * model.moves.len() as u8 + 1;
        let mut all = Vec::new();
        for disk in each(model.disks()) {
            all.extend([Raft::Write(disk), Raft::Sync(disk), Raft::Read(disk)]);
            let lens = lens.clone().filter(|_| model.late_appends);
            all.extend(lens.map(|len| Raft::LateAppend { follower: disk, len }));
        }
        for (leader, follower) in pairs(model.disks()) {
            all.push(Raft::Heartbeat { leader, follower });
            all.extend(lens.clone().map(|len| Raft::Append { leader, follower, len }));
        }
        all
    }

    pub(super) fn is_in_bounds(self, model: &Model, s: &State) -> bool {
        match self {
            Raft::Write(leader) => {
                let log = &s.members[leader].disk.log;
                log.len() - (log.changes().count() as u8) < model.writes
            }
            _ => true,
        }
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let m = &s.members;
        let reaches = |leader: usize, follower: usize| {
            m[follower].term <= m[leader].term
                && s.speaks(leader, up)
                && s.speaks(follower, up)
                && model.can_talk(s, leader, follower)
                && has(model.membership(&m[leader]).members(), follower)
        };
        match self {
            Raft::Write(leader) => m[leader].leads && has(up, leader),
            Raft::Sync(leader) => m[leader].unsynced > 0 && has(up, leader),
            Raft::Read(leader) => {
                let confirms = |disk| disk == leader || reaches(leader, disk);
                m[leader].leads
                    && !m[leader].disk.log.starts_with(&s.committed)
                    && model.membership(&m[leader]).is_quorum(those(confirms))
            }
            Raft::Append { leader, follower, len } => {
                m[leader].leads
                    && (m[leader].matched[follower] + 1..=m[leader].disk.log.len()).contains(&len)
                    && reaches(leader, follower)
            }
            Raft::LateAppend { follower, len } => {
                has(s.in_flight.to, follower)
                    && len <= s.in_flight.log.len()
                    && m[follower].term <= s.in_flight.term
                    && s.speaks(follower, up)
                    && !has(s.map(follower).fenced, s.in_flight.from as usize)
            }
            Raft::Heartbeat { leader, follower } => {
                let acknowledged = || m[leader].disk.log.prefix(m[leader].matched[follower]);
                m[leader].leads
                    && !m[follower].disk.log.starts_with(&acknowledged())
                    && reaches(leader, follower)
            }
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) -> Result<(), Failure> {
        match self {
            Raft::Write(leader) => propose(model, s, leader, 0, Kind::Write),
            Raft::Read(_) => return Err(Failure::Stale),
            Raft::Sync(leader) => s.members[leader].unsynced = 0,
            Raft::Append { leader, follower, len } => {
                let (term, log) = (s.members[leader].term, s.members[leader].disk.log);
                accept(model, s, follower, term, &log.prefix(len));
                hear_promise(model, s, leader, follower);
                s.members[leader].matched[follower] = len;
            }
            Raft::LateAppend { follower, len } => {
                accept(model, s, follower, s.in_flight.term, &s.in_flight.log.prefix(len));
            }
            Raft::Heartbeat { leader, follower } => {
                if model.is(BlindHeartbeat) && misreads_commit(s, leader, follower) {
                    return Err(Failure::Split);
                }
                s.members[leader].matched[follower] = 0;
            }
        }
        Ok(())
    }

    pub(super) fn describe(self) -> String {
        match self {
            Raft::Write(leader) => format!("{} proposes a write", name(leader)),
            Raft::Read(leader) => format!("a quorum confirms {} for a read", name(leader)),
            Raft::Sync(leader) => format!("{} syncs", name(leader)),
            Raft::Append { leader, follower, len } => {
                format!("{} takes entry {len} from {}", name(follower), name(leader))
            }
            Raft::LateAppend { follower, len } => {
                format!("{} takes entry {len} from a deposed leader", name(follower))
            }
            Raft::Heartbeat { leader, follower } => {
                format!("{}'s heartbeat finds that {} has gone back", name(leader), name(follower))
            }
        }
    }
}

/// Each frame waits until its receiver has stored its sender's incarnation table.
pub(super) fn swap_rolls(model: &Model, s: &mut State, one: usize, other: usize) {
    for (to, from) in [(one, other), (other, one)].into_iter().filter(|_| model.faults > 1) {
        let told = if model.is(NoRollsInFrames) { bit(from) } else { model.disks() };
        for disk in each(told) {
            let (incarnation, me) = (s.members[from].disk.roll[disk], &mut s.members[to]);
            if incarnation > me.disk.roll[disk] {
                me.disk.roll[disk] = incarnation;
                me.superseded |= bit(disk) & (me.votes | those(|it| me.matched[it] > 0));
            }
        }
    }
}

/// Before `disk` counts a vote or an acknowledgement of `sender`, it drops those of superseded
/// incarnations.
pub(super) fn hear_promise(model: &Model, s: &mut State, disk: usize, sender: usize) {
    swap_rolls(model, s, disk, sender);
    let me = &mut s.members[disk];
    for gone in each(std::mem::take(&mut me.superseded)).filter(|_| !model.is(OldIncarnationsCount))
    {
        me.matched[gone] = 0;
        me.votes &= if model.is(OldVotesCount) { !0 } else { !bit(gone) };
    }
}

/// Whether the leader's commit index would make the follower apply an entry of another leader.
fn misreads_commit(s: &State, leader: usize, follower: usize) -> bool {
    let commit = s.committed.prefix(s.members[leader].matched[follower].min(s.committed.len()));
    let own = &s.members[follower].disk.log;
    s.members[leader].disk.log.starts_with(&commit)
        && commit.len() <= own.len()
        && !own.starts_with(&commit)
}

pub(super) fn propose(model: &Model, s: &mut State, leader: usize, epoch: u8, kind: Kind) {
    let me = &mut s.members[leader];
    me.disk.log.push(Entry::new(me.term, epoch, kind));
    // A restarted leader is what keeps the others from electing without an entry that it committed
    // on its followers alone. In joint consensus one side may elect without it, so it syncs first.
    let log = &me.disk.log;
    let is_joint = |index| Membership::after(log, index, model).outgoing != 0;
    let syncs_first = (is_joint(me.applied) || is_joint(log.len())) && !model.is(JointSendsEarly);
    me.unsynced = if model.unsynced_leaders && !syncs_first { me.unsynced + 1 } else { 0 };
}

/// Makes `disk` a follower in `term`, which syncs whatever it had queued.
pub(super) fn follow(model: &Model, s: &mut State, disk: usize, term: u8) {
    let me = &mut s.members[disk];
    if model.late_appends && me.leads && me.disk.log.last_term() == me.term {
        let to = model.membership(me).members() & !bit(disk);
        s.in_flight = InFlight { from: disk as u8, to, term: me.term, log: me.disk.log };
    }
    (me.term, me.disk.term, me.unsynced) = (term, term, 0);
    (me.leads, me.votes, me.matched, me.superseded) = (false, 0, [0; DISKS], 0);
}

/// Has `follower` store `log`, from the leader of `term`, unless it holds all that already.
pub(super) fn accept(model: &Model, s: &mut State, follower: usize, term: u8, log: &Log) {
    follow(model, s, follower, term);
    let me = &mut s.members[follower];
    if !me.disk.log.starts_with(log) {
        me.disk.log = *log;
        me.applied = me.applied.max(log.settled_change());
    }
}

/// If `disk` leads, commits what a quorum holds, and applies a change of membership among that.
/// It counts its own log only as far as that is synced, and may commit on its followers alone.
pub(super) fn commit(model: &Model, s: &mut State, disk: usize) -> Result<(), Failure> {
    let me = &s.members[disk];
    if !me.leads {
        return Ok(());
    }
    let mut held = me.matched;
    held[disk] = me.synced();
    let (log, membership) = (me.disk.log, model.membership(me));
    let is_held = |&len: &u8| membership.is_quorum(those(|member| held[member] >= len));
    let prefix = log.prefix((1..=log.len()).rev().find(is_held).unwrap_or(0));
    if prefix.last_term() != me.term {
        return Ok(());
    }
    twins::note_commit(model, s, disk, &prefix);
    if prefix.starts_with(&s.committed) {
        s.committed = prefix;
    } else if !s.committed.starts_with(&prefix) {
        return Err(Failure::Lost);
    }
    let me = &s.members[disk];
    if (me.applied + 1..=prefix.len().min(me.synced())).contains(&log.last_change()) {
        apply_change(model, s, disk);
        if !s.members[disk].leads {
            s.members[disk].disk.last_commit = prefix.position();
        }
        return commit(model, s, disk);
    }
    Ok(())
}

/// A candidate gives up when its membership changes, and a leader when it has lost its vote.
pub(super) fn apply_change(model: &Model, s: &mut State, disk: usize) {
    let me = &mut s.members[disk];
    (me.applied, me.votes) = (me.disk.log.last_change(), 0);
    let membership = model.membership(me);
    for gone in each(model.disks() & !membership.members()) {
        me.matched[gone] = 0;
    }
    if me.leads && !membership.votes(disk) {
        follow(model, s, disk, s.members[disk].term);
    }
}
