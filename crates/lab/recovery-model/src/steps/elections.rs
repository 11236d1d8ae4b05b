//! Elections. A member never votes in a term that it has already reached, so it needs no record of
//! whom it voted for. A candidate counts votes by the membership that it has applied.

use super::raft;
use crate::{
    Failure,
    disks::{ALL, Set, bit, each, has, name, names, pairs},
    model::{Model, Variant::CatchUpFirst},
    state::State,
};

#[derive(Clone, Copy)]
pub(crate) enum Election {
    Campaign(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    /// A campaign and just enough votes, in one step.
    Elect {
        candidate: usize,
        voters: Set,
    },
}

impl Election {
    pub(super) fn all(model: &Model) -> Vec<Election> {
        let mut all: Vec<_> = each(model.disks()).map(Election::Campaign).collect();
        let votes = pairs(model.disks());
        all.extend(votes.map(|(voter, candidate)| Election::Vote { voter, candidate }));
        for candidate in each(model.disks()) {
            let others = model.disks() & !bit(candidate);
            let sets = (1..=ALL).filter(|set| set & !others == 0);
            all.extend(sets.map(|voters| Election::Elect { candidate, voters }));
        }
        all
    }

    pub(super) fn is_in_bounds(self, model: &Model, s: &State) -> bool {
        match self {
            Election::Campaign(disk) => model.separate_votes && s.members[disk].term < model.terms,
            Election::Vote { .. } => true,
            // An election that would lose an entry ends the search, so it needs no room.
            Election::Elect { candidate, voters } => {
                let term = next_term(s, voters | bit(candidate));
                let loses = || !s.members[candidate].disk.log.starts_with(&s.committed);
                if term > model.terms { loses() } else { !model.separate_votes }
            }
        }
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State, up: Set) -> bool {
        let m = &s.members;
        // The voter's own idea of the membership plays no part: a learner votes if it is asked.
        let would_vote = |voter: usize, candidate: usize| {
            m[voter].may_elect(&m[candidate].disk.log)
                && m[candidate].may_elect(&m[candidate].disk.log)
                && s.speaks(candidate, up)
                && s.speaks(voter, up)
                && model.can_talk(s, voter, candidate)
                && !(model.is(CatchUpFirst) && m[voter].is_below_floor())
        };
        match self {
            Election::Campaign(disk) => {
                s.speaks(disk, up) && model.membership(&m[disk]).votes(disk)
            }
            Election::Vote { voter, candidate } => {
                m[candidate].votes != 0
                    && m[voter].term < m[candidate].term
                    && would_vote(voter, candidate)
                    && model.membership(&m[candidate]).votes(voter)
            }
            Election::Elect { candidate, voters } => {
                let is_just_enough = || {
                    let (membership, all) =
                        (model.membership(&m[candidate]), voters | bit(candidate));
                    membership.votes(candidate)
                        && membership.is_quorum(all)
                        && each(voters).all(|voter| !membership.is_quorum(all & !bit(voter)))
                };
                has(up, candidate)
                    && each(voters).all(|voter| would_vote(voter, candidate))
                    && is_just_enough()
            }
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) -> Result<(), Failure> {
        let (candidate, voters, term) = match self {
            Election::Campaign(disk) => (disk, bit(disk), s.members[disk].term + 1),
            Election::Vote { voter, candidate } => {
                (candidate, bit(voter), s.members[candidate].term)
            }
            Election::Elect { candidate, voters } => {
                (candidate, voters | bit(candidate), next_term(s, voters | bit(candidate)))
            }
        };
        each(voters).for_each(|voter| raft::follow(model, s, voter, term));
        each(voters).for_each(|voter| raft::hear_promise(model, s, candidate, voter));
        let me = &mut s.members[candidate];
        (me.votes, me.disk.campaigned_on) = (me.votes | voters, me.applied);
        count_votes(model, s, candidate)
    }

    pub(super) fn describe(self, s: &State) -> String {
        match self {
            Election::Campaign(disk) => {
                format!("{} campaigns in term {}", name(disk), s.members[disk].term + 1)
            }
            Election::Vote { voter, candidate } => {
                format!("{} votes for {}", name(voter), name(candidate))
            }
            Election::Elect { candidate, voters } => {
                let term = next_term(s, voters | bit(candidate));
                format!("{} is elected by {} in term {term}", name(candidate), names(voters))
            }
        }
    }
}

fn next_term(s: &State, disks: Set) -> u8 {
    each(disks).map(|disk| s.members[disk].term).max().unwrap_or(0) + 1
}

fn count_votes(model: &Model, s: &mut State, candidate: usize) -> Result<(), Failure> {
    let me = &mut s.members[candidate];
    if !model.membership(me).is_quorum(me.votes) {
        return Ok(());
    }
    (me.leads, me.votes) = (true, 0);
    if me.term > s.committed.last_term() && !me.disk.log.starts_with(&s.committed) {
        return Err(Failure::Lost);
    }
    if s.elected_terms >> me.term & 1 == 1 {
        return Err(Failure::Split);
    }
    s.elected_terms |= 1 << me.term;
    Ok(())
}
