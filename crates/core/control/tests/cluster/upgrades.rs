//! The cluster's version.

use crate::harness::{Cluster, REPAIR_AFTER, SECOND, file};
use quillmark_control::{CommandError, StartError, StopReason};
use quillmark_model::{ClusterVersion, NodeId, Versions, World};
use quillmark_placement::{Change, Refused};

const OLD: Versions = Versions::BUILD;
const NEW: Versions = Versions { newest: OLD.newest + 1, ..OLD };
const REFUSAL: StopReason = StopReason::Version { cluster: NEW.newest, node: OLD };

impl Cluster {
    fn install(&mut self, nodes: impl IntoIterator<Item = NodeId>, versions: Versions) {
        for node in nodes {
            self.host(node).versions = versions;
            self.start(node);
            self.settle();
        }
        self.run_for(2 * SECOND);
    }

    fn upgrade(&mut self, version: ClusterVersion) -> Result<(), CommandError> {
        self.command(2, Change::Upgrade(version).into()).map(drop)
    }

    #[track_caller]
    fn demand_version(&mut self, version: ClusterVersion) {
        self.settle();
        for view in self.hosts.keys().filter_map(|&node| self.view(node)) {
            assert_eq!(view.cluster_version(), version);
        }
    }
}

fn held_up_by(node: NodeId) -> Result<(), CommandError> {
    Err(Refused::CannotFollow { node, version: NEW.newest }.into())
}

#[test]
fn the_version_rises_only_on_command_once_every_node_can_follow_and_never_falls() {
    // Most of these are no neighbours of the metadata group's leader.
    let mut cluster = Cluster::bootstrapped(20);
    cluster.install(1..20, NEW);
    assert_eq!(cluster.upgrade(NEW.newest), held_up_by(20));
    cluster.install([20], NEW);
    cluster.demand_version(OLD.newest);

    assert_eq!(cluster.upgrade(NEW.newest), Ok(()));
    cluster.demand_version(NEW.newest);
    assert_eq!(cluster.upgrade(OLD.newest), Ok(()));
    (1..=20).for_each(|node| cluster.start(node));
    cluster.demand_version(NEW.newest);
}

#[test]
fn a_node_that_has_just_gone_back_to_its_old_build_holds_the_version_down() {
    let mut cluster = Cluster::bootstrapped(4);
    cluster.install(1..=4, NEW);
    cluster.host(4).versions = OLD;
    cluster.start(4);
    cluster.run_for(SECOND / 10);
    assert_eq!(cluster.upgrade(NEW.newest), held_up_by(4));
    cluster.install(1..=3, OLD);
    cluster.demand_version(OLD.newest);
}

#[test]
fn a_node_that_is_down_holds_the_version_down_until_it_is_given_up_on_and_is_then_refused() {
    let mut cluster = Cluster::bootstrapped(5);
    cluster.install(1..=5, NEW);
    cluster.kill(5);
    cluster.run_for(SECOND / 2);
    assert_eq!(cluster.upgrade(NEW.newest), held_up_by(5));
    cluster.run_for(REPAIR_AFTER + 5 * SECOND);
    assert_eq!(cluster.upgrade(NEW.newest), Ok(()));

    cluster.host(5).versions = OLD;
    cluster.start(5);
    cluster.run_until(5 * SECOND, |it| it.hosts[&5].stopped == Some(REFUSAL));
    cluster.install([5], NEW);
    cluster.demand_version(NEW.newest);
}

#[test]
fn an_old_build_starts_neither_on_a_disk_of_an_upgraded_cluster_nor_on_an_empty_one() {
    let mut cluster = Cluster::bootstrapped(3);
    cluster.install(1..=3, NEW);
    cluster.upgrade(NEW.newest).unwrap();
    cluster.settle();
    cluster.host(3).versions = OLD;
    assert_eq!(cluster.try_start(3), Err(StartError::Barred(REFUSAL)));

    let (disks, _) = (cluster.view(1).unwrap().map().nodes()[&3].disk(), cluster.unmount(3));
    cluster.start(3);
    cluster.run_until(5 * SECOND, |it| it.hosts[&3].stopped == Some(REFUSAL));
    assert_eq!(cluster.view(1).unwrap().map().nodes()[&3].disk(), disks);
}

#[test]
fn a_build_that_has_dropped_the_clusters_version_does_not_start() {
    let (mut cluster, node) = (Cluster::bootstrapped(3), Versions { oldest: NEW.newest, ..NEW });
    cluster.host(3).versions = node;
    let refusal = StopReason::Version { cluster: OLD.newest, node };
    assert_eq!(cluster.try_start(3), Err(StartError::Barred(refusal)));
}

#[test]
fn a_new_cluster_has_the_newest_version_that_all_its_nodes_can_run() {
    for (last, expected) in [(OLD, OLD.newest), (NEW, NEW.newest)] {
        let mut cluster = Cluster::new(file(3, 60), 0);
        for (node, versions) in [(1, NEW), (2, NEW), (3, last)] {
            cluster.host(node).versions = versions;
            cluster.start(node);
        }
        cluster.init();
        cluster.demand_version(expected);
    }
}

#[test]
fn an_upgraded_cluster_is_as_quiet_as_before() {
    let mut cluster = Cluster::bootstrapped(3);
    let requests_in_ten_minutes = |cluster: &mut Cluster| {
        let before = cluster.metadata_requests;
        cluster.run_for(600 * SECOND);
        cluster.metadata_requests - before
    };
    let usual = requests_in_ten_minutes(&mut cluster);
    cluster.install(1..=3, NEW);
    cluster.upgrade(NEW.newest).unwrap();
    cluster.settle();
    // Either span may hold one round more or less of each member.
    assert!(requests_in_ten_minutes(&mut cluster) <= usual + 6);
}
