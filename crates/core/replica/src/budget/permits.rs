//! Bounds how many of a node's groups do the same background task at once.
//!
//! One failure asks an election, a leadership transfer or a catch-up of tens of thousands of
//! groups. Each kind has a counting semaphore, whose waiters hold no timer and cost no time. As in
//! TCP's sliding window, each task that ends lets the next begin. So the pace is whatever the nodes
//! involved can keep, and a node that falls behind is given less. The window grows with syncs and
//! round trips, so that distance does not lower the pace.

use quillmark_model::{GroupId, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

/// What a permit is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Purpose {
    /// Electing a leader for which no client waits.
    Elect,
    /// Handing the lead away from a node that should not have it.
    Relieve,
    /// Handing the lead back to the preferred node.
    HandBack,
    /// Catching up a follower on this node. A slow one thus holds up no other.
    CatchUp(NodeId),
}

/// Counts a task as under way until it is dropped, which must be in a turn.
#[derive(Debug)]
pub struct Permit(Arc<Purpose>);

impl Permit {
    pub(crate) fn purpose(&self) -> Purpose {
        *self.0
    }
}

impl Hash for Permit {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.purpose().hash(state);
    }
}

/// One node's semaphores.
#[derive(Debug, Default)]
pub(crate) struct Permits {
    semaphores: Mutex<BTreeMap<Purpose, Semaphore>>,
    has_waiters: AtomicBool,
}

#[derive(Debug)]
struct Semaphore {
    /// Each permit is a clone.
    issued: Arc<Purpose>,
    /// A set, so that asking again adds nothing.
    waiters: BTreeSet<GroupId>,
    /// It goes round the waiters and never turns back, so none starves.
    hand: GroupId,
}

impl Permits {
    /// A permit, unless `window` are out or others wait. `group` is then [granted](Self::grant) one later.
    pub(crate) fn request(
        &self,
        purpose: Purpose,
        group: GroupId,
        window: usize,
    ) -> Option<Permit> {
        let mut semaphores = self.lock();
        let new = || Semaphore { issued: Arc::new(purpose), waiters: BTreeSet::new(), hand: 0 };
        let semaphore = semaphores.entry(purpose).or_insert_with(new);
        let permit = semaphore.issue(window).filter(|_| semaphore.waiters.is_empty());
        if permit.is_none() {
            semaphore.waiters.insert(group);
            self.has_waiters.store(true, Relaxed);
        }
        permit
    }

    #[inline]
    pub(crate) fn has_waiters(&self) -> bool {
        self.has_waiters.load(Relaxed)
    }

    pub(crate) fn has_waiters_for(&self, purpose: Purpose) -> bool {
        self.lock().get(&purpose).is_some_and(|it| !it.waiters.is_empty())
    }

    pub(crate) fn are_unused(&self) -> bool {
        self.lock().values().all(|it| it.waiters.is_empty() && Arc::strong_count(&it.issued) == 1)
    }

    /// The waiters for which there is room by now.
    pub(crate) fn grant(&self, window: impl Fn(Purpose) -> usize) -> Vec<(GroupId, Permit)> {
        let (mut semaphores, mut granted) = (self.lock(), Vec::new());
        for (&purpose, semaphore) in semaphores.iter_mut().filter(|it| !it.1.waiters.is_empty()) {
            let window = window(purpose);
            while let Some(permit) = semaphore.issue(window)
                && let Some(group) = semaphore.take_waiter()
            {
                granted.push((group, permit));
            }
        }
        self.has_waiters.store(semaphores.values().any(|it| !it.waiters.is_empty()), Relaxed);
        granted
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Purpose, Semaphore>> {
        self.semaphores.lock().expect("a panic ends the process")
    }
}

impl Semaphore {
    fn issue(&self, window: usize) -> Option<Permit> {
        (Arc::strong_count(&self.issued) <= window).then(|| Permit(self.issued.clone()))
    }

    fn take_waiter(&mut self) -> Option<GroupId> {
        let &group = self.waiters.range(self.hand..).next().or(self.waiters.first())?;
        self.hand = group.wrapping_add(1);
        self.waiters.take(&group)
    }
}

#[cfg(test)]
mod tests {
    use super::{Purpose::*, *};

    fn groups(granted: Vec<(GroupId, Permit)>) -> Vec<GroupId> {
        granted.into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn each_task_that_ends_lets_one_waiter_begin() {
        let permits = Permits::default();
        let mut held = Vec::from_iter((0..6).filter_map(|group| permits.request(Elect, group, 2)));
        assert_eq!((held.len(), groups(permits.grant(|_| 2))), (2, vec![]));
        held.pop();
        assert!(permits.request(Elect, 9, 2).is_none(), "it would overtake the waiters");
        assert_eq!(groups(permits.grant(|_| 2)), [2]);
        assert_eq!(groups(permits.grant(|_| 99)), [3, 4, 5, 9]);
        assert!(!permits.has_waiters());
    }

    #[test]
    fn a_group_that_keeps_asking_waits_once_and_starves_no_other() {
        let permits = Permits::default();
        let ask = |group| assert!(permits.request(Elect, group, 0).is_none());
        [1, 2, 3].into_iter().for_each(ask);
        for expected in [1, 2, 3, 1] {
            ask(1);
            assert_eq!(groups(permits.grant(|_| 1)), [expected]);
        }
    }

    #[test]
    fn a_follower_that_does_not_answer_holds_up_nothing_else() {
        let permits = Permits::default();
        let _held = permits.request(CatchUp(1), 0, 1);
        let is_given = |purpose| permits.request(purpose, 1, 1).is_some();
        assert_eq!([CatchUp(1), CatchUp(2), Elect].map(is_given), [false, true, true]);
    }
}
