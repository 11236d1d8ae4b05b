//! What a calm posting may cost on real nodes, by their metrics. `crates/lab/counts` has the core alone.

use crate::harness::*;
use quillmark_client::Op;

/// Over the three replicas. A change that lowers a count lowers its ceiling too.
const CEILINGS: [(&str, f64); 6] = [
    ("replica_turns_total", 8.0),
    ("replica_mail_total", 11.0),
    ("raft_rebuilds_total", 0.1),
    ("applier_turns_total", 0.5),
    ("peer_messages_sent_total", 7.0),
    ("state_lookups_total", 0.1),
];
const ROUNDS: usize = 9;

async fn counts(cluster: &Cluster) -> [u64; CEILINGS.len()] {
    let mut sums = [0; CEILINGS.len()];
    for node in 1..=3 {
        let counters = cluster.inspect(node).await.counters;
        sums.iter_mut().zip(CEILINGS).for_each(|(sum, (name, _))| *sum += counters[name]);
    }
    sums
}

/// Returns once every replica has applied its group's posting, so that rounds do not overlap.
async fn post_to_every_group(cluster: &Cluster, round: usize) {
    for group in 0..GROUPS {
        let key = format!("entry/{round}");
        let ops = [
            Op::expect_missing(key.clone()),
            Op::put(key, vec![7; 200]),
            Op::add("balance", 1, None),
        ];
        cluster.client.execute(account_in(group, "posted"), ops).await.unwrap();
    }
    let groups = Vec::from_iter(0..GROUPS);
    let applied = async |node| {
        let described = cluster.status(node, &groups).await.described;
        described.iter().map(|it| it.applied).collect::<Vec<_>>()
    };
    until("the replicas are level", async || {
        let first = applied(1).await;
        first == applied(2).await && first == applied(3).await
    })
    .await;
}

/// A crowded machine makes some rounds dearer, by resending and by elections, so the cheapest is judged.
#[tokio::test]
async fn a_calm_posting_stays_under_its_ceilings() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s"]).await;
    post_to_every_group(&cluster, 0).await;
    let mut least = [u64::MAX; CEILINGS.len()];
    for round in 1..=ROUNDS {
        let before = counts(&cluster).await;
        post_to_every_group(&cluster, round).await;
        let after = counts(&cluster).await;
        least = std::array::from_fn(|at| least[at].min(after[at] - before[at]));
    }
    for (total, (name, ceiling)) in least.into_iter().zip(CEILINGS) {
        let each = total as f64 / GROUPS as f64;
        assert!(each <= ceiling, "{name} rose by {each:.2} a posting, for a ceiling of {ceiling}");
    }
    // A leader transfer takes the Raft library.
    cluster.shell("cluster drain 1").await.succeeds();
    until("every counter has counted", async || !counts(&cluster).await.contains(&0)).await;
}
