//! `quillmark cluster safe-to-stop`, and a rolling restart by its word.

use crate::harness::{Cluster, Load};

#[tokio::test]
async fn zones_restart_in_turn_and_a_dead_node_stands_in_the_way_of_only_the_other_zones() {
    let mut cluster = Cluster::launch(6, |options| options.zones = Some(3)).await;
    let load = Load::everywhere(&cluster);
    for first in 1..=3 {
        let zone = cluster.inspect(first).await.nodes[first as usize - 1].zone.clone();
        let said = cluster.shell(&format!("cluster safe-to-stop --wait --zone {zone}")).await;
        assert!(said.succeeds().contains(&format!("safe to stop nodes {first}, {}.", first + 3)));
        for node in [first, first + 3] {
            cluster.kill(node).await;
        }
        load.advance().await;
        for node in [first, first + 3] {
            cluster.restart(node).await;
        }
    }
    cluster.shell("cluster safe-to-stop --wait 1").await.succeeds();
    cluster.shell("cluster safe-to-stop 1 2").await.fails_with("not safe to stop nodes 1, 2");
    cluster.shell("cluster safe-to-stop 7").await.fails_with("no node 7");
    cluster.shell("cluster safe-to-stop --zone nowhere").await.fails_with("no node is in zone");

    cluster.kill(1).await;
    cluster.shell("cluster safe-to-stop 2").await.fails_with("Nodes that do not answer: 1");
    cluster.shell("cluster safe-to-stop --wait 4").await.succeeds();
    cluster.kill(4).await;
    load.advance().await;
    load.finish().await;
}
