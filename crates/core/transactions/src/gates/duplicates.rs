//! Lets the copies of one step share its tries, which is request coalescing.
//!
//! A step may come many times while its group is slow. Each copy would take an entry, count as one more waiter at the
//! gate, and have that shut once more.

use super::{Asker, Passage};
use crate::interface::Turn;
use bytes::Bytes;
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Reply, refusal::Reason};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

pub(super) struct Duplicates<T> {
    /// Those of each step that is under way.
    of_steps: FxHashMap<(GroupId, Bytes), Vec<Passage<T>>>,
}

impl<T> Default for Duplicates<T> {
    fn default() -> Self {
        Duplicates { of_steps: FxHashMap::default() }
    }
}

impl<T> Duplicates<T> {
    /// Gives `passage` back unless the same step is under way. One that has been given back may come again.
    pub(super) fn join(&mut self, passage: Passage<T>, now: Moment) -> Option<Passage<T>> {
        let Some(step) = passage.repeatable_step().filter(|_| !passage.is_shared) else {
            return Some(passage);
        };
        match self.of_steps.entry((passage.group, step.clone())) {
            Entry::Occupied(first) => {
                first
                    .into_mut()
                    .push(Passage { joined_at: passage.joined_at.or(Some(now)), ..passage });
                None
            }
            Entry::Vacant(place) => {
                place.insert(Vec::new());
                Some(Passage { is_shared: true, ..passage })
            }
        }
    }

    /// Gives the last `reply` to `first` to its duplicates too. Returns those that need a try of their own.
    pub(super) fn end(
        &mut self,
        first: &Passage<T>,
        reply: &Reply,
        turn: &mut Turn<'_, T>,
    ) -> Vec<Passage<T>> {
        let step = first.repeatable_step().filter(|_| first.is_shared);
        let duplicates = step.and_then(|it| self.of_steps.remove(&(first.group, it.clone())));
        // A read must have begun after its sender asked, and each is owed a whole deadline. So none waits for more than two tries.
        let has_expired = reply.refusal().is_some_and(|it| it.reason() == Reason::Expired);
        let fits = |came| came < Some(first.submitted_at) || first.request.writes() && !has_expired;
        let mut rest = Vec::new();
        for passage in duplicates.into_iter().flatten() {
            match &passage.asker {
                Asker::Outside(caller) if fits(passage.joined_at) => {
                    turn.reply(caller.take(), reply.clone())
                }
                _ => rest.push(passage),
            }
        }
        rest
    }
}
