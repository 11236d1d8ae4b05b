//! The state store as replicas use it.

use super::{
    Current, Key, READ, State, deletion,
    garbage::{Garbage, Reason},
    keys::{self, Table},
    merge::Direction,
};
use crate::error::OrFatal;
use bytes::Bytes;
use quillmark_model::{Applied, CopyId, Data, GroupId, PackedChanges};

/// Most keys are shorter.
const USUAL_KEY_BYTES: usize = 128;

impl Data for State {
    fn applied(&self, group: GroupId) -> Option<Applied> {
        self.read::<Current>(Key::Current(group)).or_fatal(READ).map(|current| current.applied)
    }

    fn get(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        if self.0.faults.hides(group, copy, key) {
            return None;
        }
        let options = self.0.caching.options(Table::of(key));
        self.check_read(group, self.look_up(Key::Data(group, copy, key), options))?
    }

    /// A scan asks no filter for its keys, and does not use the cache of numbers. That forgets the key.
    fn get_uncached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        let mut found = None;
        self.scan(group, copy, key, &[key, &[0]].concat(), &mut |_, value| {
            found = Some(Bytes::copy_from_slice(value));
            false
        });
        if Table::of(key) == Table::Numbers {
            self.0.balances.set(&Key::Data(group, copy, key).encode(), None);
        }
        found
    }

    fn get_cached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Option<Bytes>> {
        if self.0.faults.hides(group, copy, key) {
            return Some(None);
        }
        let found = self.look_up_cached(Key::Data(group, copy, key));
        if found.is_none() {
            self.0.lookups.uncached.add(1);
        }
        found
    }

    fn scan(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.scan_copy(group, copy, start..end, Direction::Ascending, visit);
    }

    fn scan_reverse(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.scan_copy(group, copy, start..end, Direction::Descending, visit);
    }

    fn is_unreadable(&self, group: GroupId) -> bool {
        self.0.marks.is_unreadable(group)
    }

    fn set_unreadable(&self, group: GroupId, is_unreadable: bool) {
        match is_unreadable {
            true => _ = self.0.marks.note_unreadable(group),
            false => self.0.marks.release(group),
        }
    }

    fn note_malformed(&self, group: GroupId, what: &'static str) {
        if self.0.marks.note_unreadable(group) {
            tracing::error!(group, what, "this node's copy is malformed: check the memory");
        }
    }

    fn is_condemned(&self, group: GroupId, copy: CopyId) -> bool {
        self.is_unreadable(group) || self.0.marks.is_held(group, copy)
    }

    fn write_packed(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>) {
        self.0.buffer.wait_for_room();
        let (number, (current, record)) =
            (keys::number_of(group, applied.copy), self.current(group, applied));
        let mut encoded = Vec::with_capacity(USUAL_KEY_BYTES);
        let (lost, mut is_condemned) = (self.lost_change(group, applied.copy, changes), false);
        let puts = changes.filter(|(_, value)| value.is_some());
        self.0.gaps.note_puts(number, puts.map(|(key, _)| key));
        self.write_buffer(group, |stripe| {
            // It may have been surrendered or stopped while this waited. The log must then keep these entries.
            is_condemned = self.0.marks.is_held(group, applied.copy);
            if is_condemned {
                return;
            }
            for (key, value) in changes.filter(|&(key, _)| Some(key) != lost) {
                Table::of(key).write_key(number, key, &mut encoded);
                self.change(stripe, &encoded, value);
            }
            self.change(stripe, &current, record.as_deref());
        });
        if is_condemned {
            return;
        }
        self.0.progress.insert(group, (applied.replica, applied.copy, applied.position.index));
    }

    fn spare_reserve(&self) {
        self.0.buffer.spare_reserve();
    }

    fn has_buffer_room(&self) -> bool {
        self.0.buffer.has_room()
    }

    fn install(&self, group: GroupId, applied: &Applied) {
        let replaced = self.applied(group).filter(|old| old.copy != applied.copy).map(|old| {
            let new = Some(applied).filter(|it| it.replica == old.replica);
            Garbage { group, copy: old.copy, reason: self.fate_of(group, old, new) }
        });
        // An initial copy was never listed.
        let unlisting = (applied.copy != CopyId::BOOTSTRAP)
            .then(|| deletion(Key::Garbage(group, applied.copy)));
        self.retire(group, unlisting.into_iter().chain([self.current(group, applied)]), replaced);
        self.check_new_copy(group, applied.copy);
        self.0.warming.note_arrival(group, applied.copy);
    }

    /// A replica that has no copy is cleaned up like any other, so call this once per replica.
    fn destroy(&self, group: GroupId) {
        let old = self.applied(group);
        let copy = old.as_ref().map_or_else(|| self.0.arrivals.fresh_copy(), |it| it.copy);
        let reason = old.map_or(Reason::Removed, |old| self.fate_of(group, old, None));
        let garbage = Garbage { group, copy, reason };
        self.retire(group, [Key::Current(group), Key::Agreed(group)].map(deletion), Some(garbage));
    }
}
