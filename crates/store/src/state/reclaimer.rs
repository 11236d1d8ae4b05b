//! Gives back the space of RocksDB's deleted tables a little at a time.
//!
//! Unlinking a table frees all its blocks at once, and on a disk mounted with `discard` that holds
//! up every sync for about a millisecond per megabyte. RocksDB cannot be told to go slower through
//! its C interface. So tables are held open here, which makes unlinking them free nothing, and are
//! then shrunk step by step, as fast as compaction may replace them. A crash merely frees them at once.

use super::State;
use crate::{
    files::{SHRINK_STEP, names, shrink_slowly},
    signal::{self, Signal},
};
use rustix::process::{Resource, getrlimit};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    thread::JoinHandle,
    time::Duration,
};

const POLL: Duration = Duration::from_millis(250);
/// Tables are unlinked a little after the change that makes them obsolete.
const POLLS_AFTER_CHANGE: u32 = 8;

#[derive(Default)]
pub(super) struct Reclaimer(pub(super) Signal<()>);

struct Tables {
    state: State,
    directory: PathBuf,
    named: BTreeMap<String, File>,
    deleted: VecDeque<File>,
    /// Of both together. Tables beyond this are freed at once, rather than use up all descriptors.
    most_held: usize,
    version: u64,
    polls_left: u32,
}

impl State {
    pub(super) fn start_reclaimer(&self) -> JoinHandle<()> {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let mut tables = Tables {
            state: self.clone(),
            directory: self.0.database.path().to_owned(),
            named: BTreeMap::new(),
            deleted: VecDeque::new(),
            most_held: (descriptors / 4) as usize,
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
        let was_idle = self.look().and_then(|()| self.reclaim_one()).unwrap_or_else(|error| {
            tracing::warn!(%error, "could not pace the deletion of old tables");
            true
        });
        self.state.0.reclaimer.0.pause(if was_idle { POLL } else { Duration::ZERO })
    }

    /// Holds the new tables, and queues those that have gone.
    fn look(&mut self) -> io::Result<()> {
        let Some(polls_left) = self.polls_left.checked_sub(1) else { return Ok(()) };
        self.polls_left = polls_left;
        let mut present = BTreeSet::from_iter(names(&self.directory)?);
        let gone = self.named.extract_if(.., |name, _| !present.remove(name));
        self.deleted.extend(gone.map(|(_, file)| file));
        let room = self.most_held.saturating_sub(self.named.len() + self.deleted.len());
        for name in present.into_iter().filter(|name| name.ends_with(".sst")).take(room) {
            // A table that is already gone needs no holding.
            if let Ok(file) = File::options().write(true).open(self.directory.join(&name)) {
                self.named.insert(name, file);
            }
        }
        Ok(())
    }

    /// Returns whether there was nothing to do.
    fn reclaim_one(&mut self) -> io::Result<bool> {
        let Some(file) = self.deleted.pop_front() else { return Ok(true) };
        // Shrinking a table that has another name, in a backup say, would destroy that one too.
        if file.metadata()?.nlink() == 0 {
            // Somewhat faster, since shrinking takes time of its own.
            let pause = self.state.0.merging.time_for(SHRINK_STEP) * 3 / 4;
            shrink_slowly(&file, pause, &|| self.state.0.reclaimer.0.is_closed())?;
        }
        Ok(false)
    }
}
