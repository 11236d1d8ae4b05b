//! Copies are damaged behind the nodes' backs, and the scrubber has them replaced.

use crate::harness::{Cluster, Filling, GROUPS, Load, Move, UNTHROTTLED, find, until};
use bytes::Bytes;
use futures::future::join_all;
use quillmark_model::METADATA_GROUP;
use quillmark_proto::{
    CopyReport, InjectFaultRequest, Op,
    copy_report::{Finding, Standing},
    replica_status::Role,
};
use std::{fs, os::unix::fs::FileExt, time::Duration};

const FLAGS: [&str; 2] = ["--scrub-every=1s", "--allow-fault-injection"];

pub(crate) async fn total(cluster: &Cluster, counter: &str) -> u64 {
    let mut total = 0;
    for node in cluster.nodes.running() {
        total += cluster.inspect(node).await.counters[counter];
    }
    total
}

/// Waits until as many copies have been proved as two whole passes would.
async fn two_passes(cluster: &Cluster) {
    let goal = total(cluster, "scrub_proved_total").await + 2 * 3 * GROUPS;
    until("two passes", async || total(cluster, "scrub_proved_total").await >= goal).await;
}

pub(crate) async fn alter(cluster: &Cluster, node: u32, group: u64) {
    cluster.inject(node, InjectFaultRequest { alter_group: Some(group), ..<_>::default() }).await;
}

/// The copy on each of `nodes` with its hash, once they have stored all their entries.
pub(crate) async fn hashes(cluster: &Cluster, nodes: &[u32], group: u64) -> Vec<CopyReport> {
    find("the copies are read at one index", async || {
        let all = join_all(nodes.iter().map(|&node| cluster.hashed_copy(node, group))).await;
        // A reply leaves just before its write is stored.
        let is_level = |it: &CopyReport| it.index == all[0].index && it.index >= it.logged;
        all.iter().all(|it| is_level(it) && !it.hash.is_empty()).then_some(all)
    })
    .await
}

/// It goes by a hash of the records too, or the sums would judge themselves.
pub(crate) async fn await_all_alike(
    cluster: &Cluster,
    nodes: &[u32],
    group: u64,
) -> Vec<CopyReport> {
    find("the copies are in service, and alike", async || {
        let all = hashes(cluster, nodes, group).await;
        let is_good = |it: &CopyReport| {
            matches!(it.finding(), Finding::Sound | Finding::Unadopted)
                && it.standing() == Standing::Serving
                && (&it.hash, &it.head) == (&all[0].hash, &all[0].head)
        };
        all.iter().all(is_good).then_some(all)
    })
    .await
}

/// They must be alike as soon as all can be read, and not only after a later repair.
pub(crate) async fn assert_all_alike(cluster: &Cluster, nodes: &[u32], group: u64) {
    let can_be_read =
        |it: &CopyReport| it.finding() != Finding::Unreadable && it.standing() != Standing::Stopped;
    let read =
        async || Some(hashes(cluster, nodes, group).await).filter(|it| it.iter().all(can_be_read));
    let all = find("the copies can be read", read).await;
    assert!(all.iter().all(|it| it.hash == all[0].hash), "{all:?}");
    await_all_alike(cluster, nodes, group).await;
}

/// Waits until the copies are alike, and demands that `kept` is still among them. Returns their
/// hash, which is as before only in a group that has had no outcomes to forget.
pub(crate) async fn await_all_like(
    cluster: &Cluster,
    nodes: &[u32],
    group: u64,
    kept: &CopyReport,
) -> Bytes {
    let all = await_all_alike(cluster, nodes, group).await;
    let is_kept = |it: &CopyReport| (it.replica, it.copy) == (kept.replica, kept.copy);
    assert!(all.iter().any(is_kept), "the sound copy was replaced");
    all[0].hash.clone()
}

pub(crate) async fn holders(cluster: &Cluster, group: u64) -> Vec<u32> {
    let mut holders = Vec::new();
    for node in cluster.nodes.running() {
        let is_voter = matches!(cluster.role(node, group).await, Role::Leader | Role::Follower);
        holders.extend(is_voter.then_some(node));
    }
    holders
}

/// A group whose copy on node 1 has the same damage as the one that a move has made from it.
pub(crate) struct Spread {
    pub(crate) cluster: Cluster,
    pub(crate) group: u64,
    pub(crate) filling: Filling,
    /// The node of the one sound copy.
    pub(crate) sound: u32,
    pub(crate) newcomer: u32,
}

impl Spread {
    /// Node 4 is the newcomer.
    pub(crate) async fn stage(nodes: u32) -> Spread {
        let flags = ["--scrub-every=0s", "--allow-fault-injection"];
        let cluster = Cluster::start_with(nodes, &flags).await;
        cluster.shell("cluster pause-rebalancer").await.succeeds();
        let (group, newcomer) = (cluster.group_led_by(1), 4);
        let [1, leaving, sound] = *cluster.client.map().nodes_of(group) else { unreachable!() };
        let filling = Filling::write_without_ids(&cluster, group, 1).await;
        Move::new(&[group], leaving, newcomer).finish(&cluster).await;
        await_all_alike(&cluster, &[1, newcomer, sound], group).await;
        cluster.await_leader(1, group).await;
        // Only now, since a move passes on no damage that it can find.
        for node in [1, newcomer] {
            alter(&cluster, node, group).await;
        }
        Spread { cluster, group, filling, sound, newcomer }
    }
}

