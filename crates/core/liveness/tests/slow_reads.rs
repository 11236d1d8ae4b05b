//! Three monitors, some of whose disks take half a second over each read.

use quillmark_liveness::{BackpressureGauge, DiskReport, Monitor, StoreReport};
use quillmark_model::{Disk, DiskId, IncarnationId, Moment, NodeId};
use std::time::Duration;

/// Which nodes call themselves slow to read after half a minute.
fn verdicts(slow: &[NodeId]) -> [bool; 3] {
    let mut nodes = [1, 2, 3].map(|node: NodeId| {
        let disk = Disk { node, id: DiskId(node.into()) };
        let mut monitor = Monitor::new(disk, IncarnationId(1), false, Moment(0));
        monitor.follow_map(1, &(1..=3).filter(|&it| it != node).collect());
        (monitor, BackpressureGauge::default())
    });
    for tenth in 1..300 {
        let now = Moment(tenth * 100_000);
        nodes.iter_mut().for_each(|it| it.0.advance(now));
        for node in 1..=3 {
            let (monitor, gauge) = &mut nodes[node as usize - 1];
            let reads = Vec::from_iter(slow.contains(&node).then_some((0, tenth / 5)));
            gauge.observe(StoreReport { reads, ..<_>::default() }, now);
            let (recent_sync, reads) = (Duration::from_millis(1), gauge.read_times());
            monitor.observe_disk(DiskReport { recent_sync, reads, ..<_>::default() });
            for (to, heartbeat) in monitor.heartbeats() {
                nodes[to as usize - 1].0.receive(node, heartbeat);
            }
        }
    }
    nodes.map(|it| it.0.liveness_snapshot().is_slow_to_read())
}

#[test]
fn one_slow_disk_of_three_is_noticed() {
    assert_eq!(verdicts(&[1]), [true, false, false]);
}

#[test]
fn two_slow_disks_of_three_are_noticed() {
    assert_eq!(verdicts(&[1, 2]), [true, true, false], "they excuse each other");
}

#[test]
fn so_are_three_and_no_sound_one() {
    assert_eq!([verdicts(&[1, 2, 3]), verdicts(&[])], [[true; 3], [false; 3]]);
}
