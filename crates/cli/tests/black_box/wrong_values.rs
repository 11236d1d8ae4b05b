//! One damaged copy gives no wrong answer, stops no group and costs no data.
//!
//! Most use only calls that version 0.2 had too, so that they can be run against it.

use crate::{
    backup_recovery::{declare_destroyed, destroy},
    custody::condemn,
    full_disk::{start_with_flags, unmount},
    full_disk_snapshots::free_mib,
    harness::{Cluster, Filling, Move, Output, TIMEOUT, UNTHROTTLED, account_in, until},
    scrub::{await_all_alike, hashes, holders, total},
};
use futures::future::join_all;
use quillmark_client::Op;
use quillmark_model::METADATA_GROUP;
use quillmark_proto::{CondemnRequest, InjectFaultRequest, replica_status::Role};
use std::{fs, time::Duration};
use tokio::time::sleep;

/// With no spool, a member that has been away needs a snapshot.
const FLAGS: [&str; 4] =
    ["--scrub-every=0s", "--allow-fault-injection", "--spool-size=0", UNTHROTTLED];
const SYNC: Duration = Duration::from_millis(120);

/// A group of nodes 1, 2 and 3, with a balance of 100 on each.
struct Balance {
    group: u64,
    account: String,
}

impl Balance {
    async fn led_by_node_1(cluster: &Cluster) -> Balance {
        cluster.shell("cluster pause-rebalancer").await.succeeds();
        let balance = Balance::new(cluster, cluster.group_led_by(1)).await;
        cluster.await_leader(1, balance.group).await;
        balance
    }

    async fn new(cluster: &Cluster, group: u64) -> Balance {
        let balance = Balance { group, account: account_in(group, "alice") };
        cluster.client.put(balance.account.clone(), "balance", "100").await.unwrap();
        balance.await_right_on(cluster, &[1, 2, 3]).await;
        balance
    }

    fn is_in(&self, exported: Output) -> bool {
        let right = format!(r#"{{"account":"{}","key":"balance","value":"100"}}"#, self.account);
        exported.is_success() && exported.succeeds().lines().any(|it| it == right)
    }

    async fn await_right_on(&self, cluster: &Cluster, nodes: &[u32]) {
        for node in nodes {
            let line = format!("export --group {} --node {node}", self.group);
            until(&format!("node {node} has 100"), async || self.is_in(cluster.shell(&line).await))
                .await;
        }
    }

    async fn assert_is_read(&self, cluster: &Cluster) {
        let line = format!("get {} balance", self.account);
        assert_eq!(cluster.shell(&line).await.succeeds(), "100\n");
    }

    /// Gives the order once, whatever comes of it.
    async fn try_to_condemn(&self, cluster: &Cluster, node: u32) {
        let (group, replica) =
            (self.group, cluster.status(node, &[self.group]).await.described[0].replica);
        let request = CondemnRequest { group, replica, ..CondemnRequest::default() };
        _ = cluster.connect(node).await.admin().condemn(request).await;
    }
}

async fn await_missed(cluster: &Cluster) {
    until("it is missed", async || cluster.count(1, "peers_down").await > 0).await;
}

async fn await_snapshot(cluster: &Cluster, node: u32) {
    until("it has a snapshot", async || cluster.count(node, "snapshots_received_total").await > 0)
        .await;
}

#[tokio::test]
async fn a_damaged_leader_gives_neither_get_nor_export_101_for_100() {
    for is_export in [false, true] {
        let cluster = Cluster::start_with(3, &FLAGS).await;
        let balance = Balance::led_by_node_1(&cluster).await;
        cluster.garble(1, balance.group).await;
        match is_export {
            true => assert!(balance.is_in(cluster.shell("export").await)),
            false => balance.assert_is_read(&cluster).await,
        }
        balance.await_right_on(&cluster, &[1, 2, 3]).await;
    }
}

#[tokio::test]
async fn no_other_kind_of_damage_gives_a_wrong_answer_on_a_leader_or_a_follower() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let faults: [fn(Option<u64>) -> InjectFaultRequest; 5] = [
        |drop_group| InjectFaultRequest { drop_group, ..<_>::default() },
        |stale_group| InjectFaultRequest { stale_group, ..<_>::default() },
        |miscache_group| InjectFaultRequest { miscache_group, ..<_>::default() },
        |misfilter_group| InjectFaultRequest { misfilter_group, ..<_>::default() },
        |behead_group| InjectFaultRequest { behead_group, ..<_>::default() },
    ];
    let stagings = faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)]);
    let check = async |(group, (fault, place)): (u64, (fn(_) -> _, usize))| {
        let Balance { account, .. } = Balance::new(&cluster, group).await;
        let add = || cluster.client.execute(account.clone(), [Op::add("count", 1, None)]);
        add().await.unwrap();
        await_all_alike(&cluster, &[1, 2, 3], group).await;
        let node = cluster.client.map().nodes_of(group)[place];
        cluster.inject(node, fault(Some(group))).await;
        // Only this shows a bad head before the next write replaces it.
        cluster.scrub(node, group).await;
        for count in 2..=4 {
            assert_eq!(
                cluster.client.get(account.clone(), "balance").await.unwrap().unwrap(),
                "100"
            );
            assert_eq!(add().await.unwrap().results[0].value, Some(count.to_string().into()));
            // So that it is stored before the next is drafted.
            hashes(&cluster, &[1, 2, 3], group).await;
        }
        cluster.scrub(node, group).await;
        await_all_alike(&cluster, &[1, 2, 3], group).await;
    };
    join_all((0..).zip(stagings).map(check)).await;
    assert!(total(&cluster, "scrub_damaged_total").await >= 6, "some stored damage went unnoticed");
}

