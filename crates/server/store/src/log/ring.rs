//! The log's files: where each batch goes, and how files are made ready and used again.
//!
//! Files are numbered without gaps. Those beyond the one that is being written are *spares*.
//! Syncing an overwrite needs no commit of the file system's journal, and so never waits behind
//! other files' writes. A spare is therefore written in full, or is the oldest file under a new
//! number. Its name is durable before it is needed, so going on to it costs a batch nothing.

use super::batch::Link;
use super::block::{Block, PAGE_BYTES};
use super::disk::{Access, Disk, DiskFile};
use crate::{
    Options,
    error::OrFatal,
    files::REQUEST_BYTES,
    ownership::{DISCARDED, LOG_EXTENSION},
    signal::Signal,
};
use parking_lot::Mutex;
use quillmark_recorder::{Bulk, note_bulk};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// However seldom the checkpoints come, unless the options allow more.
const MAX_SPARES: u64 = 10;
/// Between two requests that fill a spare, while that is ahead of need.
const FILL_PAUSE: Duration = Duration::from_millis(4);
/// Between two requests that free a file.
const SHRINK_PAUSE: Duration = Duration::from_millis(1);

pub(super) fn file_name(number: u64) -> String {
    format!("{number:016x}.{LOG_EXTENSION}")
}

/// How large the files are, and how many are kept for use again.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    pub(super) file_bytes: u64,
    pub(super) max_spares: u64,
    /// How much of a file is filled or freed at once.
    pub(super) request_bytes: u64,
}

impl Sizes {
    /// With spares enough for all that one checkpoint frees.
    pub(super) fn new(options: &Options) -> Sizes {
        let file_bytes = options.log_file_bytes.next_multiple_of(PAGE_BYTES as u64);
        // A checkpoint may come anywhere in a file, and the next may have been made by then.
        let max_spares = (options.checkpoint_bytes.div_ceil(file_bytes) + 2).min(MAX_SPARES);
        let max_spares = max_spares.max(options.spare_log_files);
        Sizes { file_bytes, max_spares, request_bytes: REQUEST_BYTES as u64 }
    }
}

/// Which files there are, and where the log ends.
#[derive(Default)]
pub(super) struct Extent {
    pub(super) oldest: u64,
    pub(super) newest: u64,
    /// The first index in each file from the oldest to the one that is being written.
    pub(super) starts: VecDeque<u64>,
    /// Where the last batch ends in its file.
    pub(super) offset: u64,
    /// For the next batch.
    pub(super) link: Link,
    /// The batches before this one are no longer needed.
    pub(super) truncated: u64,
    /// The files up to this one are *retired*: they are deleted, and not used again.
    pub(super) retired: u64,
}

/// Where a batch is to be written.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub(super) file: u64,
    pub(super) offset: u64,
    pub(super) link: Link,
    /// Its size, with any end of the file before that it did not fit into.
    pub(super) used_bytes: u64,
}

/// A file that is being filled or freed, and its length so far.
struct Unfinished {
    file: Box<dyn DiskFile>,
    bytes: u64,
}

pub(crate) struct Ring {
    pub(super) disk: Arc<dyn Disk>,
    sizes: Sizes,
    extent: Signal<Extent>,
    /// The file after the newest. Whoever adds a file holds this lock, and takes it before the other.
    filling: Mutex<Option<Unfinished>>,
    discarded: Mutex<Option<Unfinished>>,
    zeros: Block,
}

impl Extent {
    /// The file that the last batch is in.
    pub(super) fn current(&self) -> u64 {
        self.oldest + self.starts.len() as u64 - 1
    }

    fn spares(&self) -> u64 {
        self.newest - self.current()
    }

    fn has_needless_file(&self) -> bool {
        self.starts.get(1).is_some_and(|&next| next <= self.truncated)
    }
}

impl Ring {
    /// A ring with one empty file, on a disk that has none.
    pub(super) fn create(disk: Arc<dyn Disk>, sizes: Sizes) -> Ring {
        let link = Link { tag: rand::random(), previous: 0 };
        let extent = Extent { oldest: 1, offset: sizes.file_bytes, link, ..Extent::default() };
        let ring = Ring::open(disk, sizes, extent);
        while ring.work().is_some() {}
        ring
    }

