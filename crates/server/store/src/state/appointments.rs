//! Snapshots that are ordered ahead, to be taken when a copy has applied exactly some entry.

use super::{SnapshotReader, State};
use parking_lot::Mutex;
use quillmark_model::GroupId;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

type Deliver = Box<dyn FnOnce(Option<SnapshotReader>) + Send>;

/// The oldest is given up to make room for another.
const MAX_APPOINTMENTS: usize = 16;

#[derive(Default)]
pub(super) struct Appointments {
    /// A bit for each group that may have one, so that other groups' writes take no lock.
    filter: AtomicU64,
    list: Mutex<Vec<(GroupId, u64, Deliver)>>,
}

impl Appointments {
    pub(super) fn index_of(&self, group: GroupId) -> Option<u64> {
        if self.filter.load(SeqCst) & bit(group) == 0 {
            return None;
        }
        self.list.lock().iter().find(|it| it.0 == group).map(|it| it.1)
    }

    /// Takes out the group's appointment, and puts `new` in its place.
    fn replace(&self, group: GroupId, new: Option<(u64, Deliver)>) -> Option<Deliver> {
        let mut list = self.list.lock();
        let old = list.iter().position(|it| it.0 == group).map(|at| list.remove(at).2);
        list.extend(new.map(|(index, deliver)| (group, index, deliver)));
        if list.len() > MAX_APPOINTMENTS {
            drop(list.remove(0));
        }
        self.filter.store(list.iter().fold(0, |bits, it| bits | bit(it.0)), SeqCst);
        old
    }
}

fn bit(group: GroupId) -> u64 {
    1 << (group % 64)
}

impl State {
    /// Calls `deliver` with a snapshot once the group's copy has applied `index`, on the thread
    /// that applied it. The snapshot is of a later moment if the order came too late. A later order
    /// for the same group replaces this one, and `deliver` is then dropped.
    pub fn snapshot_at(
        &self,
        group: GroupId,
        index: u64,
        deliver: impl FnOnce(Option<SnapshotReader>) + Send + 'static,
    ) {
        self.0.appointments.replace(group, Some((index, Box::new(deliver))));
        if self.progress(group).is_none_or(|(.., applied)| applied >= index) {
            self.snapshot_now(group);
        }
    }

    /// Keeps the group's appointment, if it has one, without waiting any longer.
    pub fn snapshot_now(&self, group: GroupId) {
        if let Some(deliver) = self.0.appointments.replace(group, None) {
            deliver(self.snapshot(group));
        }
    }
}
