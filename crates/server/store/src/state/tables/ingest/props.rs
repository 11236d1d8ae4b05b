//! Takes files in above a bad block.
//!
//! To find a file its level, RocksDB seeks its first key in each level from the top, and fails if
//! that meets a bad block. No option stops the search, but one rule does: of files that overlap within
//! one ingestion, each goes above the last, and nothing lower is looked at. So the real files come
//! after a pile of tiny *props*, which reaches from the bottom through the damaged level. Props hold
//! only a key beyond all others, so placing them reads no table, and they are dropped at once.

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
const PROP_KEY: &[u8] = &[0xff];

pub(crate) fn is_prop(file: &File) -> bool {
    file.first == PROP_KEY
}

impl Tables {
    /// Ingests `files`, which must ascend, after a first attempt has failed with `error`.
    pub(super) fn ingest_above_damage(&self, files: &[PathBuf], mut error: Error, action: &str) {
        let (_alone, mut ceiling) = (self.database.damage.propping.lock(), LEVELS);
        loop {
            match self.level_at_fault(&error) {
                Some(level) if level < ceiling => ceiling = level,
                // The file has been merged since it was sought, or it was a write that failed.
                _ => fatal(action, error),
            }
            self.drop_props();
            let mut props = Ingestion::new(self, &self.flush_options, "work around a bad block");
            // The last shares its batch with the real files. In descending order none of those
            // overlaps what the batch has so far, so they need only one level between them.
            for _ in ceiling..=LEVELS {
                props.add(PROP_KEY, None);
                props.cut();
            }
            let props = props.into_files();
            match ingest(self, props.iter().chain(files.iter().rev())) {
                Ok(()) => return self.drop_props(),
                Err(next) => error = next,
            }
            props.iter().for_each(|prop| _ = std::fs::remove_file(prop));
        }
    }

    /// The level of the file that `error` blames, or else the top one if it speaks of damage.
    fn level_at_fault(&self, error: &Error) -> Option<i32> {
        let top = || {
            let files = self.database.db.live_files().ok()?.into_iter().map(File::from);
            files.filter(|file| !is_prop(file)).map(|file| file.level).min()
        };
        let is_damage = error.kind() == ErrorKind::Corruption;
        self.database.blame_file(error.as_ref()).or_else(|| is_damage.then(top)?)
    }

    /// A crash may leave some, which do no harm.
    fn drop_props(&self) {
        let outcome = self.database.db.delete_file_in_range(PROP_KEY, PROP_KEY);
        outcome.or_fatal("work around a bad block");
    }
}
