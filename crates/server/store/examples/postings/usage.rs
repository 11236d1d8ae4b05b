//! What the process has used, as Linux counts it.

use nix::{
    fcntl::{PosixFadviseAdvice, posix_fadvise},
    sys::resource::{UsageWho, getrusage},
    time::{ClockId, clock_gettime},
};
use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

/// Reads and writes are those that reach the disk, background work's included.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    pub(crate) cpu: Duration,
    pub(crate) read_bytes: u64,
    pub(crate) written_bytes: u64,
}

impl Usage {
    pub(crate) fn now() -> Usage {
        Usage {
            cpu: cpu(ClockId::CLOCK_PROCESS_CPUTIME_ID),
            read_bytes: field("/proc/self/io", "read_bytes:"),
            written_bytes: field("/proc/self/io", "write_bytes:"),
        }
    }

    pub(crate) fn since(self, earlier: Usage) -> Usage {
        Usage {
            cpu: self.cpu - earlier.cpu,
            read_bytes: self.read_bytes - earlier.read_bytes,
            written_bytes: self.written_bytes - earlier.written_bytes,
        }
    }
}

pub(crate) fn thread_cpu() -> Duration {
    cpu(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

/// Of all the living threads that have this name.
pub(crate) fn cpu_of_threads(name: &str) -> Duration {
    let threads =
        fs::read_dir("/proc/self/task").expect("this is Linux").flatten().map(|it| it.path());
    let named =
        threads.filter(|it| fs::read_to_string(it.join("comm")).is_ok_and(|it| it.trim() == name));
    Duration::from_nanos(named.map(|it| field(&format!("{}/schedstat", it.display()), "")).sum())
}

/// It rises whenever this thread reads the disk.
pub(crate) fn thread_reads() -> i64 {
    getrusage(UsageWho::RUSAGE_THREAD).expect("this is Linux").block_reads()
}

pub(crate) fn peak_memory() -> u64 {
    field("/proc/self/status", "VmHWM:") << 10
}

pub(crate) fn size(directory: &Path) -> u64 {
    files(directory).iter().flat_map(fs::metadata).map(|metadata| metadata.blocks() * 512).sum()
}

/// Drops a tree's files from the page cache.
pub(crate) fn evict(directory: &Path) {
    for file in files(directory).iter().flat_map(File::open) {
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).expect("it is a file");
    }
}

fn files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("the clock exists").into()
}

fn field(path: &str, name: &str) -> u64 {
    let text = fs::read_to_string(path).expect("this is Linux");
    let rest = text.lines().find_map(|line| line.strip_prefix(name)).expect("the field exists");
    rest.split_whitespace().next().and_then(|it| it.parse().ok()).expect("it is a number")
}
