//! Whether a state is *stranded*: no path without further faults leads from it to a new write.
//!
//! That is asked with every disk back, and with each one staying away. In the second case some
//! waits are allowed, and the operator's word that the absent disk is destroyed must end them.

use crate::{
    disks::{Set, bit, each, has, name, pairs},
    membership::Membership,
    model::{Model, Variant::NoWaits},
    state::{Member, State},
    steps::{Election, Fence, Move, Raft, Recovery, Step, valid_mark},
};
use rustc_hash::FxHashSet;

impl Model {
    /// Says how `s` is stranded, if it is.
    pub(crate) fn stranding(&self, s: &State, steps: &[Step]) -> Option<String> {
        let group = s.metadata.latest().listed();
        // The metadata group's edits are news only once they are stored, so whom it has dropped may
        // still be needed, if only to pass that news on.
        let dropped = if self.is_metadata { s.metadata.latest().dropped } else { 0 };
        let can_write = |state: &State, up: Set| {
            Attempt::new(self, state, up | dropped & !s.destroyed).succeeds(state, steps)
        };
        if s.destroyed & group == 0 && !can_write(s, group) {
            return Some("no write can commit, though every disk is back".into());
        }
        for absent in each(group).filter(|&disk| s.destroyed & group & !bit(disk) == 0) {
            let up = group & !bit(absent);
            let with_destroyed = |destroyed| State { destroyed, ..*s };
            let absent_name = name(absent);
            if self.is(NoWaits) || !self.may_wait(s, up, absent) {
                if !can_write(&with_destroyed(s.destroyed & !group), up) {
                    return Some(format!("no write can commit while {absent_name} stays away"));
                }
            } else if s.at_fault & up == 0
                && !can_write(&with_destroyed(s.destroyed | bit(absent)), up)
            {
                return Some(format!("no write can commit, even if {absent_name} is destroyed"));
            }
        }
        None
    }

    /// The waits that are allowed while `absent` stays away. A member has restarted since `absent`,
    /// which may be a voter, last answered it, and has no mark to go by; or `absent` set it a floor
    /// that no present voter's log reaches; or its disk has gone back to before it had the replica, so
    /// that two copies of three are missing. A member of the metadata group also waits if `absent` told it
    /// that it was voted out, since the others may need its vote to learn that.
    fn may_wait(&self, s: &State, up: Set, absent: usize) -> bool {
        let voters = each(up).filter(|&disk| {
            let log = &s.members[disk].disk.log;
            let indexes = [log.settled_change(), log.last_change()];
            indexes.iter().all(|&index| Membership::after(log, index, self).votes(disk))
        });
        let best = voters.map(|disk| s.members[disk].disk.log.position()).max().unwrap_or(0);
        let newest_voter = |me: &Member| {
            let told = me.answers.iter().chain(me.disk.marks.iter().map(|mark| &mark.answer));
            told.map(|it| it.newest_voter)
                .fold(Membership::newest_voter(&me.disk.log, self), u8::max)
        };
        let may_vote = has(self.initial, absent)
            || s.members.iter().any(|member| newest_voter(member) as usize >= absent);
        each(up).any(|disk| {
            let me = &s.members[disk];
            let lacks_answer = me.silent && !has(me.heard, absent);
            let marked = valid_mark(self, s, disk, absent, s.metadata.version);
            lacks_answer && may_vote && marked.is_none_or(|answer| answer.floor > best)
                || me.answers[absent].floor > best
                || self.is_metadata && me.silent && me.answers[absent].voted_out
                || has(s.at_fault, disk) && !me.disk.has_replica
        })
    }
}

/// An attempt by the disks that are `up` to commit a write in `term`, which is beyond the bounds.
struct Attempt<'a> {
    model: &'a Model,
    up: Set,
    term: u8,
}

