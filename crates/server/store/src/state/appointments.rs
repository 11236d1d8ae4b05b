//! Snapshots that are ordered ahead, to be taken when a copy has applied exactly some entry.

use super::{SnapshotReader, State};
use parking_lot::Mutex;
use quillmark_model::{Applied, GroupId};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

type Deliver = Box<dyn FnOnce(Option<SnapshotReader>) + Send>;

/// More than a node's comparisons order at once. The oldest is given up to make room for another.
const MAX_APPOINTMENTS: usize = 64;

/// Names one appointment. A group may have several, and none disturbs another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AppointmentId(u64);

struct Appointment {
    id: AppointmentId,
    group: GroupId,
    index: u64,
    deliver: Deliver,
}

#[derive(Default)]
pub(super) struct Appointments {
    /// A bit for each group that may have one, so that other groups' writes take no lock.
    filter: AtomicU64,
    next_id: AtomicU64,
    list: Mutex<Vec<Appointment>>,
}

impl Appointments {
    /// That of the group's earliest.
    pub(super) fn index_of(&self, group: GroupId) -> Option<u64> {
        if self.filter.load(SeqCst) & bit(group) == 0 {
            return None;
        }
        self.list.lock().iter().filter(|it| it.group == group).map(|it| it.index).min()
    }

    fn put(&self, new: Appointment) {
        let mut list = self.list.lock();
        if list.len() >= MAX_APPOINTMENTS {
            drop(list.remove(0));
        }
        self.filter.fetch_or(bit(new.group), SeqCst);
        list.push(new);
    }

    fn take(&self, is_wanted: impl Fn(&Appointment) -> bool) -> Vec<Appointment> {
        let mut list = self.list.lock();
        let taken = list.extract_if(.., |it| is_wanted(it)).collect();
        self.filter.store(list.iter().fold(0, |bits, it| bits | bit(it.group)), SeqCst);
        taken
    }
}

fn bit(group: GroupId) -> u64 {
    1 << (group % 64)
}

impl State {
    /// Calls `deliver` with a snapshot once the group's copy has applied `index`, on the thread
    /// that applied it. The snapshot is of a later moment if the order came too late. If too much of
    /// the copy is unflushed just then, it is left to [`State::snapshot_now`]. If it is given up,
    /// `deliver` is dropped.
    pub fn snapshot_at(
        &self,
        group: GroupId,
        index: u64,
        deliver: impl FnOnce(Option<SnapshotReader>) + Send + 'static,
    ) -> AppointmentId {
        let id = AppointmentId(self.0.appointments.next_id.fetch_add(1, SeqCst));
        self.0.appointments.put(Appointment { id, group, index, deliver: Box::new(deliver) });
        if self.progress(group).is_none_or(|(.., applied)| applied >= index) {
            self.snapshot_now(id);
        }
        id
    }

    /// For the group's only writer, between two of its writes. It never waits for a flush.
    pub(super) fn keep_appointments(&self, group: GroupId, applied: &Applied) {
        let is_due = |it: &Appointment| it.group == group && it.index <= applied.position.index;
        for due in self.0.appointments.take(is_due) {
            match self.snapshot_between_writes(group, applied) {
                Some(reader) => (due.deliver)(Some(reader)),
                // Whoever ordered it takes a late one, on their own thread.
                None => self.0.appointments.put(Appointment { index: u64::MAX, ..due }),
            }
        }
    }

    /// Keeps the appointment, if it is still open, without waiting any longer.
    pub fn snapshot_now(&self, id: AppointmentId) {
        for Appointment { group, deliver, .. } in self.0.appointments.take(|it| it.id == id) {
            deliver(self.snapshot(group));
        }
    }

    /// Gives the appointment up, if it is still open.
    pub fn cancel_appointment(&self, id: AppointmentId) {
        self.0.appointments.take(|it| it.id == id);
    }
}

#[cfg(test)]
mod tests {
    use super::MAX_APPOINTMENTS;
    use crate::{Options, SnapshotReader, Store};
    use bytes::Bytes;
    use quillmark_model::{Applied, CopyId, Data, Landmark, Membership, Position, ReplicaId};
    use std::sync::{Arc, mpsc};

