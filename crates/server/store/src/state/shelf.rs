//! Copies that have been replaced, but may be the last without their replacement's damage.
//!
//! Such a copy is listed like garbage, in the very write that replaces it, but cleanup passes it over.

use super::{Caveat, Key, SnapshotReader, State, garbage::Garbage, garbage::Reason, setting};
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, Data, GroupId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A copy that is kept though it has been replaced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelved {
    /// How far it had got.
    pub applied: Applied,
    /// Those that its replacement bore, and it did not. Oldest first.
    pub caveats: Vec<Caveat>,
}

#[derive(Default)]
pub(super) struct Shelf(Mutex<BTreeMap<(GroupId, CopyId), Shelved>>);

impl Shelf {
    /// The copy must already be listed.
    pub(super) fn put(&self, group: GroupId, shelved: Shelved) {
        self.0.lock().insert((group, shelved.applied.copy), shelved);
    }

    pub(super) fn names(&self) -> Vec<(GroupId, CopyId)> {
        self.0.lock().keys().copied().collect()
    }

    pub(super) fn len(&self) -> usize {
        self.0.lock().len()
    }
}

impl State {
    /// The group's shelved copies, oldest first.
    pub fn shelved(&self, group: GroupId) -> Vec<Shelved> {
        let shelf = self.0.shelf.0.lock();
        let all = shelf.range((group, CopyId(0))..=(group, CopyId(u64::MAX)));
        all.map(|(_, shelved)| shelved.clone()).collect()
    }

    /// Starts reading a copy, if it is shelved.
    pub fn snapshot_shelved(&self, group: GroupId, copy: CopyId) -> Option<SnapshotReader> {
        let applied = || self.0.shelf.0.lock().get(&(group, copy)).map(|it| it.applied.clone());
        loop {
            // It is looked for again, since only the reader keeps cleanup away.
            if let Some(reader) = self.try_snapshot(group, copy, Some(applied()?)) {
                return applied().map(|_| reader);
            }
        }
    }

    /// Queues a copy for cleanup, if it is shelved.
    pub fn discard_shelved(&self, group: GroupId, copy: CopyId) {
        if self.0.shelf.0.lock().remove(&(group, copy)).is_some() {
            let garbage = Garbage { group, copy, reason: Reason::Unused };
            self.commit(group, [setting(Key::Garbage(group, copy), &garbage)]);
            self.0.cleanup.push(garbage);
        }
    }

    /// What becomes of the `old` copy of a replica that gets a `new` one.
    pub(super) fn fate_of_replaced(&self, group: GroupId, old: Applied, new: CopyId) -> Reason {
        let (mut caveats, shared) = (self.caveats(group, new), self.caveats(group, old.copy));
        caveats.retain(|caveat| shared.iter().all(|it| it.id != caveat.id));
        match caveats.is_empty() || self.is_condemned(group, old.copy) {
            true => Reason::Unused,
            false => Reason::Shelved(Box::new(Shelved { applied: old, caveats })),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::{caveats::tests::example, decode},
        *,
    };
    use quillmark_model::ReplicaId;

    #[test]
    fn the_sample_of_a_shelved_copy_is_still_read() {
        let garbage: Garbage = decode(include_bytes!("../../tests/samples/shelved-1")).unwrap();
        let Reason::Shelved(shelved) = garbage.reason else { panic!() };
        assert_eq!((garbage.group, garbage.copy), (7, CopyId(300)));
        assert_eq!((shelved.applied.replica, shelved.applied.position.index), (ReplicaId(2), 6));
        assert_eq!(shelved.caveats, [example()]);
    }
}
