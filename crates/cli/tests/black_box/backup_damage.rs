//! Backups of quiet groups of which one copy is damaged. None needs an operator.

use crate::backup::{export, files, replace};
use crate::backup_faults::{Running, id_in, verify};
use crate::harness::{Cluster, GROUPS, TIMEOUT, account_in, scratch, until};
use crate::scrub::await_all_alike;
use quillmark_client::Op;
use quillmark_proto::InjectFaultRequest;
use std::{fs, path::Path};

pub(crate) const FLAGS: [&str; 2] = ["--scrub-every=0s", "--allow-fault-injection"];

pub(crate) async fn start() -> Cluster {
    Cluster::start_with(3, &FLAGS).await
}

/// Waits until each of three nodes has a sound copy with every write so far.
pub(crate) async fn await_sound(cluster: &Cluster, group: u64) {
    for node in 1..=3 {
        let line = format!("export --group {group} --node {node}");
        until("its copy is sound", async || cluster.shell(&line).await.is_success()).await;
    }
}

/// A balance of 100, which `node` has as 101, in a group that node 1 leads. Returns that and the export.
pub(crate) async fn garble_balance(
    cluster: &Cluster,
    node: impl Fn(&[u32]) -> u32,
) -> (u64, String) {
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "shop"), "balance", "100").await.unwrap();
    await_sound(cluster, group).await;
    let sound = export(cluster).await;
    cluster.garble(node(cluster.client.map().nodes_of(group)), group).await;
    (group, sound)
}

/// Gives each of the groups a key, and returns the export.
async fn populate(cluster: &Cluster, groups: impl IntoIterator<Item = u64>) -> String {
    for group in groups {
        cluster.client.put(account_in(group, "shop"), "key", "value-0").await.unwrap();
        await_all_alike(cluster, &[1, 2, 3], group).await;
    }
    export(cluster).await
}

/// Demands that there are so many backups, and that a plain `restore` of each gives `sound`.
pub(crate) async fn assert_each_restores(
    mut cluster: Cluster,
    path: &Path,
    count: usize,
    sound: &str,
) {
    let list = cluster.shell(&format!("backup {} --list", path.display())).await.succeeds();
    assert_eq!(list.lines().count(), count, "{list}");
    for (id, _) in list.lines().filter_map(|line| line.split_once(' ')) {
        cluster = replace(cluster, 3, GROUPS).await;
        cluster.shell(&format!("restore --no-wait {} --id {id}", path.display())).await.succeeds();
        assert_eq!(export(&cluster).await, sound, "{id}");
    }
}

#[tokio::test]
async fn a_damaged_copy_in_any_place_of_its_group_reaches_no_backup() {
    let (cluster, directory) = (start().await, scratch());
    let backup = format!("backup {}", directory.path().display());
    let sound = populate(&cluster, 0..GROUPS).await;
    cluster.shell(&backup).await.succeeds();
    for group in 0..GROUPS {
        cluster.garble(cluster.client.map().nodes_of(group)[group as usize % 3], group).await;
    }
    for flag in ["", "", "--full"] {
        cluster.shell(&format!("{backup} {flag}")).await.succeeds();
    }
    assert_each_restores(cluster, directory.path(), 4, &sound).await;
}

#[tokio::test]
async fn a_backup_is_right_though_the_sound_nodes_are_restarted_in_turn() {
    let (mut cluster, directory) = (start().await, scratch());
    let backup = format!("backup {}", directory.path().display());
    let sound = populate(&cluster, 0..GROUPS).await;
    cluster.shell(&backup).await.succeeds();
    for group in (0..GROUPS).filter(|&group| cluster.client.map().nodes_of(group)[0] != 2) {
        cluster.garble(2, group).await;
    }
    cluster.kill(3).await;
    // This waits for the elections, so that the backup soon finds node 3 away. It touches no damage.
    cluster.shell("accounts").await.succeeds();
    // A quarter of the way through. Only a full one reads the copies.
    let backup = Running::until_sync(cluster.command(&backup).arg("--full"), "/index/4000").await;
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(1).await;
    backup.finish().await.succeeds();
    assert_each_restores(cluster, directory.path(), 2, &sound).await;
}

#[tokio::test]
async fn damage_that_has_outlived_a_restart_reaches_no_backup_while_a_sound_node_is_away() {
    let (mut cluster, directory) = (start().await, scratch());
    let backup = format!("backup {}", directory.path().display());
    let sound = populate(&cluster, 0..GROUPS).await;
    for group in 0..GROUPS {
        cluster.garble(1, group).await;
    }
    cluster.shell(&backup).await.succeeds();
    // A clean stop, so that the damage is on the disk.
    cluster.nodes.terminate(1, TIMEOUT).await.unwrap();
    cluster.restart(1).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.kill(3).await;
    cluster.shell(&format!("{backup} --full")).await.succeeds();
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell(&backup).await.succeeds();
    assert_each_restores(cluster, directory.path(), 3, &sound).await;
}

