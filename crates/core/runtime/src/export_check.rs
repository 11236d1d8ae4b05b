//! The one place that decides whether a copy may leave its node: as a snapshot, a backup, an export, a
//! listing or a digest. A frozen copy outlives the moment it was taken, so whoever reads one asks
//! again as they go, and before they say that it is complete.
//!
//! Requests are held to the same by the replica's turn, which obeys the map and waits to be vouched
//! for, and by the applier, which asks [`Data::is_quarantined`] before each reply.

use crate::Io;
use quillmark_model::{Applied, Data, GroupId, World};

/// Who is to get the copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Recipient {
    /// Another replica, by a leader's or a candidate's order. It refuses a sender that the group has left behind.
    Member,
    /// Anyone else, who has only this node's word.
    Caller {
        /// Whether the replica has been vouched for in this incarnation.
        is_vouched: bool,
    },
}

/// Why a copy stays where it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ExportRefusal {
    Removed,
    /// Its replica may have been removed without knowing.
    OutOfTouch,
    Quarantined,
    Replaced,
}

impl ExportRefusal {
    /// In words.
    pub fn reason(self) -> &'static str {
        match self {
            ExportRefusal::Removed => "its replica has been removed",
            ExportRefusal::OutOfTouch => "its replica is out of touch with its group",
            ExportRefusal::Quarantined => "its copy is condemned",
            ExportRefusal::Replaced => "its copy has been replaced",
        }
    }
}

/// Whether the copy that `applied` describes may go to `recipient` now. Waits whenever `data` does.
pub fn check(
    io: &impl Io,
    data: &impl Data,
    group: GroupId,
    applied: &Applied,
    recipient: Recipient,
) -> Result<(), ExportRefusal> {
    let view = io.view().ok_or(ExportRefusal::OutOfTouch)?;
    if view.own_replica(group) != Some(applied.replica) {
        return Err(ExportRefusal::Removed);
    }
    if let Recipient::Caller { is_vouched } = recipient {
        let is_heard = |id| id == applied.replica || view.hears(id);
        // A copy that lags knows only of earlier members, and the map may know only of later ones.
        let wanted = view.assignment(group).map_or(&[][..], |it| &it.wanted);
        let hears_wanted = wanted.iter().filter(|&&id| is_heard(id)).count() * 2 > wanted.len();
        if !is_vouched || !(hears_wanted || applied.membership.has_quorum(is_heard)) {
            return Err(ExportRefusal::OutOfTouch);
        }
    }
    // In this order, because a verdict is forgotten once its copy has been replaced.
    if data.is_quarantined(group, applied.copy) {
        return Err(ExportRefusal::Quarantined);
    }
    match data.applied(group) {
        Some(current) if current.copy == applied.copy => Ok(()),
        _ => Err(ExportRefusal::Replaced),
    }
}
