//! Erases the entries of removed replicas, whose copies cleanup has purged.
//!
//! An entry is in the log's files, spares among them, until it is overwritten, which may be never. If it was slow
//! to be applied it is in a checkpoint too, and if a member lagged it is in the spool. All of those are shared
//! by every group, so they are replaced whole, for many removals at a time. So are the state store's spares, which
//! hold the tables that the purge replaced.

use crate::{
    Options, Spool, State, checkpoint::Backlog, log::Stream, signal::Signal,
    spool::record::SegmentId,
};
use std::{collections::VecDeque, sync::Arc, time::Duration};

const INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Replacing the log's files slows its syncs. So that waits for an interval with no more commits than this,
/// and for the end of a wave of removals, but only for so long.
const QUIET_COMMITS: u64 = 100;
const PATIENCE: Duration = Duration::from_secs(600);

pub(crate) struct Eraser {
    state: State,
    stream: Arc<Stream>,
    backlog: Arc<Backlog>,
    spool: Spool,
    max_lingering: Duration,
    log_file_bytes: u64,
    /// Whether the commit that it asked for is synced. Closing this stops it.
    pub(crate) has_committed: Arc<Signal<bool>>,
    /// How many of the purged copies, in order, are only in the spool's segments before each of these.
    spooled: VecDeque<(usize, SegmentId)>,
}

impl Eraser {
    pub(crate) fn new(
        state: State,
        (stream, backlog): (Arc<Stream>, Arc<Backlog>),
        spool: Spool,
        &Options { max_lingering, log_file_bytes, .. }: &Options,
    ) -> Eraser {
        let (has_committed, spooled) = Default::default();
        Eraser {
            state,
            stream,
            backlog,
            spool,
            max_lingering,
            log_file_bytes,
            has_committed,
            spooled,
        }
    }

    /// Waits a while, and erases what is due. The log must have been started. `None` once closed.
    pub(crate) fn turn(&mut self) -> Option<()> {
        let (cleanup, synced) = (self.state.cleanup(), self.state.engine().synced());
        self.has_committed.pause(INTERVAL)?;
        let new = self.spooled.iter().map(|it| it.0).sum()..cleanup.purged_copies();
        let is_calm = cleanup.cleanups_pending() == 0
            && self.state.engine().synced() - synced <= QUIET_COMMITS;
        let patience = if is_calm { Duration::ZERO } else { PATIENCE.min(self.max_lingering) };
        // A new file is made before the old ones go.
        let has_room = self.state.room().free_bytes > 2 * self.log_file_bytes;
        if has_room && cleanup.has_lingered(new.clone(), patience) {
            self.spooled.push_back((new.len(), self.spool.next_segment()));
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

    /// Each file must begin with a commit, so the log passes through its spares on its way to a new one.
    fn replace_log(&self) -> Option<()> {
        let ring = &self.stream.ring;
        ring.retire_files();
        while ring.leave_retired_file() {
            self.commit()?;
            self.has_committed.pause(POLL_INTERVAL)?;
        }
        self.commit()?;
        self.backlog.want_checkpoint(self.state.engine().synced());
        while ring.has_retired_file() {
            self.has_committed.pause(POLL_INTERVAL)?;
        }
        Some(())
    }

    fn commit(&self) -> Option<()> {
        let has_committed = Arc::clone(&self.has_committed);
        self.state.engine().after_commit(move || {
            *has_committed.lock() = true;
            has_committed.notify();
        });
        *self.has_committed.wait(|it| *it)? = false;
        Some(())
    }
}
