//! Ends an intent that is left over away from its home, by asking there.
//!
//! The home forgets a commit once the intent has ended. So a leader in doubt first reads that it is still
//! there, and is not inherited. Otherwise a revival, before or after, could make a deposed leader's abort stand.

use super::Standing;
use crate::interface::{LONGEST_STEP, Token, Turn};
use quillmark_ledger::{Answer, Attempt, Counted, Step};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::Reply;

const QUESTION: u8 = 0;
const CONFIRMATION: u8 = 1;
const RESOLUTION: u8 = 2;

pub(crate) struct Inquiry {
    pub(crate) group: GroupId,
    pub(crate) attempt: Attempt,
    /// Of the group's vote among all.
    pub(crate) place: u8,
    pub(crate) vote: u64,
    /// When a search, which took a majority, showed the intent.
    pub(crate) began: Moment,
}

impl Inquiry {
    pub(crate) fn begin<T>(self, home: GroupId, owner: u64, turn: &mut Turn<'_, T>) -> Inquiry {
        turn.call(home, &Step::Inquire(self.attempt), Token { owner, part: QUESTION });
        self
    }

    pub(crate) fn hear<T>(&self, token: Token, reply: &Reply, turn: &mut Turn<'_, T>) -> Standing {
        let counted = match Answer::of(reply) {
            _ if token.part == RESOLUTION => return Standing::Over,
            Some(Answer::Committed(votes)) => Counted::among(&votes, self.place.into()),
            Some(Answer::Absent) if !self.may_have_successor(turn) => None,
            Some(Answer::Absent) => {
                let step = Step::Search { through: self.vote, from: self.attempt };
                turn.call(self.group, &step, Token { part: CONFIRMATION, ..token });
                return Standing::Waiting;
            }
            Some(Answer::Leftovers(all, _)) if all.iter().any(|it| it.attempt == self.attempt) => {
                None
            }
            Some(Answer::Inherited(all, _))
                if all
                    .iter()
                    .any(|(it, traces)| it.attempt == self.attempt && traces.is_none()) =>
            {
                None
            }
            _ => return Standing::Over,
        };
        let step = Step::Resolve(self.attempt, counted);
        turn.call(self.group, &step, Token { part: RESOLUTION, ..token });
        Standing::Waiting
    }

    /// An answer that is only slow is no reason, since a read would then keep the keys locked for long.
    fn may_have_successor<T>(&self, turn: &Turn<'_, T>) -> bool {
        !(turn.outside.is_led)(self.group)
            || (turn.outside.is_stopped)(self.group)
            || turn.outside.now - self.began >= LONGEST_STEP / 2
    }
}
