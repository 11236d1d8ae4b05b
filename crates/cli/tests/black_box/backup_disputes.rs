//! Backups that can read only copies that differ.

use crate::backup::{export, files, replace};
use crate::harness::{Cluster, GROUPS, account_in, find, pipeline, request, scratch};
use crate::scrub::await_all_alike;
use quillmark_client::{Error, Op};
use quillmark_proto::{InjectFaultRequest, Request, refusal::Reason};
use std::fs;

pub(crate) async fn start() -> Cluster {
    Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await
}

/// Writes to a group that node 1 leads and to one that node 2 does, and returns the first.
async fn populate(cluster: &Cluster) -> u64 {
    let groups = [1, 2].map(|node| cluster.group_led_by(node));
    for group in groups {
        cluster.client.put(account_in(group, "shop"), "key", "value-0").await.unwrap();
        await_all_alike(cluster, &[1, 2, 3], group).await;
    }
    groups[0]
}

async fn garble(cluster: &Cluster, node: u32, group: u64) {
    let fault = InjectFaultRequest { garble_group: Some(group), ..<_>::default() };
    cluster.connect(node).await.admin().inject_fault(fault).await.unwrap();
}

#[tokio::test]
async fn nothing_takes_a_disputed_group_for_sound_until_a_third_copy_has_decided() {
    let (mut cluster, directory) = (start().await, scratch());
    let path = directory.path().display();
    let backup = format!("backup {path}");
    let group = populate(&cluster).await;
    let (account, named) = (account_in(group, "shop"), format!("wrong values in groups [{group}]"));
    let sound = export(&cluster).await;
    garble(&cluster, 1, group).await;
    cluster.shell(&format!("{backup} --uncompared")).await.succeeds();
    cluster.kill(3).await;
    for flag in ["", "", "--full", "--verify"] {
        cluster.shell(&format!("{backup} {flag}")).await.fails_with(&named);
    }
    let list = cluster.shell(&format!("{backup} --list")).await.succeeds();
    assert_eq!(list.matches(&named).count(), 3, "{list}");
    let disputed = list.lines().last().unwrap().split(' ').next().unwrap();
    // As if it had been interrupted at its very end.
    fs::remove_file(files(&directory.path().join(disputed), "/manifest").remove(0)).unwrap();
    cluster.shell(&format!("{backup} --resume")).await.fails_with(&named);
    // A write leaves the damage where it is.
    cluster.client.put(account.clone(), "other", "value").await.unwrap();
    cluster.shell(&format!("delete {account} other")).await.succeeds();
    cluster.shell(&backup).await.fails_with(&named);
    cluster.restart(3).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.shell(&backup).await.succeeds();

    let cluster = replace(cluster, 3, GROUPS).await;
    let restore = format!("restore --no-wait {path} --id {disputed}");
    cluster.shell(&restore).await.fails_with(&named);
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, sound);

    let cluster = replace(cluster, 3, 7).await;
    let output = cluster.shell(&format!("{restore} --accept-disputed")).await;
    let said = format!("{output:?}");
    output.succeeds();
    assert!(said.contains(&format!("Check `{account}`")), "{said}");
    assert_eq!(said.matches("Check `").count(), 1, "{said}");
    let restored = export(&cluster).await;
    assert_eq!(restored.lines().count(), 2);
    assert!(sound.lines().all(|line| line.contains(&account) || restored.contains(line)));
}

#[tokio::test]
async fn a_backup_that_refers_to_no_other_does_not_rest_on_one_copy() {
    let (mut cluster, series, elsewhere) = (start().await, scratch(), scratch());
    let [series, elsewhere] = [&series, &elsewhere].map(|it| it.path().display());
    let group = populate(&cluster).await;
    let sound = export(&cluster).await;
    cluster.shell(&format!("backup {series}")).await.succeeds();
    garble(&cluster, 1, group).await;
    cluster.shell(&format!("backup {series} --full")).await.succeeds();
    cluster.shell(&format!("backup {elsewhere}")).await.succeeds();
    for location in [series, elsewhere] {
        cluster = replace(cluster, 3, GROUPS).await;
        cluster.shell(&format!("restore --no-wait {location}")).await.succeeds();
        assert_eq!(export(&cluster).await, sound);
    }
}

