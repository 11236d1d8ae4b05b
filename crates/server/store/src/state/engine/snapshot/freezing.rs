//! Fixing the moment at which a copy is read, in the buffer and in RocksDB alike.

use super::{Frozen, Pin, SnapshotReader};
use crate::{
    error::OrFatal,
    state::{
        Key, READ, buffer::Span, changes::Changes, database::bypass::Moment, decode,
        disk_reads::watched, engine::Engine, keys::number_of, merge::Direction, record::Current,
    },
};
use bytes::Bytes;
use quillmark_model::{Applied, CopyId, GroupId};
use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

/// A smaller value is copied, or it could keep a far larger write in memory.
const MIN_SHARED_BYTES: usize = 64 << 10;
/// Copying this many changes holds the buffer's lock for about a millisecond.
const MAX_LOCKED_CHANGES: usize = 2_000;
const FREEZE_TIMEOUT: Duration = Duration::from_secs(20);
const FREEZE_POLL: Duration = Duration::from_millis(2);

impl Engine {
    /// Starts reading the group's current copy, if it has one.
    pub(crate) fn snapshot(self: &Arc<Self>, group: GroupId) -> Option<SnapshotReader> {
        loop {
            let copy = self.applied(group)?.copy;
            self.freeze_if_busy(group, copy);
            if let Some(reader) = self.try_snapshot(group, copy, None) {
                return Some(reader);
            }
        }
    }

    /// Whether [`Engine::applied`] would find the group's head without the disk. It never waits.
    pub fn has_head_in_memory(&self, group: GroupId) -> bool {
        self.look_up_cached(group, &Key::Current(group).encode(), &mut Vec::new()).is_some()
    }

    /// A hot group may have most of the buffer. Once that is frozen, it is copied without the lock.
    fn freeze_if_busy(&self, group: GroupId, copy: CopyId) {
        let stripe = self.buffer.stripe(group);
        if stripe.active(group).count(Span::whole(number_of(group, copy))) <= MAX_LOCKED_CHANGES {
            return;
        }
        let (freezes, began) = (stripe.freezes(), Instant::now());
        drop(stripe);
        self.after_flush(Duration::ZERO, || ());
        while self.buffer.stripe(group).freezes() == freezes && began.elapsed() < FREEZE_TIMEOUT {
            thread::sleep(FREEZE_POLL);
        }
    }

    /// `None` if `copy` is neither current nor `shelved`, or if a flush came between the two halves.
    /// RocksDB's is not taken under the buffer's lock, because it may have to wait.
    pub(in crate::state) fn try_snapshot(
        self: &Arc<Self>,
        group: GroupId,
        copy: CopyId,
        shelved: Option<Applied>,
    ) -> Option<SnapshotReader> {
        let (number, current_key) = (number_of(group, copy), Key::Current(group).encode());
        let pin = self.pin(number);
        let stripe = self.buffer.stripe(group);
        let (freezes, current) = (stripe.freezes(), stripe.get(group, &current_key));
        let (all, flushing) = (Span::whole(number), stripe.flushing(group));
        let current = current.map(|value| value.map(<[u8]>::to_vec));
        let newer = Vec::from_iter(stripe.active(group).walk(all, Direction::Ascending));
        drop(stripe);
        let frozen =
            Frozen::new(self.clone(), |engine| watched(|| engine.tables.database.db.snapshot()));
        let moment = Moment::now(&self.tables.database);
        if self.buffer.stripe(group).freezes() != freezes {
            return None;
        }
        let stored = || watched(|| frozen.borrow_dependent().get(&current_key)).or_fatal(READ);
        let applied = match shelved {
            Some(applied) => applied,
            None => decode::<Current>(&current.unwrap_or_else(stored)?).or_fatal(READ).applied,
        };
        let older = flushing.iter().flat_map(|it| it.view().walk(all, Direction::Ascending));
        let mut changes = Changes::from_iter(older);
        changes.extend(newer);
        for value in changes.values_mut().flatten().filter(|it| it.len() < MIN_SHARED_BYTES) {
            *value = Bytes::copy_from_slice(value);
        }
        let (next, (chunks, windows, permit)) = (Some(Vec::new()), Default::default());
        (applied.copy == copy).then_some(SnapshotReader {
            frozen,
            moment,
            changes,
            pin,
            applied,
            next,
            chunks,
            windows,
            permit,
        })
    }

    pub(super) fn pin(self: &Arc<Self>, number: u64) -> Pin {
        self.tables.compaction.filters.pins.lock().push(number);
        Pin(self.clone(), number)
    }
}
