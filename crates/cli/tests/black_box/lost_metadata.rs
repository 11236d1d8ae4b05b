//! The metadata group has no sound copy left, and the ledger must still be read.

use crate::backup::{export, populate};
use crate::backup_recovery::{declare_destroyed, destroy};
use crate::custody::condemn;
use crate::harness::{Cluster, Move, TIMEOUT, account_in, find, run, until};
use crate::read_errors::is_any_ingested;
use crate::scrub::await_all_alike;
use quillmark_client::Op;
use quillmark_model::METADATA_GROUP;
use quillmark_proto::{
    ChangeRequest, InjectFaultRequest, NodeView, change_request, replica_status::Role,
};
use std::{fs, os::unix::fs::FileExt, path::PathBuf, process::Stdio, time::Duration};

const ADVICE: &str = "back this cluster up now";

/// Every group is on the last three of these nodes. Also returns what they hold.
async fn ledger_on_the_last_three(nodes: u32) -> (Cluster, String) {
    let (cluster, first) = (Cluster::start(nodes).await, nodes - 2);
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    for (from, to) in (1..first).flat_map(|from| (first..=nodes).map(move |to| (from, to))) {
        let mut spans = cluster.map(from).await.spans;
        spans.retain(|it| it.nodes.contains(&from) && !it.nodes.contains(&to));
        let groups: Vec<_> = spans.iter().flat_map(|it| it.start..it.end).collect();
        if !groups.is_empty() {
            Move::new(&groups, from, to).finish(&cluster).await;
        }
    }
    populate(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    let expected = export(&cluster).await;
    (cluster, expected)
}

#[tokio::test]
async fn a_fenced_node_is_let_in_though_no_group_needs_reviving() {
    let (mut cluster, expected) = ledger_on_the_last_three(5).await;
    cluster.kill(5).await;
    // The edit that leaves the metadata group three members also raises the fence.
    let keepers = find("node 5 is fenced", async || {
        let keepers = cluster.inspect(4).await.metadata;
        let other = (1..=4).find(|node| !keepers.contains(node) && !keepers.contains(&5))?;
        matches!(cluster.role(other, METADATA_GROUP).await, Role::Absent | Role::Removed)
            .then_some(keepers)
    })
    .await;
    destroy(&mut cluster, &keepers).await;
    cluster.nodes.restart(5).await.unwrap();
    declare_destroyed(&cluster, &keepers).await;

    let unanswered = async || run(cluster.command("cluster recover").stdin(Stdio::null())).await;
    unanswered().await.fails_with("nothing was changed");
    cluster.shell("cluster recover --yes").await.fails_with(ADVICE);
    assert!(export(&cluster).await == expected);
    // There is nothing more to agree to.
    unanswered().await.fails_with(ADVICE);
}

#[tokio::test]
async fn groups_that_were_revived_before_the_metadata_group_was_lost_can_be_read() {
    let (mut cluster, expected) = ledger_on_the_last_three(4).await;
    // That keeps the revived metadata group off it.
    cluster.shell("cluster drain 4").await.succeeds();
    destroy(&mut cluster, &[2, 3]).await;
    declare_destroyed(&cluster, &[2, 3]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    assert!(export(&cluster).await == expected);
    destroy(&mut cluster, &[1]).await;
    declare_destroyed(&cluster, &[1]).await;

    cluster.shell("cluster recover --yes").await.fails_with(ADVICE);
    assert!(export(&cluster).await == expected);
}

/// Of three nodes, the one that leads the metadata group, and then the others.
async fn keepers(cluster: &Cluster) -> [u32; 3] {
    find("a leader", async || {
        for node in 1..=3 {
            if cluster.role(node, METADATA_GROUP).await == Role::Leader {
                return Some([node, node % 3 + 1, (node + 1) % 3 + 1]);
            }
        }
        None
    })
    .await
}

#[tokio::test]
async fn a_damaged_version_in_the_last_copy_of_the_metadata_group_is_written_over() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    populate(&cluster).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    let expected = export(&cluster).await;
    await_all_alike(&cluster, &[1, 2, 3], METADATA_GROUP).await;
    destroy(&mut cluster, &[1, 2]).await;
    let fault = InjectFaultRequest { garble_group: Some(METADATA_GROUP), ..<_>::default() };
    cluster.connect(3).await.admin().inject_fault(fault).await.unwrap();
    declare_destroyed(&cluster, &[1, 2]).await;

    cluster.shell("cluster recover --yes").await.succeeds();
    assert!(export(&cluster).await == expected);
    for node in [1, 2] {
        cluster.restart(node).await;
    }
    cluster.shell("cluster resume-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    await_all_alike(&cluster, &[1, 2, 3], METADATA_GROUP).await;
    populate(&cluster).await;
}

#[tokio::test]
async fn the_last_copy_of_the_metadata_group_is_written_over_if_it_is_damaged_after_its_revival() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    populate(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    let expected = export(&cluster).await;
    destroy(&mut cluster, &[1, 2]).await;
    declare_destroyed(&cluster, &[1, 2]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    assert!(export(&cluster).await == expected);
    let fault = InjectFaultRequest { garble_group: Some(METADATA_GROUP), ..<_>::default() };
    cluster.connect(3).await.admin().inject_fault(fault).await.unwrap();

    until("`recover` finds something to do", async || {
        cluster.shell("cluster recover --yes").await.succeeds().contains("They are revived")
    })
    .await;
    assert!(export(&cluster).await == expected);
    for node in [1, 2] {
        cluster.restart(node).await;
    }
    cluster.shell("cluster wait").await.succeeds();
    await_all_alike(&cluster, &[1, 2, 3], METADATA_GROUP).await;
    assert!(export(&cluster).await == expected);
    populate(&cluster).await;
}

/// The voter borrows from its learner, unless `recover` has the map written over its copy first.
async fn await_edits(cluster: &Cluster) {
    for line in ["cluster resume-rebalancer --no-wait", "cluster pause-rebalancer"] {
        until("the map takes an edit", async || {
            cluster.shell("cluster recover --yes").await.succeeds();
            let edit = tokio::time::timeout(Duration::from_secs(10), cluster.shell(line));
            edit.await.is_ok_and(|it| it.is_success())
        })
        .await;
    }
}

/// Node 3 is the metadata group's only voter, and node 2 a learner with an equal copy.
async fn revived_with_a_learner() -> Cluster {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    destroy(&mut cluster, &[1, 2]).await;
    declare_destroyed(&cluster, &[1, 2]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    cluster.restart(2).await;
    let has_copy = async || cluster.role(2, METADATA_GROUP).await == Role::Learner;
    until("node 2 is a learner", has_copy).await;
    await_all_alike(&cluster, &[2, 3], METADATA_GROUP).await;
    cluster
}

#[tokio::test]
async fn the_metadata_groups_damaged_voter_and_its_sound_learner_end_alike() {
    let cluster = revived_with_a_learner().await;
    let fault = InjectFaultRequest { garble_group: Some(METADATA_GROUP), ..<_>::default() };
    cluster.connect(3).await.admin().inject_fault(fault).await.unwrap();

    await_edits(&cluster).await;
    await_all_alike(&cluster, &[2, 3], METADATA_GROUP).await;
}

#[tokio::test]
async fn an_edit_that_aborts_on_the_metadata_groups_damaged_voter_leaves_no_trace_on_a_learner() {
    let mut cluster = revived_with_a_learner().await;
    let mut admin = cluster.connect(3).await.admin();
    // The edit must come before the node's own look at the record, which is made once a second.
    for round in 0..4 {
        let fault = InjectFaultRequest { garble_group: Some(METADATA_GROUP), ..<_>::default() };
        admin.inject_fault(fault).await.unwrap();
        let change = Some(change_request::Change::PauseRebalancer(false));
        let edit =
            admin.change(ChangeRequest { change, id: vec![round; 16].into(), ..<_>::default() });
        _ = tokio::time::timeout(Duration::from_secs(3), edit).await;
        await_edits(&cluster).await;
    }
    cluster.restart(1).await;
    cluster.shell("cluster wait").await.succeeds();
    await_all_alike(&cluster, &[1, 2, 3], METADATA_GROUP).await;
}

#[tokio::test]
async fn the_last_copy_of_the_metadata_group_passes_no_damaged_version_to_its_new_members() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    populate(&cluster).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    let expected = export(&cluster).await;
    destroy(&mut cluster, &[1, 2]).await;
    declare_destroyed(&cluster, &[1, 2]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    assert!(export(&cluster).await == expected);
    cluster.shell("cluster pause-rebalancer").await.succeeds();

    // The damage comes after both have been admitted, and as a rule before their snapshots.
    let mut admin = cluster.connect(3).await.admin();
    for node in [1, 2] {
        cluster.nodes.restart(node).await.unwrap();
    }
    let is_admitted = |node: &NodeView| node.disks.iter().any(|it| it.listed && !it.destroyed);
    let admitted = async { while !cluster.inspect(3).await.nodes.iter().all(is_admitted) {} };
    tokio::time::timeout(TIMEOUT, admitted).await.unwrap();
    [1, 2].into_iter().for_each(|node| cluster.nodes.pause(node).unwrap());
    let fault = InjectFaultRequest { garble_group: Some(METADATA_GROUP), ..<_>::default() };
    admin.inject_fault(fault).await.unwrap();
    [1, 2].into_iter().for_each(|node| cluster.nodes.resume(node).unwrap());

    let is_edited = async || {
        let edit = cluster.shell("cluster resume-rebalancer --no-wait");
        tokio::time::timeout(Duration::from_secs(10), edit).await.is_ok_and(|it| it.is_success())
    };
    // A first try gives the snapshots time to go, before `recover` can write over the damage.
    is_edited().await;
    until("the map takes an edit", async || {
        cluster.shell("cluster recover --yes").await;
        is_edited().await
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    await_all_alike(&cluster, &[1, 2, 3], METADATA_GROUP).await;
    assert!(export(&cluster).await == expected);
}

#[tokio::test]
async fn a_condemned_last_copy_of_the_metadata_group_calls_for_no_old_backup() {
    let mut cluster =
        Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    populate(&cluster).await;
    cluster.shell("cluster wait").await.succeeds();
    let (expected, group) = (export(&cluster).await, METADATA_GROUP);
    let [leader, last, other] = keepers(&cluster).await;
    cluster.withhold_snapshots(&[leader, other], true).await;
    condemn(&cluster, last, group).await;
    destroy(&mut cluster, &[other, leader]).await;
    declare_destroyed(&cluster, &[other, leader]).await;

    until("it is revived", async || cluster.shell("cluster recover --yes").await.is_success())
        .await;
    assert!(export(&cluster).await == expected);
}

/// Where the tables of node 3 hold the key of the map's version. Their own properties come later.
fn places_of_the_version(cluster: &Cluster) -> Vec<(PathBuf, u64)> {
    let files = fs::read_dir(cluster.path("node-3/state")).unwrap().flatten();
    let tables = files.map(|it| it.path()).filter(|it| it.extension() == Some("sst".as_ref()));
    Vec::from_iter(tables.filter_map(|table| {
        let bytes = fs::read(&table).ok()?;
        let first = |text: &[u8]| bytes.windows(text.len()).position(|it| it == text);
        let (place, properties) = (first(b"version")?, first(b"rocksdb.")?);
        (place < properties).then_some((table, place as u64))
    }))
}

#[tokio::test]
async fn the_ledger_can_be_read_though_the_last_copy_of_the_metadata_group_has_a_bad_block() {
    let flags = ["--scrub-every=0s", "--allow-fault-injection"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    // Numbers have tables of their own, so it shares no block with the version.
    let account = account_in(1, "shop");
    cluster.client.execute(account.clone(), [Op::add("balance", 7, None)]).await.unwrap();
    await_all_alike(&cluster, &[1, 2, 3], 1).await;
    until("the version is in a table that outlasts a restart", async || {
        until("the version is in a table", async || {
            cluster.flush(3).await;
            is_any_ingested(&places_of_the_version(&cluster))
        })
        .await;
        cluster.restart(3).await;
        !places_of_the_version(&cluster).is_empty()
    })
    .await;
    cluster.shell("cluster wait").await.succeeds();
    destroy(&mut cluster, &[1, 2]).await;
    cluster.kill(3).await;
    for (table, place) in places_of_the_version(&cluster) {
        fs::File::options().write(true).open(table).unwrap().write_all_at(b"V", place).unwrap();
    }
    cluster.restart(3).await;
    declare_destroyed(&cluster, &[1, 2]).await;

    let recover = async || cluster.shell("cluster recover --yes").await;
    until("the copy has failed a read", async || !recover().await.is_success()).await;
    recover().await.fails_with("add --without-metadata");
    let line = "cluster recover --without-metadata";
    run(cluster.command(line).stdin(Stdio::null())).await.fails_with("nothing was changed");
    cluster.shell(&format!("{line} --yes")).await.fails_with(ADVICE);
    let read = format!("get {account} balance");
    until("it is read", async || cluster.shell(&read).await.is_success()).await;
    assert_eq!(cluster.shell(&read).await.succeeds(), "7\n");
}
