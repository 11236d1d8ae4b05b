//! Which copy of each group is current, and what becomes of the others.

pub(crate) mod cleanup;
pub(crate) mod compat;
pub(crate) mod marks;
pub(crate) mod staging;
mod unfinished;

use super::{
    Key,
    engine::Engine,
    garbage::{Garbage, Reason},
    keys::Records,
    record::{Setting, deletion, setting},
};
use crate::OpenError;
use cleanup::Cleanup;
use compat::legacy::Legacy;
use marks::Marks;
use quillmark_model::{Applied, CopyId, GroupId};
use staging::Arrivals;
use std::{collections::BTreeSet, sync::Arc};

pub(crate) struct Catalogue {
    engine: Arc<Engine>,
    pub(super) cleanup: Arc<Cleanup>,
    pub(super) arrivals: Arc<Arrivals>,
    pub(super) marks: Marks,
    pub(super) legacy: Legacy,
}

impl Catalogue {
    pub(super) fn new(engine: Arc<Engine>, sizes: &crate::Options) -> Catalogue {
        let cleanup = Arc::new(Cleanup::new(engine.clone(), sizes));
        Catalogue {
            arrivals: Arc::new(Arrivals::new(
                engine.clone(),
                cleanup.clone(),
                sizes.buffer_bytes / 4,
            )),
            marks: Marks::new(engine.clone(), cleanup.clone()),
            legacy: Legacy::new(engine.clone(), cleanup.clone(), sizes.shelving),
            cleanup,
            engine,
        }
    }

    fn fate_of(&self, group: GroupId, old: Applied, new: Option<&Applied>) -> Reason {
        self.legacy.fate_of(group, self.marks.mark(group, old.copy), old, new)
    }

    pub(crate) fn install(&self, group: GroupId, applied: &Applied) {
        let replaced =
            self.engine.applied(group).filter(|old| old.copy != applied.copy).map(|old| {
                let new = Some(applied).filter(|it| it.replica == old.replica);
                Garbage { group, copy: old.copy, reason: self.fate_of(group, old, new) }
            });
        if replaced.is_some() && self.marks.is_troubled(group) {
            tracing::warn!(group, "a snapshot has replaced this node's unfit copy");
        }
        // An initial copy was never listed.
        let unlisting = (applied.copy != CopyId::BOOTSTRAP)
            .then(|| deletion(Key::Garbage(group, applied.copy)));
        self.retire(
            group,
            unlisting.into_iter().chain([self.engine.current(group, applied)]),
            replaced,
        );
    }

    /// A replica that has no copy is cleaned up like any other, so call this once per replica.
    pub(crate) fn destroy(&self, group: GroupId) {
        let old = self.engine.applied(group);
        if self.marks.is_troubled(group) {
            tracing::warn!(group, "this node's unfit copy has been removed with its replica");
        }
        let copy = old.as_ref().map_or_else(|| self.arrivals.fresh_copy(), |it| it.copy);
        let reason = old.map_or(Reason::Removed, |old| self.fate_of(group, old, None));
        let garbage = Garbage { group, copy, reason };
        self.retire(group, [Key::Current(group), Key::Agreed(group)].map(deletion), Some(garbage));
    }

    /// Makes `changes`, and in the same write lists a copy as garbage.
    fn retire(
        &self,
        group: GroupId,
        changes: impl IntoIterator<Item = Setting>,
        garbage: Option<Garbage>,
    ) {
        self.engine.buffer.stripe(group).forget_progress(group);
        let listing =
            garbage.as_ref().map(|garbage| setting(Key::Garbage(group, garbage.copy), &garbage));
        self.engine.commit(group, changes.into_iter().chain(listing));
        // Only now, or the old copy would pass for sound while it is still current.
        garbage.iter().for_each(|garbage| self.marks.forget_mark(group, garbage.copy));
        self.marks.release(group);
        garbage.into_iter().for_each(|garbage| self.dispose_of(garbage));
    }

    /// Queues every listed copy, except those to `keep` and those that can be resumed.
    pub(crate) fn resume_cleanup(
        &self,
        keep: impl Fn(GroupId, CopyId) -> bool,
    ) -> Result<(), OpenError> {
        self.engine.read_all(Records::Garbage, |_, garbage: Garbage| match garbage {
            Garbage { group, copy, .. } if keep(group, copy) => {}
            Garbage { group, copy, reason: Reason::Unfinished(progress) } => {
                self.arrivals.left_over.lock().push((group, copy, progress));
            }
            garbage => self.dispose_of(garbage),
        })?;
        self.cleanup.drop_copies(&BTreeSet::new());
        Ok(())
    }

    /// Queues or shelves a copy that is listed already.
    pub(super) fn dispose_of(&self, garbage: Garbage) {
        match garbage.reason {
            Reason::Shelved(shelved) => self.legacy.shelve(garbage.group, *shelved),
            Reason::Lingering(it) if it.last_file == 0 => self.cleanup.note_purged(&garbage, it),
            Reason::Lingering(leftover) => self.cleanup.lingering.add(garbage, leftover),
            _ => self.cleanup.push(garbage),
        }
    }
}
