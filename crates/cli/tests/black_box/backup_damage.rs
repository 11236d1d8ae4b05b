//! Backups of a group of which one copy is damaged.

use crate::backup::{export, replace};
use crate::backup_faults::{Running, id_in};
use crate::harness::{Cluster, GROUPS, TIMEOUT, account_in, scratch};
use crate::scrub::await_all_alike;
use quillmark_proto::InjectFaultRequest;

#[tokio::test]
async fn a_damaged_copy_that_is_asked_to_confirm_a_backup_does_not_take_its_place() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let (mut cluster, directory) = (Cluster::start_with(3, &flags).await, scratch());
    let backup = format!("backup {}", directory.path().display());
    for group in 0..GROUPS {
        cluster.client.put(account_in(group, "shop"), "key", "value-0").await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
    }
    let expected = export(&cluster).await;
    cluster.shell(&format!("{backup} --uncompared")).await.succeeds();
    // Each of a group's three places has the damage in some group, the one that was read among them.
    for group in 0..GROUPS {
        let node = cluster.client.map().nodes_of(group)[group as usize % 3];
        let fault = InjectFaultRequest { garble_group: Some(group), ..<_>::default() };
        cluster.connect(node).await.admin().inject_fault(fault).await.unwrap();
    }
    let backups =
        [cluster.shell(&backup).await.succeeds(), cluster.shell(&backup).await.succeeds()];
    for said in backups {
        cluster = replace(cluster, 3, GROUPS).await;
        let restore =
            format!("restore --no-wait {} --id {}", directory.path().display(), id_in(&said));
        cluster.shell(&restore).await.succeeds();
        assert_eq!(export(&cluster).await, expected);
    }
}

#[tokio::test]
async fn a_third_copy_decides_though_the_sound_nodes_are_restarted_in_turn() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let (mut cluster, directory) = (Cluster::start_with(3, &flags).await, scratch());
    let path = directory.path().display();
    for group in 0..GROUPS {
        cluster.client.put(account_in(group, "shop"), "key", "value-0").await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
    }
    let expected = export(&cluster).await;
    cluster.shell(&format!("backup {path} --uncompared")).await.succeeds();
    for group in (0..GROUPS).filter(|&group| cluster.client.map().nodes_of(group)[0] != 2) {
        let fault = InjectFaultRequest { garble_group: Some(group), ..<_>::default() };
        cluster.connect(2).await.admin().inject_fault(fault).await.unwrap();
    }
    cluster.kill(3).await;
    // This waits for the elections, so that the backup soon finds node 3 away.
    export(&cluster).await;
    let mut backup = cluster.command(&format!("backup {path}"));
    // A quarter of the way through.
    let backup = Running::until_sync(&mut backup, "/index/4000").await;
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(1).await;
    // The groups that it read while node 3 was away.
    backup.finish().await.fails_with("whose copies differed");
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait --accept-disputed {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, expected);
}

#[tokio::test]
async fn a_restarted_node_does_not_confirm_its_own_damaged_reading() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let (mut cluster, directory) = (Cluster::start_with(3, &flags).await, scratch());
    let path = directory.path().display();
    let backup = format!("backup {path}");
    for group in 0..GROUPS {
        cluster.client.put(account_in(group, "shop"), "key", "value-0").await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
    }
    let expected = export(&cluster).await;
    for group in 0..GROUPS {
        let fault = InjectFaultRequest { garble_group: Some(group), ..<_>::default() };
        cluster.connect(1).await.admin().inject_fault(fault).await.unwrap();
    }
    cluster.shell(&format!("{backup} --uncompared")).await.succeeds();
    // A clean stop, so that the damage is on the disk.
    cluster.nodes.terminate(1, TIMEOUT).await.unwrap();
    cluster.restart(1).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(3).await;
    cluster.shell(&backup).await.fails_with("whose copies differed");
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell(&backup).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, expected);
}
