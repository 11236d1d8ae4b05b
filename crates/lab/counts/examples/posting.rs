//! Prints the steps of a calm posting, or of a `payment` or a `sale` if that is its argument.
//! A second argument of 5 gives each group five replicas.
//! `scripts/count-instructions` runs it under callgrind.

use quillmark_counts::{Cluster, Counts, GROUPS, Kind};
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
    let kind = match std::env::args().nth(1).as_deref() {
        None | Some("posting") => Kind::Posting,
        Some("payment") => Kind::Payment,
        Some("sale") => Kind::Sale,
        Some("ruled-sale") => Kind::RuledSale,
        Some(other) => panic!("{other} is not `posting`, `payment`, `sale` or `ruled-sale`"),
    };
    let replicas = std::env::args().nth(2).map_or(3, |it| it.parse().expect("3 or 5 replicas"));
    let mut cluster = Cluster::with_replicas(replicas, kind, |work| {
        if IS_MEASURING.load(Relaxed) { uncounted(work) } else { work() }
    });
    IS_MEASURING.store(true, Relaxed);
    let counts = counted(&mut cluster);
    for (name, each) in counts.for_each_write() {
        println!("{each:10.2} {name}");
    }
    println!("over {} writes", counts.writes);
}
