//! What concerns only the groups that were stored before there were sums.
//!
//! A copy that is replaced or removed before its group is adopted is *shelved*. It is listed like garbage, in
//! the very write that replaces it, but cleanup passes it over until an operator discards it.
//!
//! The earlier release also left records of each copy's descent. They are read, and never changed.

use crate::state::catalogue::cleanup::Cleanup;
use crate::{
    OpenError,
    options::Shelving,
    state::{
        Key, Mark, Records, SnapshotReader, decode,
        engine::Engine,
        garbage::{Caveat, Garbage, Reason, Shelved},
        record::setting,
    },
};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, GroupId, METADATA_GROUP, ReplicaId};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

/// What the names of that release's values in the log begin with.
const CAVEATS: &str = "caveats/";
const READINGS: &str = "readings/";

/// The shelf, and what an earlier release knew of the copies.
pub struct Legacy {
    engine: Arc<Engine>,
    cleanup: Arc<Cleanup>,
    shelving: Shelving,
    shelf: Mutex<BTreeMap<(GroupId, CopyId), Shelved>>,
    bearers: Mutex<BTreeSet<(GroupId, CopyId)>>,
}

impl Legacy {
    pub(in crate::state::catalogue) fn new(
        engine: Arc<Engine>,
        cleanup: Arc<Cleanup>,
        shelving: Shelving,
    ) -> Legacy {
        Legacy { engine, cleanup, shelving, shelf: Mutex::default(), bearers: Mutex::default() }
    }

    /// The copy must already be listed.
    pub(in crate::state::catalogue) fn shelve(&self, group: GroupId, shelved: Shelved) {
        self.shelf.lock().insert((group, shelved.applied.copy), shelved);
    }

    /// The group's shelved copies, oldest first.
    pub fn shelved(&self, group: GroupId) -> Vec<Shelved> {
        let shelf = self.shelf.lock();
        let all = shelf.range((group, CopyId(0))..=(group, CopyId(u64::MAX)));
        all.map(|(_, shelved)| shelved.clone()).collect()
    }

    /// The group of each shelved copy.
    pub fn shelved_groups(&self) -> Vec<GroupId> {
        self.shelf.lock().keys().map(|it| it.0).collect()
    }

    /// Starts reading a copy, if it is shelved.
    pub fn snapshot_shelved(&self, group: GroupId, copy: CopyId) -> Option<SnapshotReader> {
        let applied = || self.shelf.lock().get(&(group, copy)).map(|it| it.applied.clone());
        loop {
            // It is looked for again, since only the reader keeps cleanup away.
            if let Some(reader) = self.engine.try_snapshot(group, copy, Some(applied()?)) {
                return applied().map(|_| reader);
            }
        }
    }

    /// Queues every shelved copy for cleanup.
    pub fn discard_shelved(&self) {
        let shelf = mem::take(&mut *self.shelf.lock());
        for (group, copy) in shelf.into_keys() {
            let garbage = Garbage { group, copy, reason: Reason::Unused };
            self.engine.commit(group, [setting(Key::Garbage(group, copy), &garbage)]);
            self.cleanup.push(garbage);
        }
    }

    /// Whether the copy shares a source with a snapshot that the earlier release could not check.
    pub fn bears_caveat(&self, group: GroupId, copy: CopyId) -> bool {
        self.bearers.lock().contains(&(group, copy))
    }

    /// The copies of `group` that the earlier release last found equal.
    pub fn agreed_copies(&self, group: GroupId) -> Vec<(ReplicaId, CopyId)> {
        self.engine.read(Key::Agreed(group)).ok().flatten().unwrap_or_default()
    }

    /// Whether an earlier release has used this store.
    pub fn is_inherited(&self) -> bool {
        self.engine.read::<()>(Key::Inherited).is_ok_and(|it| it.is_some())
    }

    /// It has, and the directory is about to stop showing that.
    pub(crate) fn note_inherited(&self) {
        self.engine.set(Key::Inherited, &());
        self.engine.flush();
    }

    /// Lists a group whose copy is to be proved after its adoption, or strikes it off. It never waits for room.
    ///
    /// A crash that keeps any later write to the group keeps this one.
    pub fn set_unproved(&self, group: GroupId, is_unproved: bool) {
        match is_unproved {
            true => self.engine.commit(group, [setting(Key::Unproved(group), &())]),
            false => self.engine.delete(Key::Unproved(group)),
        }
    }

    /// Reads that list at start-up.
    pub(crate) fn unproved(&self) -> Result<Vec<GroupId>, OpenError> {
        let mut groups = Vec::new();
        self.engine.read_all(Records::Unproved, |key, ()| groups.push(Key::group(key)))?;
        Ok(groups)
    }

    /// What becomes of the `old` copy of a replica that gets a `new` one, or with `None` is removed.
    pub(in crate::state::catalogue) fn fate_of(
        &self,
        group: GroupId,
        mark: Option<Mark>,
        old: Applied,
        new: Option<&Applied>,
    ) -> Reason {
        let is_wanted = (self.shelving)(&old, new, mark == Some(Mark::Condemned));
        // Every node has the map.
        if !is_wanted || mark == Some(Mark::Surrendered) || new.is_none() && group == METADATA_GROUP
        {
            return new.map_or(Reason::Removed, |_| Reason::Unused);
        }
        tracing::warn!(group, "a copy is shelved, as it may have the only right values");
        Reason::Shelved(Box::new(Shelved { applied: old, caveats: Vec::new() }))
    }

    /// Takes that release's records out of the log's `values` at start-up.
    pub(crate) fn resume_legacy(
        &self,
        values: &mut BTreeMap<String, Bytes>,
    ) -> Result<(), OpenError> {
        values.retain(|name, _| !name.starts_with(READINGS));
        for (_, value) in values.extract_if(.., |name, _| name.starts_with(CAVEATS)) {
            let (group, copy, _): (_, _, Vec<Caveat>) = decode(&value)?;
            self.bearers.lock().insert((group, copy));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_model::Position;

    fn example() -> Caveat {
        (9, ReplicaId(1), ReplicaId(2), vec![(Position { index: 300, term: 4 }, 5)], 301)
    }

    #[test]
    fn the_sample_of_a_copys_caveats_is_still_read() {
        let sample = include_bytes!("../../../../tests/samples/caveats-1");
        let found: (GroupId, CopyId, Vec<Caveat>) = decode(sample).unwrap();
        assert_eq!(found, (7, CopyId(300), vec![example()]));
    }

    #[test]
    fn the_sample_of_a_shelved_copy_is_still_read() {
        let garbage: Garbage =
            decode(include_bytes!("../../../../tests/samples/shelved-1")).unwrap();
        let Reason::Shelved(shelved) = garbage.reason else { panic!() };
        assert_eq!((garbage.group, garbage.copy), (7, CopyId(300)));
        assert_eq!((shelved.applied.replica, shelved.applied.position.index), (ReplicaId(2), 6));
        assert_eq!(shelved.caveats, [example()]);
    }
}