#[tokio::test]
async fn a_leader_whose_copy_differs_is_replaced_from_a_sound_copy_while_its_group_is_busy() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group = cluster.group_led_by(1);
    let (quiet, busy) = (Load::everywhere(&cluster), Load::saturating(&cluster, group));
    quiet.advance().await;
    two_passes(&cluster).await;
    assert_eq!(total(&cluster, "scrub_damaged_total").await, 0, "a false alarm");

    alter(&cluster, 1, group).await;
    until("the copy is replaced", async || cluster.copy(1, group).await.copy != 0).await;
    busy.finish().await;
    two_passes(&cluster).await;
    quiet.finish().await;
    let copies = await_all_alike(&cluster, &[1, 2, 3], group).await;
    assert!(copies[1..].iter().all(|it| it.copy == 0), "it spread");
    for node in 2..=3 {
        assert_eq!(cluster.inspect(node).await.counters["scrub_damaged_total"], 0, "it spread");
    }
}

#[tokio::test]
async fn a_damaged_copy_and_its_offspring_do_not_outvote_the_sound_one() {
    let Spread { mut cluster, group, filling, sound, newcomer } = Spread::stage(4).await;
    let nodes = [1, sound, newcomer];
    let before = hashes(&cluster, &[sound], group).await.remove(0);

    cluster.nodes.set_node_arguments(FLAGS.map(Into::into).into());
    for node in 1..=4 {
        cluster.nodes.terminate(node, Duration::from_secs(60)).await.unwrap();
        cluster.restart(node).await;
        cluster.shell("cluster wait").await.succeeds();
    }
    assert_eq!(await_all_like(&cluster, &nodes, group, &before).await, before.hash);
    filling.verify(&cluster).await;

    // The new copies are as good as the old one.
    let repaired = hashes(&cluster, &[1], group).await.remove(0);
    alter(&cluster, sound, group).await;
    assert_eq!(await_all_like(&cluster, &nodes, group, &repaired).await, before.hash);
}

/// Flips a bit in the middle of a group's data on node 1, which is to lead it.
pub(crate) async fn cluster_with_flipped_bit(flags: &[&str]) -> (Cluster, u64, Filling) {
    let mut cluster = Cluster::start_with(3, flags).await;
    let group = cluster.group_led_by(1);
    let filling = Filling::write(&cluster, group, 8).await;
    cluster.shell("cluster wait").await.succeeds();
    // A restart leaves the data in files.
    cluster.nodes.terminate(1, Duration::from_secs(60)).await.unwrap();
    cluster.restart(1).await;
    let state = cluster.nodes.data_directory(1).join("state");
    let mut largest = None;
    until("the data is in a file", async || {
        let files = fs::read_dir(&state).unwrap().flatten().map(|entry| entry.path());
        let tables = files.filter(|path| path.extension().is_some_and(|it| it == "sst"));
        largest = tables.filter_map(|path| Some((path.metadata().ok()?.len(), path))).max();
        largest.as_ref().is_some_and(|(bytes, _)| *bytes > 1 << 20)
    })
    .await;
    let (bytes, path) = largest.unwrap();
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, bytes / 2).unwrap();
    file.write_all_at(&[byte[0] ^ 1], bytes / 2).unwrap();
    (cluster, group, filling)
}

/// The node must also outlive the cleanup of the old copy, and a restart.
async fn assert_replaced(mut cluster: Cluster, group: u64, filling: Filling) {
    assert_ne!(await_all_alike(&cluster, &[1, 2, 3], group).await[0].copy, 0);
    assert!(cluster.nodes.log_tail(1).contains("cannot be read"));
    until("cleanup is over", async || total(&cluster, "cleanups_pending").await == 0).await;
    cluster.nodes.terminate(1, Duration::from_secs(60)).await.unwrap();
    cluster.restart(1).await;
    until("1 leads", async || cluster.role(1, group).await == Role::Leader).await;
    filling.verify(&cluster).await;
}

#[tokio::test]
async fn a_copy_with_a_flipped_bit_is_replaced() {
    let (cluster, group, filling) = cluster_with_flipped_bit(&FLAGS).await;
    assert_replaced(cluster, group, filling).await;
}

#[tokio::test]
async fn neither_a_backup_nor_a_client_notices_a_flipped_bit_in_the_leaders_copy() {
    let (cluster, group, filling) = cluster_with_flipped_bit(&["--scrub-every=0s"]).await;
    until("1 leads", async || cluster.role(1, group).await == Role::Leader).await;
    let exported = cluster.shell("export").await.succeeds();
    filling.verify(&cluster).await;
    assert_eq!(cluster.shell("export").await.succeeds(), exported);
    assert_replaced(cluster, group, filling).await;
}

