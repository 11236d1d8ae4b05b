//! Ends an intent that its group held at a forced recovery, by looking the outcome up in history.
//!
//! The group may have ended the intent before, in entries that are lost, and the other groups may
//! then have forgotten the transaction. So if they hold nothing, that does not show an abort. They
//! are first asked for its status as usual, after which none can prepare it anew. Then their
//! history is searched for its commit. If that cannot tell, the intent is *in doubt*, and stays for
//! an operator.

use super::TaskState;
use crate::interface::{Action, Token, Turn};
use quillmark_ledger::{Answer, Counted, LookupResult, Orphan, OutcomeLookup, Role, Step, Verdict};
use quillmark_model::GroupId;
use quillmark_proto::Reply;

pub(crate) struct OutcomeLookupTask {
    group: GroupId,
    intent: Orphan,
    /// The groups that are asked: at home all others, and elsewhere the home.
    others: Vec<GroupId>,
    /// Of those that have answered.
    votes: Vec<Option<u64>>,
    /// Those that have yet to end. The last is under way once all have answered.
    lookups: Vec<OutcomeLookup>,
    /// The commits that they have found, and where.
    commits: Vec<(u64, GroupId)>,
    /// Whether some account has surely not had its change, and whether any may have lost it.
    is_missing: bool,
    has_expired: bool,
}

impl OutcomeLookupTask {
    pub(crate) fn begin<T>(
        (group, intent, lookups): (GroupId, Orphan, Vec<OutcomeLookup>),
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> OutcomeLookupTask {
        let others = intent.role.others().iter().map(|it| turn.group_of(it)).collect();
        let (votes, commits, is_missing, has_expired) = Default::default();
        let it = OutcomeLookupTask {
            group,
            intent,
            others,
            votes,
            lookups,
            commits,
            is_missing,
            has_expired,
        };
        it.go_on(Token { owner, part: 0 }, turn);
        it
    }

    /// After a refusal, the next orphan scan begins it again.
    pub(crate) fn hear<T>(
        &mut self,
        token: Token,
        reply: &Reply,
        turn: &mut Turn<'_, T>,
    ) -> TaskState {
        let is_querying_status = self.votes.len() < self.others.len();
        match (Answer::of(reply), &self.intent.role) {
            (Some(Answer::Committed(votes)), &Role::Away { place, .. }) => {
                let counted = Counted::among(&votes, place.into());
                turn.call(self.group, &Step::Resolve(self.intent.attempt, counted), token);
                return TaskState::Waiting;
            }
            (Some(Answer::Absent), _) if is_querying_status => self.votes.push(None),
            (Some(Answer::Vote(vote)), Role::Home { .. }) if is_querying_status => {
                self.votes.push(Some(vote))
            }
            (Some(Answer::Vote(_)), _) if !is_querying_status => drop(self.lookups.pop()),
            (Some(Answer::LookupResult(result)), _) => {
                let lookup = self.lookups.pop().expect("it was under way");
                match result {
                    LookupResult::Found(time) => {
                        self.commits.push((time, turn.group_of(&lookup.account)))
                    }
                    LookupResult::Missing => self.is_missing = true,
                    LookupResult::Expired => self.has_expired = true,
                    LookupResult::More(next) => self.lookups.push(next),
                }
            }
            _ => return TaskState::Over,
        }
        self.go_on(token, turn)
    }

    fn go_on<T>(&self, token: Token, turn: &mut Turn<'_, T>) -> TaskState {
        let (group, step) = if let Some(&other) = self.others.get(self.votes.len()) {
            (other, Step::QueryStatus(self.intent.attempt))
        } else if let Some(lookup) = self.lookups.last() {
            (turn.group_of(&lookup.account), Step::OutcomeLookup(lookup.clone()))
        } else if let Some(step) = self.ending() {
            (self.group, step)
        } else {
            turn.actions.push(Action::Doubt(self.group, self.intent.attempt));
            return TaskState::Over;
        };
        turn.call(group, &step, token);
        TaskState::Waiting
    }

    /// `None` if it is in doubt.
    fn ending(&self) -> Option<Step> {
        let (attempt, vote) = (self.intent.attempt, self.intent.votes[0]);
        let time = self.commits.iter().map(|it| it.0).min();
        let has_aborted = self.is_missing && !self.has_expired;
        if let Role::Away { .. } = self.intent.role {
            let step = Step::Resolve(attempt, time.map(|time| Counted { time, vote }));
            return (time.is_some() || has_aborted).then_some(step);
        }
        // The time of a commit stands in for any vote that must not count, whose intent is then dropped.
        let counted = self.others.iter().zip(&self.votes).map(|(&group, &theirs)| match time {
            Some(_) if self.commits.iter().any(|it| it.1 == group) => time,
            Some(time) => theirs.filter(|&it| it <= time).or(Some(time)),
            None => theirs,
        });
        match [Some(vote)].into_iter().chain(counted).collect() {
            Some(votes) => Some(Step::Decide(attempt, Verdict::Commit(votes))),
            None => has_aborted.then_some(Step::Decide(attempt, Verdict::GiveUp)),
        }
    }
}