#[tokio::test]
async fn a_group_whose_only_two_copies_disagree_goes_on_acknowledging_writes() {
    for damaged in [2, 1] {
        let mut cluster = Cluster::start_with(3, &FLAGS).await;
        let balance = Balance::led_by_node_1(&cluster).await;
        cluster.kill(3).await;
        await_missed(&cluster).await;
        cluster.garble(damaged, balance.group).await;
        let guarded = [Op::expect("balance", "100"), Op::put("checked", "1")];
        cluster.client.execute(balance.account.clone(), guarded).await.unwrap();
        for count in 1..=3 {
            let added = cluster.shell(&format!("add {} other 1", balance.account)).await.succeeds();
            assert_eq!(added, format!("{count}\n"));
        }
        balance.await_right_on(&cluster, &[1, 2]).await;
    }
}

/// Moves several groups from node 3 to node 4 on slow disks, and does `meddle` to each at another step of its
/// move. That is given the nodes that stay, the leader first. The balance must survive on all three.
async fn meddle_with_moves(meddle: impl AsyncFn(&Cluster, &Balance, [u32; 3])) {
    let cluster = Cluster::start_with(4, &FLAGS).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let mut groups = cluster.groups_on_first_three();
    let leader_of = |group| cluster.client.map().nodes_of(group)[0];
    groups.retain(|&group| leader_of(group) != 3);
    let balances = join_all(groups.iter().map(|&group| Balance::new(&cluster, group))).await;
    join_all([1, 2, 3, 4].map(|node| cluster.inject(node, slow_disk()))).await;
    let race = async |(step, balance): (u32, &Balance)| {
        let (group, leader) = (balance.group, leader_of(balance.group));
        let moving = tokio::spawn(Move::new(&[group], 3, 4).insist(cluster.connect(1).await));
        until("node 4 has a copy", async || cluster.role(4, group).await != Role::Absent).await;
        sleep(SYNC * step * 2 / 3).await;
        meddle(&cluster, balance, [leader, 3 - leader, 4]).await;
        balance.assert_is_read(&cluster).await;
        tokio::time::timeout(TIMEOUT, moving).await.unwrap().unwrap();
        balance.assert_is_read(&cluster).await;
        balance.await_right_on(&cluster, &[1, 2, 4]).await;
    };
    join_all((0..).zip(&balances).map(race)).await;
}

fn slow_disk() -> InjectFaultRequest {
    InjectFaultRequest { sync_delay_micros: SYNC.as_micros() as u64, ..<_>::default() }
}

#[tokio::test]
async fn a_damaged_leader_replaces_no_sound_copy_that_was_told_to_give_way_during_a_move() {
    meddle_with_moves(async |cluster, balance, [leader, follower, newcomer]| {
        // Each fault also sets the delay anew.
        let damage = InjectFaultRequest { garble_group: Some(balance.group), ..slow_disk() };
        cluster.inject(leader, damage).await;
        join_all([follower, newcomer].map(|node| balance.try_to_condemn(cluster, node))).await;
    })
    .await;
}

#[tokio::test]
async fn a_group_serves_though_all_its_copies_gave_way_to_one_that_was_leaving() {
    meddle_with_moves(async |cluster, balance, staying| {
        join_all(staying.map(|node| balance.try_to_condemn(cluster, node))).await;
    })
    .await;
}

