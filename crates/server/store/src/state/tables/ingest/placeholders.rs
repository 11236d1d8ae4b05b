//! Ingests files above a bad block, by way of placeholder files.
//!
//! To find a file its level, RocksDB seeks its first key in each level from the top, and fails if
//! that meets a bad block. No option stops the search, but one rule does: of files that overlap
//! within one ingestion, each goes above the last, and nothing lower is looked at. So the real
//! files come after a pile of tiny placeholders, which reaches from the bottom through the damaged
//! level. A placeholder holds only a key beyond all others, so placing it reads no table. The
//! placeholders are dropped at once.

use super::{Ingestion, ingest};
use crate::{
    error::{OrFatal, fatal},
    state::{
        file::{File, LEVELS},
        tables::Tables,
    },
};
use rocksdb::{Error, ErrorKind};
use std::path::PathBuf;

/// It is in no table.
const PLACEHOLDER_KEY: &[u8] = &[0xff];

pub(crate) fn is_placeholder(file: &File) -> bool {
    file.first == PLACEHOLDER_KEY
}

impl Tables {
    /// Ingests `files`, which must ascend, after a first attempt has failed with `error`.
    pub(super) fn ingest_above_damage(&self, files: &[PathBuf], mut error: Error, action: &str) {
        let (_alone, mut ceiling) = (self.database.damage.placeholders.lock(), LEVELS);
        loop {
            match self.level_at_fault(&error) {
                Some(level) if level < ceiling => ceiling = level,
                // The file has been merged since it was sought, or it was a write that failed.
                _ => fatal(action, error),
            }
            self.drop_placeholders();
            let mut placeholders =
                Ingestion::new(self, &self.flush_options, "work around a bad block");
            // The last shares its batch with the real files. In descending order none of those
            // overlaps what the batch has so far, so they need only one level between them.
            for _ in ceiling..=LEVELS {
                placeholders.add(PLACEHOLDER_KEY, None);
                placeholders.cut();
            }
            let placeholders = placeholders.into_files();
            match ingest(self, placeholders.iter().chain(files.iter().rev())) {
                Ok(()) => return self.drop_placeholders(),
                Err(next) => error = next,
            }
            placeholders.iter().for_each(|placeholder| _ = std::fs::remove_file(placeholder));
        }
    }

    /// The level of the file that `error` blames, or else the top one if it speaks of damage.
    fn level_at_fault(&self, error: &Error) -> Option<i32> {
        let top = || {
            let files = self.database.db.live_files().ok()?.into_iter().map(File::from);
            files.filter(|file| !is_placeholder(file)).map(|file| file.level).min()
        };
        let is_damage = error.kind() == ErrorKind::Corruption;
        self.database.blame_file(error.as_ref()).or_else(|| is_damage.then(top)?)
    }

    /// A crash may leave some, which do no harm.
    fn drop_placeholders(&self) {
        let outcome = self.database.db.delete_file_in_range(PLACEHOLDER_KEY, PLACEHOLDER_KEY);
        outcome.or_fatal("work around a bad block");
    }
}
