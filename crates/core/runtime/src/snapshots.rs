//! Who may send a copy of a group, who may take it, and what the replicas hear of that.
//!
//! The sender calls [`check_sender`], sends a [`Header`] and the contents, and at last calls
//! [`ended`]. The receiver calls [`Header::is_expected`], adds up the contents, and calls
//! [`Header::deliver`] if they are whole and match their checksums.

use crate::{
    Io, Mail,
    export_check::{self, ExportRefusal, Recipient},
};
use quillmark_integrity::compat::adoption::is_adopted;
use quillmark_ledger::{Adoption, ContentChecksum};
use quillmark_model::{
    Applied, CopyId, Data, Ending, GroupId, IncarnationStamp, NodeId, ReplicaId, World,
};
use quillmark_replica::{Input, Snapshot, SnapshotOrder};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The receiver acknowledges through Raft, after a flush. This is ample time for that.
pub const INSTALL_ALLOWANCE: Duration = Duration::from_secs(5);

/// What goes ahead of a snapshot's contents.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Header {
    pub stamp: IncarnationStamp,
    pub group: GroupId,
    pub to: ReplicaId,
    pub leader: ReplicaId,
    pub term: u64,
    pub is_urgent: bool,
    /// The sender's own record.
    pub applied: Applied,
    /// For a copy that is not adopted: what a second one was found to hold beyond its sums.
    pub surplus: Option<ContentChecksum>,
}

/// Says why an order can no longer be carried out with the copy that `applied` describes, if so.
pub fn check_sender(
    io: &impl Io,
    data: &impl Data,
    group: GroupId,
    order: SnapshotOrder,
    applied: &Applied,
) -> Result<(), &'static str> {
    check_receiver(io, order)?;
    if applied.replica != order.from {
        return Err("the sender has been replaced");
    }
    // No receiver can verify such a copy, and only a leader compares it with the others.
    if order.is_delegated() && !is_adopted(applied) {
        return Err("only a leader sends a copy that is not adopted");
    }
    export_check::check(io, data, group, applied, Recipient::Member).map_err(ExportRefusal::reason)
}

/// The part of [`check_sender`] that needs no copy.
pub fn check_receiver(io: &impl Io, order: SnapshotOrder) -> Result<(), &'static str> {
    io.view().and_then(|view| view.presence(order.to)).map(drop).ok_or("the receiver is away")
}

/// Tells the replica that its order is over: at once if it failed, and else [`INSTALL_ALLOWANCE`]
/// after the receiver had it all.
pub fn ended(io: &impl Io, group: GroupId, to: ReplicaId, how: Ending) {
    io.post([Mail::chore(group, Input::SnapshotEnded(to, how))]);
}

/// Tells `replica` that its copy is damaged, so that it asks its leader for another.
pub fn quarantine(io: &impl Io, group: GroupId, replica: ReplicaId) {
    io.post([Mail::signal(group, Input::Quarantine(replica))]);
}

/// Tells `replica` that its copy, which was quarantined for a failed read, can be read again.
pub fn resume(io: &impl Io, group: GroupId, replica: ReplicaId) {
    io.post([Mail::signal(group, Input::Resume(replica))]);
}

/// Has the group propose `adoption`, if its leader is on this node. The head shows whether it took.
pub fn adopt(io: &impl Io, group: GroupId, adoption: Adoption) {
    io.post([Mail::signal(group, Input::Adopt(Box::new(adoption)))]);
}

impl Header {
    /// The header of the copy that `applied` describes.
    pub fn new(io: &impl Io, group: GroupId, order: SnapshotOrder, applied: Applied) -> Header {
        let SnapshotOrder { to, leader, term, is_urgent, .. } = order;
        Header { stamp: io.stamp(), group, to, leader, term, is_urgent, applied, surplus: None }
    }

    /// Whether to take this snapshot from `peer`.
    pub fn is_expected(&self, io: &impl Io, peer: NodeId) -> bool {
        io.view().is_some_and(|view| view.own_replica(self.group) == Some(self.to))
            && self.applied.replica.node() == peer
            && io.frame_filter().admits_stamp(peer, self.stamp)
    }

    /// Hands the snapshot to its replica. The contents must be whole and durable as `copy`.
    pub fn deliver(self, io: &impl Io, copy: CopyId) {
        let Header { group, to, leader, term, applied, .. } = self;
        let from = applied.replica;
        let snapshot =
            Snapshot { from, leader, term, applied: Applied { replica: to, copy, ..applied } };
        io.post([Mail::chore(group, Input::Snapshot(Box::new(snapshot)))]);
    }
}
