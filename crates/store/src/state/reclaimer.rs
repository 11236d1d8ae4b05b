//! Gives back the space of RocksDB's deleted tables a little at a time.
//!
//! Unlinking a table frees all its blocks at once, and on a disk mounted with `discard` that holds
//! up every sync for about a millisecond per megabyte. RocksDB cannot be told to go slower through
//! its C interface. So tables are held open here, which makes unlinking them free nothing, and are
//! then shrunk step by step. A crash merely frees them at once.

use super::State;
use crate::{
    files::{SHRINK_PAUSE, names, shrink_slowly},
    signal::{self, Signal},
};
use std::{
    collections::BTreeMap, fs::File, io, os::unix::fs::MetadataExt, path::PathBuf,
    thread::JoinHandle, time::Duration,
};

const POLL: Duration = Duration::from_millis(250);
/// Only the newest tables are held. They are the ones that compactions soon replace.
const MOST_HELD: usize = 2048;
/// The pace rises with each such amount that waits, and so settles at the pace of compactions.
const HASTENING_BYTES: u64 = 384 << 20;
/// Tables are unlinked a little after the change that makes them obsolete.
const POLLS_AFTER_CHANGE: u32 = 8;

#[derive(Default)]
pub(super) struct Reclaimer(pub(super) Signal<()>);

struct Tables {
    state: State,
    directory: PathBuf,
    /// By number, which rises with time.
    held: BTreeMap<u64, File>,
    version: u64,
    polls_left: u32,
}

impl State {
    pub(super) fn start_reclaimer(&self) -> JoinHandle<()> {
        let directory = self.0.database.path().to_owned();
        let mut tables = Tables {
            state: self.clone(),
            directory,
            held: BTreeMap::new(),
            version: 0,
            polls_left: 0,
        };
        signal::repeat("reclaimer", move || tables.turn())
    }
}

impl Tables {
    fn turn(&mut self) -> Option<()> {
        let version = self.state.property("rocksdb.current-super-version-number");
        if version != self.version {
            (self.version, self.polls_left) = (version, POLLS_AFTER_CHANGE);
        }
        if self.polls_left > 0 {
            match self.hold_new().and_then(|()| self.reclaim_one()) {
                Ok(true) => return Some(()),
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "could not pace the deletion of old tables"),
            }
            self.polls_left -= 1;
        }
        self.state.0.reclaimer.0.pause(POLL)
    }

    fn hold_new(&mut self) -> io::Result<()> {
        let mut tables: Vec<_> = names(&self.directory)?
            .into_iter()
            .filter_map(|name| Some((name.strip_suffix(".sst")?.parse::<u64>().ok()?, name)))
            .collect();
        tables.sort_unstable();
        for (number, name) in tables.into_iter().rev().take(MOST_HELD) {
            // A table that is already gone needs no holding.
            if !self.held.contains_key(&number)
                && let Ok(file) = File::options().write(true).open(self.directory.join(name))
            {
                self.held.insert(number, file);
            }
        }
        while self.held.len() > MOST_HELD {
            self.held.pop_first();
        }
        Ok(())
    }

    /// Returns whether there was a deleted table. One with a name left, in a backup say, is not.
    fn reclaim_one(&mut self) -> io::Result<bool> {
        let (mut oldest, mut waiting_bytes) = (None, 0);
        for (&number, file) in &self.held {
            let metadata = file.metadata()?;
            if metadata.nlink() == 0 {
                oldest = oldest.or(Some(number));
                waiting_bytes += metadata.len();
            }
        }
        let Some(file) = oldest.and_then(|number| self.held.remove(&number)) else {
            return Ok(false);
        };
        let haste = 1 + waiting_bytes / HASTENING_BYTES;
        shrink_slowly(&file, SHRINK_PAUSE / haste as u32, &|| {
            self.state.0.reclaimer.0.is_closed()
        })?;
        Ok(true)
    }
}
