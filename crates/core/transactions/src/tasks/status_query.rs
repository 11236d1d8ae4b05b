//! Ends an orphaned intent in a group other than its home, by asking the home for the transaction's
//! status.

use super::TaskState;
use crate::interface::{Token, Turn};
use quillmark_ledger::{Answer, Attempt, Counted, Step};
use quillmark_model::GroupId;
use quillmark_proto::Reply;

pub(crate) struct StatusQuery {
    pub(crate) group: GroupId,
    pub(crate) attempt: Attempt,
    /// Of the group's vote among all.
    pub(crate) place: u8,
    pub(crate) vote: u64,
}

impl StatusQuery {
    pub(crate) fn begin<T>(self, home: GroupId, owner: u64, turn: &mut Turn<'_, T>) -> StatusQuery {
        turn.call(home, &Step::QueryStatus(self.attempt), Token { owner, part: 0 });
        self
    }

    pub(crate) fn hear<T>(&self, token: Token, reply: &Reply, turn: &mut Turn<'_, T>) -> TaskState {
        match Answer::of(reply) {
            Some(Answer::Committed(votes)) => {
                let counted = Counted::among(&votes, self.place.into());
                turn.call(self.group, &Step::Resolve(self.attempt, counted), token);
                TaskState::Waiting
            }
            Some(Answer::Absent) => TaskState::Confirming { vote: self.vote },
            _ => TaskState::Over,
        }
    }
}
