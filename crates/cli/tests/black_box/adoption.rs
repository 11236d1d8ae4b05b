//! Groups of version 0.2 that are damaged, or need a snapshot, before they have sums.

use crate::{
    backup_recovery::{declare_destroyed, destroy},
    formats::{exported_from, start_on_sample, unpack},
    harness::{Cluster, GROUPS, account_in, quillmark, run, scratch, until},
    scrub::{alter, await_all_alike, hashes, holders, total},
};
use quillmark_model::ReplicaId;
use quillmark_proto::{ChangeRequest, change_request::Change, group_of};

const FLAGS: [&str; 3] = ["--scrub-every=0s", "--allow-fault-injection", "--spool-size=0"];
const NODES: [u32; 3] = [1, 2, 3];

async fn start_late(sample: &str, more: &[&str]) -> Cluster {
    start_on_sample(sample, &[&FLAGS[..], &["--inject-late-adoption"], more].concat()).await
}

/// The leader first.
async fn nodes_of(cluster: &Cluster, group: u64) -> [u32; 3] {
    let span = cluster.map(1).await.spans.into_iter().find(|it| group < it.end).unwrap();
    cluster.await_leader(span.nodes[0], group).await;
    span.nodes.try_into().unwrap()
}

/// Returns the group of `alice`, and its nodes.
async fn start_unadopted() -> (Cluster, u64, [u32; 3]) {
    let (cluster, group) = (start_late("disks-8", &[]).await, group_of(b"alice", GROUPS));
    let nodes = nodes_of(&cluster, group).await;
    assert!(await_all_alike(&cluster, &NODES, group).await.iter().all(|it| !it.is_adopted));
    (cluster, group, nodes)
}

async fn restart_and_adopt(cluster: &mut Cluster) {
    for node in NODES {
        // For its flush, which that returns after.
        cluster.shell(&format!("cluster discard-shelved {node} --yes")).await.succeeds();
    }
    cluster.nodes.set_node_arguments(FLAGS.map(Into::into).into());
    cluster.restart_all().await;
}

#[tokio::test]
async fn a_copy_that_is_replaced_before_its_group_is_adopted_is_shelved_until_it_is_discarded() {
    let (mut cluster, group, [leader, laggard, third]) = start_unadopted().await;
    let export = format!("export --group {group} --node {laggard}");
    let old = cluster.shell(&export).await.succeeds();
    let await_missed = async |cluster: &Cluster, count| {
        until("they are missed", async || cluster.count(leader, "peers_down").await == count).await;
    };
    cluster.pause(laggard).await;
    await_missed(&cluster, 1).await;
    let add = format!("add alice count 1 --timeout 30s --address {}", cluster.address(leader));
    run(&mut quillmark(&add)).await.succeeds();
    cluster.pause(third).await;
    await_missed(&cluster, 2).await;
    cluster.nodes.resume(laggard).unwrap();
    run(&mut quillmark(&add)).await.succeeds();
    // Just after its pause it shows no copy.
    until("it is shelved", async || cluster.copy(laggard, group).await.shelved == 1).await;

    cluster.kill(third).await;
    let retire = |node| format!("cluster retire {node} --no-wait");
    cluster.shell(&retire(third)).await.fails_with("may keep shelved copies");
    cluster.nodes.set_node_arguments(FLAGS.map(Into::into).into());
    cluster.restart_all().await;
    until("all are adopted", async || total(&cluster, "unadopted_copies").await == 0).await;
    await_all_alike(&cluster, &NODES, group).await;
    assert_eq!(cluster.shell("get alice count").await.succeeds(), "2\n");
    assert_eq!(cluster.shell(&format!("{export} --shelved")).await.stdout(), old);
    cluster.shell(&retire(laggard)).await.fails_with(&format!("discard-shelved {laggard}"));
    cluster.shell(&format!("cluster discard-shelved {laggard} --yes")).await.succeeds();
    assert_eq!(cluster.count(laggard, "state_shelved_copies").await, 0);
}

#[tokio::test]
async fn an_operator_names_the_right_copy_of_a_group_whose_three_copies_differ() {
    let (mut cluster, group, [leader, right, third]) = start_unadopted().await;
    cluster.garble(leader, group).await;
    alter(&cluster, third, group).await;
    restart_and_adopt(&mut cluster).await;
    let named = format!("the copies of these groups differ: {group};");
    until("`status` says so", async || cluster.shell("status").await.stdout().contains(&named))
        .await;
    assert!(cluster.shell("status").await.stdout().contains("1 are short of a copy"));
    let mend = format!("cluster mend {group}");
    cluster.shell(&mend).await.fails_with("has no sums yet");
    cluster.shell(&format!("{mend} --accept --yes")).await.fails_with("name one with --node");

    let sound = hashes(&cluster, &[right], group).await.remove(0);
    cluster.shell(&format!("{mend} --accept --node {right} --yes")).await.succeeds();
    let all = await_all_alike(&cluster, &NODES, group).await;
    assert!(all.iter().all(|it| it.is_adopted && it.hash == sound.hash));
    assert_eq!(cluster.shell("export").await.succeeds(), exported_from("disks-8"));
}

