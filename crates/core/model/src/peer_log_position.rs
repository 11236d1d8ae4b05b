//! The terms and last entries that peers report to a restarted replica. They bound what it may have
//! forgotten.

use crate::{Membership, Position};
use serde::{Deserialize, Serialize};

/// How far one member had got, at some time after another's last incarnation had ended.
///
/// No disk can tell whether it has gone back in time. But a vote that it has forgotten
/// went to a member that is now in that term or a later one, and a committed
/// entry is also in another member's log. So a replica that respects the peer log positions of all
/// the others keeps even the promises that it has forgotten.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerLogPosition {
    /// The restarted replica may have voted in any term up to this, and must not again.
    pub term: u64,
    /// It may have held this entry, and must help no log that ends sooner to lead.
    pub last: Position,
}

/// What a replica's log has to tell a member that has restarted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogSummary {
    /// The peer log position that it sets.
    pub peer_position: PeerLogPosition,
    /// The last membership that it knows to be committed.
    pub committed: Membership,
    /// The last one in it, committed or not.
    pub latest: Membership,
    /// Where it ends. Of a member without a vote, that may be beyond its peer log position.
    pub last: Position,
    /// Whether it has been revived, and that is not yet durable.
    pub is_reviving: bool,
}

impl PeerLogPosition {
    /// The lowest peer log position that is as high as both.
    pub fn max(self, other: PeerLogPosition) -> PeerLogPosition {
        let last = if self.last.is_behind(other.last) { other.last } else { self.last };
        PeerLogPosition { term: self.term.max(other.term), last }
    }
}
