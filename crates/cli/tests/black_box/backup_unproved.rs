//! Groups of which no copy can prove itself: all are damaged, or their data is older than their sums.

use crate::backup::{export, files, replace};
use crate::backup_damage::{FLAGS, assert_each_restores, await_sound, start};
use crate::formats::{exported_from, start_on_sample};
use crate::harness::{Cluster, GROUPS, account_in, scratch};
use futures::TryStreamExt;
use quillmark_proto::{InjectFaultRequest, ReadGroupsRequest, WantedGroup, group_of, piece::Kind};
use std::fs;

#[tokio::test]
async fn nothing_takes_a_group_for_sound_while_all_its_copies_are_damaged() {
    let (cluster, directory) = (start().await, scratch());
    let (path, backup) =
        (directory.path().display(), format!("backup {}", directory.path().display()));
    let [bad, good] = [7, 9].map(|group| account_in(group, "shop"));
    for account in [&bad, &good] {
        cluster.client.put(account.clone(), "balance", "100").await.unwrap();
    }
    await_sound(&cluster, 7).await;
    let (sound, named) = (export(&cluster).await, "wrong values in groups [7]");
    let garble_all = async || {
        for node in 1..=3 {
            cluster.garble(node, 7).await;
        }
    };
    garble_all().await;
    for flag in ["", "", "--full", "--verify"] {
        cluster.shell(&format!("{backup} {flag}")).await.fails_with(named);
    }
    let list = cluster.shell(&format!("{backup} --list")).await.succeeds();
    assert_eq!(list.matches(named).count(), 3, "{list}");
    let unproved = list.lines().last().unwrap().split(' ').next().unwrap();
    // As if it had been interrupted at its very end.
    fs::remove_file(files(&directory.path().join(unproved), "/manifest").remove(0)).unwrap();
    cluster.shell(&format!("{backup} --resume")).await.fails_with(named);
    let exported = cluster.shell("export").await;
    assert!(exported.stdout().contains(&good) && !exported.stdout().contains(&bad), "{exported:?}");
    exported.fails_with("it lacks groups [7]");

    // The same bit again: the damage was only in memory, and has gone.
    garble_all().await;
    assert!(cluster.shell(&backup).await.succeeds().contains(": 1 keys"));
    let cluster = replace(cluster, 3, GROUPS).await;
    let restore = format!("restore --no-wait {path} --id {unproved}");
    cluster.shell(&restore).await.fails_with(named);
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, sound);

    let cluster = replace(cluster, 3, 7).await;
    let output = cluster.shell(&format!("{restore} --accept-unproved")).await;
    let said = format!("{output:?}");
    output.succeeds();
    assert!(
        said.contains(&format!("Check `{bad}`")) && said.matches("Check `").count() == 1,
        "{said}"
    );
    assert_eq!(export(&cluster).await, sound.replacen("\"100\"", "\"101\"", 1));
}

#[tokio::test]
async fn a_key_that_is_illegible_in_every_copy_costs_a_restore_no_other_account() {
    let (cluster, directory) = (start().await, scratch());
    let path = directory.path().display();
    // Only such accounts come after the key that the fault adds.
    let is_later = |name: &String| quillmark_proto::account_hash(name.as_bytes()) >> 56 == 0xff;
    let (group, later) = (GROUPS - 1, (0..).map(|it| format!("shop{it}")).filter(is_later));
    for name in later.take(3).chain([account_in(group, "shop")]) {
        cluster.client.put(name, "balance", "1").await.unwrap();
    }
    await_sound(&cluster, group).await;
    let sound = export(&cluster).await;
    for node in 1..=3 {
        let fault = InjectFaultRequest { alter_group: Some(group), ..<_>::default() };
        cluster.connect(node).await.admin().inject_fault(fault).await.unwrap();
    }
    cluster.shell(&format!("backup {path}")).await.fails_with("wrong values in groups");
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait --accept-unproved {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, sound);
}

/// No group is adopted. This one is on the first three nodes.
async fn start_unadopted(sample: &str, group: u64) -> Cluster {
    let cluster =
        start_on_sample(sample, &[&FLAGS[..], &["--inject-late-adoption"]].concat()).await;
    await_sound(&cluster, group).await;
    let groups = vec![WantedGroup { group, ..<_>::default() }];
    let request = ReadGroupsRequest { groups, inspects: true, ..<_>::default() };
    let pieces = cluster.connect(1).await.archive().read_groups(request).await.unwrap();
    let pieces: Vec<_> = pieces.into_inner().try_collect().await.unwrap();
    let last = pieces.into_iter().rev().find_map(|piece| piece.kind);
    assert!(matches!(last, Some(Kind::End(it)) if it.surplus.is_some()), "it is adopted: {last:?}");
    cluster
}

#[tokio::test]
async fn a_damaged_copy_of_an_unadopted_group_is_outvoted() {
    // None of its copies was made from another.
    let (sample, group) = ("disks-8-stopped", 6);
    let (cluster, directory) = (start_unadopted(sample, group).await, scratch());
    let (backup, sound) = (format!("backup {}", directory.path().display()), exported_from(sample));
    let account = account_in(group, "still");
    for op in [format!("put {account} new key"), format!("delete {account} new")] {
        cluster.shell(&op).await.succeeds();
    }
    await_sound(&cluster, group).await;
    for node in 1..=3 {
        cluster.garble(node, group).await;
        let copy = cluster.shell(&format!("export --group {group} --node {node}")).await;
        copy.fails_with("no other copy confirms it");
        cluster.shell(&backup).await.succeeds();
        assert_eq!(export(&cluster).await, sound);
        // That undoes it.
        cluster.garble(node, group).await;
    }
    assert_each_restores(cluster, directory.path(), 3, &sound).await;
}

#[tokio::test]
async fn an_unadopted_group_is_not_confirmed_while_only_two_copies_that_differ_are_there() {
    let group = group_of(b"alice", GROUPS);
    // Only the third node has copies that were made from others.
    let (mut cluster, directory) = (start_unadopted("disks-7", group).await, scratch());
    let backup = format!("backup {}", directory.path().display());
    cluster.kill(3).await;
    cluster.shell(&backup).await.succeeds();
    cluster.garble(1, group).await;
    cluster
        .shell_within(&backup, "3s")
        .await
        .fails_with(&format!("wrong values in groups [{group}]"));
    cluster.shell_within("export", "3s").await.fails_with(&format!("it lacks groups [{group}]"));
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell(&backup).await.fails_with(&format!("wrong values in groups [{group}]"));
    cluster.shell(&format!("cluster mend {group} --accept --node 2 --yes")).await.succeeds();
    cluster.shell(&backup).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {}", directory.path().display())).await.succeeds();
    assert_eq!(export(&cluster).await, exported_from("disks-7"));
}
