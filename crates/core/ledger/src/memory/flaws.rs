//! The ways in which a store can go wrong and still report success.

use bytes::Bytes;
use quillmark_model::{Change, GroupId, PackedChanges};

/// When a store is wrong about a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// In every `get`, for as long as the copy lasts, as a bad filter is. Scans are right.
    Filter,
    /// In every `get`, until the key is written, as a bad block in a cache is. Scans are right.
    Cache,
    /// In the next `get` or scan that meets the key, and never again.
    OneRead,
    /// In what the group's next write stores.
    OneWrite,
}

/// The flaws of each group's current copy, each with what it makes of its key.
#[derive(Debug, Default, Clone)]
pub(super) struct Flaws(Vec<(GroupId, Flaw, Change)>);

impl Flaws {
    pub(super) fn add(&mut self, group: GroupId, flaw: Flaw, change: Change) {
        self.0.push((group, flaw, change));
    }

    pub(super) fn clear(&mut self, group: GroupId) {
        self.0.retain(|it| it.0 != group);
    }

    /// What a `get` finds in place of the truth.
    pub(super) fn in_get(&mut self, group: GroupId, key: &[u8]) -> Option<Option<Bytes>> {
        let once = self.take(group, Flaw::OneRead, |it| it == key).pop();
        let mut lasting = self.0.iter().filter(|it| it.0 == group && it.1 != Flaw::OneWrite);
        once.or_else(|| lasting.find(|it| it.2.0 == key).map(|it| it.2.clone())).map(|it| it.1)
    }

    /// How what a scan of `[start, end)` finds differs from the truth.
    pub(super) fn in_scan(&mut self, group: GroupId, start: &[u8], end: &[u8]) -> Vec<Change> {
        self.take(group, Flaw::OneRead, |key| (start..end).contains(&key))
    }

    /// What a write stores on top of `changes`.
    pub(super) fn in_write(&mut self, group: GroupId, changes: PackedChanges<'_>) -> Vec<Change> {
        self.take(group, Flaw::Cache, |key| { changes }.any(|it| it.0 == key));
        self.take(group, Flaw::OneWrite, |_| true)
    }

    fn take(&mut self, group: GroupId, flaw: Flaw, is_met: impl Fn(&[u8]) -> bool) -> Vec<Change> {
        let met = self.0.extract_if(.., |it| (it.0, it.1) == (group, flaw) && is_met(&it.2.0));
        met.map(|it| it.2).collect()
    }
}
