//! The spool's files. They are written at the newest end, deleted from the oldest, and never synced.

use super::record::{Place, SegmentId};
use crate::{
    files::{forbid_read_ahead, names},
    ownership::SEGMENT_EXTENSION,
};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

pub(super) struct Segments {
    directory: PathBuf,
    /// Those that can be read, each with its length.
    live: BTreeMap<SegmentId, (Arc<File>, u32)>,
    /// Those that wait to be deleted.
    doomed: BTreeMap<SegmentId, u32>,
    next: SegmentId,
}

impl Segments {
    /// Whatever an earlier incarnation left is doomed, since nothing says where its chains end.
    pub(super) fn open(directory: &Path) -> io::Result<Segments> {
        let mut doomed = BTreeMap::new();
        for name in if directory.try_exists()? { names(directory)? } else { Vec::new() } {
            if let Some(id) = name.strip_suffix(SEGMENT_EXTENSION).and_then(|id| id.parse().ok()) {
                doomed.insert(id, directory.join(name).metadata()?.len() as u32);
            }
        }
        let next = doomed.last_key_value().map_or(0, |(id, _)| id + 1);
        Ok(Segments { directory: directory.into(), live: BTreeMap::new(), doomed, next })
    }

    pub(super) fn live_bytes(&self) -> u64 {
        self.live.values().map(|&(_, length)| u64::from(length)).sum()
    }

    pub(super) fn doomed_bytes(&self) -> u64 {
        self.doomed.values().map(|&length| u64::from(length)).sum()
    }

    /// The first that is yet to be made.
    pub(super) fn next(&self) -> SegmentId {
        self.next
    }

    /// Whether any before `id` is still on the disk.
    pub(super) fn has_before(&self, id: SegmentId) -> bool {
        self.live.keys().chain(self.doomed.keys()).any(|&it| it < id)
    }

    pub(super) fn is_live(&self, id: SegmentId) -> bool {
        self.live.contains_key(&id)
    }

    pub(super) fn file_of(&self, place: Place) -> Option<Arc<File>> {
        self.live.get(&place.segment).map(|(file, _)| Arc::clone(file))
    }

    /// Where the next write is to go.
    pub(super) fn end(&self, segment_bytes: u64) -> (SegmentId, u32) {
        match self.live.last_key_value() {
            Some((&id, &(_, length))) if u64::from(length) < segment_bytes => (id, length),
            _ => (self.next, 0),
        }
    }

    /// Gives up a write, so that no later one is mistaken for it.
    pub(super) fn abandon(&mut self, id: SegmentId) {
        self.next = self.next.max(id + 1);
        while self.doom_oldest() {}
    }

    /// Writes at a place that [`Segments::end`] gave.
    pub(super) fn write(&mut self, at: (SegmentId, u32), bytes: &[u8]) -> io::Result<Arc<File>> {
        let (id, offset) = at;
        if id == self.next {
            fs::create_dir_all(&self.directory)?;
            let file =
                File::options().read(true).write(true).create_new(true).open(self.path(id))?;
            forbid_read_ahead(&file)?;
            self.live.insert(id, (Arc::new(file), 0));
            self.next += 1;
        }
        let (file, length) = self.live.get_mut(&id).ok_or(io::ErrorKind::NotFound)?;
        *length = offset + bytes.len() as u32;
        file.write_all_at(bytes, offset.into())?;
        Ok(Arc::clone(file))
    }

    pub(super) fn oldest(&self) -> Option<SegmentId> {
        self.live.first_key_value().map(|(&id, _)| id)
    }

    /// Returns whether there was one.
    pub(super) fn doom_oldest(&mut self) -> bool {
        let oldest = self.live.pop_first();
        oldest.map(|(id, (_, length))| self.doomed.insert(id, length)).is_some()
    }

    pub(super) fn next_doomed(&self) -> Option<(SegmentId, PathBuf)> {
        self.doomed.first_key_value().map(|(&id, _)| (id, self.path(id)))
    }

    pub(super) fn deleted(&mut self, id: SegmentId) {
        self.doomed.remove(&id);
    }

    fn path(&self, id: SegmentId) -> PathBuf {
        self.directory.join(format!("{id}{SEGMENT_EXTENSION}"))
    }
}
