//! When a removal may be acknowledged.
//!
//! A replica is *voted out* once its group has sealed the move and the map has dropped it. It can
//! then gather no majority, but a paused one does not know that, and no timer can silence it. It is
//! *removed* only once the disk that it was made on has given its [`RemovalAck`], or is declared
//! destroyed.

use quillmark_model::{DiskId, GroupId, MapVersion, ReplicaId};
use quillmark_placement::{Map, Progress, Removal};
use serde::{Deserialize, Serialize};

/// Every replica on `disk` that the map of version `enforced` has dropped has stopped for good.
/// It stays true, so it may arrive however late.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RemovalAck {
    pub disk: DiskId,
    pub enforced: MapVersion,
}

/// Follows the removals of one move, all from the same node. It may run on any node, at any time.
#[derive(Debug)]
pub struct RemovalWatch {
    /// Older maps do not show the move.
    recorded: MapVersion,
    /// What it was last advanced with.
    seen: Option<(MapVersion, Option<RemovalAck>)>,
    /// Replicas that the map still has.
    pending: Vec<Removal>,
    /// Replicas that had left the map by this version, but may still be running.
    voted_out: Vec<(Removal, MapVersion)>,
    called_off: Vec<GroupId>,
}

/// What a move has newly achieved. A removal is voted out first, or in the same report.
#[derive(Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct RemovalReport {
    pub voted_out: Vec<GroupId>,
    pub removed: Vec<Removal>,
}

impl RemovalWatch {
    /// `pending` is the metadata group's answer to a move, which the map has shown since `recorded`.
    pub fn new(pending: Vec<Removal>, recorded: MapVersion) -> RemovalWatch {
        let (voted_out, called_off) = Default::default();
        RemovalWatch { recorded, seen: None, pending, voted_out, called_off }
    }

    /// Takes in the newest map, and the last ack of the node that the replicas are leaving.
    pub fn advance(&mut self, map: &Map, ack: Option<RemovalAck>) -> RemovalReport {
        let (mut report, news) = (RemovalReport::default(), (map.version(), ack));
        if map.version() < self.recorded || self.seen.replace(news) == Some(news) {
            return report;
        }
        self.pending.retain(|&removal| {
            match removal.progress(map) {
                Progress::UnderWay => return true,
                // The map that replaces this one may be of the same version.
                _ if !map.is_sound_for(removal.group) => {
                    self.seen = None;
                    return true;
                }
                Progress::CalledOff => self.called_off.push(removal.group),
                Progress::Gone => {
                    self.voted_out.push((removal, map.version()));
                    report.voted_out.push(removal.group);
                }
            }
            false
        });
        let has_stopped = |&mut (removal, dropped): &mut (Removal, MapVersion)| {
            has_stopped(removal.replica, dropped, map, ack)
        };
        report.removed.extend(self.voted_out.extract_if(.., has_stopped).map(|(it, _)| it));
        report
    }

    /// The replicas that wait for their node's ack. While there are any, keep giving the local
    /// control plane [`Event::AskRemovalAck`](crate::Event::AskRemovalAck).
    pub fn awaited(&self) -> impl ExactSizeIterator<Item = Removal> {
        self.voted_out.iter().map(|&(removal, _)| removal)
    }

    /// Whether every replica is removed, or cancelled.
    pub fn is_over(&self) -> bool {
        self.pending.is_empty() && self.voted_out.is_empty()
    }

    /// The groups that stay where they are, because their target was lost, or a repair comes first.
    pub fn called_off(&self) -> &[GroupId] {
        &self.called_off
    }
}

/// Whether `replica`, which the map of version `dropped` no longer lists, will never act again.
/// An empty disk never speaks for the one before it, which may only have been unmounted.
fn has_stopped(
    replica: ReplicaId,
    dropped: MapVersion,
    map: &Map,
    ack: Option<RemovalAck>,
) -> bool {
    let is_its_ack = |ack: RemovalAck| {
        map.disk_of(replica).is_some_and(|disk| disk.id == ack.disk) && ack.enforced >= dropped
    };
    let has_departed = map.node(replica.node()).is_some_and(|node| node.departed);
    ack.is_some_and(is_its_ack)
        || has_departed && map.is_current(replica)
        || map.is_destroyed(replica)
}
