//! What one disk tells a restarted one about the groups that they share.

use quillmark_model::{Disk, GroupId, IncarnationId, MapVersion, PeerLogPosition};
use serde::{Deserialize, Serialize};

/// A whole answer, or one page of it. Any that was given to this incarnation is safe to go by,
/// however old.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// Whose answer it is. No other disk of that node can take its place.
    pub(crate) disk: Disk,
    /// The oldest map that it was made on. It says nothing of replicas that came later.
    pub(crate) covers: MapVersion,
    /// Ascending.
    pub(crate) peer_positions: Vec<(GroupId, PeerLogPosition)>,
    /// The groups whose members are changing, ascending.
    pub(crate) changes: Vec<(GroupId, Change)>,
}

/// How far a change of members has got in one log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Change {
    /// No later replica has been made a voter there.
    pub(crate) newest_voter: MapVersion,
    /// Whether the replica that asks has been voted out, and a later map may have dropped it.
    pub(crate) is_voted_out: bool,
}

/// Names one page of an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    /// The incarnation that asks. An answer to an earlier one may have left out its last writes.
    pub(crate) incarnation: IncarnationId,
    /// Tells one question of that incarnation from the next.
    pub(crate) question: u64,
    pub(crate) first: GroupId,
}

impl Answer {
    pub(crate) fn empty(disk: Disk, covers: MapVersion) -> Answer {
        Answer { disk, covers, peer_positions: Vec::new(), changes: Vec::new() }
    }

    pub(crate) fn peer_position(&self, group: GroupId) -> Option<PeerLogPosition> {
        find(&self.peer_positions, group)
    }

    pub(crate) fn change(&self, group: GroupId) -> Option<Change> {
        find(&self.changes, group)
    }

    /// Adds the next page.
    pub(crate) fn extend(&mut self, page: Answer) {
        self.covers = self.covers.min(page.covers);
        self.peer_positions.extend(page.peer_positions);
        self.changes.extend(page.changes);
    }
}

fn find<T: Copy>(list: &[(GroupId, T)], group: GroupId) -> Option<T> {
    Some(list[list.binary_search_by_key(&group, |&(group, _)| group).ok()?].1)
}
