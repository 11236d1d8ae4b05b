//! Groups that have no sound copy.

use crate::{
    backup_recovery::{declare_destroyed, destroy},
    harness::{Cluster, Filling, account_in, until},
    scrub::{alter, await_all_alike, cluster_with_flipped_bit, hashes, total},
};
use quillmark_proto::InjectFaultRequest;

const FLAGS: [&str; 2] = ["--scrub-every=0s", "--allow-fault-injection"];
const NODES: [u32; 3] = [1, 2, 3];

/// Returns a group that node 1 leads, and an account there whose balance is 100.
async fn start() -> (Cluster, u64, String) {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    let account = account_in(group, "alice");
    cluster.client.put(account.clone(), "balance", "100").await.unwrap();
    await_all_alike(&cluster, &NODES, group).await;
    cluster.await_leader(1, group).await;
    (cluster, group, account)
}

async fn balance(cluster: &Cluster, account: &str) -> String {
    cluster.shell(&format!("get {account} balance")).await.succeeds().trim().into()
}

#[tokio::test]
async fn three_copies_that_are_damaged_in_different_places_mend_each_other() {
    for has_operator in [true, false] {
        let (cluster, group, account) = start().await;
        cluster.garble(1, group).await;
        alter(&cluster, 2, group).await;
        cluster.inject(3, InjectFaultRequest { drop_group: Some(group), ..<_>::default() }).await;
        if has_operator {
            let said = cluster.shell(&format!("cluster mend {group}")).await.succeeds();
            assert!(said.contains("has a sound copy"), "{said}");
        } else {
            cluster.scrub(1, group).await;
        }
        await_all_alike(&cluster, &NODES, group).await;
        assert!(total(&cluster, "scrub_mended_total").await > 0);
        assert_eq!(balance(&cluster, &account).await, "100");
    }
}

#[tokio::test]
async fn three_copies_with_the_same_damage_serve_and_are_reported_until_one_is_accepted() {
    let (mut cluster, group, account) = start().await;
    for node in NODES {
        cluster.garble(node, group).await;
    }
    let mend = format!("cluster mend {group}");
    cluster.shell(&mend).await.fails_with(&format!("`quillmark {mend} --accept`"));
    cluster.client.put(account.clone(), "another", "value").await.unwrap();

    // A flush comes first, and a restart then silences nothing.
    for node in NODES {
        cluster.shell(&format!("cluster discard-shelved {node} --yes")).await.succeeds();
    }
    cluster.restart_all().await;
    assert_eq!(total(&cluster, "damaged_copies").await, 3);
    let says_so = async || {
        let status = cluster.shell("status").await;
        let words = ["1 are short of a copy".into(), format!("none has replaced them: {group};")];
        status.is_success() && {
            let said = status.succeeds();
            words.iter().all(|it: &String| said.contains(it))
        }
    };
    until("`status` says so", says_so).await;

    cluster.kill(3).await;
    let accept = format!("{mend} --accept --yes");
    cluster.shell(&accept).await.fails_with("node 3 does not answer");
    cluster.restart(3).await;
    hashes(&cluster, &NODES, group).await;
    assert!(cluster.shell(&accept).await.succeeds().contains("has been accepted"));
    await_all_alike(&cluster, &NODES, group).await;
    assert_eq!(balance(&cluster, &account).await, "101");
    cluster.shell("cluster wait").await.succeeds();
}

#[tokio::test]
async fn a_copy_that_cannot_be_read_is_not_accepted() {
    let (cluster, group, filling) = cluster_with_flipped_bit(&FLAGS).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.withhold_snapshots(&[2, 3], true).await;
    let line = format!("cluster mend {group} --accept --node 1 --yes");
    cluster.shell(&line).await.fails_with("has a sound copy");
    cluster.withhold_snapshots(&[2, 3], false).await;
    await_all_alike(&cluster, &NODES, group).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn recover_names_a_damaged_survivor_which_no_newcomer_takes_until_it_is_accepted() {
    let (mut cluster, group, account) = start().await;
    let other = Filling::write(&cluster, group + 1, 1).await;
    cluster.shell("cluster wait").await.succeeds();
    destroy(&mut cluster, &[1, 2]).await;
    cluster.garble(3, group).await;
    declare_destroyed(&cluster, &[1, 2]).await;
    let named = format!("may hold wrong values: {group}.");
    cluster.shell("cluster recover --yes").await.fails_with(&named);
    for node in [1, 2] {
        cluster.restart(node).await;
    }
    await_all_alike(&cluster, &NODES, group + 1).await;
    assert_eq!(cluster.copy(1, group).await.index, 0);

    cluster.shell(&format!("cluster mend {group} --accept --yes")).await.succeeds();
    await_all_alike(&cluster, &NODES, group).await;
    cluster.shell(&format!("put {account} balance 100")).await.succeeds();
    assert_eq!(balance(&cluster, &account).await, "100");
    other.verify(&cluster).await;
}

#[tokio::test]
async fn a_copy_that_lags_is_not_accepted_in_place_of_those_that_hold_the_writes() {
    let flags = [FLAGS[0], FLAGS[1], "--spool-size=0"];
    let mut cluster = Cluster::start_with(3, &flags).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 1).await;
    await_all_alike(&cluster, &NODES, group).await;
    for node in NODES {
        alter(&cluster, node, group).await;
    }
    cluster.pause(2).await;
    until("it is missed", async || cluster.count(1, "peers_down").await > 0).await;
    let filling = Filling::write(&cluster, group, 1).await;
    cluster.nodes.resume(2).unwrap();
    until("node 2 shows its copy", async || cluster.copy(2, group).await.replica != 0).await;

    let accept = |node| format!("cluster mend {group} --accept --node {node} --yes");
    cluster.shell(&accept(2)).await.fails_with("lacks acknowledged writes");
    filling.verify(&cluster).await;
}
