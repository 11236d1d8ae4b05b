//! Backups of a cluster that has lost a majority, and is revived.

use crate::backup::{export, populate, replace};
use crate::backup_faults::{Running, id_in};
use crate::harness::{Cluster, GROUPS, Move, account_in, quillmark, run, scratch, until};
use futures::future::try_join_all;

pub(crate) async fn destroy(cluster: &mut Cluster, nodes: &[u32]) {
    for &node in nodes {
        cluster.kill(node).await;
    }
    for &node in nodes {
        cluster.nodes.wipe(node).await.unwrap();
    }
}

pub(crate) async fn declare_destroyed(cluster: &Cluster, nodes: &[u32]) {
    for node in nodes {
        let command = format!("cluster destroyed {node} --yes");
        until("its disk is missed", async || cluster.shell(&command).await.is_success()).await;
    }
}

#[tokio::test]
async fn backups_before_during_and_after_a_revival_each_restore_what_the_cluster_then_held() {
    let (mut cluster, directory) = (Cluster::start(3).await, scratch());
    let backup = format!("backup {}", directory.path().display());
    populate(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    // The survivor misses a write in each group, so the revival takes each back by one version.
    cluster.kill(3).await;
    populate(&cluster).await;
    let mut backups = vec![(cluster.shell(&backup).await.succeeds(), export(&cluster).await)];
    destroy(&mut cluster, &[1, 2]).await;
    cluster.restart(3).await;
    declare_destroyed(&cluster, &[1, 2]).await;

    let during = Running::start(&mut cluster.command(&backup));
    cluster.shell("cluster recover --yes").await.succeeds();
    backups.push((during.finish().await.succeeds(), export(&cluster).await));
    for node in [1, 2] {
        cluster.restart(node).await;
    }
    cluster.shell("cluster wait").await.succeeds();
    // Each group has the version of the first backup again, with other contents.
    let write = |group| cluster.client.add(account_in(group, "shop"), "balance", 100, None);
    try_join_all((0..GROUPS).map(write)).await.unwrap();
    backups.push((cluster.shell(&backup).await.succeeds(), export(&cluster).await));

    assert!(backups[0].1 != backups[1].1 && backups[0].1 != backups[2].1);
    for (said, expected) in backups {
        cluster = replace(cluster, 3, GROUPS).await;
        let restore =
            format!("restore --no-wait {} --id {}", directory.path().display(), id_in(&said));
        cluster.shell(&restore).await.succeeds();
        assert!(export(&cluster).await == expected, "{said}");
    }
}

#[tokio::test]
async fn an_export_with_a_long_timeout_gets_past_two_silent_nodes_to_the_survivor() {
    let mut cluster = Cluster::start(3).await;
    populate(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    let expected = export(&cluster).await;
    let map = cluster.client.map();
    assert!((0..GROUPS).any(|group| map.nodes_of(group)[2] == 3), "none asks node 3 last");
    destroy(&mut cluster, &[1, 2]).await;
    declare_destroyed(&cluster, &[1, 2]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    // These take connections, and never answer.
    let _silent = [1, 2].map(|node| std::net::TcpListener::bind(cluster.address(node)).unwrap());
    let line = format!("export --timeout 11s --address {}", cluster.address(3));
    assert!(run(&mut quillmark(&line)).await.succeeds() == expected);
}

#[tokio::test]
async fn a_ledger_that_has_lost_only_the_metadata_group_goes_whole_to_a_new_cluster() {
    let (mut cluster, directory) = (Cluster::start(4).await, scratch());
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    let (keepers, map) = (cluster.inspect(1).await.metadata, cluster.client.map());
    let is_on_keepers = |&group: &u64| map.nodes_of(group).iter().all(|it| keepers.contains(it));
    let other = (1..=4).find(|node| !keepers.contains(node)).unwrap();
    let groups: Vec<_> = (0..GROUPS).filter(is_on_keepers).collect();
    Move::new(&groups, keepers[0], other).finish(&cluster).await;
    populate(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    let expected = export(&cluster).await;
    assert_eq!(cluster.inspect(1).await.metadata, keepers);
    destroy(&mut cluster, &keepers).await;
    declare_destroyed(&cluster, &keepers).await;

    cluster.shell("cluster recover --yes").await.fails_with("back this cluster up now");
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    assert!(export(&cluster).await == expected);
}

/// An old disk stands in for a newcomer whose snapshot had yet to come.
#[tokio::test]
async fn a_ledger_whose_metadata_group_has_only_an_empty_newcomer_goes_whole_to_a_new_cluster() {
    let (mut cluster, directory) = (Cluster::start(4).await, scratch());
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    let map = cluster.client.map();
    let groups: Vec<_> = (0..GROUPS).filter(|&it| !map.nodes_of(it).contains(&3)).collect();
    Move::new(&groups, 4, 3).finish(&cluster).await;
    populate(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    let (expected, copy) = (export(&cluster).await, cluster.path("copy"));
    assert_eq!(cluster.inspect(1).await.metadata, [1, 2, 3]);
    cluster.kill(4).await;
    cluster.nodes.copy_data(4, &copy).await.unwrap();
    cluster.restart(4).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(3).await;
    let has_seat = async |cluster: &Cluster, by| cluster.inspect(by).await.metadata == [1, 2, 4];
    until("node 4 has the seat of node 3", async || has_seat(&cluster, 1).await).await;
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    until("node 3 knows of that", async || has_seat(&cluster, 3).await).await;

    cluster.nodes.kill_all().await.unwrap();
    cluster.nodes.restore_data(4, &copy).await.unwrap();
    for node in [3, 4] {
        cluster.restart(node).await;
    }
    declare_destroyed(&cluster, &[1, 2]).await;
    cluster.shell("cluster recover --yes").await.fails_with("back this cluster up now");
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    assert!(export(&cluster).await == expected);
}
