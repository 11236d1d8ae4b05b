//! What a move may cost on real nodes, by their metrics.

use crate::harness::*;
use quillmark_proto::GetMapRequest;

/// Over the four nodes, with the leader leaving in one move of three. A change that lowers a count lowers its ceiling too.
const CEILINGS: [(&str, f64); 4] = [
    ("replica_turns_total", 58.0),
    ("peer_messages_sent_total", 42.0),
    ("raft_rebuilds_total", 10.0),
    ("snapshots_received_total", 1.0),
];
const WAVES: usize = 6;

async fn count(cluster: &Cluster, nodes: &[u32], name: &str) -> u64 {
    let mut sum = 0;
    for &node in nodes {
        sum += cluster.inspect(node).await.counters[name];
    }
    sum
}

/// Those of the ceilings, and then the snapshots that `leaver` has sent.
async fn counts(cluster: &Cluster, leaver: u32) -> Vec<u64> {
    let mut counts = Vec::new();
    for (name, _) in CEILINGS {
        counts.push(count(cluster, &[1, 2, 3, 4], name).await);
    }
    counts.push(count(cluster, &[leaver], "snapshots_sent_total").await);
    counts
}

/// A crowded machine makes some waves dearer, by resending and by elections, so the cheapest is judged.
#[tokio::test]
async fn a_move_stays_under_its_ceilings_and_the_node_that_it_leaves_sends_nothing() {
    let cluster = Cluster::launch(4, |options| {
        options.groups = 1_200;
        options.node_arguments = vec!["--scrub-every=0s".into()];
    })
    .await;
    let map = cluster.client.map();
    let groups = Vec::from_iter((0..1_200).filter(|&it| !map.nodes_of(it).contains(&4)));
    let mut least = [u64::MAX; CEILINGS.len() + 1];
    for (from, to) in [(1, 4), (4, 1)].into_iter().cycle().take(WAVES) {
        let before = counts(&cluster, from).await;
        Move::new(&groups, from, to).finish(&cluster).await;
        let after = counts(&cluster, from).await;
        least = std::array::from_fn(|at| least[at].min(after[at] - before[at]));
    }
    assert_eq!(least[CEILINGS.len()], 0, "the node that was being emptied sent snapshots");
    for (total, (name, ceiling)) in least.into_iter().zip(CEILINGS) {
        let each = total as f64 / groups.len() as f64;
        println!("{name} rose by {each:.2} a move");
        assert!(each <= ceiling, "{name} is over its ceiling of {ceiling}");
        assert!(total > 0, "{name} counts nothing");
    }
}

#[tokio::test]
async fn the_map_sends_clients_to_a_leader_that_is_leaving_until_its_successor_has_a_copy() {
    let cluster = Cluster::start_with(4, &["--allow-fault-injection"]).await;
    let group = cluster.group_led_by(1);
    cluster.withhold_snapshots(&[1, 2, 3], true).await;
    let moving = tokio::spawn(Move::new(&[group], 1, 4).insist(cluster.connect(1).await));
    let leaders = async || {
        let map = cluster.connect(2).await.cluster().get_map(GetMapRequest::default()).await;
        let span = map.unwrap().into_inner().spans.into_iter().find(|it| it.end > group).unwrap();
        (span.nodes[0], span.interim_leader)
    };
    until("the map names the move", async || leaders().await == (4, 1)).await;

    cluster.withhold_snapshots(&[1, 2, 3], false).await;
    moving.await.unwrap();
    until("the map names its end", async || leaders().await == (4, 0)).await;
}
