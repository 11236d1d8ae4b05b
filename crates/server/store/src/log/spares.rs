//! Log files made ready ahead of need.
//!
//! Syncing an overwrite needs no commit of the file system's journal, and so never waits behind
//! other files' writes. Spares are therefore written in full, or are log files that were cut off.

use crate::{
    Options,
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
/// However seldom the checkpoints come.
const MAX_SPARES: u64 = 4;
/// How much of a new store's first files is synced at once. The node waits for each of those syncs
/// before it listens, and as yet has no log of its own to be gentle to.
pub(super) const FIRST_SYNC_BYTES: usize = 16 * REQUEST_BYTES;
const FILL_PAUSE: Duration = Duration::from_millis(1);

/// How large a lane's files are, and how many of them it keeps for use again.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    pub(super) file_bytes: u64,
    max_spares: usize,
}

impl Sizes {
    /// With spares enough for all that one checkpoint frees in one of `lanes`.
    pub(super) fn new(options: &Options, lanes: u64) -> Sizes {
        let filled = options.checkpoint_bytes.div_ceil(options.log_file_bytes * lanes);
        // One more, since a checkpoint may come anywhere in a file.
        let max_spares = (filled + 1).min(MAX_SPARES) as usize;
        Sizes { file_bytes: options.log_file_bytes, max_spares }
    }
}

pub(crate) struct Spares {
    directory: PathBuf,
    file_bytes: u64,
    max_spares: usize,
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
    pub(super) fn open(directory: &Path, sizes: Sizes) -> io::Result<Spares> {
        let (Sizes { file_bytes, max_spares }, pool) = (sizes, Signal::default());
        let spares = Spares { directory: directory.into(), file_bytes, max_spares, pool };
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
        if self.pool.lock().ready.len() >= self.max_spares {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// How many spares one of three lanes keeps, of ten files that were cut off.
    fn kept(options: &Options) -> usize {
        let directory = tempfile::tempdir().unwrap();
        let spares = Spares::open(directory.path(), Sizes::new(options, 3)).unwrap();
        let path = directory.path().join("cut");
        for _ in 0..10 {
            File::create(&path).unwrap();
            spares.give_back(&path).unwrap();
        }
        names(directory.path()).unwrap().len()
    }

    #[test]
    fn a_lane_keeps_no_more_spares_than_a_checkpoint_frees() {
        let usual = Options::new(1);
        assert_eq!(kept(&usual), 4);
        assert_eq!(kept(&Options { checkpoint_bytes: 2 * usual.log_file_bytes, ..usual }), 2);
    }
}
