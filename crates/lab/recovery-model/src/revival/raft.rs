//! Raft among A, D and E. An election is one step, and a leader syncs before it sends.

use super::{
    Departure::*,
    Model,
    state::{LIVING, Stage, State},
};
use crate::{
    Failure,
    disks::{A, DISKS, Set, bit, each, has, name, names, pairs, those},
    log::Kind,
};

#[derive(Clone, Copy)]
pub(super) enum Raft {
    Elect {
        candidate: usize,
        voters: Set,
    },
    Propose(usize, Kind),
    /// The follower takes the leader's log up to `len`. For a newcomer that stands for a snapshot.
    Append {
        leader: usize,
        follower: usize,
        len: u8,
    },
    /// A member learns from another that its last change is committed.
    Tell {
        from: usize,
        to: usize,
    },
    /// A leader has a quorum confirm it. This is offered only where the read would be stale.
    Read(usize),
}

impl Raft {
    pub(super) fn all() -> Vec<Raft> {
        let mut all = Vec::new();
        for disk in each(LIVING) {
            let sets = (1..=LIVING).filter(|&set| set & !LIVING == 0 && has(set, disk));
            all.extend(sets.map(|voters| Raft::Elect { candidate: disk, voters }));
            all.extend([Kind::Write, Kind::Joint, Kind::Leave].map(|it| Raft::Propose(disk, it)));
            all.push(Raft::Read(disk));
        }
        for (from, to) in pairs(LIVING) {
            all.push(Raft::Tell { from, to });
            all.extend((1..=5).map(|len| Raft::Append { leader: from, follower: to, len }));
        }
        all
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State) -> bool {
        let m = &s.members;
        let speaks = |disk: usize| !m[disk].silent && has(m[disk].disk.map.listed(), disk);
        let has_replica = |disk: usize| disk == A || m[disk].disk.log.len() > 0;
        let follows =
            |leader: usize, it: usize| speaks(it) && m[it].disk.term <= m[leader].disk.term;
        match self {
            Raft::Elect { candidate, voters } => {
                let (me, membership) = (&m[candidate], m[candidate].membership());
                let ignores_floor = me.is_sole_voter() && model.is(SoleVoterIgnoresFloor);
                let agrees = |it: usize| {
                    let position = me.disk.log.position();
                    speaks(it)
                        && has_replica(it)
                        && position >= m[it].disk.log.position()
                        && (position >= m[it].floor || ignores_floor)
                };
                membership.votes(candidate)
                    && membership.is_quorum(voters)
                    && each(voters).all(agrees)
                    && next_term(s, voters) <= model.terms
            }
            Raft::Propose(leader, kind) => {
                let (me, log) = (&m[leader], &m[leader].disk.log);
                let may_change =
                    me.applied == log.last_change() && me.disk.map.stage == Stage::Moving;
                me.leads
                    && match kind {
                        // One write, besides any from before the loss.
                        Kind::Write => {
                            (!me.is_sole_voter() || model.is(SoleVoterWrites))
                                && log.entries()[1..].iter().all(|it| it.kind() != Kind::Write)
                        }
                        Kind::Joint => {
                            let mut learners = each(LIVING & !bit(A));
                            may_change
                                && me.is_sole_voter()
                                && learners.all(|it| me.matched[it] > 0)
                        }
                        _ => may_change && me.membership().outgoing != 0,
                    }
            }
            Raft::Append { leader, follower, len } => {
                let me = &m[leader];
                let first = if has_replica(follower) { 1 } else { me.applied };
                me.leads
                    && me.disk.map.stage >= Stage::Moving
                    && (first.max(me.matched[follower] + 1)..=me.disk.log.len()).contains(&len)
                    && follows(leader, follower)
            }
            Raft::Tell { from, to } => {
                let committed = m[from].disk.log.prefix(m[from].applied);
                m[to].applied < m[from].applied
                    && m[to].disk.log.starts_with(&committed)
                    && (speaks(from) && speaks(to))
            }
            Raft::Read(leader) => {
                let confirms =
                    those(|it| has(LIVING, it) && has_replica(it) && follows(leader, it));
                m[leader].leads
                    && !m[leader].disk.log.starts_with(&s.acknowledged)
                    && m[leader].membership().is_quorum(confirms)
            }
        }
    }

    pub(super) fn take(self, s: &mut State) -> Result<(), Failure> {
        match self {
            Raft::Elect { candidate, voters } => {
                let term = next_term(s, voters);
                each(voters).for_each(|voter| follow(s, voter, term));
                let me = &mut s.members[candidate];
                me.leads = true;
                if !me.disk.log.starts_with(&s.acknowledged) {
                    return Err(Failure::Lost);
                }
            }
            Raft::Propose(leader, kind) => {
                s.append(leader, kind);
                return commit(s, leader);
            }
            Raft::Append { leader, follower, len } => {
                let (term, log) =
                    (s.members[leader].disk.term, s.members[leader].disk.log.prefix(len));
                follow(s, follower, term);
                let me = &mut s.members[follower];
                if !me.disk.log.starts_with(&log) {
                    if !log.starts_with(&me.disk.log.prefix(me.applied)) {
                        return Err(Failure::Split);
                    }
                    me.disk.log = log;
                    me.applied = me.applied.max(me.disk.known_change());
                }
                s.members[leader].matched[follower] = len;
                return commit(s, leader);
            }
            Raft::Tell { from, to } => s.members[to].applied = s.members[from].applied,
            Raft::Read(_) => return Err(Failure::Stale),
        }
        Ok(())
    }

    pub(super) fn describe(self) -> String {
        match self {
            Raft::Elect { candidate, voters } => {
                format!("{} is elected by {}", name(candidate), names(voters))
            }
            Raft::Propose(leader, kind) => format!("{} proposes {kind:?}", name(leader)),
            Raft::Append { leader, follower, len } => {
                format!("{} takes entry {len} from {}", name(follower), name(leader))
            }
            Raft::Tell { from, to } => {
                format!("{} tells {} what is committed", name(from), name(to))
            }
            Raft::Read(leader) => format!("a quorum confirms {} for a read", name(leader)),
        }
    }
}

fn next_term(s: &State, voters: Set) -> u8 {
    let reached = |it: usize| s.members[it].disk.term.max(s.members[it].floor_term);
    each(voters).map(reached).max().unwrap_or(0) + 1
}

fn follow(s: &mut State, disk: usize, term: u8) {
    let me = &mut s.members[disk];
    (me.disk.term, me.leads, me.matched) = (term, false, [0; DISKS]);
}

/// Commits what a quorum holds of the leader's own term, and applies a change among that.
fn commit(s: &mut State, leader: usize) -> Result<(), Failure> {
    let me = &mut s.members[leader];
    let (log, membership) = (me.disk.log, me.membership());
    let is_held =
        |&len: &u8| membership.is_quorum(those(|it| it == leader || me.matched[it] >= len));
    let committed = log.prefix((1..=log.len()).rev().find(is_held).unwrap_or(0));
    if committed.last_term() != me.disk.term {
        return Ok(());
    }
    me.applied = me.applied.max(committed.last_change());
    s.is_repaired |= committed.changes().any(|(_, entry)| entry.kind() == Kind::Leave);
    let last_write = committed.entries().iter().rposition(|entry| entry.kind() == Kind::Write);
    let written = committed.prefix(last_write.map_or(0, |at| at as u8 + 1));
    if written.starts_with(&s.acknowledged) {
        s.acknowledged = written;
    } else if !s.acknowledged.starts_with(&written) {
        return Err(Failure::Lost);
    }
    Ok(())
}
