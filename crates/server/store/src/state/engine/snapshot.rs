//! Reading a copy as it was at one moment.

mod freezing;
mod window;

use super::Engine;
use crate::{
    error::Unreadable,
    files::REQUEST_BYTES,
    state::{
        caches::uncached,
        changes::{Changes, SortKey, Value},
        chunk::ChunkBuilder,
        database::bypass::Moment,
        keys::{COPY_PREFIX_BYTES, TABLES, Table, cutoff_for},
        merge::{Direction, Visit},
    },
};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::{Applied, Cutoffs, section::PREIMAGES};
use rocksdb::Snapshot;
use std::{
    collections::VecDeque,
    mem,
    ops::Range,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
};
use window::{Window, furthest_end};

/// How much is read at once: a full group, or a little, for a scan that may want only one key.
const AHEAD_BYTES: usize = 3 << 20;
const GLANCE_BYTES: usize = 2 << 10;

self_cell::self_cell! {
    /// RocksDB, as it was at one moment.
    struct Frozen {
        owner: Arc<Engine>,
        #[covariant]
        dependent: Snapshot,
    }
}

/// A group's copy as it was at one moment, whatever happens to it later. While it lives, the disk
/// keeps the values that have since been overwritten, and cleanup waits.
pub struct SnapshotReader {
    frozen: Frozen,
    /// The same, for a read that has to go round a bad block.
    moment: Moment,
    /// What the buffer held of the copy.
    changes: Changes,
    pin: Pin,
    applied: Applied,
    /// The key within the copy that reading goes on from.
    next: Option<Vec<u8>>,
    /// Those that have been read ahead.
    chunks: VecDeque<Bytes>,
    /// By table, and one more for preimages, which a cut reads beside the pages.
    windows: Mutex<[Window; TABLES + 1]>,
    permit: OnceLock<Arc<()>>,
}

/// The keys of the copy with this number, in each table.
fn ranges_of(number: u64) -> [Range<Vec<u8>>; Table::DATA.len()] {
    Table::DATA.map(|table| table.key(number, &[])..table.key(number + 1, &[]))
}

impl SnapshotReader {
    /// How far the copy had got.
    pub fn applied(&self) -> &Applied {
        &self.applied
    }

    /// Roughly the memory that it holds.
    pub fn memory_bytes(&self) -> usize {
        let bytes = |(key, value): (&SortKey, &Value)| {
            size_of::<(SortKey, Value)>()
                + key.bytes.len()
                + value.as_deref().map_or(0, <[u8]>::len)
        };
        let ahead: usize = self.windows.lock().iter().map(Window::memory_bytes).sum();
        let chunks: usize = self.chunks.iter().map(Bytes::len).sum();
        ahead + chunks + self.changes.iter().map(bytes).sum::<usize>()
    }

    /// Roughly the room that it takes on the disk, dead values included. May block.
    pub fn stored_bytes(&self) -> u64 {
        let ranges = ranges_of(self.pin.number());
        let ranges = ranges.each_ref().map(|it| rocksdb::Range::new(&it.start, &it.end));
        let sizes = self.frozen.borrow_owner().tables.database.db.get_approximate_sizes(&ranges);
        sizes.iter().sum::<u64>() + self.memory_bytes() as u64
    }

    /// Makes the next chunk start at `key`, or at the first key after it. It may go back.
    pub fn seek(&mut self, key: &[u8]) {
        (self.next, self.chunks) = (Some(key.to_vec()), VecDeque::new());
    }

    /// Shows `visit` the keys in `[start, end)` of one section, ascending, until it returns false.
    pub fn scan(
        &self,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), Unreadable> {
        self.walk(Table::of(start), start, Some(end), GLANCE_BYTES, visit).map(drop)
    }

