//! A bit that flips in the map in a node's memory.

use crate::harness::{Cluster, GROUPS, Load, until};
use quillmark_proto::InjectFaultRequest;

#[tokio::test]
async fn a_node_whose_map_seems_to_have_dropped_its_replica_keeps_it_and_fetches_another_map() {
    let cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    let (load, groups) = (Load::everywhere(&cluster), Vec::from_iter(0..GROUPS));
    load.advance().await;
    for node in 1..=3 {
        let replicas = async || {
            let described = cluster.status(node, &groups).await.described;
            Vec::from_iter(described.into_iter().map(|it| it.replica))
        };
        let (before, garble_map_at) = (replicas().await, Some(cluster.group_led_by(node)));
        let fault = InjectFaultRequest { garble_map_at, ..<_>::default() };
        cluster.connect(node).await.admin().inject_fault(fault).await.unwrap();
        let repairs = async || cluster.inspect(node).await.counters["map_repairs_total"];
        until("the map is replaced", async || repairs().await == 1).await;
        load.advance().await;
        assert_eq!(replicas().await, before);
    }
    cluster.shell("cluster wait").await.succeeds();
    load.finish().await;
}
