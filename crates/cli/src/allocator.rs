//! The memory allocator, which serves RocksDB too. Its fixed settings are in `.cargo/config.toml`.
//!
//! Freed pages go back to the system on background threads, so no request waits for that, and those
//! threads sleep for good once there is nothing left to give back.

use std::hint::black_box;
use tikv_jemalloc_ctl::{Access, Error, Name, opt};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LARGE_DECAY_MILLIS: isize = 120_000;

/// Keeps large blocks for minutes once they are freed, where other memory is kept for seconds.
///
/// Memtables free and take such blocks all the time. Getting a huge page back from the system can
/// take 5 ms, and every write to the memtable waits for it.
#[expect(unsafe_code, reason = "the library has no typed names for these settings")]
pub(crate) fn keep_large_blocks() -> Result<(), Error> {
    // SAFETY: jemalloc documents this setting as a `size_t`.
    let large_bytes = unsafe { Name::<usize>::new(b"opt.oversize_threshold\0") }?.read()?;
    // Their arena comes after the ordinary ones, and is made by its first use.
    black_box(Vec::<u8>::with_capacity(large_bytes));
    let name = format!("arena.{}.dirty_decay_ms\0", opt::narenas::read()?);
    // SAFETY: jemalloc documents this setting as an `ssize_t`.
    unsafe { Name::<isize>::new(name.as_bytes()) }?.write(LARGE_DECAY_MILLIS)
}
