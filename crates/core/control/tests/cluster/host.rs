//! One simulated machine.

use crate::thread::Thread;
use bytes::Bytes;
use quillmark_config::ClusterFile;
use quillmark_control::{ControlPlane, Event, RemovalAck, StopReason, View};
use quillmark_model::{GroupId, METADATA_GROUP, Moment, NodeId, PeerLogPosition, Versions, World};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

#[derive(Clone, Default)]
pub(crate) struct Disk {
    /// The identity that the control plane keeps among the values.
    pub(crate) identity: Option<quillmark_model::Disk>,
    pub(crate) values: BTreeMap<String, Bytes>,
}

pub(crate) struct Host {
    pub(crate) file: Arc<ClusterFile>,
    pub(crate) disk: Disk,
    pub(crate) sync_time: Duration,
    /// Those of the build that it starts next.
    pub(crate) versions: Versions,
    /// What each of its replicas would set.
    pub(crate) peer_position: PeerLogPosition,
    pub(crate) process: Option<Process>,
    pub(crate) thread: Thread,
    pub(crate) stopped: Option<StopReason>,
}

pub(crate) struct Process {
    pub(crate) control_plane: ControlPlane,
    pub(crate) incarnation: u64,
    pub(crate) wake: Option<Moment>,
    pub(crate) wake_ups: u64,
    /// While it is paused, the events that await it.
    pub(crate) held: Option<Vec<Event>>,
    pub(crate) addresses: BTreeMap<NodeId, String>,
    pub(crate) view: Option<Arc<View>>,
    /// The groups for which an answer of the view has changed since their last review.
    pub(crate) unreviewed: BTreeSet<GroupId>,
    /// The groups whose replica has vanished, but was not yet told so.
    pub(crate) unenforced: BTreeSet<GroupId>,
    /// While its replicas are slow to stop, the events that will say that they have.
    pub(crate) stopping: Option<Vec<Event>>,
    pub(crate) rebuilt: bool,
    pub(crate) removal_acks: BTreeMap<NodeId, RemovalAck>,
}

impl Host {
    pub(crate) fn new(file: Arc<ClusterFile>) -> Host {
        let (disk, sync_time) = (Disk::default(), Duration::from_millis(1));
        Host {
            file,
            disk,
            sync_time,
            versions: Versions::BUILD,
            peer_position: PeerLogPosition::default(),
            process: None,
            thread: Thread::default(),
            stopped: None,
        }
    }
}

impl Process {
    pub(crate) fn new(control_plane: ControlPlane, incarnation: u64) -> Process {
        let (addresses, unreviewed, unenforced) = Default::default();
        Process {
            control_plane,
            incarnation,
            wake: None,
            wake_ups: 0,
            held: None,
            addresses,
            view: None,
            unreviewed,
            unenforced,
            stopping: None,
            rebuilt: false,
            removal_acks: BTreeMap::new(),
        }
    }

    /// Works out by brute force which groups the new view concerns.
    pub(crate) fn publish(&mut self, new: Arc<View>) {
        let old = self.view.replace(new.clone());
        let old = old.as_deref();
        assert!(self.unenforced.is_empty(), "a removal was not enforced at once");
        assert!(old.is_none_or(|old| old.enforced_map_version() <= new.enforced_map_version()));
        for group in (0..new.map().groups()).chain([METADATA_GROUP]) {
            let (before, after) =
                (old.and_then(|old| old.own_replica(group)), new.own_replica(group));
            if before.is_some() && before != after {
                // A node that is only told of its retirement has no version of the map for it.
                assert!(new.enforced_map_version() < new.map().version() || new.is_retired());
                self.unenforced.insert(group);
            }
            if after.is_none() {
                self.unreviewed.remove(&group);
            } else if old.is_none_or(|old| answers(old, group) != answers(&new, group)) {
                self.unreviewed.insert(group);
            }
        }
    }
}

/// All that a replica of `group` can learn from `view`.
fn answers(view: &View, group: GroupId) -> impl PartialEq + use<> {
    let assignment = view.assignment(group).unwrap().clone();
    let presences: Vec<_> = assignment.replicas().map(|id| view.presence(id)).collect();
    let mut sights = Vec::new();
    for (subject, presence) in assignment.replicas().zip(&presences) {
        let sees =
            |observer| presence.map(|it| view.sees(observer, subject.node(), it.incarnation));
        sights.extend(assignment.replicas().map(|observer| sees(observer.node())));
    }
    (assignment, view.vouched(group), presences, sights)
}
