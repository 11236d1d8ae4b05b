//! What is known against a copy.
//!
//! A [`Mark`] is stored. It names the copy, and so can never pass to the one that replaces it. That a copy
//! is *unreadable* is remembered only for this incarnation: a read may not fail again, and if it
//! does it is noticed again.

use super::cleanup::Cleanup;
use crate::{
    OpenError,
    state::{
        Key, Records,
        engine::Engine,
        garbage::{Garbage, Reason},
        keys::Mark,
        record::{Setting, deletion, setting},
    },
};
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, GroupId, Stored};
use rustc_hash::FxHashMap;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

/// The copies that are damaged, or out of service.
pub struct Marks {
    engine: Arc<Engine>,
    cleanup: Arc<Cleanup>,
    /// Until a copy is out of service, reads and writes are spared the lock below.
    has_any: AtomicBool,
    /// How many copies have been found damaged.
    pub(crate) found: AtomicU64,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    marks: BTreeMap<(GroupId, CopyId), Mark>,
    /// Nothing is written to these. They stay so beyond their marks, until their appliers know of it.
    held: BTreeSet<(GroupId, CopyId)>,
    unreadable: BTreeSet<GroupId>,
}

fn copies_of(group: GroupId) -> std::ops::RangeInclusive<(GroupId, CopyId)> {
    (group, CopyId(0))..=(group, CopyId(u64::MAX))
}

impl Known {
    fn has(&self, group: GroupId) -> bool {
        self.unreadable.contains(&group) || self.marks.range(copies_of(group)).next().is_some()
    }
}

impl Marks {
    pub(super) fn new(engine: Arc<Engine>, cleanup: Arc<Cleanup>) -> Marks {
        let (has_any, found, known) = Default::default();
        Marks { engine, cleanup, has_any, found, known }
    }

    fn ask(&self, question: impl FnOnce(&Known) -> bool) -> bool {
        self.has_any.load(SeqCst) && question(&self.known.lock())
    }

    fn change<T>(&self, change: impl FnOnce(&mut Known) -> T) -> T {
        let mut known = self.known.lock();
        let outcome = change(&mut known);
        self.has_any.store(!known.held.is_empty() || !known.unreadable.is_empty(), SeqCst);
        outcome
    }

    pub(crate) fn is_unreadable(&self, group: GroupId) -> bool {
        self.ask(|known| known.unreadable.contains(&group))
    }

    pub(crate) fn is_held(&self, group: GroupId, copy: CopyId) -> bool {
        self.ask(|known| known.held.contains(&(group, copy)))
    }

    /// Returns whether that is news.
    pub(crate) fn note_unreadable(&self, group: GroupId) -> bool {
        self.change(|known| {
            self.found.fetch_add((!known.has(group)).into(), SeqCst);
            known.unreadable.insert(group)
        })
    }

    /// For the group's applier: puts its copy back in service, unless a mark stops it.
    pub(crate) fn release(&self, group: GroupId) {
        if self.has_any.load(SeqCst) {
            self.change(|Known { marks, held, unreadable }| {
                unreadable.remove(&group);
                let is_free = |name: &_| !marks.get(name).is_some_and(|it| it.stops());
                held.extract_if(copies_of(group), is_free).for_each(drop);
            });
        }
    }

    pub(super) fn set(&self, group: GroupId, copy: CopyId, mark: Option<Mark>) {
        self.change(|known| {
            known.marks.remove(&(group, copy));
            known.marks.extend(mark.map(|mark| ((group, copy), mark)));
            known.held.extend(mark.filter(|it| it.stops()).map(|_| (group, copy)));
        });
    }

    /// The copy's mark, if it has one. It never waits.
    pub fn mark(&self, group: GroupId, copy: CopyId) -> Option<Mark> {
        self.known.lock().marks.get(&(group, copy)).copied()
    }

    /// Whether the group's current copy is out of service. It never waits.
    pub fn holds_quarantined(&self, group: GroupId) -> bool {
        self.ask(|known| {
            known.unreadable.contains(&group) || known.held.range(copies_of(group)).next().is_some()
        })
    }

    /// Whether the group is among the [`Marks::troubled_groups`].
    pub(super) fn is_troubled(&self, group: GroupId) -> bool {
        self.known.lock().has(group)
    }

    /// The groups whose copies have this mark.
    pub fn groups_marked(&self, mark: Mark) -> Vec<GroupId> {
        let known = self.known.lock();
        known.marks.iter().filter(|it| *it.1 == mark).map(|(&(group, _), _)| group).collect()
    }

    /// The groups whose copies are marked, or out of service.
    pub fn troubled_groups(&self) -> BTreeSet<GroupId> {
        let Known { marks, held, unreadable } = &*self.known.lock();
        marks.keys().chain(held).map(|it| it.0).chain(unreadable.iter().copied()).collect()
    }

