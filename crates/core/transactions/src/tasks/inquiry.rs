//! Ends an intent that is left over away from its home, by asking there.

use super::Standing;
use crate::interface::{Token, Turn};
use quillmark_ledger::{Answer, Attempt, Counted, Step};
use quillmark_model::GroupId;
use quillmark_proto::Reply;

const QUESTION: u8 = 0;
const RESOLUTION: u8 = 1;

pub(crate) struct Inquiry {
    pub(crate) group: GroupId,
    pub(crate) attempt: Attempt,
    /// Of the group's vote among all.
    pub(crate) place: u8,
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
            // A decision is forgotten only once the intent that it counted has ended.
            Some(Answer::Absent) => None,
            _ => return Standing::Over,
        };
        let step = Step::Resolve(self.attempt, counted);
        turn.call(self.group, &step, Token { part: RESOLUTION, ..token });
        Standing::Waiting
    }
}
