//! A state store in memory, for tests and simulation.

mod cuts;
mod flaws;

pub use flaws::Flaw;

use crate::overlay::{Span, Visit, scan_through};
use bytes::Bytes;
use flaws::Flaws;
use quillmark_model::{Applied, Change, CopyId, Cutoffs, Data, GroupId, PackedChanges};
use rustc_hash::FxHasher;
use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
    ops::Bound,
};

type Contents = BTreeMap<Vec<u8>, Bytes>;

/// Holds every copy in ordered maps. A clone is independent, as a flushed disk would be.
#[derive(Debug, Default, Clone)]
pub struct MemoryData {
    current: RefCell<BTreeMap<GroupId, Applied>>,
    copies: RefCell<BTreeMap<(GroupId, CopyId), Contents>>,
    /// Of the copies that have not changed since they were hashed.
    digests: RefCell<BTreeMap<(GroupId, CopyId), u64>>,
    is_evicted: Cell<bool>,
    read_bytes: Cell<usize>,
    may_be_malformed: Cell<bool>,
    unreadable: RefCell<BTreeSet<GroupId>>,
    condemned: RefCell<BTreeSet<(GroupId, CopyId)>>,
    flaws: RefCell<Flaws>,
}

impl MemoryData {
    /// Everything in a copy that has not expired.
    pub fn contents(&self, group: GroupId, copy: CopyId) -> Contents {
        let mut contents = self.copies.borrow().get(&(group, copy)).cloned().unwrap_or_default();
        drop_expired(&mut contents);
        contents
    }

    /// Drops what has expired, as a merge would.
    pub fn merge(&self) {
        self.copies.borrow_mut().values_mut().for_each(drop_expired);
        self.digests.take();
    }

    /// A hash of the contents of a copy, past any flaw.
    pub fn digest(&self, group: GroupId, copy: CopyId) -> u64 {
        *self.digests.borrow_mut().entry((group, copy)).or_insert_with(|| {
            let (copies, mut cutoffs) = (self.copies.borrow(), Cutoffs::default());
            let (stored, mut hasher) = (copies.get(&(group, copy)), FxHasher::default());
            (stored.into_iter().flatten())
                .filter(|(key, value)| !cutoffs.has_expired(key, value))
                .for_each(|it| it.hash(&mut hasher));
            hasher.finish()
        })
    }

    /// Has the group's current copy make `change` of a key, whenever `flaw` says.
    pub fn add_flaw(&self, group: GroupId, flaw: Flaw, change: Change) {
        self.flaws.borrow_mut().add(group, flaw, change);
    }

    /// Adds a copy that is not yet current, as receiving a snapshot does.
    pub fn stage(&self, group: GroupId, copy: CopyId, contents: Contents) {
        self.copies.borrow_mut().insert((group, copy), contents);
        self.digests.borrow_mut().remove(&(group, copy));
    }

    /// Sets whether [`Data::get_cached`] finds anything.
    pub fn set_cached(&self, is_cached: bool) {
        self.is_evicted.set(!is_cached);
    }

    /// The size of all the values that [`Data::get`] has found since the last call.
    pub fn take_read_bytes(&self) -> usize {
        self.read_bytes.take()
    }

    /// Makes every read of the group's current copy fail.
    pub fn damage(&self, group: GroupId) {
        if let Some(Applied { copy, .. }) = self.applied(group) {
            self.discard(group, copy);
            self.unreadable.borrow_mut().insert(group);
        }
    }

    /// For a test that damages records. In any other, one that is malformed or missing shows a bug, and panics.
    pub fn allow_malformed(&self) {
        self.may_be_malformed.set(true);
    }

    /// Keeps the verdict that a copy is damaged.
    pub fn quarantine(&self, group: GroupId, copy: CopyId) {
        self.condemned.borrow_mut().insert((group, copy));
    }

    /// Whether there is such a verdict on the group's current copy.
    pub fn has_verdict(&self, group: GroupId) -> bool {
        self.applied(group).is_some_and(|it| self.condemned.borrow().contains(&(group, it.copy)))
    }

    /// Drops a copy.
    pub fn discard(&self, group: GroupId, copy: CopyId) {
        self.copies.borrow_mut().remove(&(group, copy));
        self.digests.borrow_mut().remove(&(group, copy));
    }
}

fn drop_expired(contents: &mut Contents) {
    let mut cutoffs = Cutoffs::default();
    contents.retain(|key, value| !cutoffs.has_expired(key, value));
}

impl Data for MemoryData {
    fn applied(&self, group: GroupId) -> Option<Applied> {
        self.current.borrow().get(&group).cloned()
    }

    fn get(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        let wrong = self.flaws.borrow_mut().in_get(group, key);
        let found =
            wrong.unwrap_or_else(|| self.copies.borrow().get(&(group, copy))?.get(key).cloned());
        found.inspect(|value| self.read_bytes.update(|bytes| bytes + value.len()))
    }

    fn get_cached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Option<Bytes>> {
        (!self.is_evicted.get()).then(|| self.get(group, copy, key))
    }

    fn scan(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        let stored = |visit: Visit<'_>| {
            if let Some(contents) = self.copies.borrow().get(&(group, copy)) {
                let range = (Bound::Included(start), Bound::Excluded(end));
                contents.range::<[u8], _>(range).all(|(key, value)| visit(key, value));
            }
        };
        let wrong = self.flaws.borrow_mut().in_scan(group, start, end).into_iter().collect();
        scan_through(&wrong, Span::ascending(start, end), stored, visit);
    }

    fn is_unreadable(&self, group: GroupId) -> bool {
        self.unreadable.borrow().contains(&group)
    }

    fn set_unreadable(&self, group: GroupId, is_unreadable: bool) {
        let mut unreadable = self.unreadable.borrow_mut();
        _ = if is_unreadable { unreadable.insert(group) } else { unreadable.remove(&group) };
    }

    fn note_malformed(&self, group: GroupId, what: &'static str) {
        // A repair would hide the bug.
        let is_explained = self.may_be_malformed.get() || self.is_unreadable(group);
        assert!(is_explained, "group {group}: {what} is malformed, though nothing damaged it");
        self.set_unreadable(group, true);
    }

    fn is_quarantined(&self, group: GroupId, copy: CopyId) -> bool {
        self.is_unreadable(group) || self.condemned.borrow().contains(&(group, copy))
    }

    fn write_packed(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>) {
        self.digests.borrow_mut().remove(&(group, applied.copy));
        let mut copies = self.copies.borrow_mut();
        let contents = copies.entry((group, applied.copy)).or_default();
        let wrong = self.flaws.borrow_mut().in_write(group, changes);
        let wrong = wrong.iter().map(|(key, value)| (&key[..], value.as_deref()));
        for (key, change) in changes.chain(wrong) {
            match change {
                Some(value) => contents.insert(key.to_vec(), Bytes::copy_from_slice(value)),
                None => contents.remove(key),
            };
        }
        self.current.borrow_mut().insert(group, applied.clone());
    }

    fn install(&self, group: GroupId, applied: &Applied) {
        let replaced = self.current.borrow_mut().insert(group, applied.clone());
        if let Some(old) = replaced.filter(|old| old.copy != applied.copy) {
            self.discard(group, old.copy);
            self.unreadable.borrow_mut().remove(&group);
            self.flaws.borrow_mut().clear(group);
        }
    }

    fn destroy(&self, group: GroupId) {
        if let Some(old) = self.current.borrow_mut().remove(&group) {
            self.discard(group, old.copy);
            self.unreadable.borrow_mut().remove(&group);
            self.flaws.borrow_mut().clear(group);
        }
    }
}
