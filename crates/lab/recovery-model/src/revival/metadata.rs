//! The metadata group, which must not wait for its own word unless it may have been revived.
//!
//! D is replacing C, and the map lists all four. Any of them may lag, and any may be lost. If the rest
//! can elect nobody, each stores the leap, and then the best log is revived. What follows is the parent
//! module's subject. It shows that a copy of the survivor must be silent until its map is current, so
//! here that is all that is demanded of it, and no map is ever called current.
//!
//! Besides the ordinary answers, a restarted member needs a current map if:
//!
//! - its map has leapt since the last membership that it knows to be committed, or
//! - that membership has no living majority, and no other living member has answered.

use super::explore;
use crate::{
    Failure, Outcome,
    disks::{A, B, D, DISKS, INITIAL, Set, bit, each, has, name, pairs, those},
    membership::Membership,
};
use zerocopy::{Immutable, IntoBytes};

const LISTED: Set = INITIAL | bit(D);
const WANTED: Set = bit(A) | bit(B) | bit(D);
/// Every log is a prefix of these three entries. Before them D is a learner.
const JOINT: u8 = 1;
const LEAVE: u8 = 2;
const REVIVAL: u8 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Model {
    pub(crate) restarts: u8,
    /// Whether the survivor's disk may go back to any state from before the revival.
    pub(crate) has_rollback: bool,
    pub(crate) departure: Option<Departure>,
}

/// A departure from the rule, for a control.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Departure {
    /// A member needs a current map just if its own log knows of no living majority.
    OwnLogDecides,
    /// Any answer will do, whatever map comes with it.
    LeapUnnoticed,
    /// A member that sees no leap needs nobody's word that there was none.
    NobodyAsked,
    /// The group is revived before every living member has stored the leap.
    LeapUnspread,
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
struct Disk {
    held: u8,
    /// How many of those entries it knows to be committed.
    known: u8,
    /// The disks that it knows to be destroyed.
    destroyed: Set,
    has_leapt: bool,
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
struct Member {
    disk: Disk,
    silent: bool,
    heard: Set,
    heard_of_promotion: bool,
    /// Only the copy keeps one. The others have forgotten nothing.
    floor: u8,
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
struct State {
    members: [Member; DISKS],
    lost: Set,
    restarts: u8,
    is_revived: bool,
    backup: Disk,
    /// The disk that `backup` was taken of, if any.
    copied: Set,
    is_restored: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Propose(usize),
    Append(usize, usize),
    Commit(usize),
    Lose(usize),
    Tell(usize),
    Leap(usize),
    Revive(usize),
    BackUp(usize),
    RollBack(usize),
    Restart(usize),
    Ask(usize, usize),
}

impl Disk {
    fn membership(&self) -> Membership {
        let (voters, outgoing) = match self.known {
            0 => (INITIAL, 0),
            JOINT => (WANTED, INITIAL),
            _ => (WANTED, 0),
        };
        Membership { voters, outgoing, learners: 0, epoch: 0, sealed: false }
    }
}

impl State {
    fn living(&self) -> Set {
        LISTED & !self.lost
    }

    /// Whether `candidate` can lead the old history, with the votes of those for whom `is_free` holds.
    fn wins(&self, candidate: usize, is_free: impl Fn(&Member, u8) -> bool) -> bool {
        let own = self.members[candidate].disk;
        let agrees = |it: usize| {
            self.members[it].disk.held <= own.held && is_free(&self.members[it], own.held)
        };
        let voters = those(agrees) & self.living();
        own.held < REVIVAL
            && has(voters, candidate)
            && own.membership().votes(candidate)
            && own.membership().is_quorum(voters)
    }

    fn leads(&self, candidate: usize) -> bool {
        self.wins(candidate, |it, held| !it.silent && it.floor <= held)
    }

    /// As `cluster recover` judges it.
    fn is_lost(&self) -> bool {
        !each(LISTED).any(|it| self.wins(it, |_, _| true))
    }

    /// Whether a member that has heard all there is to hear keeps a living majority from electing.
    fn is_stranded(&self) -> bool {
        let is_informed = |disk: usize| {
            let it = &self.members[disk];
            it.disk.destroyed == self.lost && (!it.silent || self.living() & !it.heard == bit(disk))
        };
        !self.is_revived
            && !self.is_lost()
            && each(self.living()).all(is_informed)
            && !each(LISTED).any(|it| self.wins(it, |it, _| !it.silent))
    }
}

impl Model {
    pub(crate) fn search(&self, sought: Option<Failure>) -> Outcome {
        use Step::*;
        let alone = [Propose, Commit, Lose, Tell, Leap, Revive, BackUp, RollBack, Restart];
        let alone = each(LISTED).flat_map(|disk| alone.map(|step| step(disk)));
        let paired = pairs(LISTED).flat_map(|(one, other)| [Append(one, other), Ask(one, other)]);
        let steps: Vec<_> = alone.chain(paired).collect();
        let take = |step, state: &mut State| {
            self.is_enabled(step, state).then(|| self.take(step, state, sought))
        };
        explore(State::default(), &steps, take, describe, sought)
    }

