//! The memory allocator, which serves RocksDB too.
//!
//! Freed pages go back to the system on background threads, so no request waits for that, and those
//! threads sleep for good once there is nothing left to give back.
//!
//! That takes ten seconds, in which a node can free more than it may hold. So while a node is near
//! its limit, pages go back as they are freed.

use quillmark_node::MemoryLimit;
use std::{
    ffi::{CString, c_char},
    fs::File,
    io,
    os::unix::fs::FileExt,
    ptr, thread,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The fixed settings, which the allocator finds by this name as it starts.
///
/// A turn touches a few cold lines among 240,000 replicas, so it is mostly a wait for the page
/// tables. Huge pages shorten that, and few arenas keep them full. Large blocks have an arena of
/// their own, so that freeing them splits no huge page that small ones share.
#[expect(unsafe_code, reason = "a setting of the build would not reach `cargo install`")]
#[unsafe(export_name = "malloc_conf")]
#[used]
// SAFETY: It points to a string that lasts, and takes the place of a pointer that may be replaced.
static SETTINGS: &c_char =
    unsafe { &*c"thp:always,metadata_thp:always,narenas:8,oversize_threshold:1048576".as_ptr() };

/// A smaller node cannot spare the unused parts of huge pages, and has too few replicas to gain from them.
const MIN_HUGE_PAGE_LIMIT: u64 = 512 << 20;
/// The next look comes before a node that grows this fast could reach its limit.
const FASTEST_GROWTH_PER_SECOND: f64 = 8e9;
/// What brought a node near its limit may go on, and no longer show.
const CALM_TIME: Duration = Duration::from_secs(60);
const CALM_INTERVAL: Duration = Duration::from_secs(1);
/// The allocator's default.
const USUAL_DECAY_MILLIS: isize = 10_000;
/// More than the fixed settings allow.
const ARENAS: u32 = 32;

/// Watches the process, so that freed pages do not take it past its limit.
pub(crate) fn keep_within(memory: MemoryLimit) -> io::Result<()> {
    let limit = memory.bytes();
    #[cfg(target_os = "linux")]
    if limit < MIN_HUGE_PAGE_LIMIT {
        nix::sys::prctl::set_thp_disable(true)?;
    }
    let status = match File::open("/proc/self/status") {
        Ok(status) if memory.near() > 0 => status,
        _ => {
            keep_freed_pages(false);
            return Ok(());
        }
    };
    let resident = move || resident_bytes(&status).unwrap_or(limit);
    let watch = move || {
        loop {
            while let Some(used) = Some(resident()).filter(|&used| used <= memory.near()) {
                let room = (limit - used) as f64;
                thread::sleep(Duration::from_secs_f64(room / FASTEST_GROWTH_PER_SECOND));
            }
            keep_freed_pages(false);
            tracing::info!("near --memory, so freed pages are given back at once");
            let mut last_near = Instant::now();
            while last_near.elapsed() < CALM_TIME {
                thread::sleep(CALM_INTERVAL);
                if resident() > memory.near() {
                    last_near = Instant::now();
                }
            }
            keep_freed_pages(true);
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

fn resident_bytes(status: &File) -> Option<u64> {
    let mut text = [0; 4096];
    let length = status.read_at(&mut text, 0).ok()?;
    let text = String::from_utf8_lossy(&text[..length]);
    let field = text.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(field.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

fn keep_freed_pages(keep: bool) {
    let millis = if keep { USUAL_DECAY_MILLIS } else { 0 };
    // For the arenas that are yet to be made, and then for those that exist.
    set("arenas.dirty_decay_ms".into(), millis);
    (0..ARENAS).for_each(|arena| set(format!("arena.{arena}.dirty_decay_ms"), millis));
}

/// Does nothing if there is no such setting.
#[expect(unsafe_code, reason = "the allocator's crate has no safe way to change a setting")]
fn set(name: String, mut value: isize) {
    let name = CString::new(name).expect("a setting's name is text");
    let (new, bytes) = ((&raw mut value).cast(), size_of::<isize>());
    // SAFETY: Both pointers outlive the call, which checks the value's size against the setting's.
    unsafe {
        tikv_jemalloc_sys::mallctl(name.as_ptr(), ptr::null_mut(), ptr::null_mut(), new, bytes)
    };
}
