//! Erases the entries of removed replicas, whose copies cleanup has purged, and those whose changes have expired.
//!
//! An entry is in the log's files, spares among them, until it is overwritten, which may be never. If it was slow
//! to be applied it is in a checkpoint too, and if a member lagged it is in the spool. All of those are shared
//! by every group, so they are replaced whole, for many removals at a time. So are the state store's spares, which
//! hold the tables that the purge replaced.

use crate::{
    Options, Spool, State, log::Stream, log::backlog::Backlog, signal::Signal,
    spool::record::SegmentId,
};
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

const INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Replacing the log's files slows its syncs. So that waits for an interval with no more batches
/// than this, and for the end of a wave of removals, but only for so long.
const QUIET_BATCHES: u64 = 100;
const PATIENCE: Duration = Duration::from_secs(600);
/// History may expire all the time. So beyond a short burst, the log's files are replaced for that only this often.
/// A log that is never quiet overwrites them sooner by itself.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);
const EXPIRY_BURST: u32 = 4;

pub(crate) struct Eraser {
    state: State,
    stream: Arc<Stream>,
    backlog: Arc<Backlog>,
    spool: Spool,
    max_lingering: Duration,
    log_file_bytes: u64,
    /// Whether the batch that it asked for is synced. Closing this stops it.
    pub(crate) has_synced: Arc<Signal<bool>>,
    /// How many of the purged copies, in order, are only in the spool's segments before each of these.
    spooled: VecDeque<(usize, SegmentId)>,
    /// When the log's files are to be replaced because history has expired.
    expiry_due: Option<Instant>,
    /// When that may be done in a whole burst again. It is a token bucket.
    expiry_rested: Instant,
}

impl Eraser {
    pub(crate) fn new(
        state: State,
        (stream, backlog): (Arc<Stream>, Arc<Backlog>),
        spool: Spool,
        &Options { max_lingering, log_file_bytes, .. }: &Options,
    ) -> Eraser {
        let (has_synced, spooled) = Default::default();
        Eraser {
            state,
            stream,
            backlog,
            spool,
            max_lingering,
            log_file_bytes,
            has_synced,
            spooled,
            // The last incarnation may have left that undone.
            expiry_due: Some(Instant::now() + EXPIRY_INTERVAL),
            expiry_rested: Instant::now(),
        }
    }

    /// Waits a while, and erases what is due. The log must have been started. `None` once closed.
    pub(crate) fn turn(&mut self) -> Option<()> {
        let (cleanup, synced) = (self.state.cleanup(), self.state.engine().synced());
        self.has_synced.pause(INTERVAL)?;
        let new = self.spooled.iter().map(|it| it.0).sum()..cleanup.purged_copies();
        let is_calm = cleanup.cleanups_pending() == 0
            && self.state.engine().synced() - synced <= QUIET_BATCHES;
        let patience = if is_calm { Duration::ZERO } else { PATIENCE.min(self.max_lingering) };
        // A new file is made before the old ones go.
        let has_room = self.state.disk_space().free_bytes > 2 * self.log_file_bytes;
        let now = Instant::now();
        if self.state.engine().take_expiry() {
            let wait =
                (self.expiry_rested - now).saturating_sub((EXPIRY_BURST - 1) * EXPIRY_INTERVAL);
            self.expiry_due = self.expiry_due.into_iter().chain([now + wait]).min();
        }
        let has_expired = is_calm
            && !self.state.disk_space().is_short()
            && self.expiry_due.is_some_and(|it| it <= now);
        let has_purged = cleanup.has_lingered(new.clone(), patience);
        if has_room && (has_purged || has_expired) {
            self.spooled.extend(has_purged.then(|| (new.len(), self.spool.next_segment())));
            if has_expired {
                self.expiry_rested = self.expiry_rested.max(now) + EXPIRY_INTERVAL;
            }
            self.expiry_due = None;
            self.replace_log()?;
            cleanup.drop_old_records()?;
            self.state.tables().erase_spares()?;
        }
        let mut count = 0;
        for &(copies, segment) in &self.spooled {
            if cleanup.has_lingered(count..count + copies, self.max_lingering) {
                self.spool.drop_segments_before(segment);
            }
            count += copies;
        }
        while let Some((copies, _)) =
            self.spooled.pop_front_if(|it| !self.spool.has_segment_before(it.1))
        {
            cleanup.note_erased(copies);
        }
        Some(())
    }

    /// Each file must begin with a batch, so the log passes through its spares on its way to a new
    /// one.
    fn replace_log(&self) -> Option<()> {
        let ring = &self.stream.ring;
        ring.retire_files();
        while ring.leave_retired_file() {
            self.sync_log()?;
            self.has_synced.pause(POLL_INTERVAL)?;
        }
        self.sync_log()?;
        self.backlog.want_checkpoint(self.state.engine().synced());
        while ring.has_retired_file() {
            self.has_synced.pause(POLL_INTERVAL)?;
        }
        Some(())
    }

    fn sync_log(&self) -> Option<()> {
        let has_synced = Arc::clone(&self.has_synced);
        self.state.engine().after_log_sync(move || {
            *has_synced.lock() = true;
            has_synced.notify();
        });
        *self.has_synced.wait(|it| *it)? = false;
        Some(())
    }
}
