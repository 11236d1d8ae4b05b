//! Runs small apply tasks inline, in the member's own turn, since waking a thread would cost more.

use crate::{Applier, Context, Turn, member::Member};

/// Larger work would hold up other groups.
const MAX_COST: usize = 4 << 10;
/// So would small work that comes to more in one turn.
const MAX_TURN_COST: usize = 12 << 10;

impl<T> Member<T> {
    /// What comes of `work`, if it is small and needs no waiting. If not, it must go to the applier as a task.
    pub(crate) fn in_place<R>(
        &mut self,
        cost: usize,
        work: impl FnMut(&mut Applier, Context<'_>) -> Option<R>,
        turn: &Turn<'_, T>,
    ) -> Option<R> {
        self.work.spent += cost;
        (cost <= MAX_COST && self.work.spent <= MAX_TURN_COST).then(|| turn.in_place(work))?
    }
}
