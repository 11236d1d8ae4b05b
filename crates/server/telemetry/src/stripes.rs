//! Threads count in different copies of a metric, so that they rarely share a cache line.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub(crate) const STRIPES: usize = 16;

/// The copy that the calling thread counts in.
pub(crate) fn own_stripe() -> usize {
    static THREADS_SEEN: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static OWN: usize = THREADS_SEEN.fetch_add(1, Relaxed) % STRIPES);
    OWN.with(|&stripe| stripe)
}