#[tokio::test]
async fn two_copies_that_stopped_at_different_entries_serve_every_write_once_the_third_is_lost() {
    let mut cluster = Cluster::start_with(3, &FLAGS).await;
    let balance = Balance::led_by_node_1(&cluster).await;
    let (group, add) = (balance.group, format!("add {} count 1", balance.account));
    // So that no snapshot could arrive in time, even if it were sent.
    let filling = Filling::write(&cluster, group, 64).await;
    cluster.shell("cluster wait").await.succeeds();
    cluster.withhold_snapshots(&[1, 2, 3], true).await;
    condemn(&cluster, 2, group).await;
    cluster.kill(2).await;
    for _ in 0..5 {
        cluster.shell(&add).await.succeeds();
    }
    condemn(&cluster, 1, group).await;
    destroy(&mut cluster, &[3]).await;
    for node in [1, 2] {
        cluster.nodes.restart(node).await.unwrap();
    }
    declare_destroyed(&cluster, &[3]).await;

    assert_eq!(cluster.shell(&add).await.succeeds(), "6\n");
    filling.verify(&cluster).await;
}

/// Node 2 has its copy replaced while node 3 is away, and has missed writes.
async fn repair_with_no_third(cluster: &mut Cluster) -> Balance {
    let balance = Balance::led_by_node_1(cluster).await;
    cluster.kill(3).await;
    await_missed(cluster).await;
    Filling::write(cluster, balance.group, 1).await;
    condemn(cluster, 2, balance.group).await;
    await_snapshot(cluster, 2).await;
    Filling::write(cluster, balance.group, 1).await;
    balance
}

#[tokio::test]
async fn a_repair_while_the_third_member_is_away_leaves_no_copy_shelved() {
    let mut cluster = Cluster::start_with(3, &FLAGS).await;
    let balance = repair_with_no_third(&mut cluster).await;
    cluster.restart(3).await;
    await_snapshot(&cluster, 3).await;
    cluster.shell("cluster wait").await.succeeds();
    until("none is shelved", async || total(&cluster, "state_shelved_copies").await == 0).await;
    balance.await_right_on(&cluster, &[1, 2, 3]).await;
}

#[tokio::test]
async fn the_retirement_of_a_full_node_holds_up_no_repair() {
    let flags = [&FLAGS[..3], &["--memory=1GiB"]].concat();
    let Some(mut cluster) = start_with_flags(5, 320, &flags).await else { return };
    let balance = repair_with_no_third(&mut cluster).await;
    cluster.shell("cluster retire 3 --no-wait").await.succeeds();
    cluster.restart(3).await;
    await_snapshot(&cluster, 3).await;
    until("it has caught up", async || {
        let applied =
            async |node| cluster.status(node, &[balance.group]).await.described[0].applied;
        applied(3).await >= applied(1).await
    })
    .await;
    // That leaves a little less than its reserve.
    let ballast = vec![1; (free_mib(&cluster) as usize - 68) << 20];
    fs::write(cluster.path("node-3/.other-program"), ballast).unwrap();
    until("its disk is full", async || cluster.status(3, &[]).await.disk_full).await;
    cluster.shell("cluster resume-rebalancer --no-wait").await.succeeds();
    until("its other groups have left", async || {
        let map = cluster.map(1).await;
        map.spans.iter().all(|it| !it.nodes.contains(&3))
            && cluster.inspect(1).await.groups_moving <= 1
    })
    .await;

    cluster.nodes.kill(2).await.unwrap();
    declare_destroyed(&cluster, &[2]).await;
    let votes = async |node| {
        matches!(cluster.role(node, balance.group).await, Role::Leader | Role::Follower)
    };
    until("it has three copies", async || votes(1).await && votes(4).await && votes(5).await).await;
    assert!(cluster.nodes.await_exit(3, TIMEOUT).await.unwrap().success());
    balance.await_right_on(&cluster, &holders(&cluster, balance.group).await).await;
    unmount(&cluster);
}

#[tokio::test]
async fn a_learner_of_the_metadata_group_whose_copy_differs_gets_another() {
    let mut cluster = Cluster::start_with(3, &FLAGS[..2]).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    cluster.shell("cluster wait").await.succeeds();
    destroy(&mut cluster, &[1, 2]).await;
    declare_destroyed(&cluster, &[1, 2]).await;
    cluster.shell("cluster recover --yes").await.succeeds();
    cluster.restart(2).await;
    until("node 2 is a learner", async || cluster.role(2, METADATA_GROUP).await == Role::Learner)
        .await;
    // It shows that role before it has stored all that it was sent, which would undo the damage.
    await_all_alike(&cluster, &[2, 3], METADATA_GROUP).await;
    let before = cluster.count(2, "snapshots_received_total").await;

    // The next edit's condition then fails on its copy alone.
    cluster.garble(2, METADATA_GROUP).await;
    cluster.shell("cluster resume-rebalancer --no-wait").await.succeeds();
    until("the damage is found", async || cluster.count(2, "scrub_damaged_total").await > 0).await;
    until("it has another", async || cluster.count(2, "snapshots_received_total").await > before)
        .await;
    await_all_alike(&cluster, &[2, 3], METADATA_GROUP).await;
}