#[tokio::test]
async fn neither_a_laggard_nor_a_newcomer_gets_an_unadopted_copy_that_differs_from_the_third() {
    for is_lost in [false, true] {
        let (mut cluster, group, [leader, second, third]) = start_unadopted().await;
        // The second runs on a provisional disk, which would hold its replacement up.
        let (needy, right) = if is_lost { (third, second) } else { (second, third) };
        cluster.garble(leader, group).await;
        match is_lost {
            true => destroy(&mut cluster, &[needy]).await,
            false => cluster.kill(needy).await,
        }
        until("it is missed", async || cluster.count(leader, "peers_down").await == 1).await;
        cluster.shell("add alice count 1").await.succeeds();
        if is_lost {
            declare_destroyed(&cluster, &[needy]).await;
        }
        let written = cluster.copy(leader, group).await.index;
        cluster.restart(needy).await;
        let has_caught_up =
            async |cluster: &Cluster| cluster.copy(needy, group).await.index >= written;
        let named = format!("the copies of these groups differ: {group};");
        until("it is sent a copy, or `status` says why not", async || {
            has_caught_up(&cluster).await || cluster.shell("status").await.stdout().contains(&named)
        })
        .await;
        let assert_has_not_spread = async |cluster: &Cluster| {
            let read = cluster.shell_within("get alice sample", "4s").await;
            assert!(!read.is_success() || read.stdout() == "8\n", "{read:?}");
            assert!(!has_caught_up(cluster).await, "it spread");
        };
        assert_has_not_spread(&cluster).await;
        // The laggard's snapshot then becomes urgent.
        cluster.kill(right).await;
        assert_has_not_spread(&cluster).await;
        cluster.restart(right).await;
        until("it is back", async || cluster.copy(right, group).await.index >= written).await;

        let accept = format!("cluster mend {group} --accept --node {right} --yes");
        cluster.shell(&accept).await.succeeds();
        assert!(await_all_alike(&cluster, &NODES, group).await.iter().all(|it| it.is_adopted));
        assert_eq!(cluster.shell("get alice sample").await.succeeds(), "8\n");
        assert_eq!(cluster.shell("get alice count").await.succeeds(), "1\n");
    }
}

/// Has `laggard` miss a write to `account`, and return while `third` is paused.
async fn trade_places(cluster: &mut Cluster, account: &str, [leader, laggard, third]: [u32; 3]) {
    cluster.pause(laggard).await;
    until("it is missed", async || cluster.count(leader, "peers_down").await == 1).await;
    let add = format!("add {account} count 1 --timeout 30s --address {}", cluster.address(leader));
    run(&mut quillmark(&add)).await.succeeds();
    cluster.pause(third).await;
    until("both are missed", async || cluster.count(leader, "peers_down").await == 2).await;
    cluster.nodes.resume(laggard).unwrap();
}

#[tokio::test]
async fn a_damaged_leader_sends_no_unadopted_copy_while_the_third_is_away() {
    let (mut cluster, group, nodes @ [leader, laggard, third]) = start_unadopted().await;
    cluster.garble(leader, group).await;
    trade_places(&mut cluster, "alice", nodes).await;
    let at_leader =
        |line| quillmark(&format!("{line} --timeout 4s --address {}", cluster.address(leader)));
    let named = format!("the copies of these groups differ: {group};");
    until("it is sent, or `status` says why not", async || {
        cluster.copy(laggard, group).await.shelved > 0
            || run(&mut at_leader("status")).await.stdout().contains(&named)
    })
    .await;
    let read = run(&mut at_leader("get alice sample")).await;
    assert!(!read.is_success(), "{read:?}");

    cluster.nodes.resume(third).unwrap();
    let accept = format!("cluster mend {group} --accept --node {third} --yes");
    until("it is accepted", async || cluster.shell(&accept).await.is_success()).await;
    assert!(await_all_alike(&cluster, &NODES, group).await.iter().all(|it| it.is_adopted));
    assert_eq!(cluster.shell("get alice sample").await.succeeds(), "8\n");
}

