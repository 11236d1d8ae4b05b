//! Which reads of this process are waiting for RocksDB, so that one that hangs is noticed.
//!
//! A read takes no lock and no time of day. Whoever samples them keeps the time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use thread_local::ThreadLocal;

/// Rises as its thread begins a read, and again as that ends.
#[derive(Default)]
#[repr(align(64))]
struct Count(AtomicU64);

static COUNTS: ThreadLocal<Count> = ThreadLocal::new();

/// Runs one step that may wait for the disk. Such steps do not nest.
pub(super) fn watched<R>(read: impl FnOnce() -> R) -> R {
    let Count(count) = COUNTS.get_or_default();
    let number = count.load(Relaxed) | 1;
    count.store(number, Relaxed);
    let result = read();
    count.store(number + 1, Relaxed);
    result
}

/// Each read that is under way, by its thread and its number there. It never waits.
pub fn reads_under_way() -> Vec<(usize, u64)> {
    let counts = COUNTS.iter().map(|it| (std::ptr::from_ref(it).addr(), it.0.load(Relaxed)));
    counts.filter(|(_, count)| count % 2 == 1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_shows_until_it_ends_and_differs_from_the_next() {
        let thread = std::ptr::from_ref(COUNTS.get_or_default()).addr();
        let own = || reads_under_way().into_iter().find(|it| it.0 == thread);
        let (first, again) = watched(|| (own().unwrap(), own().unwrap()));
        assert_eq!((first, own()), (again, None));
        assert_ne!(watched(own).unwrap(), first);
    }
}
