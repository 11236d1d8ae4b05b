//! What the map says of restores, acceptances and the retention of history.

use crate::cluster::Cluster;
use quillmark_placement::{Change, Refused, Retention};
use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);

impl Cluster {
    fn record(&mut self, change: Change) -> Result<(), Refused> {
        self.run(change.into()).map(drop)
    }
}

#[test]
fn after_a_leap_nothing_expires_until_the_setting_is_made_again() {
    let mut cluster = Cluster::new(3, 4, 0);
    cluster.record(Change::KeepHistory(2 * DAY + Duration::from_nanos(1))).unwrap();
    assert!(!cluster.map.is_expiry_suspended());
    for _ in 0..2 {
        cluster.map = cluster.map.leap(&[], false, DAY).unwrap();
        assert!(cluster.map.is_expiry_suspended());
        assert_eq!(cluster.map.retention().keep_for(), 2 * DAY);
    }
    let stored = postcard::to_stdvec(&cluster.map.retention()).unwrap();
    let fields: (u64, Option<Duration>, u32) = postcard::from_bytes(&stored).unwrap();
    assert!(fields.1 > Some(36_500 * DAY));
    cluster.record(Change::KeepHistory(2 * DAY)).unwrap();
    assert!(!cluster.map.is_expiry_suspended());
}

#[test]
fn a_map_of_version_9_counts_as_11_and_still_takes_the_stored_edit_that_raised_it_to_10() {
    let mut map = Cluster::new(3, 4, 0).map.founded_at(9);
    assert_eq!(map.cluster_version(), 11);
    // Version 2 of the map. It edits no node, placement, run, metadata, flag or command, and has no sum.
    let stored = [2, 0, 0, 0, 0, 0, 0, 0, 1, 10, 0];
    map.apply(&postcard::from_bytes(&stored).unwrap()).unwrap();
    assert_eq!((map.version(), map.cluster_version()), (2, 11));
}

#[test]
fn a_restore_voids_cursors_and_hands_its_retention_on_and_a_late_command_begins_no_other() {
    let (mut cluster, saved) = (Cluster::new(3, 4, 0), Retention::saved(7, 30 * DAY, false));
    (0..2).for_each(|_| cluster.record(Change::BeginRestore(0, 0)).unwrap());
    assert!(cluster.map.is_restoring() && cluster.map.is_expiry_suspended());
    (0..2).for_each(|_| cluster.record(Change::EndRestore(1, saved, 9)).unwrap());
    assert_eq!(cluster.record(Change::BeginRestore(0, 0)), Err(Refused::RestoreOvertaken));
    let retention = cluster.map.retention();
    assert!(!cluster.map.is_expiry_suspended());
    assert_eq!(
        (retention.expired_through, retention.keep_for(), retention.recoveries),
        (7, 30 * DAY, 2)
    );

    cluster.record(Change::BeginRestore(2, 0)).unwrap();
    assert_eq!(cluster.record(Change::EndRestore(1, saved, 9)), Err(Refused::RestoreOvertaken));
    cluster.record(Change::EndRestore(3, Retention::saved(0, DAY, true), 8)).unwrap();
    assert!(cluster.map.is_expiry_suspended());
    assert_eq!((cluster.map.retention().keep_for(), cluster.map.restored_through()), (30 * DAY, 9));
}