    fn is_enabled(&self, step: Step, s: &State) -> bool {
        let disk = |it: usize| s.members[it].disk;
        let lives = |it: usize| has(s.living(), it);
        match step {
            Step::Propose(it) => {
                s.leads(it) && disk(it).known == disk(it).held && disk(it).held < LEAVE
            }
            Step::Append(leader, it) => s.leads(leader) && lives(it) && !s.members[it].silent,
            Step::Commit(leader) => {
                let holders = those(|it| disk(it).held >= disk(leader).held);
                s.leads(leader) && disk(leader).membership().is_quorum(holders)
            }
            Step::Lose(it) => !s.is_revived && s.living() != bit(it),
            Step::Tell(it) => lives(it),
            Step::Leap(it) => lives(it) && (s.is_revived || s.is_lost()),
            Step::Revive(best) => {
                let is_ready = |it: usize| {
                    let may_lag = it != best && self.departure == Some(Departure::LeapUnspread);
                    disk(it).held <= disk(best).held && (disk(it).has_leapt || may_lag)
                };
                !s.is_revived && lives(best) && s.is_lost() && each(s.living()).all(is_ready)
            }
            Step::BackUp(it) => self.has_rollback && lives(it) && s.copied == 0 && !s.is_revived,
            Step::RollBack(it) => s.copied == bit(it) && disk(it).held == REVIVAL,
            Step::Restart(it) => lives(it) && s.restarts < self.restarts,
            Step::Ask(requester, it) => {
                s.members[requester].silent && lives(requester) && lives(it)
            }
        }
    }

    fn take(&self, step: Step, s: &mut State, sought: Option<Failure>) -> Result<(), Failure> {
        let booted = |disk| Member { disk, silent: true, ..Member::default() };
        let m = &mut s.members;
        match step {
            Step::Propose(it) => m[it].disk.held += 1,
            Step::Append(leader, it) => {
                m[it].disk.held = m[it].disk.held.max(m[leader].disk.held);
                m[it].disk.known = m[it].disk.known.max(m[leader].disk.known);
            }
            Step::Commit(it) => m[it].disk.known = m[it].disk.held,
            Step::Lose(it) => {
                s.lost |= bit(it);
                m[it] = Member::default();
            }
            Step::Tell(it) => m[it].disk.destroyed = s.lost,
            Step::Leap(it) => (m[it].disk.destroyed, m[it].disk.has_leapt) = (s.lost, true),
            Step::Revive(it) => (m[it].disk.held, s.is_revived) = (REVIVAL, true),
            Step::BackUp(it) => (s.backup, s.copied) = (m[it].disk, bit(it)),
            Step::RollBack(it) => (m[it], s.is_restored) = (booted(s.backup), true),
            Step::Restart(it) => (m[it], s.restarts) = (booted(m[it].disk), s.restarts + 1),
            // An answer counts only once the requester's map is as late as the responder's.
            Step::Ask(requester, it) => {
                let (other, me) = (m[it].disk, &mut m[requester]);
                me.disk.has_leapt |= other.has_leapt;
                me.disk.destroyed |= if other.has_leapt { other.destroyed } else { 0 };
                me.heard |= bit(it);
                me.heard_of_promotion |= other.held >= JOINT;
                if s.is_restored && s.copied == bit(requester) {
                    let votes = other.membership().votes(it);
                    me.floor = me.floor.max(if votes { other.held } else { other.known });
                }
            }
        }
        for (disk, member) in s.members.iter_mut().enumerate() {
            if member.silent && self.may_speak(disk, member) {
                (member.silent, member.heard, member.heard_of_promotion) = Default::default();
            }
        }
        let has_forked = s.is_revived && each(LISTED).any(|it| s.leads(it));
        let copy_speaks = s.is_restored && each(s.copied).any(|it| !s.members[it].silent);
        let broken = [
            (Failure::Split, has_forked),
            (Failure::Lost, copy_speaks),
            (Failure::Stranded, s.is_stranded()),
        ];
        let found =
            broken.into_iter().find(|&(it, is)| is && sought.is_none_or(|sought| sought == it));
        found.map_or(Ok(()), |(failure, _)| Err(failure))
    }

    fn may_speak(&self, disk: usize, me: &Member) -> bool {
        let living = LISTED & !me.disk.destroyed;
        let has_majority = me.disk.membership().is_quorum(living);
        let is_answered = me.heard & living != 0;
        let may_be_revived = match self.departure {
            Some(Departure::OwnLogDecides) => !has_majority,
            Some(Departure::LeapUnnoticed) => !has_majority && !is_answered,
            Some(Departure::NobodyAsked) => me.disk.has_leapt,
            _ => me.disk.has_leapt || !has_majority && !is_answered,
        };
        let is_promoted = me.disk.held >= JOINT || me.heard_of_promotion;
        let missing = if is_promoted { LISTED } else { INITIAL } & !me.heard & !bit(disk);
        let is_untried = disk == D && !is_promoted && missing.count_ones() == 1;
        !may_be_revived && (is_untried || missing & living == 0)
    }
}

fn describe(step: Step) -> String {
    match step {
        Step::Propose(it) => format!("{} proposes the next change", name(it)),
        Step::Append(leader, it) => format!("{} takes the log of {}", name(it), name(leader)),
        Step::Commit(it) => format!("{} commits its log", name(it)),
        Step::Lose(it) => format!("{} is lost", name(it)),
        Step::Tell(it) => format!("{} is told which disks are destroyed", name(it)),
        Step::Leap(it) => format!("{} stores the leap", name(it)),
        Step::Revive(it) => format!("the group is revived on {}", name(it)),
        Step::BackUp(it) => format!("a copy is taken of {}", name(it)),
        Step::RollBack(it) => format!("the copy of {} is restored", name(it)),
        Step::Restart(it) => format!("{} restarts", name(it)),
        Step::Ask(requester, it) => format!("{} answers {}", name(it), name(requester)),
    }
}
