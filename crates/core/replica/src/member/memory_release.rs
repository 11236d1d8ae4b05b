//! A group that cannot make progress may wait for any time, so it frees the memory that only
//! serving needs.

use super::Member;
use crate::{Task, Turn};

impl<T> Member<T> {
    /// For when clients have been given up on.
    #[cold]
    pub(super) fn drop_unwanted_replies(&mut self) {
        if let Some(cross_check) = &mut self.kept.cross_check {
            cross_check.drop_replies(|position| self.work.requests.has_clients_for(position));
        }
    }

    /// For when it has no leader or no majority. Only entries prune its index, and the next one rebuilds it.
    #[cold]
    pub(super) fn drop_index_if_scarce(&self, turn: &mut Turn<'_, T>) {
        if turn.budget.index_bytes() > turn.budget.limits.index_bytes / 2 {
            turn.hand_to_applier(Task::DropIndex);
        }
    }
}
