//! Places in a log.

use serde::{Deserialize, Serialize};

/// A place in a group's log.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[derive(Hash)]
pub struct Position {
    pub index: u64,
    pub term: u64,
}

impl Position {
    /// Where every group starts. It is past zero so that an empty replica always needs a snapshot.
    pub const BOOTSTRAP: Position = Position { index: 1, term: 1 };

    /// Whether a log that ends here loses an election to one that ends at `other`.
    pub fn is_behind(self, other: Position) -> bool {
        (self.term, self.index) < (other.term, other.index)
    }
}
