//! Removed replicas whose copies are purged, and whose entries have yet to be
//! [erased](crate::log_erasure).

use super::{Cleanup, lingering::unix_seconds};
use crate::state::{
    Key,
    garbage::{Garbage, Leftover, Reason},
    keys::Table,
    record::setting,
};
use quillmark_model::{CopyId, GroupId};
use std::{ops::Range, time::Duration};

pub(super) struct Purged {
    group: GroupId,
    copy: CopyId,
    /// When it began to linger, in seconds of Unix time.
    since: u64,
}

impl Cleanup {
    pub(super) fn await_erasure(&self, garbage: &Garbage) {
        let since = match garbage.reason {
            Reason::Lingering(earlier) => earlier.since,
            _ => unix_seconds(),
        };
        let leftover = Leftover { since, last_file: 0, bytes: 0 };
        let garbage = Garbage { reason: Reason::Lingering(leftover), ..*garbage };
        let listing = setting(Key::Garbage(garbage.group, garbage.copy), &garbage);
        self.engine.commit(garbage.group, [listing]);
        self.note_purged(&garbage, leftover);
    }

    pub(in crate::state) fn note_purged(&self, garbage: &Garbage, leftover: Leftover) {
        let (&Garbage { group, copy, .. }, since) = (garbage, leftover.since);
        self.purged.lock().push(Purged { group, copy, since });
    }

    /// How many there are. New ones come last.
    pub(crate) fn purged_copies(&self) -> usize {
        self.purged.lock().len()
    }

    /// Whether any of those in these `places` has lingered for so long, even by a clock that has gone back.
    pub(crate) fn has_lingered(&self, places: Range<usize>, time: Duration) -> bool {
        let now = unix_seconds();
        self.purged.lock()[places].iter().any(|it| now.abs_diff(it.since) >= time.as_secs())
    }

    /// Drops what earlier checkpoints saved, and the keys at which snapshots broke off. `None` once closed.
    pub(crate) fn drop_old_records(&self) -> Option<()> {
        [Table::Meta, Table::Garbage]
            .into_iter()
            .try_for_each(|it| self.engine.tables.merge_whole(it))
    }

    /// Takes the first `count` off the list.
    pub(crate) fn note_erased(&self, count: usize) {
        let erased = Vec::from_iter(self.purged.lock().drain(..count));
        erased.iter().for_each(|it| self.engine.delete(Key::Garbage(it.group, it.copy)));
        self.engine.after_flush(super::LAST_FLUSH_TIMEOUT, || ());
    }
}