/// Makes four backups, and checks that each restores `sound`.
async fn back_up_four_times(mut cluster: Cluster, sound: &str) {
    let directory = scratch();
    let path = directory.path().display();
    for _ in 0..4 {
        cluster.shell(&format!("backup {path}")).await.succeeds();
    }
    let list = cluster.shell(&format!("backup {path} --list")).await.succeeds();
    let ids: Vec<_> = list
        .lines()
        .filter(|it| it.starts_with("0000"))
        .map(|it| it.split(' ').next().unwrap())
        .collect();
    assert_eq!(ids.len(), 4, "{list}");
    for id in ids {
        cluster = replace(cluster, 3, GROUPS).await;
        cluster.shell(&format!("restore --no-wait {path} --id {id}")).await.succeeds();
        assert_eq!(export(&cluster).await, sound, "{id}");
    }
}

/// A balance of 100, which `node` has as 101, in a group that node 1 leads. Returns that and the export.
pub(crate) async fn garble_balance(
    cluster: &Cluster,
    node: impl Fn(&[u32]) -> u32,
) -> (u64, String) {
    let group = cluster.group_led_by(1);
    cluster.client.put(account_in(group, "shop"), "balance", "100").await.unwrap();
    await_all_alike(cluster, &[1, 2, 3], group).await;
    let sound = export(cluster).await;
    garble(cluster, node(cluster.client.map().nodes_of(group)), group).await;
    (group, sound)
}

/// Sends a write to node 1, until that takes it.
async fn assert_outcome_is_unknown(cluster: &Cluster, write: Request) {
    let node = cluster.connect(1).await;
    let reason = find("node 1 takes the write", async || {
        let reason = pipeline(&node, write.clone()).await.unwrap().refusal().map(|it| it.reason());
        (!matches!(reason, Some(Reason::NotLeader | Reason::Busy))).then_some(reason)
    })
    .await;
    assert_eq!(reason, Some(Reason::OutcomeUnknown));
}

#[tokio::test]
async fn a_debit_that_ran_only_on_a_damaged_leader_is_never_acknowledged() {
    let cluster = start().await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let debit = request(&account_in(group, "shop"), [Op::add("balance", -101, Some(0))]);
    for _ in 0..2 {
        assert_outcome_is_unknown(&cluster, debit.clone()).await;
    }
    back_up_four_times(cluster, &sound).await;
}

#[tokio::test]
async fn such_a_debit_has_its_group_scrubbed_and_its_client_is_told_the_majoritys_outcome() {
    let cluster = Cluster::start_with(3, &["--allow-fault-injection"]).await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let debit = vec![Op::add("balance", -101, Some(0))];
    let outcome = cluster.client.execute(account_in(group, "shop"), debit).await;
    assert!(matches!(outcome, Err(Error::Aborted { .. })), "{outcome:?}");
    await_all_alike(&cluster, &[1, 2, 3], group).await;
    assert_eq!(export(&cluster).await, sound);
}

#[tokio::test]
async fn sound_copies_are_read_though_a_guard_has_met_damage_on_the_leader() {
    let cluster = start().await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[0]).await;
    let guarded = [Op::expect("balance", "101"), Op::put("checked", "yes")];
    assert_outcome_is_unknown(&cluster, request(&account_in(group, "shop"), guarded)).await;
    let copy = cluster.shell(&format!("export --group {group} --node 1")).await.succeeds();
    assert!(copy.contains("checked"), "{copy}");
    for node in [2, 3] {
        let copy = cluster.shell(&format!("export --group {group} --node {node}")).await;
        assert_eq!(copy.succeeds().trim(), sound.trim());
    }
    back_up_four_times(cluster, &sound).await;
}

#[tokio::test]
async fn a_debit_that_ran_only_on_a_damaged_follower_is_in_no_backup() {
    let cluster = start().await;
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[1]).await;
    let debit = format!("execute {} add balance -101 floor 0", account_in(group, "shop"));
    cluster.shell(&debit).await.fails_with("aborted");
    back_up_four_times(cluster, &sound).await;
}

#[tokio::test]
async fn an_aborted_write_does_not_keep_copies_from_being_compared() {
    let (cluster, directory) = (start().await, scratch());
    let path = directory.path().display();
    let (group, sound) = garble_balance(&cluster, |nodes| nodes[1]).await;
    cluster.shell(&format!("backup {path} --uncompared")).await.succeeds();
    // By the client that made the last write, so that its deadline is the later.
    let debit = vec![Op::add("balance", -500, Some(0))];
    let outcome = cluster.client.execute(account_in(group, "shop"), debit).await;
    assert!(matches!(outcome, Err(Error::Aborted { .. })), "{outcome:?}");
    cluster.shell(&format!("backup {path}")).await.succeeds();
    let cluster = replace(cluster, 3, GROUPS).await;
    cluster.shell(&format!("restore --no-wait {path}")).await.succeeds();
    assert_eq!(export(&cluster).await, sound);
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