impl Attempt<'_> {
    fn new<'a>(model: &'a Model, s: &State, up: Set) -> Attempt<'a> {
        let term = s.members.iter().map(|member| member.term).fold(model.terms, u8::max) + 1;
        Attempt { model, up, term }
    }

    fn succeeds(&self, start: &State, steps: &[Step]) -> bool {
        self.by_obvious_path(start) || self.by_any_path(start, steps)
    }

    fn is_done(&self, s: &State) -> bool {
        s.committed.last_term() == self.term
    }

    /// Takes `step` if it is enabled, and says whether it did.
    fn take(&self, s: &mut State, step: Step) -> bool {
        step.is_enabled(self.model, s, self.up)
            && self.allows(s, step)
            && step.take(self.model, s).is_ok()
    }

    /// Fetch the map, get answers, elect, write. This nearly always works, and is cheap.
    fn by_obvious_path(&self, start: &State) -> bool {
        let mut s = *start;
        for disk in each(self.up & s.metadata.latest().fenced) {
            self.take(&mut s, Step::Fence(Fence::Lift(disk)));
        }
        for requester in each(self.up) {
            self.take(&mut s, Step::Recovery(Recovery::Confirm(requester)));
            while self.take(&mut s, Step::Move(Move::LearnMap(requester))) {}
        }
        for (requester, other) in pairs(self.model.disks()) {
            self.take(&mut s, Step::Recovery(Recovery::Ask { requester, responder: other }));
            self.take(&mut s, Step::Recovery(Recovery::LearnDestroyed { requester, gone: other }));
        }
        let best = each(self.up).max_by_key(|&disk| s.members[disk].disk.log.position());
        best.into_iter().chain(each(self.up)).any(|leader| self.elect_and_write(s, leader))
    }

    fn elect_and_write(&self, mut s: State, leader: usize) -> bool {
        let others = each(self.up & !bit(leader));
        while s.members[leader].term < self.term {
            if !self.take(&mut s, Step::Election(Election::Campaign(leader))) {
                return false;
            }
        }
        for voter in others.clone() {
            self.take(&mut s, Step::Election(Election::Vote { voter, candidate: leader }));
        }
        self.take(&mut s, Step::Raft(Raft::Write(leader)));
        self.take(&mut s, Step::Raft(Raft::Sync(leader)));
        let len = s.members[leader].disk.log.len();
        for follower in others {
            self.take(&mut s, Step::Raft(Raft::Append { leader, follower, len }));
        }
        self.is_done(&s)
    }

    fn by_any_path(&self, start: &State, steps: &[Step]) -> bool {
        let (mut seen, mut stack) = (FxHashSet::default(), vec![*start]);
        while let Some(s) = stack.pop() {
            for &step in steps {
                let mut next = s;
                if self.take(&mut next, step) && seen.insert(next.fingerprint()) {
                    if self.is_done(&next) {
                        return true;
                    }
                    stack.push(next);
                }
            }
        }
        false
    }

    fn allows(&self, s: &State, step: Step) -> bool {
        let log = |disk: usize| &s.members[disk].disk.log;
        match step {
            Step::Election(Election::Campaign(disk)) => s.members[disk].term < self.term,
            Step::Raft(Raft::Write(leader)) => {
                s.members[leader].term == self.term && log(leader).last_term() < self.term
            }
            // Only a member that is present can tell another what has been committed.
            Step::Move(Move::Apply(disk)) => each(self.up).any(|other| {
                s.speaks(other, self.up) && s.members[other].applied >= log(disk).last_change()
            }),
            // Maps spread with every message, so whoever has a move in its log is taken to have its map.
            Step::Move(Move::LearnMap(disk)) if self.model.is_metadata => {
                each(self.up).any(|other| {
                    s.members[other].disk.map > s.members[disk].disk.map
                        || log(other)
                            .changes()
                            .any(|(_, change)| change.epoch() > s.map(disk).epoch)
                })
            }
            Step::Recovery(Recovery::Confirm(_)) => !self.model.is_metadata,
            Step::Fence(Fence::Lift(disk)) => has(self.up, disk) && !self.model.is_metadata,
            Step::Raft(Raft::LateAppend { .. })
            | Step::Election(Election::Elect { .. })
            | Step::Fence(_)
            | Step::Move(Move::Start | Move::Finish | Move::Propose(_))
            | Step::Trust(_)
            | Step::Fault(_) => false,
            _ => true,
        }
    }
}
