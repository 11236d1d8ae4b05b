//! Lets the copies of one step share its tries, which is request coalescing.
//!
//! A step may come many times while its group is slow. Each copy would take an entry, count as one more waiter at the
//! latch, and have that shut once more.

use super::{Asker, Waiter};
use crate::interface::Turn;
use bytes::Bytes;
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Reply, refusal::Reason};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

pub(super) struct Duplicates<T> {
    /// Those of each step that is under way.
    of_steps: FxHashMap<(GroupId, Bytes), Vec<Waiter<T>>>,
}

impl<T> Default for Duplicates<T> {
    fn default() -> Self {
        Duplicates { of_steps: FxHashMap::default() }
    }
}

impl<T> Duplicates<T> {
    /// Gives `waiter` back unless the same step is under way. One that has been given back may come
    /// again.
    pub(super) fn join(&mut self, waiter: Waiter<T>, now: Moment) -> Option<Waiter<T>> {
        let Some(step) = waiter.repeatable_step().filter(|_| !waiter.is_shared) else {
            return Some(waiter);
        };
        match self.of_steps.entry((waiter.group, step.clone())) {
            Entry::Occupied(first) => {
                first
                    .into_mut()
                    .push(Waiter { joined_at: waiter.joined_at.or(Some(now)), ..waiter });
                None
            }
            Entry::Vacant(place) => {
                place.insert(Vec::new());
                Some(Waiter { is_shared: true, ..waiter })
            }
        }
    }

    /// Gives the last `reply` to `first` to its duplicates too. Returns those that need a try of their own.
    pub(super) fn end(
        &mut self,
        first: &Waiter<T>,
        reply: &Reply,
        turn: &mut Turn<'_, T>,
    ) -> Vec<Waiter<T>> {
        let step = first.repeatable_step().filter(|_| first.is_shared);
        let duplicates = step.and_then(|it| self.of_steps.remove(&(first.group, it.clone())));
        // A read must have begun after its sender asked, and each is owed a whole deadline. So none waits for more than two tries.
        let has_expired = reply.refusal().is_some_and(|it| it.reason() == Reason::Expired);
        let fits = |came| came < Some(first.submitted_at) || first.request.writes() && !has_expired;
        let mut rest = Vec::new();
        for waiter in duplicates.into_iter().flatten() {
            match &waiter.asker {
                Asker::Outside(caller) if fits(waiter.joined_at) => {
                    turn.reply(caller.take(), reply.clone())
                }
                _ => rest.push(waiter),
            }
        }
        rest
    }
}
