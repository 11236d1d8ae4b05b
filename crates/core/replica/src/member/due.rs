//! Skips the concerns that have nothing to do.
//!
//! Each concern has a cheap test of whether it is *due*. The test is no rule: it may say yes too often, but a
//! concern that is not due must be one that would have done nothing. On [`Path::Compared`], which the simulator
//! and the tests take, skipped concerns run all the same, and must leave the member and the effects as they were.

use super::Member;
use crate::{Path, Turn};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

impl<T> Member<T> {
    /// What comes of `concern`, which is the default unless it `is_due`.
    #[inline(always)]
    #[track_caller]
    pub(super) fn if_due<R: Default + PartialEq>(
        &mut self,
        is_due: bool,
        turn: &mut Turn<'_, T>,
        concern: impl FnOnce(&mut Self, &mut Turn<'_, T>) -> R,
    ) -> R {
        match is_due || turn.path == Path::Compared {
            true => self.run_concern(is_due, turn, concern),
            false => R::default(),
        }
    }

    /// It is not inlined, so that the code of skipped concerns stays out of the processor's cache.
    #[inline(never)]
    #[track_caller]
    fn run_concern<R: Default + PartialEq>(
        &mut self,
        is_due: bool,
        turn: &mut Turn<'_, T>,
        concern: impl FnOnce(&mut Self, &mut Turn<'_, T>) -> R,
    ) -> R {
        let before = (!is_due).then(|| self.fingerprint(turn));
        let result = concern(self, turn);
        if let Some(before) = before {
            let is_idle = result == R::default() && self.fingerprint(turn) == before;
            assert!(is_idle, "a concern that was not due has done something");
        }
        result
    }

    #[cold]
    fn fingerprint(&self, turn: &Turn<'_, T>) -> u64 {
        FxBuildHasher.hash_one((&self.consensus, &self.kept, &self.work, turn.effects.count()))
    }

    /// Whether its members are just those of a [stable](crate::Placement) group.
    #[inline]
    pub(super) fn is_stable(&self, turn: &Turn<'_, T>) -> bool {
        let membership = self.consensus.membership();
        membership.outgoing.is_empty()
            && membership.learners.is_empty()
            && turn.placement.is_stable_with(&membership.voters)
    }
}
