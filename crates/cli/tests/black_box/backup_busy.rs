//! Backups of groups that are written to meanwhile, so that no two readings can be compared.

use crate::backup::replace;
use crate::backup_disputes::{garble_balance, start};
use crate::backup_faults::{Running, id_in, verify};
use crate::custody::{await_new_copy, condemn};
use crate::harness::{
    Cluster, Filling, FsyncFault, GROUPS, Load, TIMEOUT, account_in, quillmark, run_within, scratch,
};
use crate::scrub::await_all_alike;
use futures::future::join_all;
use quillmark_proto::InjectFaultRequest;
use std::{fs, path::Path, time::Duration};

/// A damaged group is read and compared twice, and then restored, at a pace that falls on a crowded machine.
const PACED_TIMEOUT: Duration = TIMEOUT.saturating_mul(6);

/// Does `work` while the group is written to without a pause.
async fn while_busy(cluster: &Cluster, group: u64, work: impl Future<Output = ()>) {
    let write = async |_| loop {
        _ = cluster.client.put(account_in(group, "busy"), "key", "value").await;
    };
    tokio::select! {
        _ = join_all((0..8).map(write)) => {}
        () = work => {}
    }
}

/// Demands that it succeeds, with another timeout than the harness gives.
async fn back_up_within(cluster: &Cluster, directory: &Path, timeout: &str) {
    let mut command = quillmark(&format!("backup --timeout {timeout}"));
    command.arg(directory).arg("--cluster").arg(cluster.nodes.cluster_file_path());
    run_within(&mut command, PACED_TIMEOUT).await.succeeds();
}

async fn assert_each_restores_100(mut cluster: Cluster, group: u64, directory: &Path) {
    for entry in fs::read_dir(directory).unwrap() {
        let id = entry.unwrap().file_name().into_string().unwrap();
        cluster = replace(cluster, 3, GROUPS).await;
        let restore = format!("restore --no-wait {} --id {id}", directory.display());
        run_within(&mut cluster.command(&restore), PACED_TIMEOUT).await.succeeds();
        let get = format!("get {} balance", account_in(group, "shop"));
        assert_eq!(cluster.shell(&get).await.succeeds().trim(), "100", "{id}");
    }
}

#[tokio::test]
async fn a_backup_of_a_group_that_never_rests_does_not_rest_on_one_copy() {
    let (cluster, directory) = (start().await, scratch());
    let path = directory.path().display();
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    while_busy(&cluster, group, async {
        for flag in ["", "", "--full", "--full"] {
            cluster.shell(&format!("backup {path} {flag}")).await.succeeds();
        }
    })
    .await;
    assert_each_restores_100(cluster, group, directory.path()).await;
}

#[tokio::test]
async fn a_large_busy_group_is_compared_though_the_timeout_is_short() {
    let (cluster, directory) = (start().await, scratch());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    Filling::write(&cluster, group, 96).await;
    while_busy(&cluster, group, back_up_within(&cluster, directory.path(), "2s")).await;
    assert_each_restores_100(cluster, group, directory.path()).await;
}

#[tokio::test]
async fn a_busy_group_is_disputed_while_only_a_damaged_copy_and_a_sound_one_are_there() {
    let (mut cluster, directory) = (start().await, scratch());
    let backup = format!("backup {}", directory.path().display());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    cluster.kill(3).await;
    let named = format!("wrong values in groups [{group}]");
    while_busy(&cluster, group, async { cluster.shell(&backup).await.fails_with(&named) }).await;
}

#[tokio::test]
async fn sound_busy_groups_are_all_compared_while_a_node_is_paused_or_down() {
    let (mut cluster, directory) = (start().await, scratch());
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.pause(3).await;
    for _ in 0..2 {
        load.advance().await;
        back_up_within(&cluster, directory.path(), "5s").await;
        let said = verify(directory.path()).await;
        assert!(!said.contains("rests on one copy"), "{said}");
        if cluster.nodes.running().contains(&3) {
            cluster.kill(3).await;
        }
    }
    load.finish().await;
}

/// Its nodes' parts go by way of the command.
async fn start_relaying() -> (Cluster, FsyncFault) {
    let fault = FsyncFault::new("vanish", "/parts/").await;
    let cluster = Cluster::launch(3, |options| {
        options.node_arguments = vec!["--scrub-every=0s".into(), "--allow-fault-injection".into()];
        options.node_environment = fault.environment.clone();
    });
    (cluster.await, fault)
}

/// Stops a backup once it has read the group, which is then written to.
async fn overtake_backup(cluster: &Cluster, group: u64, directory: &Path) -> Running {
    let mut command = cluster.command(&format!("backup {}", directory.display()));
    let backup = Running::until_sync(&mut command, "/parts/").await;
    cluster.client.put(account_in(group, "busy"), "key", "value").await.unwrap();
    backup
}

#[tokio::test]
async fn a_copy_that_is_repaired_after_it_was_read_does_not_vouch_for_that_reading() {
    let ((cluster, _fault), directory) = (start_relaying().await, scratch());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let backup = overtake_backup(&cluster, group, directory.path()).await;
    condemn(&cluster, 1, group).await;
    await_new_copy(&cluster, 1, group).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    backup.finish().await.succeeds();
    assert_each_restores_100(cluster, group, directory.path()).await;
}

#[tokio::test]
async fn a_reading_is_made_again_if_its_node_dies_before_the_comparison() {
    let ((mut cluster, _fault), directory) = (start_relaying().await, scratch());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let backup = overtake_backup(&cluster, group, directory.path()).await;
    cluster.kill(1).await;
    backup.finish().await.succeeds();
    assert_each_restores_100(cluster, group, directory.path()).await;
}

#[tokio::test]
async fn a_backup_says_so_if_no_other_copy_could_be_compared() {
    let ((mut cluster, _fault), directory) = (start_relaying().await, scratch());
    let (path, group) = (directory.path().display(), cluster.group_led_by(1));
    // So many that their outcomes need a record.
    for _ in 0..12 {
        cluster.client.put(account_in(group, "shop"), "balance", "100").await.unwrap();
    }
    let backup = overtake_backup(&cluster, group, directory.path()).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    // This copy then gives no checksum.
    let fault = InjectFaultRequest { malform_group: Some(group), ..<_>::default() };
    cluster.connect(2).await.admin().inject_fault(fault).await.unwrap();
    cluster.kill(3).await;
    let said = backup.finish().await.succeeds();

    let named = format!("it rests on one copy of groups [{group}]");
    let cluster = replace(cluster, 3, GROUPS).await;
    let restore = format!("restore --no-wait --id {}", id_in(&said));
    for command in ["backup --list", "backup --verify", &restore] {
        let said = cluster.shell(&format!("{command} {path}")).await.succeeds();
        assert!(said.contains(&named), "{said}");
    }
}
