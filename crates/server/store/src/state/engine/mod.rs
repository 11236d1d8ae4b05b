//! An ordered map of encoded keys: the write buffer on top of the tables.

pub(crate) mod cross_check;
pub(crate) mod flusher;
mod progress;
pub(crate) mod reads;
pub(crate) mod snapshot;

use super::{
    READ,
    buffer::{Buffer, Stripe},
    keys::{self, Key},
    read_ahead::ReadAhead,
    record::{Current, Setting, deletion, setting},
    tables::{Tables, ingest::remove_leftovers},
};
use crate::{OpenError, Options, directory::Directory, error::OrFatal};
use cross_check::AfterLogSync;
use flusher::Flusher;
use quillmark_model::{Applied, CopyId, GroupId, ReplicaId};
use reads::Lookups;
use serde::Serialize;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering},
};

/// Reads, writes and flushes. It knows nothing of what becomes of a copy.
pub struct Engine {
    pub(super) buffer: Buffer,
    pub(super) flusher: Flusher,
    pub(super) lookups: Lookups,
    pub(super) read_ahead: ReadAhead,
    synced: AtomicU64,
    /// Calls back after a batch of the log that has yet to begin.
    after_log_sync: Arc<OnceLock<AfterLogSync>>,
    /// Each snapshot that reads ahead holds one, which is how they are counted.
    readers_ahead: Arc<()>,
    pub(super) tables: Arc<Tables>,
}

impl Engine {
    pub(super) fn open(directory: &Directory, sizes: &Options) -> Result<Engine, OpenError> {
        let buffer = Buffer::new(sizes.buffer_bytes);
        let tables = Arc::new(Tables::open(directory, sizes, buffer.flush_bytes() as u64)?);
        let flusher = Flusher::new(sizes.deletion_timeout);
        let (lookups, read_ahead, synced, after_log_sync, readers_ahead) = Default::default();
        let engine = Engine {
            buffer,
            flusher,
            lookups,
            read_ahead,
            synced,
            after_log_sync,
            readers_ahead,
            tables,
        };
        if directory.is_new {
            engine.set(Key::Store, &directory.store);
            engine.flush();
        }
        if engine.read(Key::Store)? != Some(directory.store) {
            return Err(OpenError::damaged("the state store comes from another disk"));
        }
        remove_leftovers(directory.state())?;
        engine.resume_sequence()?;
        Ok(engine)
    }

    /// Makes the number of this incarnation durable, and returns it.
    pub(super) fn begin_incarnation(&self) -> Result<u64, OpenError> {
        let incarnation = self.read(Key::Incarnation)?.unwrap_or(0) + 1;
        self.set(Key::Incarnation, &incarnation);
        if self.read::<u64>(Key::Upgrade)?.is_none() {
            self.set(Key::Upgrade, &incarnation);
        }
        self.flush();
        Ok(incarnation)
    }

    /// The head of the group's current copy.
    pub fn applied(&self, group: GroupId) -> Option<Applied> {
        self.read::<Current>(Key::Current(group)).or_fatal(READ).map(|current| current.applied)
    }

    /// A number that rises with each flush and each piece of an incoming copy.
    pub(crate) fn flushed(&self) -> u64 {
        self.tables.database.flushed()
    }

    /// The index of the log's last synced batch.
    pub(crate) fn synced(&self) -> u64 {
        self.synced.load(Ordering::Acquire)
    }

    pub(crate) fn note_synced(&self, index: u64) {
        self.synced.store(index, Ordering::Release);
        self.tables.spares.note_log_batch(index);
    }

    /// Whose the group's current copy is, which, and an index that has been applied to it.
    pub(crate) fn progress(&self, group: GroupId) -> Option<(ReplicaId, CopyId, u64)> {
        let noted = self.buffer.stripe(group).progress(group);
        noted.or_else(|| {
            self.applied(group)
                .map(|applied| (applied.replica, applied.copy, applied.position.index))
        })
    }

    /// Begins to bring what [`Engine::progress`] looks at into the processor's cache.
    pub(crate) fn prefetch_progress(&self, groups: &[GroupId]) {
        self.buffer.prefetch(groups);
    }

    pub(crate) fn set(&self, key: Key, value: &impl Serialize) {
        self.set_together(key.owner(), [setting(key, value)]);
    }

    /// A crash keeps all of these or none. Their keys must all be the group's.
    pub(crate) fn set_together(&self, group: GroupId, changes: impl IntoIterator<Item = Setting>) {
        self.buffer.wait_for_room();
        self.commit(group, changes);
    }

    pub(crate) fn delete(&self, key: Key) {
        self.commit(key.owner(), [deletion(key)]);
    }

    pub(crate) fn commit(&self, group: GroupId, changes: impl IntoIterator<Item = Setting>) {
        self.write_buffer(group, |stripe| {
            for (key, value) in changes {
                self.change(stripe, group, &key, value.as_deref());
            }
        });
    }

    pub(crate) fn write_buffer(&self, group: GroupId, write: impl FnOnce(&mut Stripe)) {
        self.buffer.write(self.buffer.stripe(group), write);
        if self.buffer.needs_flush() {
            self.flusher.wake();
        }
    }

    pub(crate) fn change(
        &self,
        stripe: &mut Stripe,
        group: GroupId,
        key: &[u8],
        value: Option<&[u8]>,
    ) {
        if value.is_none() && keys::number_in(key).is_some() {
            self.flusher.note_deletion();
        }
        stripe.set(group, key, value);
    }

    pub(crate) fn current(&self, group: GroupId, applied: &Applied) -> Setting {
        setting(Key::Current(group), &Current { synced: self.synced(), applied })
    }
}
