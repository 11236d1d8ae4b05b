//! The state store as replicas use it.

use super::{
    Current, Key, READ, State,
    buffer::{Stripe, Write},
    deletion,
    garbage::{Garbage, Reason},
    keys::{self, SmallKey, Table},
    merge::Direction,
    record::encode_into,
    scans::Trust,
    spin::lock_soon,
};
use crate::error::OrFatal;
use bytes::Bytes;
use parking_lot::MutexGuard;
use quillmark_model::{Applied, CopyId, Data, GroupId, PackedChanges, section};
use std::{cell::RefCell, ops::Range};

thread_local! {
    /// Room for a head, and for the change that sets it.
    static SCRATCH: RefCell<[Vec<u8>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

fn encode_key(group: GroupId, copy: CopyId, key: &[u8]) -> SmallKey {
    Table::of(key).small_key(keys::number_of(group, copy), key)
}

impl State {
    /// Begins to bring what these groups' reads and writes look at first into the processor's cache.
    pub fn prefetch(&self, groups: impl Iterator<Item = GroupId> + Clone) {
        self.0.buffer.prefetch(groups);
    }

    fn advance(
        &self,
        stripe: MutexGuard<'_, Stripe>,
        group: GroupId,
        applied: &Applied,
        mut changes: PackedChanges<'_>,
    ) {
        // It may have been surrendered or stopped while this waited. The log must then keep these entries.
        if self.0.marks.is_held(group, applied.copy) {
            return;
        }
        let (copy, data) = (keys::number_of(group, applied.copy), changes.as_bytes());
        SCRATCH.with_borrow_mut(|[head, records]| {
            encode_into(&Current { synced: self.synced(), applied }, head);
            records.clear();
            PackedChanges::push(records, &keys::current(group), Some(head));
            let write = Write { copy, data, records };
            self.0.buffer.write(stripe, |stripe| stripe.advance(group, applied, write));
        });
        if changes.any(|(key, value)| value.is_none() && key.first() != Some(&section::OUTCOMES)) {
            self.0.flusher.note_deletion();
        }
    }
}

impl Data for State {
    fn applied(&self, group: GroupId) -> Option<Applied> {
        self.read::<Current>(Key::Current(group)).or_fatal(READ).map(|current| current.applied)
    }

    fn get(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        let mut value = Vec::new();
        self.get_into(group, copy, key, &mut value).then(|| value.into())
    }

    fn get_into(&self, group: GroupId, copy: CopyId, key: &[u8], out: &mut Vec<u8>) -> bool {
        if self.0.faults.hides(group, copy, key) {
            return false;
        }
        if Table::of(key) == Table::History {
            // Its filters say nothing of keys.
            return self
                .get_uncached(group, copy, key)
                .inspect(|it| out.extend_from_slice(it))
                .is_some();
        }
        let options = || self.0.caching.options(Table::of(key));
        let found = self.look_up_into(group, &encode_key(group, copy, key), options, out);
        self.check_read(group, found) == Some(true)
    }

    /// A scan asks no filter for its keys, and does not use the cache of numbers. That forgets the key.
    fn get_uncached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        let mut found = None;
        self.scan(group, copy, key, &[key, &[0]].concat(), &mut |_, value| {
            found = Some(Bytes::copy_from_slice(value));
            false
        });
        if Table::of(key) == Table::Numbers {
            self.0.balances.set(&encode_key(group, copy, key), None);
        }
        found
    }

    fn get_cached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Option<Bytes>> {
        let mut value = Vec::new();
        Some(self.get_cached_into(group, copy, key, &mut value)?.then(|| value.into()))
    }

    fn get_cached_into(
        &self,
        group: GroupId,
        copy: CopyId,
        key: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<bool> {
        if self.0.faults.hides(group, copy, key) {
            return Some(false);
        }
        let key = encode_key(group, copy, key);
        let found = if key[0] == Table::History as u8 {
            None
        } else {
            self.look_up_cached(group, &key, out)
        };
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
        self.scan_copy(group, copy, start..end, (Direction::Ascending, Trust::Files), visit);
    }

    fn scan_reverse(
        &self,
        group: GroupId,
        copy: CopyId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.scan_copy(group, copy, start..end, (Direction::Descending, Trust::Files), visit);
    }

    fn scan_filtered(
        &self,
        group: GroupId,
        copy: CopyId,
        range: Range<&[u8]>,
        reverse: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        let direction = if reverse { Direction::Descending } else { Direction::Ascending };
        self.scan_copy(group, copy, range, (direction, Trust::Memory), visit);
    }

    fn scan_aside(
        &self,
        group: GroupId,
        copy: CopyId,
        range: Range<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.scan_copy(group, copy, range, (Direction::Ascending, Trust::Aside), visit);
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
        let fewer = self.without_lost_change(group, applied.copy, changes);
        let changes = fewer.as_deref().map_or(changes, PackedChanges::new);
        self.0.gaps.note_puts(keys::number_of(group, applied.copy), changes, |it| Some(it.lock()));
        self.advance(self.0.buffer.stripe(group), group, applied, changes);
        if self.0.buffer.needs_flush() {
            self.0.flusher.wake();
        }
    }

    fn try_write(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>) -> bool {
        if !self.0.buffer.has_room()
            || self.0.faults.is_losing(group)
            || !self.0.gaps.note_puts(keys::number_of(group, applied.copy), changes, lock_soon)
        {
            return false;
        }
        let Some(stripe) = self.0.buffer.try_stripe(group) else { return false };
        self.advance(stripe, group, applied, changes);
        if self.0.buffer.needs_flush() {
            self.0.flusher.nudge();
        }
        true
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