    /// The next piece, or `None` after the last. It passes `max_bytes` only if one value does.
    pub fn next_chunk(&mut self, max_bytes: usize) -> Result<Option<Bytes>, Unreadable> {
        self.read_ahead(max_bytes)?;
        let chunk = self.chunks.pop_front();
        self.release_if_drained();
        Ok(chunk)
    }

    /// Whether it counts among the [few that may](Engine::max_readers_ahead) hold more than a chunk.
    pub fn has_read_ahead(&self) -> bool {
        self.permit.get().is_some()
    }

    fn release_if_drained(&mut self) {
        let has_no_windows = self.windows.get_mut().iter().all(|it| it.memory_bytes() == 0);
        if self.next.is_none() && self.chunks.len() <= 1 && has_no_windows {
            self.permit.take();
        }
    }

    /// Unless the next piece is at hand, reads as many as it may at once. That is usually a whole group.
    pub fn read_ahead(&mut self, max_bytes: usize) -> Result<(), Unreadable> {
        if self.is_chunk_at_hand() {
            return Ok(());
        }
        let most = if self.may_read_ahead() { AHEAD_BYTES.div_ceil(max_bytes) } else { 1 };
        let (mut chunks, mut chunk) = (VecDeque::new(), ChunkBuilder::default());
        self.go_on(Some(most * max_bytes), &mut |key, value| {
            chunk.add((key, value), max_bytes) || {
                chunks.extend(mem::take(&mut chunk).finish());
                chunks.len() < most && chunk.add((key, value), max_bytes)
            }
        })?;
        chunks.extend(chunk.finish());
        self.chunks = chunks;
        self.release_if_drained();
        Ok(())
    }

    /// Whether [`SnapshotReader::next_chunk`] would answer without reading.
    pub fn is_chunk_at_hand(&self) -> bool {
        self.next.is_none() || !self.chunks.is_empty()
    }

