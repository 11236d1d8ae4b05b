//! A start holds little of the log in memory. Counting what is allocated takes a binary of its own.

#![expect(unsafe_code, reason = "an allocator is unsafe to implement")]

#[allow(dead_code)]
#[path = "store/fixture.rs"]
mod fixture;

use fixture::*;
use quillmark_model::Data;
use quillmark_store::Options;
use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

const MIB: usize = 1 << 20;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

// SAFETY: the system's allocator does all the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller has promised the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller has promised the same.
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn a_start_keeps_only_the_unflushed_of_one_large_write_to_each_of_many_groups() {
    const GROUPS: u64 = 240;
    const BYTES: usize = MIB / 4;
    let directory = tempfile::tempdir().unwrap();
    // No checkpoint comes, so all 60 MiB are replayed.
    let options = || Options { log_file_bytes: 8 << 20, checkpoint_bytes: 64 << 20, ..small() };
    let is_applied = |group: u64| !group.is_multiple_of(40);
    let node = Node::open_with(&directory, options()).unwrap();
    for group in 0..GROUPS {
        node.append(group, 3, BYTES);
        node.state.write(group, &applied(2 + u64::from(is_applied(group))), &[]);
    }
    node.flush();
    drop(node);

    let before = HELD.load(Relaxed);
    PEAK.store(before, Relaxed);
    let node = Node::open_with(&directory, options()).unwrap();
    let peak = (PEAK.load(Relaxed) - before) / MIB;
    assert!(peak < 32, "it took {peak} MiB");
    for group in 0..GROUPS {
        let kept = if is_applied(group) { <_>::default() } else { tail(3, BYTES).entries };
        assert!(node.recovered_tail(group).entries == kept, "group {group}");
    }
}
