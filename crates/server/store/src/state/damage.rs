//! What is known about bad blocks in the files that hold copies.
//!
//! A read that meets one marks its copy as unreadable, and the replica then has that replaced,
//! unless no other copy can replace it and it proves readable after all.
//! Merges leave such a file where it is, until cleanup has salvaged the copies that are
//! still wanted. None of this is stored: a restart finds it out again.

use super::{
    State,
    bypass::Bypass,
    compaction::File,
    merge::{Cursor, Direction},
    scans::Trust,
};
use crate::{OpenError, anchor::with_names};
use parking_lot::{Mutex, RwLock};
use quillmark_model::{CopyId, GroupId, section};
use std::{
    collections::BTreeSet,
    fs,
    io::ErrorKind,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

#[derive(Default)]
pub(super) struct Damage {
    /// How many reads have failed.
    pub(super) read_errors: AtomicU64,
    /// The names of those that a compaction or an ingestion could not read.
    files: Mutex<BTreeSet<String>>,
    /// The copies that the last purge wanted of those files, and could not read.
    pub(super) in_the_way: Mutex<BTreeSet<(GroupId, CopyId)>>,
    /// Every ingestion shares it, so that none can come in the midst of a look at the copies.
    pub(super) ingesting: RwLock<()>,
    /// Held while an ingestion works around one.
    pub(super) propping: Mutex<()>,
}

impl Damage {
    pub(super) fn has_file(&self, name: &str) -> bool {
        self.files.lock().contains(name)
    }
}

impl State {
    /// The outcome of a read of the group's current copy, or `None` if that is now unreadable.
    pub(super) fn check_read<T>(
        &self,
        group: GroupId,
        read: Result<T, rocksdb::Error>,
    ) -> Option<T> {
        let note = |error| {
            self.0.damage.read_errors.fetch_add(1, Relaxed);
            if self.0.marks.note_unreadable(group) {
                let error = with_names(error);
                tracing::error!(group, %error, "this node's copy cannot be read: check the disk");
            }
        };
        read.map_err(note).ok()
    }

    /// How many files have been found damaged since the start, including those that are gone.
    pub fn damaged_files(&self) -> usize {
        self.0.damage.files.lock().len()
    }

    /// Notes the file that `error` blames, and returns its level. `None` if that is not one of the
    /// store's present files, since it may then have been a write that failed.
    pub(super) fn blame_file(&self, error: &str) -> Option<i32> {
        let files = self.0.database.live_files().unwrap_or_default();
        let file = files.into_iter().find(|file| error.contains(&file.name))?;
        self.note_damaged(file.name, error);
        Some(file.level)
    }

    /// Notes what is to blame for a compaction's `error`, and returns whether that is among the
    /// store's files. Some damage is reported without a name, and then all its `inputs` are suspect.
    pub(super) fn blame_inputs(&self, error: &str, inputs: &[&File]) -> bool {
        let is_named = self.blame_file(error).is_some();
        let is_unnamed = error.starts_with("Corruption") && !error.contains(".sst");
        if is_unnamed {
            inputs.iter().for_each(|file| self.note_damaged(file.name.clone(), error));
        }
        is_named || is_unnamed
    }

    fn note_damaged(&self, name: String, error: &str) {
        if self.0.damage.files.lock().insert(name) {
            let error = with_names(error);
            tracing::error!(error, "a file cannot be read: replace the disk");
        }
    }

    /// Marks a new copy at once if it cannot be scanned, so that it never passes for a sound one. This
    /// disk has failed a read before, and may have spoilt these files too.
    pub(super) fn check_new_copy(&self, group: GroupId, copy: CopyId) {
        if self.0.damage.read_errors.load(Relaxed) == 0 && self.damaged_files() == 0 {
            return;
        }
        let bounds: [&[u8]; 4] = [&[], &[section::NUMBERS], &[section::OUTCOMES], &[u8::MAX]];
        for table in bounds.windows(2) {
            for direction in [Direction::Ascending, Direction::Descending] {
                self.scan_copy(
                    group,
                    copy,
                    table[0]..table[1],
                    (direction, Trust::Files),
                    &mut |_, _| false,
                );
            }
        }
    }

    /// RocksDB would check this itself, but only in the mode in which a bad block stops it for good.
    ///
    /// A file that cannot be opened is only noted. The rest of the store may hold a group's last
    /// copy, and the log its last writes.
    pub(super) fn check_files_are_whole(&self) -> Result<(), OpenError> {
        let files = Vec::from_iter(self.0.database.live_files()?.into_iter().map(File::from));
        for file in &files {
            let name = file.name.trim_start_matches('/');
            match fs::metadata(self.0.database.path().join(name)) {
                Ok(metadata) if metadata.len() == file.bytes => {}
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {
                    return Err(OpenError::damaged(format_args!("{name} is missing or cut short")));
                }
            }
        }
        // Those that did not open have no entries.
        for file in files.iter().filter(|file| file.entries == 0) {
            if let Some(Err(error)) = Bypass::within(self, file).as_ref().map(Cursor::item) {
                self.note_damaged(file.name.clone(), &error);
            }
        }
        Ok(())
    }
}
