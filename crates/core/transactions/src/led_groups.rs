//! The groups that a node leads.

use quillmark_model::GroupId;
use std::{
    collections::BTreeSet,
    sync::{Mutex, MutexGuard},
};

/// Those whose replicas here took themselves for leaders after their last turns. It bears on no answer.
#[derive(Debug, Default)]
pub struct LedGroups(Mutex<BTreeSet<GroupId>>);

impl LedGroups {
    /// Notes that a replica's role has changed.
    pub fn set(&self, group: GroupId, is_led: bool) {
        _ = if is_led { self.lock().insert(group) } else { self.lock().remove(&group) };
    }

    /// Whether `group` is among them.
    pub fn contains(&self, group: GroupId) -> bool {
        self.lock().contains(&group)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<GroupId>> {
        self.0.lock().expect("no holder panics")
    }
}
