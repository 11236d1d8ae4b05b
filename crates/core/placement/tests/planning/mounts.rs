use crate::cluster::Cluster;
use quillmark_model::{Disk, DiskId};
use quillmark_placement::{Map, Mounts};

const OLD: DiskId = DiskId(1);
const INTERIM: DiskId = DiskId(2);
/// The metadata group counts too.
const ALL: u64 = 7;

/// Three nodes. Node 2 has been rebuilt on an interim disk, and the groups are moving to that of node 1.
fn moving_to_a_second_interim_disk() -> Map {
    let mut cluster = Cluster::new(3, ALL - 1, 0);
    cluster.run(cluster.joining_on(2, INTERIM)).unwrap();
    cluster.settle();
    cluster.run(cluster.joining_on(1, INTERIM)).unwrap();
    cluster.map
}

/// Asks about `map` while nodes 1 and 2 run on these disks.
fn ask<T>(map: &Map, [first, second]: [DiskId; 2], question: impl Fn(&Mounts) -> T) -> T {
    let is_running = |disk: Disk| [first, second, OLD][disk.node as usize - 1] == disk.id;
    let is_unmounted = |disk| !is_running(disk);
    question(&Mounts {
        map,
        is_running: &is_running,
        is_unmounted: &is_unmounted,
        is_destroyed: &|_| false,
    })
}

fn disk(node: u32, id: DiskId) -> Disk {
    Disk { node, id }
}

#[test]
fn only_the_interim_disk_that_the_groups_are_moving_to_may_be_taken_out() {
    let map = moving_to_a_second_interim_disk();
    let resting = |node| ask(&map, [INTERIM; 2], |it| it.groups_resting_on(disk(node, INTERIM)));
    assert_eq!([resting(1), resting(2)], [0, ALL]);
}

#[test]
fn once_the_wrong_one_is_out_all_are_told_to_put_it_back_and_it_cannot_be_written_off() {
    let (map, needed) = (moving_to_a_second_interim_disk(), disk(2, INTERIM));
    for (first, other) in [(INTERIM, OLD), (OLD, INTERIM)] {
        ask(&map, [first, OLD], |it| {
            for unmounted in [needed, disk(1, other)] {
                assert_eq!(it.next_to_mount(unmounted), Some((ALL, needed)));
                assert_eq!(it.groups_short_without(unmounted), ALL);
            }
            assert_eq!(it.groups_shelved_with(needed), ALL);
        });
        ask(&map, [first, INTERIM], |it| {
            assert_eq!(it.next_to_mount(disk(1, other)), None);
            assert_eq!(it.groups_short_without(disk(1, other)), 0);
        });
    }
}

#[test]
fn groups_that_have_stopped_still_need_an_interim_disk_that_votes_but_not_one_that_is_arriving() {
    let map = moving_to_a_second_interim_disk();
    let mounts = Mounts {
        map: &map,
        is_running: &|disk| disk.node != 3 && disk.id == INTERIM,
        is_unmounted: &|disk| disk.node != 3 && disk.id == OLD,
        is_destroyed: &|_| false,
    };
    assert_eq!([1, 2].map(|node| mounts.groups_resting_on(disk(node, INTERIM))), [0, ALL]);
}
