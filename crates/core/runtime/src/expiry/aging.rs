//! The edits by which the metadata group's leader counts the age of history.

use crate::Io;
use quillmark_model::{GroupId, METADATA_GROUP};
use quillmark_time::{AgeMarks, Aging};

/// The edit that this node should now propose, if any, and whether it should first be given a mark.
///
/// Call it about once a second. `leads` says whether the node's replica of a group takes itself for the leader.
pub fn due_aging(io: &impl Io, leads: impl FnOnce(GroupId) -> bool) -> Option<(Aging, bool)> {
    let view = io.view()?;
    let (marks, keep) = (view.map().marks(), view.map().retention().keep_for());
    let elapsed = io.now() - view.marks_seen_at();
    let aging = Aging { after: marks.edited_in(), elapsed, mark: None };
    (AgeMarks::is_due(elapsed, keep) && !view.map().is_expiry_suspended() && leads(METADATA_GROUP))
        .then(|| (aging, marks.wants_mark(elapsed, keep)))
}