    pub(super) fn open(disk: Arc<dyn Disk>, sizes: Sizes, mut extent: Extent) -> Ring {
        let reopen = |name: &str| {
            let file = disk.open(name, Access::Direct).or_fatal("open a log file");
            Unfinished { bytes: file.length().or_fatal("open a log file"), file }
        };
        let newest = (extent.spares() > 0).then(|| reopen(&file_name(extent.newest)));
        let filling = newest.filter(|spare| spare.bytes < sizes.file_bytes);
        extent.newest -= u64::from(filling.is_some());
        let names = disk.names().or_fatal("list the log's files");
        let discarded = names.iter().find(|name| *name == DISCARDED).map(|name| reopen(name));
        let (extent, zeros) = (Signal::new(extent), Block::zeros(sizes.request_bytes as usize));
        Ring { disk, sizes, extent, filling: filling.into(), discarded: discarded.into(), zeros }
    }

    /// Finds the next batch a place. Only one that is larger than a whole file makes a file grow.
    pub(super) fn place(&self, index: u64, bytes: u64) -> Place {
        let mut extent = self.extent.lock();
        let (had_work, mut used_bytes) = (self.has_work(&extent), bytes);
        if extent.offset + bytes > self.sizes.file_bytes {
            if extent.spares() == 0 {
                drop(extent);
                self.take_unfinished_spare();
                extent = self.extent.lock();
            }
            used_bytes += self.sizes.file_bytes.saturating_sub(extent.offset);
            extent.starts.push_back(index);
            extent.offset = 0;
        }
        let (file, offset, link) = (extent.current(), extent.offset, extent.link);
        extent.offset += bytes;
        extent.link = Link { tag: link.tag.wrapping_add(1), previous: link.tag };
        if (!had_work || offset == 0) && self.has_work(&extent) {
            self.extent.notify();
        }
        Place { file, offset, link, used_bytes }
    }

    /// Slower syncs at the end of a file are better than waiting now for all of it to be filled.
    fn take_unfinished_spare(&self) {
        let mut filling = self.filling.lock();
        if self.extent.lock().spares() == 0 {
            self.add(&*filling.take().unwrap_or_else(|| self.begin_spare()).file);
        }
    }

    /// Lets the batches before `index` go.
    pub(crate) fn truncate_before(&self, index: u64) {
        let mut extent = self.extent.lock();
        extent.truncated = extent.truncated.max(index);
        self.extent.notify();
    }

    /// Retires every file, since even a spare holds the batches of its last use.
    pub(crate) fn retire_files(&self) {
        let filling = self.filling.lock();
        let mut extent = self.extent.lock();
        extent.retired = extent.newest + u64::from(filling.is_some());
        self.extent.notify();
    }

    /// Whether the log is in a retired file. If so, the next batch goes on to any spare.
    pub(crate) fn leave_retired_file(&self) -> bool {
        let mut extent = self.extent.lock();
        let is_retired = extent.current() <= extent.retired;
        if is_retired && extent.spares() > 0 {
            extent.offset = extent.offset.max(self.sizes.file_bytes);
        }
        is_retired
    }

    pub(crate) fn has_retired_file(&self) -> bool {
        let discarded = self.discarded.lock();
        let extent = self.extent.lock();
        extent.oldest <= extent.retired + u64::from(discarded.is_some())
    }

    /// Does a little of the work on files, or waits for some. `None` once closed.
    pub(crate) fn tend(&self) -> Option<()> {
        match self.work() {
            Some(pause) => self.extent.pause(pause),
            None => self.extent.wait(|extent| self.has_work(extent)).map(drop),
        }
    }

    pub(crate) fn close(&self) {
        self.extent.close();
    }

    fn has_work(&self, extent: &Extent) -> bool {
        extent.has_needless_file() || self.bytes_due(extent) > 0
    }