    /// Shows `visit` keys and values until it declines one, which the next call then starts with.
    /// Returns whether that was all.
    pub fn read_on(
        &mut self,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<bool, Unreadable> {
        self.go_on(None, visit)
    }

    /// The same. A `visit` that is known to take about `wanted` bytes needs no window.
    fn go_on(&mut self, wanted: Option<usize>, visit: Visit) -> Result<bool, Unreadable> {
        let Some(first) = self.next.clone() else { return Ok(true) };
        let mut declined = None;
        let mut visit = |key: &[u8], value: &[u8]| {
            declined = (!visit(key, value)).then(|| key.to_vec());
            declined.is_none()
        };
        for table in Table::DATA.into_iter().filter(|&table| table >= Table::of(&first)) {
            let took_all = match wanted {
                Some(bytes) => self.walk_store(table, &first, bytes, &mut visit)?,
                None => self.walk(table, &first, None, AHEAD_BYTES, &mut visit)?,
            };
            if !took_all {
                break;
            }
        }
        self.next = declined;
        Ok(self.next.is_none())
    }

    /// Shows `visit` one table's keys within the copy, and returns whether it took them all. After a
    /// jump it reads `first_bytes`, and then all that it may.
    fn walk(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        first_bytes: usize,
        visit: Visit,
    ) -> Result<bool, Unreadable> {
        let is_apart = end.is_some() && start.first() == Some(&PREIMAGES);
        let number = self.pin.number();
        let (mut start, copy_end) = (table.key(number, start), table.key(number + 1, &[]));
        let end = end.map_or_else(|| copy_end.clone(), |key| table.key(number, key));
        let visit = &mut |key: &[u8], value: &[u8]| visit(&key[COPY_PREFIX_BYTES..], value);
        let window = &mut self.windows.lock()[if is_apart { TABLES } else { table as usize }];
        while start < end {
            if !window.covers(&start) {
                let bytes = if window.end() == start { AHEAD_BYTES } else { first_bytes };
                *window = Window::default();
                *window = self.read_window(&start, &copy_end, bytes)?;
            }
            if !window.show(&start..&end, visit) {
                return Ok(false);
            }
            start = window.end().to_vec();
        }
        Ok(true)
    }

    /// The same to the end of the copy, past the windows.
    fn walk_store(
        &self,
        table: Table,
        start: &[u8],
        bytes: usize,
        visit: Visit,
    ) -> Result<bool, Unreadable> {
        let number = self.pin.number();
        let (first, copy_end) = (table.key(number, start), table.key(number + 1, &[]));
        let visit = &mut |key: &[u8], value: &[u8]| visit(&key[COPY_PREFIX_BYTES..], value);
        let mut start = &first[..];
        while start < &copy_end[..] {
            let end = furthest_end(start..&copy_end, bytes, &self.changes);
            if !self.read(start..end, bytes, visit)? {
                return Ok(false);
            }
            start = end;
        }
        Ok(true)
    }

    fn read_window(&self, start: &[u8], end: &[u8], wanted: usize) -> Result<Window, Unreadable> {
        let is_ahead = wanted == AHEAD_BYTES && self.may_read_ahead();
        let bytes = if is_ahead { wanted } else { wanted.min(REQUEST_BYTES) };
        let end = furthest_end(start..end, bytes, &self.changes);
        Window::read(start.to_vec()..end.to_vec(), bytes, |visit| {
            self.read(start..end, bytes, visit)
        })
    }

    /// Shows `visit` the stored keys in `range` that have not expired, of which it will take about `bytes`.
    fn read(&self, range: Range<&[u8]>, bytes: usize, visit: Visit) -> Result<bool, Unreadable> {
        if range.start[0] != Table::History as u8 {
            return self.read_all(range, bytes, visit);
        }
        let mut cutoffs = Cutoffs::default();
        let mut has_expired =
            |key: &[u8], value: &[u8]| cutoffs.has_expired(&key[COPY_PREFIX_BYTES..], value);
        if let Some(cutoff) = cutoff_for(range.start) {
            self.read_all(&cutoff.start[..]..&cutoff.end[..], 0, &mut has_expired)?;
        }
        self.read_all(range, bytes, &mut |key, value| has_expired(key, value) || visit(key, value))
    }

    fn read_all(
        &self,
        range: Range<&[u8]>,
        bytes: usize,
        visit: Visit,
    ) -> Result<bool, Unreadable> {
        let (engine, mut options) = (self.frozen.borrow_owner(), uncached());
        options.set_snapshot(self.frozen.borrow_dependent());
        if bytes >= AHEAD_BYTES {
            // RocksDB trims it to the end of the range.
            options.set_readahead_size(REQUEST_BYTES);
        }
        let source = (options, Some(&self.moment));
        engine
            .tables
            .database
            .walk(source, range, Direction::Ascending, &self.changes, visit)
            .map_err(|error| {
                engine.tables.database.damage.read_errors.fetch_add(1, Relaxed);
                Unreadable(error)
            })
    }

    fn may_read_ahead(&self) -> bool {
        let engine = self.frozen.borrow_owner();
        let others = Arc::strong_count(&engine.readers_ahead) - 1;
        if others < engine.max_readers_ahead() {
            self.permit.get_or_init(|| Arc::clone(&engine.readers_ahead));
        }
        self.permit.get().is_some()
    }
}

impl Engine {
    /// How many readers may hold a whole group in memory. Together they hold a third as much as a flush.
    pub fn max_readers_ahead(&self) -> usize {
        self.buffer.flush_bytes() / 3 / AHEAD_BYTES + 1
    }
}

/// Keeps a copy from being purged, and its expired history from being dropped.
pub(crate) struct Pin(Arc<Engine>, u64);

impl Pin {
    pub(super) fn number(&self) -> u64 {
        self.1
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut pins = self.0.tables.compaction.filters.pins.lock();
        let place = pins.iter().position(|&number| number == self.1).expect("it was pinned");
        pins.swap_remove(place);
    }
}
