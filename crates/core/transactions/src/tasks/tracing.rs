//! Ends an intent that its group held when it was revived.
//!
//! The group may have ended it before, in entries that are lost, and the others may then have forgotten it. So
//! that they hold nothing proves no abort. They are asked as usual, after which none can begin it anew, and then
//! their history is searched for its commit. If that cannot tell, the intent is *in doubt*, and stays for an operator.

use super::Standing;
use crate::interface::{Action, Token, Turn};
use quillmark_ledger::{Answer, Counted, Leftover, Role, Step, Trace, Traced, Verdict};
use quillmark_model::GroupId;
use quillmark_proto::Reply;

pub(crate) struct Tracing {
    group: GroupId,
    intent: Leftover,
    /// The groups that are asked: at home all others, and elsewhere the home.
    others: Vec<GroupId>,
    /// Of those that have answered.
    votes: Vec<Option<u64>>,
    /// Those that have yet to end. The last is under way once all have answered.
    traces: Vec<Trace>,
    /// The commits that they have found, and where.
    commits: Vec<(u64, GroupId)>,
    /// Whether some account has surely not had its change, and whether any may have lost it.
    is_missing: bool,
    has_expired: bool,
}

impl Tracing {
    pub(crate) fn begin<T>(
        (group, intent, traces): (GroupId, Leftover, Vec<Trace>),
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> Tracing {
        let others = intent.role.others().iter().map(|it| turn.group_of(it)).collect();
        let (votes, commits, is_missing, has_expired) = Default::default();
        let it = Tracing { group, intent, others, votes, traces, commits, is_missing, has_expired };
        it.go_on(Token { owner, part: 0 }, turn);
        it
    }

    /// After a refusal, the next search begins it again.
    pub(crate) fn hear<T>(
        &mut self,
        token: Token,
        reply: &Reply,
        turn: &mut Turn<'_, T>,
    ) -> Standing {
        let is_inquiring = self.votes.len() < self.others.len();
        match (Answer::of(reply), &self.intent.role) {
            (Some(Answer::Committed(votes)), &Role::Away { place, .. }) => {
                let counted = Counted::among(&votes, place.into());
                turn.call(self.group, &Step::Resolve(self.intent.attempt, counted), token);
                return Standing::Waiting;
            }
            (Some(Answer::Absent), _) if is_inquiring => self.votes.push(None),
            (Some(Answer::Vote(vote)), Role::Home { .. }) if is_inquiring => {
                self.votes.push(Some(vote))
            }
            (Some(Answer::Vote(_)), _) if !is_inquiring => drop(self.traces.pop()),
            (Some(Answer::Traced(traced)), _) => {
                let trace = self.traces.pop().expect("it was under way");
                match traced {
                    Traced::Found(time) => self.commits.push((time, turn.group_of(&trace.account))),
                    Traced::Missing => self.is_missing = true,
                    Traced::Expired => self.has_expired = true,
                    Traced::More(next) => self.traces.push(next),
                }
            }
            _ => return Standing::Over,
        }
        self.go_on(token, turn)
    }

    fn go_on<T>(&self, token: Token, turn: &mut Turn<'_, T>) -> Standing {
        let (group, step) = if let Some(&other) = self.others.get(self.votes.len()) {
            (other, Step::Inquire(self.intent.attempt))
        } else if let Some(trace) = self.traces.last() {
            (turn.group_of(&trace.account), Step::Trace(trace.clone()))
        } else if let Some(step) = self.ending() {
            (self.group, step)
        } else {
            turn.actions.push(Action::Doubt(self.group, self.intent.attempt));
            return Standing::Over;
        };
        turn.call(group, &step, token);
        Standing::Waiting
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