    /// Changes the mark of a copy that is current and not surrendered, and returns whether it did.
    ///
    /// One that is stopped gets no further from now on. If that is lifted, it stays out of service until
    /// its applier calls [`quillmark_model::Data::set_unreadable`], since it may have passed over entries.
    pub fn amend_mark(
        &self,
        group: GroupId,
        copy: CopyId,
        amend: impl FnOnce(Option<Mark>) -> Option<Mark>,
    ) -> bool {
        let mut has_changed = false;
        // Under the buffer's lock, so that the disk has the changes in their order.
        self.engine.write_buffer(group, |stripe| {
            let old = self.mark(group, copy);
            let new = if old == Some(Mark::Surrendered) { old } else { amend(old) };
            has_changed = new != old;
            if has_changed {
                let is_news = new < Some(Mark::Surrendered) && !self.known.lock().has(group);
                self.found.fetch_add(is_news.into(), SeqCst);
                self.set(group, copy, new);
                for (key, value) in Mark::ALL.map(|it| record(group, copy, it, new == Some(it))) {
                    self.engine.change(stripe, group, &key, value.as_deref());
                }
            }
        });
        // Only now, so that no replacement can come between this look and the mark.
        let is_current = self.engine.applied(group).is_some_and(|it| it.copy == copy);
        match is_current {
            true if has_changed => self.engine.after_logged_flush(|| ()),
            true => {}
            false => self.forget_mark(group, copy),
        }
        has_changed && is_current
    }

    /// Deletes the keys of the copy that `own` describes, to make room for the one that will replace it.
    /// Calls `then` once a restart would do the same.
    ///
    /// Returns false, and deletes nothing, if it has been replaced or has got further. In the second
    /// case it is out of service, as after a failed read.
    pub fn surrender(
        &self,
        group: GroupId,
        own: &Applied,
        then: impl FnOnce() + Send + 'static,
    ) -> bool {
        let (copy, before) = (own.copy, self.mark(group, own.copy));
        // First, so that no write can follow the look at it.
        self.set(group, copy, Some(Mark::Surrendered));
        let Some(current) = self.engine.applied(group).filter(|it| it.copy == copy) else {
            self.forget_mark(group, copy);
            return false;
        };
        if current.position != own.position {
            self.set(group, copy, before);
            return false;
        }
        let (cleanup, garbage) =
            (self.cleanup.clone(), Garbage { group, copy, reason: Reason::Unused });
        let listing = setting(Key::Garbage(group, copy), &garbage);
        self.engine.commit(group, [record(group, copy, Mark::Surrendered, true), listing]);
        self.engine.after_logged_flush(move || {
            cleanup.push(garbage);
            then();
        });
        true
    }

    /// The copy is no longer current.
    pub(super) fn forget_mark(&self, group: GroupId, copy: CopyId) {
        let forget = |known: &mut Known| {
            known.held.remove(&(group, copy));
            known.marks.remove(&(group, copy)).is_some()
        };
        if self.change(forget) {
            self.delete_marks(group, copy);
        }
    }

    fn delete_marks(&self, group: GroupId, copy: CopyId) {
        self.engine.commit(group, Mark::ALL.map(|mark| record(group, copy, mark, false)));
    }

    /// Takes up the stored marks at start-up, and drops those that have outlived their copies.
    pub(crate) fn resume_marks(
        &self,
        groups: &mut FxHashMap<GroupId, Stored>,
    ) -> Result<(), OpenError> {
        self.engine.read_all(Records::Marks, |key, (group, copy): (GroupId, CopyId)| {
            let mark = Mark::ALL.into_iter().find(|&it| Key::Mark(group, copy, it).encode() == key);
            match groups.get_mut(&group) {
                Some(stored) if stored.applied.as_ref().is_some_and(|it| it.copy == copy) => {
                    stored.is_quarantined |= mark.is_some_and(Mark::stops);
                    self.set(group, copy, mark.max(self.mark(group, copy)));
                }
                _ => self.delete_marks(group, copy),
            }
        })
    }
}

fn record(group: GroupId, copy: CopyId, mark: Mark, is_set: bool) -> Setting {
    let key = Key::Mark(group, copy, mark);
    if is_set { setting(key, &(group, copy)) } else { deletion(key) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::decode;

    #[test]
    fn the_sample_of_each_mark_is_still_read() {
        let samples: [&[u8]; 4] = [
            include_bytes!("../../../tests/samples/damaged-1"),
            include_bytes!("../../../tests/samples/stopped-1"),
            include_bytes!("../../../tests/samples/verdict-1"),
            include_bytes!("../../../tests/samples/surrender-1"),
        ];
        for (mark, sample) in Mark::ALL.into_iter().zip(samples) {
            let record =
                sample.strip_prefix(&Key::Mark(7, CopyId(300), mark).encode()[..]).unwrap();
            assert_eq!(decode::<(GroupId, CopyId)>(record).unwrap(), (7, CopyId(300)));
        }
    }
}
