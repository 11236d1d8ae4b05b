//! The scrubber's record of which copies it has found equal. Losing one only makes it more careful.

use super::{Key, State};
use quillmark_model::{CopyId, GroupId, ReplicaId};
use std::time::Duration;

/// No log holds a record, and a quiet node may otherwise not flush for days.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(60);

impl State {
    /// The copies of `group` that were last noted.
    pub fn agreed_copies(&self, group: GroupId) -> Vec<(ReplicaId, CopyId)> {
        self.read(Key::Agreed(group)).ok().flatten().unwrap_or_default()
    }

    /// Notes that these copies of `group` were found equal. Initial copies alone need no note.
    pub fn note_agreed_copies(&self, group: GroupId, copies: &[(ReplicaId, CopyId)]) {
        let has_snapshot = copies.iter().any(|&(_, copy)| copy != CopyId::BOOTSTRAP);
        if has_snapshot && self.agreed_copies(group) != copies {
            self.set(Key::Agreed(group), &copies);
            self.after_flush(FLUSH_TIMEOUT, || ());
        }
    }
}
