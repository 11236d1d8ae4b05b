//! The spool's two threads: one writes the buffer out, and one deletes.

use super::{Spool, chains::Chains, segments::Segments};
use crate::directory_handle::with_names;
use crate::files::{REQUEST_BYTES, remove_slowly};
use crate::signal;
use quillmark_recorder::{Bulk, note_bulk};
use std::{fs::File, sync::atomic::Ordering::Relaxed, thread::JoinHandle, time::Duration};

/// Space is freed a segment at a time.
pub(super) const MAX_SEGMENT_BYTES: u64 = 64 << 20;
const MIN_SEGMENTS: u64 = 8;
/// How often changes are taken in, and the disk's room looked at, while there is anything to do.
const INTERVAL: Duration = Duration::from_millis(50);
/// Left to itself the kernel writes many megabytes at once, and the log's syncs queue behind that.
const WRITEBACK_STEP: u64 = REQUEST_BYTES as u64;
const WRITEBACK_PAUSE: Duration = Duration::from_millis(2);

impl Spool {
    pub(crate) fn start_threads(&self) -> [JoinHandle<()>; 2] {
        let (writer, deleter) = (self.clone(), self.clone());
        [
            signal::repeat("spool", move || writer.await_changes().map(|()| writer.write())),
            signal::repeat("spool-delete", move || deleter.delete_next()),
        ]
    }

    fn await_changes(&self) -> Option<()> {
        let intake = &self.0.intake;
        if self.disk_bytes() == 0 && self.0.chains.lock().buffered_bytes() == 0 {
            drop(intake.wait(|intake| !intake.changes.is_empty())?);
        }
        intake.wait_for(INTERVAL, |intake| self.is_pressing(intake)).map(drop)
    }

    /// Takes in the changes, writes the buffer if it is full, and dooms what must go.
    pub(super) fn write(&self) {
        let mut chains = self.current_chains();
        let mut segments = self.0.segments.lock();
        let mut written = None;
        if chains.buffered_bytes() > self.0.buffer_bytes {
            let end = segments.end(MAX_SEGMENT_BYTES.min(self.0.limit_bytes / MIN_SEGMENTS));
            let records = chains.encode_buffer(end.0, end.1);
            let length = records.len() as u64;
            match self.has_room(&segments).then(|| segments.write(end, &records)) {
                Some(Ok(file)) => written = Some((file, u64::from(end.1), length)),
                failure => {
                    if let Some(Err(error)) = failure {
                        tracing::warn!(%error, "could not keep entries for members that lag");
                    }
                    self.0.lost_bytes.fetch_add(segments.live_bytes() + length, Relaxed);
                    segments.abandon(end.0);
                }
            }
        }
        self.make_room(&chains, &mut segments);
        drop((segments, chains));
        if let Some((file, offset, length)) = written {
            self.write_back(&file, offset, length);
        }
    }

    /// It gives way while the disk still has twice its reserve, so it never causes a refusal.
    fn has_room(&self, segments: &Segments) -> bool {
        let room = (self.0.room)();
        room.spare_bytes() + segments.doomed_bytes() >= room.reserve_bytes
    }

    fn make_room(&self, chains: &Chains, segments: &mut Segments) {
        while let Some(oldest) = segments.oldest() {
            let (before, is_needed) = (segments.live_bytes(), chains.needs(oldest));
            if is_needed && before <= self.0.limit_bytes && self.has_room(segments) {
                break;
            }
            segments.doom_oldest();
            let lost = if is_needed { before - segments.live_bytes() } else { 0 };
            self.0.lost_bytes.fetch_add(lost, Relaxed);
        }
        self.note_size(segments);
        self.0.segments.notify();
    }

    /// This advice starts the writing of dirty pages, without waiting for it.
    fn write_back(&self, file: &File, offset: u64, length: u64) {
        for start in (offset..offset + length).step_by(WRITEBACK_STEP as usize) {
            note_bulk(Bulk::Write, WRITEBACK_STEP.min(offset + length - start));
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(
                file,
                start,
                std::num::NonZeroU64::new(WRITEBACK_STEP),
                rustix::fs::Advice::DontNeed,
            );
            self.0.intake.wait_for(WRITEBACK_PAUSE, |intake| self.is_pressing(intake));
        }
    }

    pub(super) fn delete_next(&self) -> Option<()> {
        let segments = &self.0.segments;
        let (id, path) = segments.wait(|it| it.next_doomed().is_some())?.next_doomed()?;
        // Gentleness can wait if the files come faster than they go, or the disk is running short.
        let is_hurried = || {
            let room = (self.0.room)();
            room.is_short()
                || self.disk_bytes() > self.0.limit_bytes + self.0.limit_bytes / MIN_SEGMENTS
        };
        let mut deleted = remove_slowly(&path, &|| segments.is_closed() || is_hurried());
        if !matches!(path.try_exists(), Ok(false)) && !segments.is_closed() {
            deleted = std::fs::remove_file(&path);
        }
        if let Err(error) = deleted {
            tracing::warn!(%error, path = %with_names(path.display()), "could not delete spooled entries");
        }
        let mut segments = segments.lock();
        segments.deleted(id);
        self.note_size(&segments);
        Some(())
    }

    fn note_size(&self, segments: &Segments) {
        self.0.disk_bytes.store(segments.live_bytes() + segments.doomed_bytes(), Relaxed);
    }
}
