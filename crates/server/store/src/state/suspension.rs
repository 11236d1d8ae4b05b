//! The copies that are out of service while a verdict on them is weighed.
//!
//! A suspended copy counts as condemned, so it applies nothing more. But as with a failed read, nothing is
//! stored, and its applier may put it back in service.

use super::State;
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, Data, GroupId};
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

/// One unbroken spell out of service.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Suspension {
    copy: CopyId,
    number: u64,
}

#[derive(Default)]
pub(super) struct Suspensions {
    /// How many there have been. While there are none, the lock below is spared.
    count: AtomicU64,
    current: Mutex<BTreeMap<GroupId, Suspension>>,
}

impl Suspensions {
    pub(super) fn copy_of(&self, group: GroupId) -> Option<CopyId> {
        (self.count.load(SeqCst) > 0).then(|| self.current.lock().get(&group).map(|it| it.copy))?
    }

    pub(super) fn groups(&self) -> Vec<GroupId> {
        self.current.lock().keys().copied().collect()
    }

    pub(super) fn lift(&self, group: GroupId, copy: CopyId) {
        if self.count.load(SeqCst) > 0 {
            let mut current = self.current.lock();
            if current.get(&group).is_some_and(|it| it.copy == copy) {
                current.remove(&group);
            }
        }
    }

    /// The suspension of `copy`, or `None` while a former copy of the group still has one.
    fn begin(&self, group: GroupId, copy: CopyId) -> Option<Suspension> {
        let mut current = self.current.lock();
        let new = || Suspension { copy, number: self.count.fetch_add(1, SeqCst) };
        Some(*current.entry(group).or_insert_with(new)).filter(|it| it.copy == copy)
    }
}

impl State {
    /// Suspends a copy, if it is the current one, and returns where it has stopped.
    pub fn suspend(&self, group: GroupId, copy: CopyId) -> Option<(Suspension, Applied)> {
        // First, so that no write can follow the look at it.
        let suspension = self.0.suspensions.begin(group, copy)?;
        let current = self.applied(group).filter(|it| it.copy == copy);
        if current.is_none() {
            self.0.suspensions.lift(group, copy);
        }
        Some((suspension, current?))
    }

    /// [Condemns](State::condemn) a copy that has been neither resumed nor replaced since `suspension`
    /// began, and returns whether it did.
    pub fn condemn_suspended(&self, group: GroupId, suspension: Suspension) -> bool {
        let current = self.0.suspensions.current.lock();
        let is_unbroken = current.get(&group) == Some(&suspension);
        if is_unbroken {
            self.condemn(group, suspension.copy);
        }
        is_unbroken
    }
}
