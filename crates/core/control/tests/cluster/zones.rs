//! The work that the return of a large zone makes. journal/420-a-returning-zone.md has the counts.

use crate::{
    harness::{Cluster, SECOND, file},
    thread::Work,
};
use quillmark_model::NodeId;
use quillmark_placement::Map;
use std::{mem, sync::Arc, time::Duration};

const NODES: NodeId = 300;
const MILLISECOND: Duration = Duration::from_millis(1);

fn zone() -> impl Iterator<Item = NodeId> {
    (3..=NODES).step_by(3)
}

/// That of a node which never stops.
fn map(cluster: &Cluster) -> &Map {
    cluster.view(NODES - 1).unwrap().map()
}

fn members(cluster: &Cluster) -> Vec<NodeId> {
    map(cluster).metadata().wanted.iter().map(|it| it.node()).collect()
}

fn is_missing(cluster: &Cluster, node: NodeId) -> bool {
    map(cluster).node(node).unwrap().is_missing()
}

fn take_work(cluster: &mut Cluster) -> Vec<Work> {
    cluster.hosts.values_mut().map(|host| mem::take(&mut host.thread.work)).collect()
}

fn most(work: &[Work], count: fn(&Work) -> usize) -> usize {
    work.iter().map(count).max().unwrap()
}

fn without_a_zone() -> Cluster {
    let mut file = Arc::unwrap_or_clone(file(NODES, NODES.into()));
    file.nodes.iter_mut().for_each(|it| it.zone = Some(format!("z{}", it.id % 3)));
    let mut cluster = Cluster::new(Arc::new(file), 0);
    (1..=NODES).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.settle();
    zone().for_each(|node| cluster.kill(node));
    cluster.run_for(6 * SECOND);
    assert!(zone().all(|node| is_missing(&cluster, node)));
    take_work(&mut cluster);
    cluster
}

fn start_zone(cluster: &mut Cluster, spacing: Duration) {
    for node in zone() {
        cluster.start(node);
        cluster.run_for(spacing);
    }
}

fn is_zone_back(cluster: &Cluster) -> bool {
    zone().all(|node| !is_missing(cluster, node))
}

/// Each count has a name and a ceiling.
#[track_caller]
fn assert_within(counts: &[(&str, usize, usize)]) {
    assert!(counts.iter().all(|(_, count, ceiling)| count <= ceiling), "{counts:?}");
}

#[test]
fn a_returning_zone_makes_bounded_work() {
    let mut cluster = without_a_zone();
    let version = map(&cluster).version();
    start_zone(&mut cluster, MILLISECOND);
    cluster.run_for(2 * SECOND);
    assert!(is_zone_back(&cluster));
    let work = take_work(&mut cluster);
    let heartbeats = work.iter().map(|it| it.heartbeats_sent).sum::<usize>() / work.len();
    assert_within(&[
        ("versions of the map", (map(&cluster).version() - version) as usize, 3),
        ("plans", most(&work, |it| it.plans), 12),
        ("messages to the leader", most(&work, |it| it.messages_received), 1_800),
        ("heartbeats of the mean node", heartbeats, 270),
        ("bytes that a node stores", most(&work, |it| it.bytes_stored), 65_000),
    ]);
}

#[test]
fn nodes_back_off_from_a_metadata_group_that_has_no_majority() {
    let mut cluster = without_a_zone();
    let lost = members(&cluster)[..3].to_vec();
    lost.iter().for_each(|&node| cluster.kill(node));
    start_zone(&mut cluster, MILLISECOND);
    cluster.run_for(6 * SECOND);
    take_work(&mut cluster);
    cluster.run_for(5 * SECOND);
    let messages = most(&take_work(&mut cluster), |it| it.messages_received) / 5;
    assert_within(&[("messages to a member in a second", messages, 700)]);

    lost.iter().for_each(|&node| cluster.start(node));
    cluster.run_until(10 * SECOND, is_zone_back);
}

#[test]
fn slow_members_keep_hearing_each_other_and_let_the_zone_in() {
    let mut cluster = without_a_zone();
    let members = members(&cluster);
    members.iter().for_each(|&it| cluster.host(it).thread.message_time = MILLISECOND);
    start_zone(&mut cluster, MILLISECOND);
    cluster.run_until(10 * SECOND, |cluster| {
        for view in members.iter().map(|&it| cluster.view(it).unwrap()) {
            assert!(view.unheard().all(|it| !members.contains(&it)), "a member is unheard");
        }
        is_zone_back(cluster)
    });
}

#[test]
fn a_node_that_dies_during_a_long_return_is_fenced_before_its_end() {
    const DEAD: NodeId = 100;
    let mut cluster = without_a_zone();
    // The members are always storing some incarnation, and every round has a join.
    cluster.hosts.values_mut().for_each(|host| host.sync_time = 60 * MILLISECOND);
    cluster.kill(DEAD);
    start_zone(&mut cluster, 50 * MILLISECOND);
    assert!(is_missing(&cluster, DEAD));
    let let_in = zone().filter(|&node| !is_missing(&cluster, node)).count();
    assert!(let_in > 50, "only {let_in} have been let in");
}
