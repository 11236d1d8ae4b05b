//! No copy is replaced by a leader's that is damaged.

use crate::{
    custody::condemn,
    harness::{Cluster, Filling, Move, until},
    scrub::{alter, await_all_alike, await_all_like, hashes, holders, total},
};

/// With no spool, a member that has been away needs a snapshot.
const FLAGS: [&str; 3] = ["--scrub-every=0s", "--allow-fault-injection", "--spool-size=0"];

#[tokio::test]
async fn a_first_move_passes_on_no_copy_that_differs() {
    let cluster = Cluster::start_with(4, &FLAGS).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 1).await;
    let [1, staying, leaving] = cluster.client.map().nodes_of(group)[..] else { panic!("1 leads") };
    let sound = await_all_alike(&cluster, &[1, staying, leaving], group).await.remove(1);
    let new = (2..=4).find(|it| ![staying, leaving].contains(it)).unwrap();
    alter(&cluster, 1, group).await;
    Move::new(&[group], leaving, new).finish(&cluster).await;
    let copies = hashes(&cluster, &[staying, new], group).await;
    assert_eq!(copies[0].hash, copies[1].hash, "it spread");
    await_all_like(&cluster, &[staying, new], group, &sound).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_laggard_gets_no_copy_that_differs_from_the_third_members() {
    let mut cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    Filling::write_without_ids(&cluster, group, 1).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    alter(&cluster, 1, group).await;
    cluster.kill(2).await;
    let filling = Filling::write_without_ids(&cluster, group, 4).await;
    let sound = hashes(&cluster, &[1, 3], group).await.remove(1);
    cluster.restart(2).await;
    assert_eq!(await_all_like(&cluster, &[1, 2, 3], group, &sound).await, sound.hash);
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_lost_copy_is_not_replaced_by_one_that_differs_from_the_third_members() {
    let mut cluster = Cluster::start_with(4, &FLAGS).await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write_without_ids(&cluster, group, 1).await;
    let [1, reference, lost] = cluster.client.map().nodes_of(group)[..] else { panic!("1 leads") };
    let sound = await_all_alike(&cluster, &[1, reference, lost], group).await.remove(1);
    alter(&cluster, 1, group).await;
    cluster.kill(lost).await;
    let line = format!("cluster destroyed {lost} --yes");
    until(&line, async || cluster.shell(&line).await.is_success()).await;
    let is_repaired = async || holders(&cluster, group).await.len() == 3;
    until("it is repaired", is_repaired).await;
    let nodes = holders(&cluster, group).await;
    assert_eq!(await_all_like(&cluster, &nodes, group, &sound).await, sound.hash);
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_move_and_a_repair_end_though_a_firewall_has_forgotten_the_connections_between_nodes() {
    let cluster = Cluster::launch(4, |options| {
        (options.proxied, options.forwarding_proxied) = (true, true);
        options.node_arguments.extend(FLAGS.map(Into::into));
    })
    .await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let group = cluster.group_led_by(1);
    let [1, staying, leaving] = cluster.client.map().nodes_of(group)[..] else { panic!("1 leads") };
    let new = (2..=4).find(|it| ![staying, leaving].contains(it)).unwrap();
    Filling::write_without_ids(&cluster, group, 1).await;
    Move::new(&[group], leaving, new).finish(&cluster).await;
    Move::new(&[group], new, leaving).finish(&cluster).await;
    // Node 1 keeps the connections by which it asks for the others' proofs.
    condemn(&cluster, 1, group).await;
    await_all_alike(&cluster, &[1, staying, leaving], group).await;
    cluster.nodes.network().forget_connections();
    Move::new(&[group], staying, new).finish(&cluster).await;
    let old = hashes(&cluster, &[1], group).await[0].copy;
    condemn(&cluster, 1, group).await;
    assert_ne!(await_all_alike(&cluster, &[1, new, leaving], group).await[0].copy, old);
}

#[tokio::test]
async fn a_move_reads_its_group_once() {
    let cluster = Cluster::start_with(4, &FLAGS).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 1).await;
    Move::new(&[group], 3, 4).finish(&cluster).await;
    Move::new(&[group], 2, 3).finish(&cluster).await;
    assert_eq!(total(&cluster, "scrub_read_bytes_total").await, 0);
    filling.verify(&cluster).await;
}