    /// How much of a new spare should be filled by now. That is done while the middle half of the
    /// last file is written, so it adds little to the disk's work at any time.
    fn bytes_due(&self, extent: &Extent) -> u64 {
        let due = 2 * extent.offset.saturating_sub(self.sizes.file_bytes / 4);
        if extent.spares() == 0 { due + u64::from(extent.newest <= extent.retired) } else { 0 }
    }

    /// Takes one step, if there is any to take, and says how long to pause.
    pub(super) fn work(&self) -> Option<Duration> {
        let (mut discarded, mut filling) = (self.discarded.lock(), self.filling.lock());
        let extent = self.extent.lock();
        let (has_needless_file, bytes_due) = (extent.has_needless_file(), self.bytes_due(&extent));
        let keeps_more = extent.spares() < self.sizes.max_spares && extent.oldest > extent.retired;
        drop(extent);
        if filling.is_none() && has_needless_file && keeps_more {
            self.reuse_oldest();
            return Some(Duration::ZERO);
        }
        if filling.is_some() || bytes_due > 0 {
            *filling = self.fill(filling.take().unwrap_or_else(|| self.begin_spare()));
            let is_ahead = filling.as_ref().is_some_and(|spare| spare.bytes >= bytes_due);
            return Some(if is_ahead { FILL_PAUSE } else { Duration::ZERO });
        }
        drop(filling);
        *discarded = match discarded.take() {
            Some(file) => self.shrink(file),
            None => Some(has_needless_file.then(|| self.rename_oldest(DISCARDED))?),
        };
        Some(SHRINK_PAUSE)
    }

    fn begin_spare(&self) -> Unfinished {
        let name = file_name(self.extent.lock().newest + 1);
        let file = self.disk.open(&name, Access::DirectNew).or_fatal("prepare a log file");
        self.disk.sync().or_fatal("sync the log's directory");
        Unfinished { file, bytes: 0 }
    }

    /// Returns the spare unless it is finished.
    fn fill(&self, Unfinished { file, bytes }: Unfinished) -> Option<Unfinished> {
        let start = bytes.next_multiple_of(PAGE_BYTES as u64);
        let end = self.sizes.file_bytes.min(start + self.sizes.request_bytes);
        note_bulk(Bulk::Write, end - start);
        file.write(start, &self.zeros[..(end - start) as usize]).or_fatal("prepare a log file");
        if end < self.sizes.file_bytes {
            return Some(Unfinished { file, bytes: end });
        }
        self.add(&*file);
        None
    }

    fn reuse_oldest(&self) {
        let name = file_name(self.extent.lock().newest + 1);
        let Unfinished { file, bytes } = self.rename_oldest(&name);
        if bytes > self.sizes.file_bytes {
            file.set_length(self.sizes.file_bytes).or_fatal("prepare a log file");
        }
        self.add(&*file);
    }

    fn add(&self, spare: &dyn DiskFile) {
        spare.sync().or_fatal("prepare a log file");
        self.extent.lock().newest += 1;
    }

    /// The new name is durable on return: under its old one, a changed file would be damage.
    fn rename_oldest(&self, name: &str) -> Unfinished {
        let mut extent = self.extent.lock();
        let oldest = file_name(extent.oldest);
        extent.starts.pop_front();
        extent.oldest += 1;
        drop(extent);
        self.disk.rename(&oldest, name).or_fatal("free a log file");
        self.disk.sync().or_fatal("sync the log's directory");
        let file = self.disk.open(name, Access::Direct).or_fatal("free a log file");
        Unfinished { bytes: file.length().or_fatal("free a log file"), file }
    }

    /// Returns the file unless it is gone.
    fn shrink(&self, Unfinished { file, bytes }: Unfinished) -> Option<Unfinished> {
        note_bulk(Bulk::Discard, bytes.min(self.sizes.request_bytes));
        let Some(bytes) = bytes.checked_sub(self.sizes.request_bytes) else {
            self.disk.remove(DISCARDED).or_fatal("free a log file");
            return None;
        };
        file.set_length(bytes).or_fatal("free a log file");
        Some(Unfinished { file, bytes })
    }
}
