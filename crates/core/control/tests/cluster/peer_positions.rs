//! How a restarted node comes by its peer log positions, and gets rid of them.

use crate::harness::{Cluster, SECOND, file};
use quillmark_control::Event;
use quillmark_model::{METADATA_GROUP, PeerLogPosition, Position, World};
use quillmark_placement::Command;

pub(crate) fn peer_position(term: u64, index: u64) -> PeerLogPosition {
    PeerLogPosition { term, last: Position { index, term: 1 } }
}

/// Node 1 has restarted, and node 2 has set the highest of its peer log positions.
fn restarted() -> Cluster {
    let mut cluster = Cluster::bootstrapped(3);
    cluster.host(2).peer_position = peer_position(1, 9);
    cluster.start(1);
    cluster.settle();
    cluster
}

#[test]
fn a_group_is_vouched_for_only_with_every_members_floor_however_many_pages_that_takes() {
    let groups = 70_000;
    let mut cluster = Cluster::new(file(3, groups), 0);
    (1..=3).for_each(|node| cluster.start(node));
    cluster.init();
    cluster.settle();
    (cluster.host(2).peer_position, cluster.host(3).peer_position) =
        (peer_position(1, 9), peer_position(4, 7));
    cluster.unreliability = 0.3;
    cluster.start(1);
    cluster.run_until(30 * SECOND, |cluster| cluster.view(1).is_some_and(|it| it.vouched(0)));
    let view = cluster.view(1).unwrap();
    assert!(
        (0..groups)
            .chain([METADATA_GROUP])
            .all(|group| view.peer_position(group) == peer_position(4, 9))
    );
}

#[test]
fn an_answer_to_an_earlier_boot_sets_no_floor() {
    let mut cluster = Cluster::bootstrapped(3);
    cluster.delays.insert((2, 1), 3 * SECOND);
    cluster.start(1);
    cluster.run_for(SECOND);
    cluster.host(2).peer_position = peer_position(1, 9);
    cluster.start(1);
    cluster.run_until(30 * SECOND, |cluster| cluster.view(1).is_some_and(|it| it.vouched(0)));
    assert_eq!(cluster.view(1).unwrap().peer_position(0), peer_position(1, 9));
}

#[test]
fn a_floor_is_asked_for_again_only_once_it_has_held_up_an_election() {
    let mut cluster = restarted();
    cluster.host(2).peer_position = peer_position(1, 8);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.view(1).unwrap().peer_position(0), peer_position(1, 9));
    cluster.give(1, Event::Obstructed(0));
    cluster.run_until(SECOND, |cluster| {
        cluster.view(1).unwrap().peer_position(0) == peer_position(1, 8)
    });
    assert_eq!(cluster.waiting(1), "");
}

#[test]
fn a_floor_outlasts_its_holder_until_that_is_declared_destroyed() {
    let mut cluster = restarted();
    let holder = cluster.disk_of(2);
    cluster.kill(2);
    cluster.give(1, Event::Obstructed(0));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.view(1).unwrap().peer_position(0), peer_position(1, 9));
    assert!(cluster.waiting(1).contains(&format!("only on disk {} of node 2", holder.id)));
    assert!(cluster.waiting(1).contains("destroyed gives that write up"));
    cluster.command(1, Command::Destroy(vec![holder])).unwrap();
    assert_eq!(cluster.view(1).unwrap().peer_position(0), PeerLogPosition::default());
    assert_eq!(cluster.waiting(1), "");
}

#[test]
fn destroying_one_disk_keeps_the_floors_of_another() {
    let mut cluster = restarted();
    let other = cluster.disk_of(3);
    cluster.kill(3);
    cluster.run_for(5 * SECOND);
    cluster.command(1, Command::Destroy(vec![other])).unwrap();
    assert_eq!(cluster.view(1).unwrap().peer_position(0), peer_position(1, 9));
}

#[test]
fn an_empty_disk_cannot_lower_the_floor_that_the_one_before_it_set() {
    let mut cluster = restarted();
    // Without node 3 no group can replace the old disk.
    cluster.kill(3);
    cluster.unmount(2);
    cluster.host(2).peer_position = PeerLogPosition::default();
    cluster.start(2);
    for _ in 0..10 {
        cluster.give(1, Event::Obstructed(0));
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.view(1).unwrap().peer_position(0), peer_position(1, 9));
}
