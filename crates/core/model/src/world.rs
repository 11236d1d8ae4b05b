//! What a replica may know about the cluster.

use crate::{
    Assignment, ClusterVersion, GroupId, IncarnationId, NodeId, PeerLogPosition, ReplicaId,
    Replicas, Versions,
};

/// One node's view of the map and of its peers, fixed for the length of a turn.
///
/// Replicas have no ticks, so whenever an answer here changes, the groups that it concerns are
/// sent a review.
pub trait World {
    /// This node.
    fn node(&self) -> NodeId;

    /// A version that the cluster has reached. It may be used in whatever is sent or proposed, but an
    /// entry is applied by what it holds alone. A change brings no review.
    fn cluster_version(&self) -> ClusterVersion {
        Versions::BASE
    }

    /// What the map, as durably stored here, says about `group`.
    fn assignment(&self, group: GroupId) -> Option<&Assignment>;

    /// The replica of `group`, wanted or leaving, that belongs on this disk.
    fn own_replica(&self, group: GroupId) -> Option<ReplicaId> {
        self.own_in(self.assignment(group)?)
    }

    /// The same, given the group's assignment.
    fn own_in(&self, assignment: &Assignment) -> Option<ReplicaId>;

    /// Whether `replica`, which is not [`own_replica`](Self::own_replica), was really dropped. It was
    /// not if that part of the map fails its verification. Slow, so ask only before removing it.
    fn proves_dropped(&self, _group: GroupId, _replica: ReplicaId) -> bool {
        true
    }

    /// How `group` was bootstrapped, if this very disk was one of its first members.
    fn bootstrap(&self, group: GroupId) -> Option<Bootstrap>;

    /// Whether this node's replica of `group` has forgotten nothing that its peer log position does
    /// not cover.
    fn vouched(&self, group: GroupId) -> bool;

    /// The highest peer log position that the other members have set for that replica, once it is
    /// vouched for. A change brings no review: a replica that its peer log position holds up keeps
    /// trying.
    fn peer_position(&self, group: GroupId) -> PeerLogPosition;

    /// The state of the node that hosts `replica`, which may be this one. `None` unless it is heard
    /// both ways, its log makes progress, and it runs on the disk that `replica` was made on, with no
    /// fence between that disk and this one.
    fn presence(&self, replica: ReplicaId) -> Option<Presence>;

    /// Whether any node that is present may have a full disk, or refuse an account. A change brings no review.
    fn is_room_short(&self) -> bool {
        true
    }

    /// Whether `replica` is present, and its disk has no more room for the account with this hash.
    fn refuses_account(&self, _replica: ReplicaId, _hash: u64) -> bool {
        false
    }

    /// Whether `node` has restarted, and says that it still awaits another disk's answer. A change
    /// brings no review.
    fn is_waiting(&self, node: NodeId) -> bool;

    /// Whether the disk of `replica` may only be standing in for one that failed to mount.
    fn is_provisional(&self, _replica: ReplicaId) -> bool {
        false
    }

    /// Whether `replica` must be ignored, as the map has dropped it from `group` or shut its disk out.
    /// One that is both listed and present never is.
    fn shuts_out(&self, group: GroupId, replica: ReplicaId) -> bool;

    /// Whether this `incarnation` of `node` is no longer heard, as happens once a later one is
    /// known of. Unlike the other answers it is not fixed for a turn: it reflects all that any
    /// message so far has told.
    fn is_superseded(&self, _node: NodeId, _incarnation: IncarnationId) -> bool {
        false
    }

    /// Whether `observer`, a live peer, last reported `subject` as present in `incarnation`.
    fn sees(&self, observer: NodeId, subject: NodeId, incarnation: IncarnationId) -> bool;

    /// The same in whichever incarnation.
    fn sees_any_incarnation(&self, _observer: NodeId, _subject: NodeId) -> bool {
        false
    }
}

/// A group's first members. The first of them leads term 1 without an election, but only within
/// the incarnation in which it took part in the bootstrap.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Bootstrap {
    pub voters: Replicas,
    pub leader_incarnation: IncarnationId,
}

/// A live node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Presence {
    pub incarnation: IncarnationId,
    pub leader_eligibility: LeaderEligibility,
    /// Whether it is unwilling because its neighbours find it late, or keep losing it. It then gives up its
    /// leaderships at once, and is sent only what it can keep up with.
    pub is_limping: bool,
    /// Whether its groups must refuse writes that add data.
    pub is_disk_full: bool,
    /// Whether writes get through there but not here, where no client reaches or none can be dated.
    /// It is then the better leader, even if unwilling.
    pub is_better_reached: bool,
    /// Whether nobody reaches its client port. A node knows this only of itself.
    pub is_unreachable: bool,
    /// Whether its state store has stalled. A node knows this only of itself.
    pub is_store_stalled: bool,
}

/// How fit a live node is to lead.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LeaderEligibility {
    /// It should lead the groups that prefer it.
    Eligible,
    /// It came back moments ago. It keeps what it leads, but is handed nothing yet.
    Settling,
    /// Its disk is slow, it is drained, or it is shutting down. It should hand everything over.
    Unwilling,
}
