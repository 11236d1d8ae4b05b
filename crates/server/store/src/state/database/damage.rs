//! What is known about bad blocks in the files that hold copies.
//!
//! A read that meets one marks its copy as unreadable, and the replica then has that replaced,
//! unless no other copy can replace it and it proves readable after all.
//! Merges leave such a file where it is, until cleanup has salvaged the copies that are
//! still wanted. None of this is stored: a restart finds it out again.

use super::{Database, bypass::Bypass};
use crate::OpenError;
use crate::directory_handle::with_names;
use crate::state::file::File;
use crate::state::merge::Cursor;
use parking_lot::{Mutex, RwLock};
use quillmark_model::{CopyId, GroupId};
use std::{collections::BTreeSet, fs, io::ErrorKind, sync::atomic::AtomicU64};

#[derive(Default)]
pub(crate) struct Damage {
    /// How many reads have failed.
    pub(crate) read_errors: AtomicU64,
    /// The names of those that a compaction or an ingestion could not read.
    files: Mutex<BTreeSet<String>>,
    /// The copies that the last purge wanted of those files, and could not read.
    pub(crate) in_the_way: Mutex<BTreeSet<(GroupId, CopyId)>>,
    /// Every ingestion shares it, so that none can come in the midst of a look at the copies.
    pub(crate) ingesting: RwLock<()>,
    /// Held while an ingestion works around one.
    pub(crate) placeholders: Mutex<()>,
}

impl Damage {
    pub(crate) fn has_file(&self, name: &str) -> bool {
        self.files.lock().contains(name)
    }
}

impl Database {
    /// How many files have been found damaged since the start, including those that are gone.
    pub(crate) fn damaged_files(&self) -> usize {
        self.damage.files.lock().len()
    }

    /// Notes the file that `error` blames, and returns its level. `None` if that is not one of the
    /// store's present files, since it may then have been a write that failed.
    pub(crate) fn blame_file(&self, error: &str) -> Option<i32> {
        let files = self.db.live_files().unwrap_or_default();
        let file = files.into_iter().find(|file| error.contains(&file.name))?;
        self.note_damaged(file.name, error);
        Some(file.level)
    }

    /// Notes what is to blame for a compaction's `error`, and returns whether that is among the
    /// store's files. Some damage is reported without a name, and then all its `inputs` are suspect.
    pub(crate) fn blame_inputs(&self, error: &str, inputs: &[&File]) -> bool {
        let is_named = self.blame_file(error).is_some();
        let is_unnamed = error.starts_with("Corruption") && !error.contains(".sst");
        if is_unnamed {
            inputs.iter().for_each(|file| self.note_damaged(file.name.clone(), error));
        }
        is_named || is_unnamed
    }

    fn note_damaged(&self, name: String, error: &str) {
        if self.damage.files.lock().insert(name) {
            let error = with_names(error);
            tracing::error!(error, "a file cannot be read: replace the disk");
        }
    }

    /// RocksDB would check this itself, but only in the mode in which a bad block stops it for good.
    ///
    /// A file that cannot be opened is only noted. The rest of the store may hold a group's last
    /// copy, and the log its last writes.
    pub(super) fn check_files_are_whole(&self) -> Result<(), OpenError> {
        let files = Vec::from_iter(self.db.live_files()?.into_iter().map(File::from));
        for file in &files {
            let name = file.name.trim_start_matches('/');
            match fs::metadata(self.db.path().join(name)) {
                Ok(metadata) if metadata.len() == file.bytes => {}
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {
                    return Err(OpenError::damaged(format_args!("{name} is missing or cut short")));
                }
            }
        }
        files.iter().for_each(|file| self.open_again(file));
        Ok(())
    }

    /// A file that did not open has no entries, until some read opens it. A compaction that did so itself would
    /// find more than it had counted on, and could not say where.
    pub(crate) fn open_again(&self, file: &File) {
        if file.entries == 0
            && let Some(Err(error)) = Bypass::within(self, file).as_ref().map(Cursor::item)
        {
            self.note_damaged(file.name.clone(), &error);
        }
    }

    pub(crate) fn has_damage(&self, files: &[File]) -> bool {
        files.iter().any(|file| self.damage.has_file(&file.name))
    }
}
