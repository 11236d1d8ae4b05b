//! Log files made ready ahead of need.
//!
//! Syncing an overwrite needs no commit of the file system's journal, and so never waits behind
//! other files' writes. Spares are therefore written in full, or are log files that were cut off.

use crate::{
    error::OrFatal,
    files::{REQUEST_BYTES, cache_gently, names, remove_slowly, sync_directory},
    ownership::is_log_file,
    signal::Signal,
};
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

const EXTENSION: &str = "spare";
/// Enough for all that one checkpoint frees in a lane.
const MAX_SPARES: usize = 4;
/// How much of a new store's first files is synced at once. The node waits for each of those syncs
/// before it listens, and as yet has no log of its own to be gentle to.
pub(super) const FIRST_SYNC_BYTES: usize = 16 * REQUEST_BYTES;
const FILL_PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Spares {
    directory: PathBuf,
    file_bytes: u64,
    pool: Signal<Pool>,
}

#[derive(Default)]
struct Pool {
    /// The last is the next to be taken.
    ready: Vec<PathBuf>,
    /// Whether the present log file is filling up.
    wanted: bool,
}

impl Spares {
    /// Adopts the spares in `directory`, and deletes those that were never finished.
    pub(super) fn open(directory: &Path, file_bytes: u64) -> io::Result<Spares> {
        let spares = Spares { directory: directory.into(), file_bytes, pool: Signal::default() };
        for name in names(directory)?.iter().filter(|name| is_log_file(name, EXTENSION)) {
            let path = directory.join(name);
            if path.metadata()?.len() == file_bytes {
                spares.pool.lock().ready.push(path);
            } else {
                fs::remove_file(path)?;
            }
        }
        Ok(spares)
    }

    /// Says that a spare will soon be taken.
    pub(super) fn expect_need(&self) {
        self.pool.lock().wanted = true;
        self.pool.notify();
    }

    /// Moves a spare to `path`, if there is one.
    pub(super) fn take(&self, path: &Path) -> io::Result<()> {
        let spare = self.pool.lock().ready.pop();
        spare.map_or(Ok(()), |spare| fs::rename(spare, path))
    }

    /// Keeps a log file that was cut off as a spare, or deletes it.
    pub(super) fn give_back(&self, path: &Path) -> io::Result<()> {
        // The new name must be durable first: under its old one, a shortened file is damage.
        let spare = self.new_path();
        fs::rename(path, &spare)?;
        sync_directory(&self.directory)?;
        if self.pool.lock().ready.len() >= MAX_SPARES {
            return remove_slowly(&spare, &|| self.pool.is_closed());
        }
        // The next use then overwrites all of it, and leaves no stale end.
        let file = File::options().write(true).open(&spare)?;
        file.set_len(self.file_bytes)?;
        file.sync_all()?;
        self.pool.lock().ready.insert(0, spare);
        Ok(())
    }

    /// Waits until a spare will soon be needed, and sees that one is ready. `None` once closed.
    pub(crate) fn replenish(&self) -> Option<()> {
        let mut pool = self.pool.wait(|pool| pool.wanted)?;
        pool.wanted = false;
        let next = pool.ready.last().cloned();
        drop(pool);
        match next {
            // The log reads its header. If it has taken the spare meanwhile, this is too late anyway.
            Some(spare) => _ = File::open(spare).and_then(|it| cache_gently(it, || false)),
            None => self.make(REQUEST_BYTES).or_fatal("prepare a log file"),
        }
        Some(())
    }

    /// Makes a spare, `sync_bytes` at a time, since a log may be syncing to the same disk.
    pub(super) fn make(&self, sync_bytes: usize) -> io::Result<()> {
        let path = self.new_path();
        let mut file = File::create(&path)?;
        let zeros = vec![0; REQUEST_BYTES];
        for start in (0..self.file_bytes as usize).step_by(REQUEST_BYTES) {
            file.write_all(&zeros[..REQUEST_BYTES.min(self.file_bytes as usize - start)])?;
            if (start + REQUEST_BYTES).is_multiple_of(sync_bytes) {
                file.sync_data()?;
                self.pool.pause(FILL_PAUSE);
            }
        }
        file.sync_all()?;
        self.pool.lock().ready.push(path);
        Ok(())
    }

    pub(crate) fn close(&self) {
        self.pool.close();
    }

    fn new_path(&self) -> PathBuf {
        self.directory.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>()))
    }
}
