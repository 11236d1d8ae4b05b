//! Prints the steps of a calm posting. `scripts/count-instructions` runs it under callgrind.

use quillmark_counts::{Cluster, Counts, GROUPS};
use std::{
    hint::black_box,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

static IS_MEASURING: AtomicBool = AtomicBool::new(false);

/// Callgrind begins to count here.
#[inline(never)]
fn counted(cluster: &mut Cluster) -> Counts {
    black_box(cluster.post(4 * GROUPS))
}

/// Here it stops for a while. Outside [`counted`] it would begin.
#[inline(never)]
fn uncounted(work: &mut dyn FnMut()) {
    work();
    black_box(());
}

fn main() {
    let mut cluster =
        Cluster::new(|work| if IS_MEASURING.load(Relaxed) { uncounted(work) } else { work() });
    IS_MEASURING.store(true, Relaxed);
    let counts = counted(&mut cluster);
    for (name, each) in counts.for_each_posting() {
        println!("{each:10.2} {name}");
    }
    println!("over {} postings", counts.postings);
}
