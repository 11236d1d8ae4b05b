//! The memory allocator, which serves RocksDB too.
//!
//! Freed pages go back to the system on background threads, so no request waits for that, and those
//! threads sleep for good once there is nothing left to give back.
//!
//! That takes ten seconds, in which a node can free more than it may hold. So while a node is near
//! its limit, pages go back within two seconds. Only at a critical size do they go back as they are
//! freed. Each large buffer then costs page faults, and its freeing interrupts every core that runs the node.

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
const MIN_HUGE_PAGE_LIMIT: u64 = 2 << 30;
/// The next look comes before a node that grows this fast could reach its limit.
const FASTEST_GROWTH_PER_SECOND: f64 = 8e9;
/// What brought a node near its limit, or to a critical size, may go on and no longer show.
const NEAR_TIME: Duration = Duration::from_secs(60);
const CRITICAL_TIME: Duration = Duration::from_secs(3);
/// How long freed pages are kept. The first is the allocator's default.
const USUAL_DECAY_MILLIS: isize = 10_000;
const NEAR_DECAY_MILLIS: isize = 2_000;
/// The allocator's number for the sum of its arenas.
const ALL_ARENAS: u32 = 4096;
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
            set_decay(0);
            return Ok(());
        }
    };
    let watch = move || {
        let (mut pressure, mut decay) = (Pressure::default(), USUAL_DECAY_MILLIS);
        loop {
            let used = resident_bytes(&status).unwrap_or(limit);
            let wanted = pressure.decay_millis(&memory, used, Instant::now());
            if wanted != decay {
                if decay == USUAL_DECAY_MILLIS {
                    tracing::info!("near --memory, so freed pages are given back sooner");
                }
                decay = wanted;
                set_decay(decay);
            }
            memory.note_freed(if decay == NEAR_DECAY_MILLIS { freed_bytes() } else { 0 });
            let room = limit - used.min(memory.critical());
            thread::sleep(Duration::from_secs_f64(room as f64 / FASTEST_GROWTH_PER_SECOND));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// When the process was last near its limit, and when its size was last critical.
#[derive(Default)]
struct Pressure {
    near_at: Option<Instant>,
    critical_at: Option<Instant>,
}

impl Pressure {
    /// How long freed pages may be kept, now that the resident size is `used`.
    fn decay_millis(&mut self, memory: &MemoryLimit, used: u64, now: Instant) -> isize {
        let holds = |last: &mut Option<Instant>, bytes, time| {
            *last = if used > bytes { Some(now) } else { last.filter(|&at| now - at < time) };
            last.is_some()
        };
        let is_near = holds(&mut self.near_at, memory.near(), NEAR_TIME);
        match holds(&mut self.critical_at, memory.critical(), CRITICAL_TIME) {
            true => 0,
            false if is_near => NEAR_DECAY_MILLIS,
            false => USUAL_DECAY_MILLIS,
        }
    }
}

fn resident_bytes(status: &File) -> Option<u64> {
    let mut text = [0; 4096];
    let length = status.read_at(&mut text, 0).ok()?;
    let text = String::from_utf8_lossy(&text[..length]);
    let field = text.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(field.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// The pages that have been freed, and not yet given back.
fn freed_bytes() -> u64 {
    // The allocator adds up its arenas only when it is told to.
    set("epoch".into(), 1);
    (get(format!("stats.arenas.{ALL_ARENAS}.pdirty")) * get("arenas.page".into())) as u64
}

fn set_decay(millis: isize) {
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

/// It is 0 if there is no such figure.
#[expect(unsafe_code, reason = "the allocator's crate has no safe way to read a figure")]
fn get(name: String) -> usize {
    let name = CString::new(name).expect("a figure's name is text");
    let (mut value, mut bytes) = (0_usize, size_of::<usize>());
    let old = (&raw mut value).cast();
    // SAFETY: The pointers outlive the call, which checks the value's size against the figure's.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), old, &raw mut bytes, ptr::null_mut(), 0) };
    value
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_pages_are_reused_near_the_limit_and_go_back_at_once_only_at_a_critical_size() {
        let (memory, mut pressure, began) =
            (MemoryLimit::new(768 << 20), Pressure::default(), Instant::now());
        let looks = [(0, 500), (1, 600), (2, 710), (4, 600), (6, 600), (65, 500), (67, 500)];
        let decays = looks.map(|(second, mib)| {
            pressure.decay_millis(&memory, mib << 20, began + Duration::from_secs(second))
        });
        assert_eq!(decays, [10_000, 2_000, 0, 0, 2_000, 2_000, 10_000]);
    }

    #[test]
    fn the_allocator_tells_of_its_freed_pages() {
        let has_some = (0..100).any(|_| {
            drop(std::hint::black_box(vec![1_u8; 512 << 10]));
            freed_bytes() >= 512 << 10
        });
        assert!(has_some);
    }
}
