//! Taking in a copy. It arrives sorted, so it is written once, as files that overlap no others and
//! go straight to the bottom level. Small copies share files, and a large one has many.

use super::cleanup::Cleanup;
use crate::{
    BadChunk,
    signal::{self, Signal},
    state::{
        Key, chunk, encode,
        engine::Engine,
        garbage::{Garbage, Origin, Progress, Reason},
        keys::Table,
        tables::{ingest::Ingestion, spares::Writer},
    },
};
use itertools::Itertools;
use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId};
use std::{
    mem,
    ops::RangeInclusive,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

const THREADS: usize = 6;
const NICENESS: i32 = 3;
const HURRIED_BATCH_TIMEOUT: Duration = Duration::from_millis(50);
/// A copy's number is that of the incarnation, and then this many bits that count within the
/// incarnation.
const COUNTER_BITS: u32 = 42;

/// What all incoming copies share.
pub struct Arrivals {
    pub(crate) engine: Arc<Engine>,
    cleanup: Arc<Cleanup>,
    next_number: AtomicU64,
    /// Chunks may take this much while their copies are unfinished, and as much again afterwards.
    max_bytes: usize,
    unfinished_bytes: AtomicUsize,
    finished: Signal<Finished>,
    /// What the last incarnation had received in part.
    pub(super) left_over: Mutex<Vec<(GroupId, CopyId, Progress)>>,
}

#[derive(Default)]
struct Finished {
    pieces: Vec<Piece>,
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
    deadline: Option<Instant>,
    /// Of `pieces`, and of those being written.
    waiting_bytes: usize,
    writing_bytes: usize,
}

/// Consecutive chunks of one copy.
struct Piece {
    group: GroupId,
    copy: CopyId,
    is_first: bool,
    chunks: Vec<Chunk>,
}

struct Chunk {
    bytes: Vec<u8>,
    /// Those that its keys are in. Most chunks hold only entries.
    tables: RangeInclusive<Table>,
}

/// A copy that is being received. Dropping it unfinished discards the copy.
pub struct Staging {
    arrivals: Arc<Arrivals>,
    group: GroupId,
    /// Drawn as late as can be, so that copies which finish together have neighbouring numbers.
    copy: OnceLock<CopyId>,
    chunks: Vec<Chunk>,
    bytes: usize,
    last_key: Option<Vec<u8>>,
    tally: Vec<u8>,
    /// Whether the disk holds some of it, which this is still answerable for.
    is_on_disk: bool,
    timeout: Duration,
    origin: Option<Origin>,
    /// A large copy's last piece is written while the next arrives.
    writer: Option<JoinHandle<()>>,
}

impl Arrivals {
    pub(super) fn new(engine: Arc<Engine>, cleanup: Arc<Cleanup>, max_bytes: usize) -> Arrivals {
        let (next_number, unfinished_bytes, finished, left_over) = Default::default();
        Arrivals { engine, cleanup, next_number, max_bytes, unfinished_bytes, finished, left_over }
    }

    /// The number of the incarnation must be durable.
    pub(crate) fn begin_incarnation(&self, incarnation: u64) {
        self.next_number.store(incarnation << COUNTER_BITS, Relaxed);
    }

    /// The incarnation in which `copy` began to arrive.
    pub(super) fn incarnation_of(copy: CopyId) -> u64 {
        copy.0 >> COUNTER_BITS
    }

    pub(super) fn fresh_copy(&self) -> CopyId {
        CopyId(self.next_number.fetch_add(1, Relaxed))
    }

    fn has_room(&self, finished: &Finished) -> bool {
        finished.waiting_bytes + finished.writing_bytes < self.max_bytes
    }

    pub(crate) fn close(&self) {
        self.finished.close();
    }

    pub(crate) fn abandon(&self) {
        let callbacks = mem::take(&mut self.finished.lock().callbacks);
        drop(callbacks);
    }

    /// Starts a new copy of the group.
    pub(crate) fn stage(self: &Arc<Self>, group: GroupId) -> Staging {
        let (arrivals, timeout) = (self.clone(), Staging::BATCH_TIMEOUT);
        let (copy, chunks, bytes, last_key, tally, is_on_disk, origin, writer) = Default::default();
        Staging {
            arrivals,
            group,
            copy,
            chunks,
            bytes,
            last_key,
            tally,
            is_on_disk,
            timeout,
            origin,
            writer,
        }
    }

    pub(crate) fn start_staging(self: &Arc<Self>) -> impl Iterator<Item = JoinHandle<()>> {
        (0..THREADS).map(|_| {
            let arrivals = self.clone();
            signal::repeat_nicely("staging", NICENESS, move || arrivals.write_finished())
        })
    }

    /// How much is written at a time.
    fn piece_bytes(&self) -> usize {
        (2 * self.engine.tables.compaction.file_bytes as usize).min(self.max_bytes / 2)
    }

    fn write_finished(&self) -> Option<()> {
        let signal = &self.finished;
        let deadline = signal.wait(|it| it.deadline.is_some())?.deadline?;
        let is_full = |finished: &Finished| finished.waiting_bytes >= self.piece_bytes();
        let left = deadline.saturating_duration_since(Instant::now());
        let mut finished =
            signal.wait_for(left, |it| is_full(it) || it.deadline != Some(deadline))?;
        if is_full(&finished) || finished.deadline.is_some_and(|it| it <= Instant::now()) {
            let bytes = finished.waiting_bytes;
            let rest =
                Finished { writing_bytes: finished.writing_bytes + bytes, ..Finished::default() };
            let Finished { pieces, callbacks, .. } = mem::replace(&mut *finished, rest);
            drop(finished);
            self.write_pieces(pieces)?;
            signal.lock().writing_bytes -= bytes;
            signal.notify();
            callbacks.into_iter().for_each(|then| then());
        }
        Some(())
    }

    /// `None` once closed.
    fn write_pieces(&self, mut pieces: Vec<Piece>) -> Option<()> {
        self.engine.tables.compaction.wait_for_levels()?;
        pieces.sort_by_key(|piece| piece.copy);
        let mut ingestion =
            Ingestion::new(&self.engine.tables, &self.engine.tables.options, "store a snapshot");
        // Until a copy is installed, a restart must find it and clean it up.
        for &Piece { group, copy, .. } in pieces.iter().filter(|piece| piece.is_first) {
            let garbage = encode(&Garbage { group, copy, reason: Reason::Unused });
            ingestion.add(&Key::Garbage(group, copy).encode(), Some(&garbage));
        }
        for table in Table::DATA {
            for neighbours in
                pieces.chunk_by(|one, next| next.is_first && next.copy.0 == one.copy.0 + 1)
            {
                let chunks = neighbours.iter().flat_map(|piece| piece.chunks_with(table));
                let bytes = chunks.map(|chunk| chunk.bytes.len()).sum();
                ingestion.add_run((Writer::Snapshot, table), bytes, |ingestion| {
                    neighbours.iter().for_each(|piece| piece.add_to(ingestion, table));
                });
            }
        }
        ingestion.commit();
        Some(())
    }
}

impl Piece {
    fn chunks_with(&self, table: Table) -> impl Iterator<Item = &Chunk> {
        self.chunks.iter().filter(move |chunk| chunk.tables.contains(&table))
    }

    fn add_to(&self, ingestion: &mut Ingestion, table: Table) {
        let mut stored = table.key(self.copy.0, &[]);
        let prefix_bytes = stored.len();
        let pairs = self.chunks_with(table).flat_map(|chunk| chunk::pairs(&chunk.bytes));
        for (key, value) in pairs.filter(|(key, _)| Table::of(key) == table) {
            stored.truncate(prefix_bytes);
            stored.extend_from_slice(key);
            ingestion.add(&stored, Some(value));
        }
    }
}

impl Staging {
    /// How long a copy waits for others to share its files, and their syncs.
    pub const BATCH_TIMEOUT: Duration = Duration::from_millis(400);

    /// Makes what reaches the disk survive a restart. See [`Arrivals::take_unfinished_copies`].
    pub fn resumable(mut self, origin: Origin) -> Staging {
        self.origin = Some(origin);
        self
    }

    pub(super) fn going_on(mut self, copy: CopyId, progress: Progress) -> Staging {
        (self.copy, self.last_key, self.is_on_disk) = (copy.into(), Some(progress.last_key), true);
        self.tally = progress.tally;
        self.resumable(progress.origin)
    }

    /// The group that it is a copy of.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// The snapshot that it takes, if it is resumable.
    pub fn origin(&self) -> Option<Origin> {
        self.origin
    }

    /// Whether so much has arrived that some has been written out.
    pub fn is_on_disk(&self) -> bool {
        self.is_on_disk
    }

    /// The new copy's id. Ask only when about to finish.
    pub fn copy(&self) -> CopyId {
        *self.copy.get_or_init(|| self.arrivals.fresh_copy())
    }

    /// The last key that it has been given. A transfer that broke off can go on from just after it.
    pub fn last_key(&self) -> Option<&[u8]> {
        self.last_key.as_deref()
    }

    /// Adds the next chunk from a [`SnapshotReader`](crate::SnapshotReader). It may wait for the disk.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> Result<(), BadChunk> {
        self.write_and_count(chunk, |_, _| Vec::new())
    }

    /// Whether adding a chunk of this size now would wait, and not only compute.
    pub fn would_wait(&self, bytes: usize) -> bool {
        let arrivals = &self.arrivals;
        let held = arrivals.unfinished_bytes.load(Relaxed);
        !arrivals.has_room(&arrivals.finished.lock()) || self.must_write(self.bytes + bytes, held)
    }

    fn must_write(&self, own_bytes: usize, held_by_all: usize) -> bool {
        own_bytes >= self.arrivals.piece_bytes() || held_by_all >= self.arrivals.max_bytes
    }

    /// What `count` last returned, or nothing. It goes with [`Staging::last_key`], also across a restart.
    pub fn tally(&self) -> &[u8] {
        &self.tally
    }

    /// The same as [`Staging::write_chunk`], but `count` adds the chunk's records to the tally.
    pub fn write_and_count(
        &mut self,
        chunk: &[u8],
        count: impl FnOnce(&[u8], &[(&[u8], &[u8])]) -> Vec<u8>,
    ) -> Result<(), BadChunk> {
        let pairs = chunk::decode(chunk)?;
        let keys = self.last_key().into_iter().chain(pairs.iter().map(|&(key, _)| key));
        if !keys.is_sorted_by(|one, next| one < next) {
            return Err(BadChunk);
        }
        self.last_key = pairs.last().map(|(key, _)| key.to_vec());
        self.tally = count(&self.tally, &pairs);
        let tables = pairs.iter().map(|&(key, _)| Table::of(key)).minmax();
        let tables = tables.into_option().map(|(least, most)| least..=most).ok_or(BadChunk)?;
        let (arrivals, bytes) = (self.arrivals.clone(), chunk.len());
        drop(arrivals.finished.wait(|it| arrivals.has_room(it)));
        self.chunks.push(Chunk { bytes: chunk.to_vec(), tables });
        self.bytes += bytes;
        let held = arrivals.unfinished_bytes.fetch_add(bytes, Relaxed);
        if self.must_write(self.bytes, held) {
            self.write_piece();
        }
        Ok(())
    }

    /// Writes out the rest of a copy that is partly on the disk, since no more may come for a while.
    pub fn free_memory(&mut self) {
        if self.is_on_disk && !self.chunks.is_empty() {
            self.write_piece();
        }
    }

    fn write_piece(&mut self) {
        self.await_writer();
        let (arrivals, piece) = (self.arrivals.clone(), self.take_piece());
        let (progress, tally) = (self.origin.zip(self.last_key.clone()), self.tally.clone());
        self.is_on_disk = true;
        self.writer = Some(signal::spawn("staging", move || {
            let Piece { group, copy, .. } = piece;
            if let Some((origin, last_key)) = arrivals.write_pieces(vec![piece]).and(progress) {
                arrivals.note_progress(group, copy, Progress { origin, last_key, tally });
            }
        }));
    }

    fn await_writer(&mut self) {
        if let Some(writer) = self.writer.take() {
            writer.join().expect("a piece is written, or the node stops");
        }
    }

    /// Makes the copy wait less for others to share its files.
    pub fn hurry(&mut self) {
        self.timeout = HURRIED_BATCH_TIMEOUT;
    }

    /// Calls `on_durable`, which must not block, once the copy would survive a crash. The caller
    /// must then install or [discard](Cleanup::discard) it. It waits only if it [is on the disk](Self::is_on_disk).
    pub fn finish(mut self, on_durable: impl FnOnce() + Send + 'static) {
        self.await_writer();
        let (bytes, piece) = (self.bytes, self.take_piece());
        self.is_on_disk = false;
        if piece.chunks.is_empty() {
            return on_durable();
        }
        let (signal, deadline) = (&self.arrivals.finished, Instant::now() + self.timeout);
        let mut finished = signal.lock();
        finished.pieces.push(piece);
        finished.callbacks.push(Box::new(on_durable));
        finished.waiting_bytes += bytes;
        let is_sooner = finished.deadline.is_none_or(|other| deadline < other);
        if is_sooner {
            finished.deadline = Some(deadline);
        }
        if is_sooner || finished.waiting_bytes >= self.arrivals.piece_bytes() {
            signal.notify();
        }
    }

    fn take_piece(&mut self) -> Piece {
        self.arrivals.unfinished_bytes.fetch_sub(mem::take(&mut self.bytes), Relaxed);
        let (copy, chunks) = (self.copy(), mem::take(&mut self.chunks));
        Piece { group: self.group, copy, is_first: !self.is_on_disk, chunks }
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        self.await_writer();
        self.arrivals.unfinished_bytes.fetch_sub(self.bytes, Relaxed);
        if self.is_on_disk {
            self.arrivals.cleanup.discard(self.group, self.copy());
        }
    }
}
