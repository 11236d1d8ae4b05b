//! The state that committed entries are applied to.

use crate::{CopyId, GroupId, Membership, PackedChanges, Position, ReplicaId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// How far one copy of a group's data has got. It is written atomically with that data, and it
/// heads every snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// The replica that owns the copy.
    pub replica: ReplicaId,
    /// Which copy it is.
    pub copy: CopyId,
    /// The last entry applied.
    pub position: Position,
    /// The membership as of that entry.
    pub membership: Membership,
    /// The ledger's own summary of the group, with its sums and its state hash. Empty for a group
    /// that was never written.
    pub summary: Bytes,
}

impl Applied {
    /// Whether its replica is done with this snapshot, once `copy` is current and has applied `index`.
    /// A repair brings a snapshot of the very index that the damaged copy has reached.
    pub fn is_taken_up_by(&self, copy: CopyId, index: u64) -> bool {
        index > self.position.index || index == self.position.index && copy == self.copy
    }
}

/// The first byte of a key within a copy. Each kind of key is used in its own way, so a store may
/// keep them apart.
pub mod section {
    /// What clients put: nearly all of the data, mostly written once and seldom read.
    pub const ENTRIES: u8 = b'a';
    /// What clients add to: small, and read and changed by every posting.
    pub const NUMBERS: u8 = b'n';
    /// The outcomes of recent writes. Each key is set only once, and deleted soon after.
    pub const OUTCOMES: u8 = b'o';
    /// The last finalized values of keys whose changes wait to be finalized. Each may be set many
    /// times, and is deleted soon.
    pub const FINALIZED_VALUES: u8 = b's';
    /// Intents, their locks, and decisions. Each is deleted soon, and a lock may be set many times.
    pub const TRANSACTIONS: u8 = b't';
    /// Changes that wait to be finalized. Each key is set once, and deleted soon.
    pub const BACKLOG: u8 = b'u';
    /// Pages of accounts' changes. Each is written once, only ever scanned, and ended by a [cutoff](crate::Cutoffs).
    pub const HISTORY: u8 = b'x';
    /// The values that those changes replaced. They are used in the same way.
    pub const PREIMAGES: u8 = b'y';
}

/// A key within a copy, and its new value or `None` to delete it.
pub type Change = (Vec<u8>, Option<Bytes>);

/// A node's state store. Calls may block on the disk, and return no errors. A read of a copy that
/// fails finds less than there is, so nothing may come of one before asking [`Data::is_unreadable`].
/// Any other failure stops the node.
///
/// Writes need not be durable on return, because the log can replay them. They are atomic, and
/// they become durable in the order they were made.
pub trait Data {
    /// The group's current copy, if it has one here.
    fn applied(&self, group: GroupId) -> Option<Applied>;

    /// The value of `key` in a copy.
    fn get(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes>;

    /// The same without waiting, or `None` if that would take a read of a file.
    fn get_cached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Option<Bytes>> {
        Some(self.get(group, copy, key))
    }

    /// Appends the value of `key` to `out`, and says whether there is one.
    fn get_into(&self, group: GroupId, copy: CopyId, key: &[u8], out: &mut Vec<u8>) -> bool {
        self.get(group, copy, key).inspect(|value| out.extend_from_slice(value)).is_some()
    }

    /// The same without waiting, or `None` if that would take a read of a file.
    fn get_cached_into(
        &self,
        group: GroupId,
        copy: CopyId,
        key: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<bool> {
        let value = self.get_cached(group, copy, key)?;
        Some(value.inspect(|value| out.extend_from_slice(value)).is_some())
    }

    /// Whether a lookup on this thread has waited for the disk since this was last asked.
    fn has_waited(&self) -> bool {
        false
    }

    /// Brings the values of `keys` into memory, in parallel, since they are about to be looked up.
    fn read_ahead(&self, _group: GroupId, _copy: CopyId, _keys: &[Vec<u8>]) {}

    /// The value of `key`, past any cache or filter that could itself be wrong.
    fn get_uncached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        let mut found = None;
        self.scan(group, copy, key, &[key, &[0]].concat(), &mut |_, value| {
            found = Some(Bytes::copy_from_slice(value));
            false
        });
        found
    }

    /// Shows `visit` the keys in `[start, end)` of a copy, ascending, until it returns false.
    /// It may show records that have [expired](crate::Cutoffs).
    fn scan(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    );

    /// The same, descending. A store of any size must replace this, which reads the whole range.
    fn scan_reverse(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        let mut pairs = Vec::new();
        self.scan(group, copy, start, end, &mut |key, value| {
            pairs.push((key.to_vec(), value.to_vec()));
            true
        });
        pairs.iter().rev().all(|(key, value)| visit(key, value));
    }

    /// Either scan, which may go by the filters and caches that [`Data::get`] does.
    fn scan_filtered(
        &self,
        group: GroupId,
        copy: CopyId,
        Range { start, end }: Range<&[u8]>,
        reverse: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        match reverse {
            false => self.scan(group, copy, start, end, visit),
            true => self.scan_reverse(group, copy, start, end, visit),
        }
    }

    /// An ascending scan that may overlap writes of the copy, and then shows any of their changes or none.
    fn scan_aside(
        &self,
        group: GroupId,
        copy: CopyId,
        range: std::ops::Range<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.scan(group, copy, range.start, range.end, visit);
    }

    /// Whether a read of the group's current copy has failed.
    fn is_unreadable(&self, group: GroupId) -> bool;

    /// Sets or lifts that mark. Only the group's applier may lift it, between two of its runs, or
    /// a read that has failed could pass for one that found nothing.
    /// That also puts a stopped copy back in service, if its node has lifted the stop.
    fn set_unreadable(&self, group: GroupId, is_unreadable: bool);

    /// Sets that mark, since `what` the copy holds cannot be decoded, or is missing.
    fn note_malformed(&self, group: GroupId, _what: &'static str) {
        self.set_unreadable(group, true);
    }

    /// Whether `copy`, which is the group's current one, is unreadable or has been judged damaged.
    /// Nothing may come of it then. It never waits, and stays true until the copy is replaced,
    /// or its applier puts it back in service.
    fn is_quarantined(&self, group: GroupId, _copy: CopyId) -> bool {
        self.is_unreadable(group)
    }

    /// Advances the current copy.
    fn write_packed(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>);

    /// The same without waiting. If it returns false, nothing was stored.
    fn try_write(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>) -> bool {
        self.has_buffer_room() && {
            self.write_packed(group, applied, changes);
            true
        }
    }

    /// Packs changes that come in any order, and writes them. Of two to one key, the later counts.
    fn write(&self, group: GroupId, applied: &Applied, changes: &[Change]) {
        let sorted: BTreeMap<_, _> = changes.iter().map(|(key, value)| (key, value)).collect();
        let mut packed = Vec::new();
        for (key, value) in sorted {
            PackedChanges::push(&mut packed, key, value.as_deref());
        }
        self.write_packed(group, applied, PackedChanges::new(&packed));
    }

    /// Whether a write made now would not wait for the disk.
    fn has_buffer_room(&self) -> bool {
        true
    }

    /// Must follow a large write. It waits while the store has room only for small ones.
    fn spare_reserve(&self) {}

    /// Makes `applied.copy` current, and queues any other current copy for cleanup.
    fn install(&self, group: GroupId, applied: &Applied);

    /// Queues the current copy, if there is one, for cleanup. Returns at once.
    fn destroy(&self, group: GroupId);
}
