//! The state store as replicas use it.

use super::{
    State,
    buffer::{Stripe, Write},
    keys::{self, SmallKey, Table},
    merge::Direction,
    read_ahead,
    record::{Current, encode_into},
    scans::Trust,
    spin::lock_soon,
};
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
    /// Begins to bring the lock that the group's reads and writes take into the processor's cache.
    pub fn prefetch_lock(&self, group: GroupId) {
        self.engine().buffer.prefetch_lock(group);
    }

    /// The same for what they look at next. It should come a little later.
    pub fn prefetch_group(&self, group: GroupId, to_write: bool) {
        self.engine().buffer.prefetch_group(group, to_write);
    }

    fn advance(
        &self,
        stripe: MutexGuard<'_, Stripe>,
        group: GroupId,
        applied: &Applied,
        mut changes: PackedChanges<'_>,
    ) {
        // It may have been surrendered or stopped while this waited. The log must then keep these entries.
        if self.marks().is_held(group, applied.copy) {
            return;
        }
        let (copy, data) = (keys::number_of(group, applied.copy), changes.as_bytes());
        SCRATCH.with_borrow_mut(|[head, records]| {
            encode_into(&Current { synced: self.engine().synced(), applied }, head);
            records.clear();
            PackedChanges::push(records, &keys::current(group), Some(head));
            let write = Write { copy, data, records };
            self.engine().buffer.write(stripe, |stripe| stripe.advance(group, applied, write));
        });
        if changes.any(|(key, value)| value.is_none() && key.first() != Some(&section::OUTCOMES)) {
            self.engine().flusher.note_deletion();
        }
    }
}

impl Data for State {
    fn applied(&self, group: GroupId) -> Option<Applied> {
        self.0.engine.applied(group)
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
        let options = || self.tables().caches.blocks.options(Table::of(key));
        let found = self.engine().look_up_into(group, &encode_key(group, copy, key), options, out);
        self.check_read(group, found) == Some(true)
    }

    fn has_waited(&self) -> bool {
        read_ahead::has_waited()
    }

    fn read_ahead(&self, group: GroupId, copy: CopyId, keys: &[Vec<u8>]) {
        let keys = keys.iter().map(|key| encode_key(group, copy, key));
        self.engine().read_in_parallel(group, keys.collect());
    }

    /// A scan asks no filter for its keys, and does not use the cache of numbers. That forgets the key.
    fn get_uncached(&self, group: GroupId, copy: CopyId, key: &[u8]) -> Option<Bytes> {
        let mut found = None;
        self.scan(group, copy, key, &[key, &[0]].concat(), &mut |_, value| {
            found = Some(Bytes::copy_from_slice(value));
            false
        });
        if Table::of(key) == Table::Numbers {
            self.tables().caches.balances.set(&encode_key(group, copy, key), None);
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
            self.engine().look_up_cached(group, &key, out)
        };
        if found.is_none() {
            self.engine().lookups.uncached.add(1);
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
        self.marks().is_unreadable(group)
    }

    fn set_unreadable(&self, group: GroupId, is_unreadable: bool) {
        match is_unreadable {
            true if self.marks().note_unreadable(group) => tracing::error!(
                group,
                "this node's copy has given a wrong result, and is being replaced"
            ),
            true => {}
            false => self.marks().release(group),
        }
    }

    fn note_malformed(&self, group: GroupId, what: &'static str) {
        if self.marks().note_unreadable(group) {
            tracing::error!(group, what, "this node's copy is malformed: check the memory");
        }
    }

    fn is_quarantined(&self, group: GroupId, copy: CopyId) -> bool {
        self.is_unreadable(group) || self.marks().is_held(group, copy)
    }

    fn write_packed(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>) {
        self.engine().buffer.wait_for_room();
        let fewer = self.without_lost_change(group, applied.copy, changes);
        let changes = fewer.as_deref().map_or(changes, PackedChanges::new);
        self.0
            .tombstone_ranges
            .note_puts(keys::number_of(group, applied.copy), changes, |it| Some(it.lock()));
        self.advance(self.engine().buffer.stripe(group), group, applied, changes);
        if self.engine().buffer.needs_flush() {
            self.engine().flusher.wake();
        }
    }

    fn try_write(&self, group: GroupId, applied: &Applied, changes: PackedChanges<'_>) -> bool {
        if !self.engine().buffer.has_room()
            || self.0.faults.is_losing(group)
            || !self.0.tombstone_ranges.note_puts(
                keys::number_of(group, applied.copy),
                changes,
                lock_soon,
            )
        {
            return false;
        }
        let Some(stripe) = self.engine().buffer.try_stripe(group) else { return false };
        self.advance(stripe, group, applied, changes);
        if self.engine().buffer.needs_flush() {
            self.engine().flusher.nudge();
        }
        true
    }

    fn spare_reserve(&self) {
        self.engine().buffer.spare_reserve();
    }

    fn has_buffer_room(&self) -> bool {
        self.engine().buffer.has_room()
    }

    fn install(&self, group: GroupId, applied: &Applied) {
        self.0.catalogue.install(group, applied);
        self.check_new_copy(group, applied.copy);
        self.warming().note_arrival(group, applied.copy);
    }

    fn destroy(&self, group: GroupId) {
        self.0.catalogue.destroy(group);
    }
}
