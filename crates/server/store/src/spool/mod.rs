//! Committed entries, kept on disk for members that lag.
//!
//! The spool is a cache. It is never synced, it begins empty in each incarnation, and it drops its
//! oldest entries at its limit or when the disk runs short. A member that needs those gets a
//! snapshot.

mod chains;
pub(crate) mod record;
mod segments;
#[cfg(test)]
mod tests;
mod upkeep;

use crate::{DiskSpace, Options, signal::Signal};
use chains::{Chain, Chains, memory_of};
use parking_lot::{Mutex, MutexGuard};
use quillmark_model::{Excerpt, GroupId};
use record::{HEADER_BYTES, Place, SegmentId};
use segments::Segments;
use std::{
    io, iter, mem,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// Entries that arrive while this many buffers' worth wait for the disk are lost.
const MAX_WAITING_BUFFERS: usize = 4;

/// A handle on the spool.
#[derive(Clone)]
pub struct Spool(Arc<Inner>);

struct Inner {
    limit_bytes: u64,
    buffer_bytes: usize,
    room: Box<dyn Fn() -> DiskSpace + Send + Sync>,
    /// The only lock that a caller who may not block takes.
    intake: Signal<Intake>,
    chains: Mutex<Chains>,
    /// Taken after `chains`, if both are.
    segments: Signal<Segments>,
    disk_bytes: AtomicU64,
    lost_bytes: AtomicU64,
}

#[derive(Default)]
struct Intake {
    /// `None` releases the group.
    changes: Vec<(GroupId, Option<Excerpt>)>,
    bytes: usize,
}

impl Spool {
    pub(crate) fn open(
        directory: &Path,
        options: &Options,
        room: impl Fn() -> DiskSpace + Send + Sync + 'static,
    ) -> io::Result<Spool> {
        let segments = Segments::open(directory)?;
        let segments_allowed = crate::Descriptors::now().segments() as u64;
        Ok(Spool(Arc::new(Inner {
            limit_bytes: options
                .spool_bytes
                .min(segments_allowed.saturating_mul(upkeep::MAX_SEGMENT_BYTES)),
            buffer_bytes: options.spool_buffer_bytes.min(options.spool_bytes as usize / 8),
            room: Box::new(room),
            intake: Signal::default(),
            chains: Mutex::default(),
            disk_bytes: segments.doomed_bytes().into(),
            segments: Signal::new(segments),
            lost_bytes: AtomicU64::default(),
        })))
    }

    /// Adds to the group's entries, without blocking. After a gap the earlier ones are dropped.
    pub fn keep(&self, group: GroupId, excerpt: Excerpt) {
        self.submit(group, Some(excerpt));
    }

    /// Drops the group's entries, without blocking.
    pub fn release(&self, group: GroupId) {
        self.submit(group, None);
    }

    /// The group's entries from the position `after` on, the first excerpt containing that position.
    /// They end early, or never begin, where something is lost. Both the call and the items may block.
    pub fn read(&self, group: GroupId, after: u64) -> impl Iterator<Item = Excerpt> + use<> {
        let covers = |chain: &&Chain| (chain.start.index..=chain.last_index).contains(&after);
        let chain = self.current_chains().get(group).filter(covers).cloned();
        // Most probes ask for just this, and take no more. None is sent for entries that are lost: it would
        // commit the follower's log, and take its copy past the checksum with which that is to be compared.
        let is_whole = |chain: &&Chain| {
            chain.stored.is_none_or(|(first, _)| self.0.segments.lock().is_live(first))
        };
        let start = chain.as_ref().filter(|it| it.start.index == after).filter(is_whole);
        let start = start.map(|chain| Excerpt { previous: chain.start, entries: Vec::new() });
        let spool = self.clone();
        start.into_iter().chain(chain.into_iter().flat_map(move |it| spool.follow(it, after)))
    }

    /// What its files take.
    pub fn disk_bytes(&self) -> u64 {
        self.0.disk_bytes.load(Relaxed)
    }

    /// The most that it keeps. Files that are being deleted come on top, for a moment.
    pub fn limit_bytes(&self) -> u64 {
        self.0.limit_bytes
    }

    /// How much it has dropped that some member may have needed.
    pub fn lost_bytes(&self) -> u64 {
        self.0.lost_bytes.load(Relaxed)
    }

    /// No segment from this one on will hold what has been released.
    pub(crate) fn next_segment(&self) -> SegmentId {
        let _chains = self.current_chains();
        self.0.segments.lock().next()
    }

    pub(crate) fn has_segment_before(&self, id: SegmentId) -> bool {
        self.0.segments.lock().has_before(id)
    }

    /// Drops those, whoever needs them.
    pub(crate) fn drop_segments_before(&self, id: SegmentId) {
        let mut segments = self.0.segments.lock();
        let before = segments.live_bytes();
        while segments.oldest().is_some_and(|oldest| oldest < id) {
            segments.doom_oldest();
        }
        self.0.lost_bytes.fetch_add(before - segments.live_bytes(), Relaxed);
        self.0.segments.notify();
    }

    pub(crate) fn close(&self) {
        self.0.intake.close();
        self.0.segments.close();
    }

    fn submit(&self, group: GroupId, excerpt: Option<Excerpt>) {
        let bytes = excerpt.as_ref().map_or(0, memory_of);
        let mut intake = self.0.intake.lock();
        if bytes > 0 && intake.bytes > self.0.buffer_bytes * MAX_WAITING_BUFFERS {
            self.0.lost_bytes.fetch_add(bytes as u64, Relaxed);
            return;
        }
        intake.changes.push((group, excerpt));
        intake.bytes += bytes;
        if intake.changes.len() == 1 || self.is_pressing(&intake) {
            self.0.intake.notify();
        }
    }

    fn is_pressing(&self, intake: &Intake) -> bool {
        intake.bytes > self.0.buffer_bytes / 2
    }

    /// The chains, with everything that has been submitted.
    fn current_chains(&self) -> MutexGuard<'_, Chains> {
        let mut chains = self.0.chains.lock();
        let intake = mem::take(&mut *self.0.intake.lock());
        for (group, excerpt) in intake.changes {
            match excerpt {
                Some(excerpt) => chains.keep(group, excerpt),
                None => chains.release(group),
            }
        }
        chains
    }

    fn follow(&self, chain: Chain, after: u64) -> impl Iterator<Item = Excerpt> + use<> {
        let Chain { stored, mut buffered, .. } = chain;
        let is_buffered = buffered.first().is_some_and(|first| first.previous.index <= after);
        let places = match stored {
            Some((_, last)) if !is_buffered => self.trace_back(last, after),
            _ => Some(Vec::new()),
        };
        buffered.retain(|excerpt| places.is_some() && excerpt.last().index >= after);
        let spool = self.clone();
        let load = move |place: Place| {
            record::decode_excerpt(&spool.read_at(place, place.length as usize)?)
        };
        let stored = places.into_iter().flatten().rev().map(load);
        stored.chain(buffered.into_iter().map(Some)).map_while(|excerpt| excerpt)
    }

    /// The records from `last` back to the one that contains the position `after`.
    fn trace_back(&self, last: Place, after: u64) -> Option<Vec<Place>> {
        let mut next = Some(last);
        let step = || {
            let place = next.take()?;
            let link = self.read_at(place, HEADER_BYTES).and_then(|it| record::decode_link(&it));
            next = link.filter(|&(index, _)| index > after).and_then(|(_, earlier)| earlier);
            Some(link.map(|_| place))
        };
        iter::from_fn(step).collect()
    }

    fn read_at(&self, place: Place, length: usize) -> Option<Vec<u8>> {
        let file = self.0.segments.lock().file_of(place)?;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, place.offset.into()).ok()?;
        Some(bytes)
    }
}
