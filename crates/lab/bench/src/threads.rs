//! What a local node's threads have used, by the kind of their work, as the kernel tells it.
//!
//! It goes by their names, so it needs nothing of the node's build.

use parking_lot::Mutex;
use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

/// A kind of work.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    Logging,
    /// The apply pool, where requests wait for the disk.
    Applying,
    /// Reading, sending and storing snapshots.
    Moving,
    /// Purging removed replicas.
    Removing,
    /// Flushes and merges, and all that has no disk traffic.
    Other,
}

/// Something that a thread uses.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Use {
    CpuMicros,
    ReadCalls,
    ReadBytes,
    WrittenBytes,
}

const USES: [Use; 4] = [Use::CpuMicros, Use::ReadCalls, Use::ReadBytes, Use::WrittenBytes];

/// Among a sample's counts, the threads of each name have their microseconds on a core under the
/// first of these prefixes, and those that they waited for a core under the second.
pub(crate) const RUNNING: &str = "running/";
pub(crate) const QUEUED: &str = "queued/";

/// Follows one node through its restarts.
#[derive(Debug, Clone, Default)]
pub(crate) struct Threads(Arc<Mutex<Watched>>);

#[derive(Debug, Default)]
struct Watched {
    process: u32,
    /// By thread id.
    readings: BTreeMap<String, Reading>,
    /// A thread that has ended leaves out only what it used after its last reading.
    totals: BTreeMap<String, u64>,
}

/// The [`USES`], and then the times for [`RUNNING`] and [`QUEUED`].
type Reading = [u64; USES.len() + 2];

impl Work {
    fn of(thread: &str) -> Work {
        match thread {
            "log" => Work::Logging,
            "snapshot" | "staging" => Work::Moving,
            "cleanup" => Work::Removing,
            _ if thread.starts_with("apply-") => Work::Applying,
            _ => Work::Other,
        }
    }

    /// The name of a total among a sample's counts.
    pub(crate) fn count(self, of: Use) -> String {
        format!("{self:?}.{of:?}")
    }
}

impl Threads {
    pub(crate) fn follow(&self, process: u32) {
        let mut watched = self.0.lock();
        (watched.process, watched.readings) = (process, BTreeMap::new());
    }

    /// All that the node's processes have used so far.
    pub(crate) fn totals(&self) -> BTreeMap<String, u64> {
        let mut watched = self.0.lock();
        let threads = fs::read_dir(format!("/proc/{}/task", watched.process));
        for thread in threads.into_iter().flatten().flatten() {
            let Some((name, now)) = read(&thread.path()) else { continue };
            let id = thread.file_name().to_string_lossy().into();
            let before = watched.readings.insert(id, now).unwrap_or_default();
            let pool = name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '-');
            let times = [RUNNING, QUEUED].map(|prefix| format!("{prefix}{pool}"));
            let counts = USES.map(|of| Work::of(&name).count(of)).into_iter().chain(times);
            for ((count, before), now) in counts.zip(before).zip(now) {
                *watched.totals.entry(count).or_default() += crate::record::rise(before, now);
            }
        }
        watched.totals.clone()
    }
}

fn read(thread: &Path) -> Option<(String, Reading)> {
    let text = |name| fs::read_to_string(thread.join(name)).ok();
    let (name, io, times) = (text("comm")?.trim().to_owned(), text("io")?, text("schedstat")?);
    let field = |name| io.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    let micros = |column| Some(times.split_whitespace().nth(column)?.parse::<u64>().ok()? / 1_000);
    let (running, queued) = (micros(0)?, micros(1)?);
    // The page cache charges the log a whole folio for each page that it dirties.
    let written = if Work::of(&name) == Work::Logging { "wchar:" } else { "write_bytes:" };
    Some((
        name,
        [running, field("syscr:")?, field("read_bytes:")?, field(written)?, running, queued],
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{io::Write, process, thread};

    #[test]
    fn what_a_thread_has_written_counts_for_its_work_once_and_after_its_end() {
        let threads = Threads::default();
        threads.follow(process::id());
        let written = |work: Work| threads.totals().get(&work.count(Use::WrittenBytes)).copied();
        thread::scope(|scope| {
            let log = || {
                tempfile::tempfile().unwrap().write_all(&[0; 5_000]).unwrap();
                assert_eq!(written(Work::Logging), Some(5_000));
            };
            thread::Builder::new().name("log".into()).spawn_scoped(scope, log).unwrap();
        });
        assert_eq!((written(Work::Logging), written(Work::Moving)), (Some(5_000), None));
    }
}
