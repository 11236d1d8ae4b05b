//! How much of a node's bandwidth each hot group has used.

use quillmark_model::GroupId;
use std::{
    collections::BTreeMap,
    mem,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

/// The microseconds that each group has booked. Only a hot group's turn takes the lock.
#[derive(Debug, Default)]
pub struct HotUsage(Mutex<BTreeMap<GroupId, u64>>);

impl HotUsage {
    pub(crate) fn add(&self, group: GroupId, micros: u64) {
        *self.lock().entry(group).or_default() += micros;
    }

    /// How long each group's work since the last call takes, at the rate that hot groups share.
    pub fn take(&self) -> Vec<(GroupId, Duration)> {
        let booked = mem::take(&mut *self.lock());
        booked.into_iter().map(|(group, micros)| (group, Duration::from_micros(micros))).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<GroupId, u64>> {
        self.0.lock().expect("a panic ends the process")
    }
}
