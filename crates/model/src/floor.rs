//! What a restarted replica takes on trust from the other members, in case it has forgotten.

use crate::Position;
use serde::{Deserialize, Serialize};

/// How far one member had got, at some time after another's last boot had ended.
///
/// A disk can lose its last syncs before any peer has a [`Witness`](crate::Witness) of them. But a
/// vote in those syncs went to a member that is now in that term or a later one, and a committed
/// entry is also in another member's log. So a replica that respects the floors of all the others
/// keeps even the promises that it has forgotten.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// The restarted replica may have voted in any term up to this, and must not again.
    pub term: u64,
    /// It may have held this entry, and must help no log that ends sooner to lead.
    pub last: Position,
}

impl Floor {
    /// The lowest floor that is as high as both.
    pub fn max(self, other: Floor) -> Floor {
        let last = if self.last.is_behind(other.last) { other.last } else { self.last };
        Floor { term: self.term.max(other.term), last }
    }
}
