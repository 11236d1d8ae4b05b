//! Ends an intent that is left over away from its home, by asking there.

use super::Standing;
use crate::interface::{Token, Turn};
use quillmark_ledger::{Answer, Attempt, Counted, Step};
use quillmark_model::GroupId;
use quillmark_proto::Reply;

pub(crate) struct Inquiry {
    pub(crate) group: GroupId,
    pub(crate) attempt: Attempt,
    /// Of the group's vote among all.
    pub(crate) place: u8,
    pub(crate) vote: u64,
}

impl Inquiry {
    pub(crate) fn begin<T>(self, home: GroupId, owner: u64, turn: &mut Turn<'_, T>) -> Inquiry {
        turn.call(home, &Step::Inquire(self.attempt), Token { owner, part: 0 });
        self
    }

    pub(crate) fn hear<T>(&self, token: Token, reply: &Reply, turn: &mut Turn<'_, T>) -> Standing {
        match Answer::of(reply) {
            Some(Answer::Committed(votes)) => {
                let counted = Counted::among(&votes, self.place.into());
                turn.call(self.group, &Step::Resolve(self.attempt, counted), token);
                Standing::Waiting
            }
            Some(Answer::Absent) => Standing::Confirming { vote: self.vote },
            _ => Standing::Over,
        }
    }
}