#[tokio::test]
async fn one_sound_copy_beside_a_damaged_one_is_enough_for_every_kind_of_backup() {
    let (mut cluster, directory) = (start().await, scratch());
    let backup = format!("backup {}", directory.path().display());
    let groups = [1, 2].map(|node| cluster.group_led_by(node));
    let (sound, account) = (populate(&cluster, groups).await, account_in(groups[0], "shop"));
    cluster.garble(1, groups[0]).await;
    cluster.kill(3).await;
    let mut said = String::new();
    for flag in ["", "", "--full"] {
        said = cluster.shell(&format!("{backup} {flag}")).await.succeeds();
    }
    verify(directory.path()).await;
    // As if it had been interrupted at its very end.
    fs::remove_file(files(&directory.path().join(id_in(&said)), "/manifest").remove(0)).unwrap();
    cluster.shell(&format!("{backup} --resume")).await.succeeds();
    cluster.client.put(account.clone(), "other", "value").await.unwrap();
    cluster.shell(&format!("delete {account} other")).await.succeeds();
    cluster.shell(&backup).await.succeeds();
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell(&backup).await.succeeds();
    assert_each_restores(cluster, directory.path(), 5, &sound).await;
}

#[tokio::test]
async fn a_backup_that_refers_to_no_other_does_not_rest_on_one_copy() {
    let (cluster, series, elsewhere) = (start().await, scratch(), scratch());
    let groups = [1, 2].map(|node| cluster.group_led_by(node));
    let sound = populate(&cluster, groups).await;
    cluster.shell(&format!("backup {}", series.path().display())).await.succeeds();
    cluster.garble(1, groups[0]).await;
    cluster.shell(&format!("backup {} --full", series.path().display())).await.succeeds();
    // The first may have been repaired by now.
    cluster.garble(2, groups[1]).await;
    cluster.shell(&format!("backup {}", elsewhere.path().display())).await.succeeds();
    assert_each_restores(cluster, series.path(), 2, &sound).await;
    assert_each_restores(start().await, elsewhere.path(), 1, &sound).await;
}

#[tokio::test]
async fn an_incremental_backup_of_a_changed_group_does_not_rest_on_one_copy() {
    let (cluster, directory) = (start().await, scratch());
    let path = directory.path().display();
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let (_, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, sound);
}

#[tokio::test]
async fn a_lost_key_an_added_one_an_older_version_and_a_bad_head_reach_no_backup() {
    let (cluster, directory) = (start().await, scratch());
    let groups =
        Vec::from_iter((0..GROUPS).filter(|&it| cluster.client.map().nodes_of(it)[0] == 1));
    populate(&cluster, groups[..4].to_vec()).await;
    cluster.inject(1, InjectFaultRequest { stale_group: Some(groups[0]), ..<_>::default() }).await;
    cluster.client.put(account_in(groups[0], "shop"), "key", "value-1").await.unwrap();
    let sound = (groups[..4].iter().enumerate()).map(|(place, &group)| {
        let (account, value) = (account_in(group, "shop"), u8::from(place == 0));
        format!("{{\"account\":\"{account}\",\"key\":\"key\",\"value\":\"value-{value}\"}}\n")
    });
    let [drop_group, alter_group, behead_group] = [1, 2, 3].map(|place| Some(groups[place]));
    let faults = InjectFaultRequest { drop_group, alter_group, behead_group, ..<_>::default() };
    cluster.inject(1, faults).await;
    for group in &groups[..4] {
        let copy = cluster.shell(&format!("export --group {group} --node 1")).await;
        copy.fails_with("fails its proof");
    }
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    assert_each_restores(cluster, directory.path(), 1, &String::from_iter(sound)).await;
}

#[tokio::test]
async fn a_copy_that_fails_a_backups_proof_is_repaired() {
    // The scrubber's next round is days away.
    let (cluster, directory) = (Cluster::start_with(3, &FLAGS[1..]).await, scratch());
    let (group, _) = garble_balance(&cluster, |nodes| nodes[0]).await;
    cluster.shell(&format!("backup {}", directory.path().display())).await.succeeds();
    await_sound(&cluster, group).await;
}

#[tokio::test]
async fn a_group_whose_sums_are_as_before_is_not_read_again() {
    let (cluster, directory) = (start().await, scratch());
    let (backup, group) = (format!("backup {}", directory.path().display()), 7);
    let sound = populate(&cluster, [group]).await;
    cluster.shell(&backup).await.succeeds();
    let aborted = [Op::put("other", "value"), Op::expect_missing("other")];
    cluster.client.execute(account_in(group, "shop"), aborted).await.unwrap_err();
    await_sound(&cluster, group).await;
    // Any reading would now fail.
    for node in 1..=3 {
        cluster.garble(node, group).await;
    }
    let said = cluster.shell(&backup).await.succeeds();
    assert!(said.contains(": 0 keys") && said.contains("1 groups were unchanged"), "{said}");
    assert_each_restores(cluster, directory.path(), 2, &sound).await;
}