/// After `damage_and_repair`, every copy of the metadata group must be as that on `kept` was before.
///
/// The cluster may edit its map at any time, which changes the hash. The edits before and after a
/// round show whether it did. Such a round is held to all else, and is followed by another.
async fn assert_map_is_kept(cluster: &Cluster, kept: usize, damage_and_repair: impl AsyncFn()) {
    let edit = async |line| {
        let said = cluster.shell(line).await.succeeds();
        let version = said.trim().strip_prefix("Recorded in map version ").unwrap();
        version.trim_end_matches('.').parse::<u64>().unwrap()
    };
    for _ in 0..10 {
        let version = edit("cluster pause-rebalancer").await;
        let sound = await_all_alike(cluster, &[1, 2, 3], METADATA_GROUP).await;
        damage_and_repair().await;
        let hash = await_all_like(cluster, &[1, 2, 3], METADATA_GROUP, &sound[kept - 1]).await;
        assert_ne!(hashes(cluster, &[1], METADATA_GROUP).await[0].copy, sound[0].copy);
        if edit("cluster resume-rebalancer").await == version + 1 {
            return assert_eq!(hash, sound[0].hash);
        }
    }
    panic!("the map never stood still");
}

#[tokio::test]
async fn a_copy_of_the_metadata_group_that_differs_is_replaced() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    assert_map_is_kept(&cluster, 2, async || {
        let found = total(&cluster, "scrub_damaged_total").await;
        alter(&cluster, 1, METADATA_GROUP).await;
        until("it is found", async || total(&cluster, "scrub_damaged_total").await > found).await;
    })
    .await;
}

#[tokio::test]
async fn a_record_of_the_map_that_fails_its_checksum_is_replaced_without_the_scrubber() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    cluster.shell("cluster pause-rebalancer").await.succeeds();
    let sound = await_all_alike(&cluster, &[1, 2, 3], METADATA_GROUP).await;
    cluster.garble(1, METADATA_GROUP).await;
    let mut lines = ["cluster resume-rebalancer", "cluster pause-rebalancer"].iter().cycle();
    until("node 1 leads, and meets it", async || {
        cluster.shell(lines.next().unwrap()).await;
        total(&cluster, "scrub_damaged_total").await > 0
    })
    .await;
    await_all_like(&cluster, &[1, 2, 3], METADATA_GROUP, &sound[1]).await;
    cluster.shell("cluster resume-rebalancer").await.succeeds();
    assert_eq!(total(&cluster, "scrub_damaged_total").await, 1);
}

#[tokio::test]
async fn two_copies_of_the_metadata_group_with_the_same_damage_are_replaced_from_the_third() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", "--allow-fault-injection"]).await;
    assert_map_is_kept(&cluster, 3, async || {
        for node in 1..=2 {
            alter(&cluster, node, METADATA_GROUP).await;
        }
        for node in 1..=2 {
            cluster.scrub(node, METADATA_GROUP).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_reading_ends_when_its_caller_leaves() {
    let cluster = Cluster::start_with(3, &["--scrub-every=0s", UNTHROTTLED]).await;
    let group = cluster.group_led_by(1);
    Filling::write(&cluster, group, 160).await;
    let read_on = async |node| cluster.count(node, "scrub_read_bytes_total").await;
    hashes(&cluster, &[2], group).await;
    let whole = read_on(2).await;
    let read = find("a caller leaves in the first half", async || {
        let before = read_on(1).await;
        tokio::select! {
            _ = cluster.hashed_copy(1, group) => return None,
            () = until("the reading begins", async || read_on(1).await > before) => {}
        }
        let left_at = read_on(1).await - before;
        // This takes as long as the first would have.
        hashes(&cluster, &[2], group).await;
        Some(read_on(1).await - before).filter(|_| left_at <= whole / 2)
    });
    assert!(read.await < whole * 15 / 16, "all {whole} bytes were read for nobody");
}

#[tokio::test]
async fn the_scrubber_has_a_number_that_was_put_moved_to_where_it_stays_in_memory() {
    let cluster = Cluster::start_with(3, &FLAGS).await;
    let group_of = |account: &str| quillmark_proto::group_of(account.as_bytes(), GROUPS);
    let mut names = (0..).map(|it| format!("account {it}"));
    let neighbour = names.find(|it| group_of(it) == group_of("alice")).unwrap();
    cluster.client.put("alice", "credit", "70").await.unwrap();
    cluster.client.execute(neighbour, [Op::add("credit", 1, None)]).await.unwrap();
    until("it is promoted", async || total(&cluster, "balance_promotions_total").await > 0).await;
    two_passes(&cluster).await;
    assert_eq!(total(&cluster, "scrub_damaged_total").await, 0);
    assert_eq!(cluster.client.get("alice", "credit").await.unwrap(), Some("70".into()));
}
