//! One stream of batches in a ring of files, which several threads write and sync at once.

use super::batch::{BatchInfo, LogBatch};
use super::disk::{Access, Disk, DiskFile, RealDisk};
use super::reader;
use super::reader::{Contents, Visitor};
use super::ring::{Place, Ring, Sizes, file_name};
use super::synced_marker::SyncedMarker;
use crate::{
    OpenError, Options,
    directory::Directory,
    error::{OrFatal, fatal},
    ownership::StoreId,
};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

pub(crate) struct Stream {
    pub(crate) ring: Ring,
    pub(super) synced_marker: SyncedMarker,
    pub(super) faults: Arc<Faults>,
    store: StoreId,
}

/// Faults to inject into syncs.
#[derive(Default)]
pub(super) struct Faults {
    delay_nanos: AtomicU64,
    fail: AtomicBool,
}

/// One thread's way into the stream. Each opens the file for itself, since Linux reports a failed
/// write only once for each open file.
pub(super) struct Appender<'a> {
    stream: &'a Stream,
    open: Option<(u64, Box<dyn DiskFile>)>,
}

impl Stream {
    /// Shows `visit` every batch in the directory's log. Only a torn one is changed.
    pub(crate) fn read(directory: &Directory, visit: Visitor) -> Result<Contents, OpenError> {
        reader::read(&*disk_of(directory), directory.store, visit)
    }

    /// Goes on from the end of a log that has been read.
    pub(crate) fn open(
        directory: &Directory,
        options: &Options,
        contents: Contents,
    ) -> io::Result<Stream> {
        let ring = Ring::open(disk_of(directory), Sizes::new(options), contents.extent);
        let stream = Stream::new(ring, directory.store)?;
        stream.faults.set_delay(options.sync_delay);
        Ok(stream)
    }

    /// Begins a log with an empty batch.
    pub(crate) fn create(
        directory: &Directory,
        options: &Options,
        first: BatchInfo,
    ) -> io::Result<Stream> {
        let ring = Ring::create(disk_of(directory), Sizes::new(options));
        let stream = Stream::new(ring, directory.store)?;
        stream.appender().append(first, &mut LogBatch::default());
        Ok(stream)
    }

    pub(super) fn new(ring: Ring, store: StoreId) -> io::Result<Stream> {
        let synced_marker = SyncedMarker::open(&*ring.disk, store)?;
        Ok(Stream { ring, synced_marker, faults: Arc::default(), store })
    }

    pub(super) fn appender(&self) -> Appender<'_> {
        Appender { stream: self, open: None }
    }
}

fn disk_of(directory: &Directory) -> Arc<dyn Disk> {
    Arc::new(RealDisk(Arc::clone(&directory.handles)))
}

impl Appender<'_> {
    /// Places, writes and syncs a batch, in a stream that nothing else is writing to.
    pub(super) fn append(&mut self, info: BatchInfo, batch: &mut LogBatch) {
        self.write(info, self.stream.ring.place(info.index, batch.bytes()), batch);
        self.sync();
    }

    pub(super) fn write(&mut self, info: BatchInfo, place: Place, batch: &mut LogBatch) {
        let Stream { ring, store, .. } = self.stream;
        self.open.take_if(|(number, _)| *number != place.file);
        let (_, file) = self.open.get_or_insert_with(|| {
            let file = ring.disk.open(&file_name(place.file), Access::Direct);
            (place.file, file.or_fatal("write the log"))
        });
        let write = |pages: &[u8]| file.write(place.offset, pages);
        batch.seal(*store, (info, place.link), write).or_fatal("write the log");
    }

    /// Makes durable what this appender last wrote.
    pub(super) fn sync(&self) {
        let (_, file) = self.open.as_ref().expect("a sync follows a write");
        self.stream.faults.inject();
        file.sync().or_fatal("sync the log");
    }
}

impl Faults {
    pub(super) fn set_delay(&self, delay: Duration) {
        self.delay_nanos.store(delay.as_nanos() as u64, Relaxed);
    }

    pub(super) fn fail_next_sync(&self) {
        self.fail.store(true, Relaxed);
    }

    fn inject(&self) {
        thread::sleep(Duration::from_nanos(self.delay_nanos.load(Relaxed)));
        if self.fail.load(Relaxed) {
            fatal("sync the log", "injected failure");
        }
    }
}
