//! Backups of groups that are written to meanwhile, or whose nodes fail.

use crate::backup::replace;
use crate::backup_damage::{FLAGS, garble_balance, start};
use crate::backup_faults::{Running, verify};
use crate::custody::{await_new_copy, condemn};
use crate::harness::{
    Cluster, Filling, FsyncFault, GROUPS, Load, TIMEOUT, account_in, run_within, scratch,
};
use crate::scrub::await_all_alike;
use futures::future::join_all;
use quillmark_proto::InjectFaultRequest;
use std::{fs, path::Path, time::Duration};

/// A damaged group is read twice, and then restored, at a pace that falls on a crowded machine.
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
async fn back_up_within(cluster: &Cluster, directory: &Path, timeout: &str, limit: Duration) {
    run_within(cluster.command_within("backup", timeout).arg(directory), limit).await.succeeds();
}

async fn assert_each_restores_100(cluster: Cluster, group: u64, directory: &Path) {
    assert_each_restores_100_within(cluster, group, directory, TIMEOUT).await;
}

async fn assert_each_restores_100_within(
    mut cluster: Cluster,
    group: u64,
    directory: &Path,
    limit: Duration,
) {
    for entry in fs::read_dir(directory).unwrap() {
        let id = entry.unwrap().file_name().into_string().unwrap();
        cluster = replace(cluster, 3, GROUPS).await;
        let restore = format!("restore --no-wait {} --id {id}", directory.display());
        run_within(&mut cluster.command(&restore), limit).await.succeeds();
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
async fn a_large_busy_group_is_proved_though_the_timeout_is_short() {
    let (cluster, directory) = (start().await, scratch());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    Filling::write(&cluster, group, 96).await;
    let backup = back_up_within(&cluster, directory.path(), "2s", PACED_TIMEOUT);
    while_busy(&cluster, group, backup).await;
    assert_each_restores_100_within(cluster, group, directory.path(), PACED_TIMEOUT).await;
}

#[tokio::test]
async fn a_busy_group_is_backed_up_right_while_only_a_damaged_copy_and_a_sound_one_are_there() {
    let (mut cluster, directory) = (start().await, scratch());
    let backup = format!("backup {}", directory.path().display());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    cluster.kill(3).await;
    while_busy(&cluster, group, async { drop(cluster.shell(&backup).await.succeeds()) }).await;
    assert_each_restores_100(cluster, group, directory.path()).await;
}

#[tokio::test]
async fn sound_busy_groups_are_all_proved_while_a_node_is_paused_or_down() {
    let (mut cluster, directory) = (start().await, scratch());
    let load = Load::everywhere(&cluster);
    load.advance().await;
    cluster.pause(3).await;
    for _ in 0..2 {
        load.advance().await;
        back_up_within(&cluster, directory.path(), "5s", TIMEOUT).await;
        verify(directory.path()).await;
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
        options.node_arguments = FLAGS.map(Into::into).into();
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
async fn a_backup_is_right_though_the_damaged_node_dies_after_it_was_read() {
    let ((mut cluster, _fault), directory) = (start_relaying().await, scratch());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let backup = overtake_backup(&cluster, group, directory.path()).await;
    cluster.kill(1).await;
    backup.finish().await.succeeds();
    assert_each_restores_100(cluster, group, directory.path()).await;
}

#[tokio::test]
async fn a_proved_copy_needs_no_other_to_be_compared_with() {
    let ((mut cluster, _fault), directory) = (start_relaying().await, scratch());
    let group = cluster.group_led_by(1);
    // So many that their outcomes need a record.
    for _ in 0..12 {
        cluster.client.put(account_in(group, "shop"), "balance", "100").await.unwrap();
    }
    let backup = overtake_backup(&cluster, group, directory.path()).await;
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    let fault = InjectFaultRequest { malform_group: Some(group), ..<_>::default() };
    cluster.inject(2, fault).await;
    cluster.kill(3).await;
    backup.finish().await.succeeds();
    assert_each_restores_100(cluster, group, directory.path()).await;
}

#[tokio::test]
async fn damage_that_is_overwritten_after_it_was_read_reaches_no_backup() {
    let ((cluster, _fault), directory) = (start_relaying().await, scratch());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let account = account_in(group, "shop");
    let backup = overtake_backup(&cluster, group, directory.path()).await;
    cluster.client.put(account.clone(), "balance", "200").await.unwrap();
    backup.finish().await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    let balance = cluster.client.get(account, "balance").await.unwrap().unwrap();
    assert!(balance == "100" || balance == "200", "{balance:?}");
}
