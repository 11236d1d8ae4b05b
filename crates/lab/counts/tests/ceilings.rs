//! What a calm write may cost in the core, over all its replicas.
//!
//! A change that lowers a count lowers its ceiling too, so that no later one can eat the gain.
//! The ceilings on instructions are in `scripts/count-instructions`.

use quillmark_counts::{Cluster, Counts, GROUPS, Kind};

/// For a posting, a payment and a sale.
const CEILINGS: [(&str, [f64; 3]); 11] = [
    ("turns", [7.0, 35.0, 8.0]),
    ("pieces of mail", [10.0, 50.5, 11.5]),
    ("turns in the apply pool", [0.0, 0.0, 0.046]),
    ("rebuilds", [0.0, 0.0, 0.0]),
    ("messages", [6.0, 30.0, 9.0]),
    ("log writes", [3.0, 15.0, 3.5]),
    ("store reads", [6.0, 47.5, 8.0]),
    ("turns of managers", [0.0, 18.5, 0.48]),
    ("calls", [0.0, 4.0, 0.18]),
    ("allocations", [10.5, 480.0, 62.0]),
    ("bytes allocated", [3_000.0, 101_000.0, 15_000.0]),
];
/// A count that falls below this part of its ceiling needs a lower one.
const LEAST_SHARE: f64 = 0.8;

fn measure(kind: Kind) -> Vec<(&'static str, f64)> {
    let mut cluster = Cluster::new(kind, |work| allocation_counter::opt_out(work));
    let mut counts = Counts::default();
    let allocated = allocation_counter::measure(|| counts = cluster.post(4 * GROUPS));
    let memory =
        [("allocations", allocated.count_total), ("bytes allocated", allocated.bytes_total)];
    let memory = memory.map(|(name, total)| (name, total as f64 / counts.writes as f64));
    [&counts.for_each_write()[..], &memory].concat()
}

fn check(kind: Kind) {
    let measured = measure(kind);
    println!("{measured:.2?}");
    assert_eq!(measured.len(), CEILINGS.len());
    for ((name, count), (bounded, ceilings)) in measured.into_iter().zip(CEILINGS) {
        let ceiling = ceilings[kind as usize];
        assert_eq!(name, bounded);
        assert!(count <= ceiling, "{count:.2} {name}, for a ceiling of {ceiling}");
        assert!(count >= ceiling * LEAST_SHARE, "only {count:.2} {name}: lower the ceiling");
    }
}

#[test]
fn a_calm_posting_stays_just_under_its_ceilings() {
    check(Kind::Posting);
}

#[test]
fn a_calm_payment_stays_just_under_its_ceilings() {
    check(Kind::Payment);
}

#[test]
fn a_payment_to_a_busy_account_stays_just_under_its_ceilings() {
    check(Kind::Sale);
}

#[test]
fn a_payment_to_a_busy_account_takes_the_same_short_way_with_rules() {
    let (plain, ruled) = (measure(Kind::Sale), measure(Kind::RuledSale));
    for ((name, plain), (_, ruled)) in plain.into_iter().zip(ruled) {
        let is_bounded = ["turns", "messages", "log writes"].contains(&name);
        assert!(!is_bounded || ruled <= 1.1 * plain, "{ruled:.2} {name}, and not {plain:.2}");
    }
}