#[tokio::test]
async fn a_copy_that_inherited_its_damage_confirms_no_export_or_backup() {
    // With its spool, the third copy catches up and is not replaced.
    let flags = [FLAGS[0], FLAGS[1], "--inject-late-adoption"];
    let (cluster, directory) = (start_on_sample("disks-8-shelved", &flags).await, scratch());
    cluster.shell("export").await.fails_with("it lacks groups [2]");
    let backup = format!("backup {}", directory.path().display());
    cluster.shell(&backup).await.fails_with("wrong values in groups [2]");
}

#[tokio::test]
async fn a_node_that_was_given_up_on_shelves_its_unadopted_copies() {
    let mut cluster = start_late("disks-8-stopped", &["--repair-after=3s"]).await;
    let away = nodes_of(&cluster, 7).await[2];
    cluster.kill(away).await;
    cluster.reconnect().await;
    let spare = (1..=4).filter(|&it| it != away);
    for node in spare {
        until("it is repaired", async || {
            let copy = cluster.copy(node, 7).await;
            copy.voters.contains(&copy.replica) && copy.voters.len() == 3
        })
        .await;
    }
    cluster.restart(away).await;
    until("they are shelved", async || cluster.count(away, "state_shelved_copies").await > 0).await;
    cluster.shell(&format!("cluster retire {away} --no-wait")).await.fails_with("discard-shelved");
}

/// All that the sample has of group 2 is in the log.
#[tokio::test]
async fn so_does_one_that_missed_the_upgrade_and_has_its_values_only_in_the_log() {
    let flags = [&FLAGS[..], &["--inject-late-adoption", "--repair-after=3s"]].concat();
    let mut cluster = start_on_sample("disks-8-stopped", &flags).await;
    let away = nodes_of(&cluster, 2).await[2];
    let export = format!("export --group 2 --node {away}");
    let old = cluster.shell(&export).await.succeeds();
    cluster.kill(away).await;
    let disks = unpack("disks-8-stopped").await;
    cluster.nodes.restore_data(away, &disks.path().join(format!("node-{away}"))).await.unwrap();
    cluster.reconnect().await;
    for node in (1..=4).filter(|&it| it != away) {
        until("it is repaired", async || {
            let copy = cluster.copy(node, 2).await;
            let has_left = copy.voters.iter().all(|&it| ReplicaId(it).node() != away);
            copy.voters.contains(&copy.replica) && has_left
        })
        .await;
    }
    cluster.restart(away).await;
    until("it is shelved", async || cluster.copy(away, 2).await.shelved == 1).await;
    assert_eq!(cluster.shell(&format!("{export} --shelved")).await.stdout(), old);
    assert!(old.contains("still-"), "{old}");
}

#[tokio::test]
async fn a_retirement_that_has_begun_waits_for_a_shelved_copy() {
    retire_a_node_with_a_shelved_copy(false).await;
}

#[tokio::test]
async fn a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts() {
    retire_a_node_with_a_shelved_copy(true).await;
}

async fn retire_a_node_with_a_shelved_copy(restarts: bool) {
    let mut cluster = start_late("disks-8-stopped", &[]).await;
    let nodes @ [leader, retiring, third] = nodes_of(&cluster, 7).await;
    await_all_alike(&cluster, &nodes, 7).await;
    trade_places(&mut cluster, &account_in(7, "late"), nodes).await;
    until("it is shelved", async || cluster.copy(retiring, 7).await.shelved == 1).await;
    cluster.nodes.resume(third).unwrap();
    cluster.shell("cluster wait").await.succeeds();
    // The command would not begin it.
    for change in [Change::PauseRebalancer(false), Change::Retire(retiring)] {
        let request = ChangeRequest { change: Some(change), ..<_>::default() };
        cluster.connect(leader).await.admin().change(request).await.unwrap();
    }
    for group in 0..GROUPS {
        until("it has left, unless a copy is shelved", async || {
            let copy = cluster.copy(retiring, group).await;
            copy.replica == 0 || copy.shelved > 0
        })
        .await;
    }
    if restarts {
        cluster.restart(retiring).await;
        cluster.client.put(account_in(7, "late"), "after", "the restart").await.unwrap();
        await_all_alike(&cluster, &nodes, 7).await;
        assert_eq!(cluster.copy(retiring, 7).await.shelved, 1);
    }
    assert!(holders(&cluster, 7).await.contains(&retiring));
    cluster.shell(&format!("cluster discard-shelved {retiring} --yes")).await.succeeds();
    let spare = (1..=4).find(|it| !nodes.contains(it)).unwrap();
    until("it moves", async || cluster.copy(spare, 7).await.index > 0).await;
}
