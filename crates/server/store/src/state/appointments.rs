//! Snapshots that are ordered ahead, to be taken when a copy has applied exactly some entry.

use super::{SnapshotReader, State};
use parking_lot::Mutex;
use quillmark_model::{Applied, GroupId};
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
    /// that applied it. The snapshot is of a later moment if the order came too late. If too much of
    /// the copy is unflushed just then, it is left to [`State::snapshot_now`]. A later order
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

    /// For the group's only writer, between two of its writes. It never waits for a flush.
    pub(super) fn keep_appointment(&self, group: GroupId, applied: &Applied) {
        let Some(deliver) = self.0.appointments.replace(group, None) else { return };
        match self.snapshot_between_writes(group, applied) {
            Some(reader) => deliver(Some(reader)),
            // Whoever ordered it takes a late one, on their own thread.
            None => drop(self.0.appointments.replace(group, Some((u64::MAX, deliver)))),
        }
    }

    /// Keeps the group's appointment, if it has one, without waiting any longer.
    pub fn snapshot_now(&self, group: GroupId) {
        if let Some(deliver) = self.0.appointments.replace(group, None) {
            deliver(self.snapshot(group));
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Options, Store};
    use bytes::Bytes;
    use quillmark_model::{Applied, CopyId, Data, Membership, Position, ReplicaId};
    use std::sync::{Arc, mpsc};

    #[test]
    fn the_writer_of_a_hot_group_keeps_an_appointment_without_waiting_for_a_flush() {
        let (path, replica) = (tempfile::tempdir().unwrap(), ReplicaId::new(1, 1));
        let (store, _) = Store::open(path.path(), Options::new(1), Arc::default()).unwrap();
        let state = store.state();
        let write = |index: u64, keys: std::ops::Range<u32>| {
            let applied = Applied {
                replica,
                copy: CopyId::BOOTSTRAP,
                position: Position { index, term: 1 },
                membership: Membership::bootstrap([replica].into_iter().collect()),
                summary: Bytes::new(),
            };
            let change = |key: u32| (key.to_be_bytes().to_vec(), Some(vec![index as u8].into()));
            state.write(1, &applied, &Vec::from_iter(keys.map(change)));
        };
        write(2, 0..6_000);
        let (freezes, (sender, delivered)) = (state.0.buffer.stripe(1).freezes, mpsc::channel());
        state.snapshot_at(1, 3, move |reader| sender.send(reader).unwrap());
        write(3, 5_000..10_000);
        assert_eq!(state.0.buffer.stripe(1).freezes, freezes);

        write(4, 0..20_000);
        let (mut reader, mut values) = (delivered.try_recv().unwrap().unwrap(), Vec::new());
        let mut visit = |_: &[u8], value: &[u8]| {
            values.push(value[0]);
            true
        };
        assert!(reader.read_on(&mut visit).unwrap());
        assert_eq!(values, [[2; 5_000], [3; 5_000]].concat());
    }
}
