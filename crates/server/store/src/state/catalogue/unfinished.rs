//! Lets a large copy that was arriving when the node stopped go on from where it was.

use super::staging::Arrivals;
use crate::state::{
    Key, Staging,
    garbage::{Garbage, Progress, Reason},
};
use quillmark_model::{CopyId, GroupId};
use std::{mem, sync::Arc, time::Duration};

/// A crash loses about this much of a transfer.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

impl Arrivals {
    /// The resumable copies that the last incarnation was receiving. Dropping one discards it.
    pub fn take_unfinished_copies(self: &Arc<Self>) -> Vec<Staging> {
        let unfinished = mem::take(&mut *self.left_over.lock());
        let resume = |(group, copy, progress)| self.stage(group).going_on(copy, progress);
        unfinished.into_iter().map(resume).collect()
    }

    pub(super) fn note_progress(&self, group: GroupId, copy: CopyId, progress: Progress) {
        let reason = Reason::Unfinished(progress);
        self.engine.set(Key::Garbage(group, copy), &Garbage { group, copy, reason });
        self.engine.after_flush(FLUSH_TIMEOUT, || ());
    }
}
