//! What a node's control messages cost as the cluster grows.

use crate::harness::{Cluster, SECOND, file};
use quillmark_control::Event;
use quillmark_model::NodeId;

fn formed(nodes: NodeId) -> Cluster {
    let mut cluster = Cluster::new(file(nodes, 10 * u64::from(nodes)), 0);
    (1..=nodes).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.settle();
    cluster
}

/// What the average node has sent in its present incarnation.
fn sent_bytes(cluster: &Cluster) -> u64 {
    let sent =
        |&node| cluster.process(node).map_or(0, |it| it.control_plane.counts().note_bytes_sent);
    cluster.hosts.keys().map(sent).sum::<u64>() / cluster.hosts.len() as u64
}

/// In as long as it takes each node to poll another, which is sent the whole incarnation table.
fn idle_bytes(nodes: NodeId) -> u64 {
    let mut cluster = formed(nodes);
    cluster.run_for(SECOND);
    let before = sent_bytes(&cluster);
    cluster.run_for(10 * SECOND);
    sent_bytes(&cluster) - before
}

/// A thousand nodes take minutes to simulate, so the growth is carried on from fewer.
#[test]
fn an_idle_node_of_a_thousand_would_send_at_most_half_as_much_again_as_one_of_fifteen() {
    let (small, large) = (idle_bytes(15), idle_bytes(120));
    let growth = large.saturating_sub(small) * (1_000 - 15) / (120 - 15);
    assert!(growth <= small / 2, "{large} bytes against {small}");
}

/// A leader that has fallen behind is as silent as this one, and must not be sent more for it.
#[test]
fn a_silent_metadata_leader_is_not_sought_by_every_node_at_once() {
    const NODES: NodeId = 150;
    let mut cluster = formed(NODES);
    (6..=NODES).step_by(3).for_each(|node| cluster.kill(node));
    cluster.run_for(4 * SECOND);
    // All of them, or the harness would have another lead at once.
    let members = cluster.view(1).unwrap().map().metadata().wanted.clone();
    members.iter().for_each(|member| cluster.pause(member.node()));
    cluster.run_for(2 * SECOND);
    let held =
        members.iter().flat_map(|it| cluster.process(it.node()).unwrap().held.iter().flatten());
    // An incarnation takes at least 5 bytes here.
    let has_whole_table = |event: &&Event| matches!(event, Event::ControlMessage { bytes, .. } if bytes.len() > 5 * NODES as usize);
    let tables = held.filter(has_whole_table).count();
    assert!(tables < 2 * NODES as usize, "{tables} whole rolls wait for the members");
}

#[test]
fn a_node_of_a_large_cluster_still_finds_a_way_round_its_cut_links_to_the_members() {
    let mut cluster = formed(150);
    (1..=5).for_each(|member| cluster.cuts.extend([(member, 99), (99, member)]));
    cluster.give(99, Event::ConfirmMap);
    cluster.run_until(10 * SECOND, |it| it.view(99).unwrap().current_as_of().is_some());
}