    fn applied_at(index: u64) -> Applied {
        let replica = ReplicaId::new(1, 1);
        Applied {
            replica,
            copy: CopyId::BOOTSTRAP,
            position: Position { index, term: 1 },
            membership: Membership::bootstrap([replica].into_iter().collect()),
            summary: Bytes::new(),
        }
    }

    #[test]
    fn the_landmarks_of_many_groups_are_all_read_and_displace_no_appointment() {
        let path = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(path.path(), Options::new(1), Arc::default()).unwrap();
        let (state, (sender, delivered)) = (store.state(), mpsc::channel());
        let write_all = |index| (0..300).for_each(|it| state.write(it, &applied_at(index), &[]));
        let passages = sender.clone();
        state.read_landmarks_with(move |group, _, reader| {
            passages.send((group, reader.applied().position.index)).unwrap();
        });
        write_all(2);
        for group in 0..300 {
            let sender = sender.clone();
            let deliver = move |reader: Option<SnapshotReader>| {
                sender.send((group, reader.unwrap().applied().position.index)).unwrap();
            };
            // The first has been passed, and the copy stands at the second.
            (1..=3).for_each(|index| state.order_reading(group, Landmark { caveat: 9, index }));
            state.snapshot_at(group, 5, deliver);
            assert_eq!(state.awaited_index(group), Some(3));
        }
        (3..=5).for_each(write_all);
        let landmarks = [2, 3].into_iter().flat_map(|index| (0..300).map(move |it| (it, index)));
        let kept = (300 - MAX_APPOINTMENTS as u64..300).map(|group| (group, 5));
        assert_eq!(Vec::from_iter(delivered.try_iter()), Vec::from_iter(landmarks.chain(kept)));
    }

    #[test]
    fn no_appointment_displaces_or_hastens_another_of_its_group() {
        let path = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(path.path(), Options::new(1), Arc::default()).unwrap();
        let (state, (sender, delivered)) = (store.state(), mpsc::channel());
        let order = |name: &'static str, index| {
            let sender = sender.clone();
            state.snapshot_at(1, index, move |reader| {
                sender.send((name, reader.unwrap().applied().position.index)).unwrap();
            })
        };
        state.write(1, &applied_at(2), &[]);
        for (name, index) in [("move", 5), ("scrubber", 4), ("backup", 4), ("late", 1)] {
            order(name, index);
        }
        state.snapshot_now(order("impatient", 9));
        state.cancel_appointment(order("gone", 3));
        assert_eq!(state.awaited_index(1), Some(4));
        (3..=6).for_each(|index| state.write(1, &applied_at(index), &[]));
        let kept = [("late", 2), ("impatient", 2), ("scrubber", 4), ("backup", 4), ("move", 5)];
        assert_eq!(Vec::from_iter(delivered.try_iter()), kept);
        assert_eq!(state.awaited_index(1), None);
    }

    #[test]
    fn the_writer_of_a_hot_group_keeps_an_appointment_without_waiting_for_a_flush() {
        let path = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(path.path(), Options::new(1), Arc::default()).unwrap();
        let state = store.state();
        let write = |index: u64, keys: std::ops::Range<u32>| {
            let change = |key: u32| (key.to_be_bytes().to_vec(), Some(vec![index as u8].into()));
            state.write(1, &applied_at(index), &Vec::from_iter(keys.map(change)));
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

    #[test]
    fn an_appointment_is_kept_however_large_the_unflushed_values_are() {
        let path = tempfile::tempdir().unwrap();
        let options = Options { buffer_bytes: 512 << 20, ..Options::new(1) };
        let (store, _) = Store::open(path.path(), options, Arc::default()).unwrap();
        let (state, (sender, delivered)) = (store.state(), mpsc::channel());
        let write = |index: u64| {
            let value = Bytes::from(vec![index as u8; 60_000]);
            let change = |key: u32| (key.to_be_bytes().to_vec(), Some(value.clone()));
            state.write(1, &applied_at(index), &Vec::from_iter((0..1_000).map(change)));
        };
        write(2);
        state.snapshot_at(1, 3, move |reader| sender.send(reader).unwrap());
        (3..=4).for_each(write);
        let (mut reader, mut keys) = (delivered.try_recv().unwrap().unwrap(), 0);
        let mut visit = |_: &[u8], value: &[u8]| {
            keys += 1;
            value == [3; 60_000]
        };
        assert!(reader.read_on(&mut visit).unwrap());
        assert_eq!(keys, 1_000);
    }
}
