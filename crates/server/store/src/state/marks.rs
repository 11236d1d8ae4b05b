//! What is known against a copy.
//!
//! A [`Mark`] is stored. It names the copy, and so can never pass to the one that replaces it. That a copy
//! is *unreadable* is remembered only for this boot: a read may not fail again, and if it does it is
//! noticed again.

use super::{
    Key, Records, State, deletion,
    garbage::{Garbage, Reason},
    setting,
};
use crate::OpenError;
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, Data, GroupId, Stored};
use rustc_hash::FxHashMap;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

/// From the least to the worst. Each but the first takes the copy out of service.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// It has failed its proof.
    Damaged,
    /// It waits to be replaced.
    Stopped,
    /// The same, by the verdict of an earlier release.
    Condemned,
    /// Its keys are being deleted.
    Surrendered,
}

impl Mark {
    const ALL: [Mark; 4] = [Mark::Damaged, Mark::Stopped, Mark::Condemned, Mark::Surrendered];

    fn stops(self) -> bool {
        self > Mark::Damaged
    }
}

#[derive(Default)]
pub(super) struct Marks {
    /// Until a copy is out of service, reads and writes are spared the lock below.
    has_any: AtomicBool,
    /// How many copies have been found damaged.
    pub(super) found: AtomicU64,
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
    fn ask(&self, question: impl FnOnce(&Known) -> bool) -> bool {
        self.has_any.load(SeqCst) && question(&self.known.lock())
    }

    fn change<T>(&self, change: impl FnOnce(&mut Known) -> T) -> T {
        let mut known = self.known.lock();
        let outcome = change(&mut known);
        self.has_any.store(!known.held.is_empty() || !known.unreadable.is_empty(), SeqCst);
        outcome
    }

    pub(super) fn is_unreadable(&self, group: GroupId) -> bool {
        self.ask(|known| known.unreadable.contains(&group))
    }

    pub(super) fn is_held(&self, group: GroupId, copy: CopyId) -> bool {
        self.ask(|known| known.held.contains(&(group, copy)))
    }

    /// Returns whether that is news.
    pub(super) fn note_unreadable(&self, group: GroupId) -> bool {
        self.change(|known| {
            self.found.fetch_add((!known.has(group)).into(), SeqCst);
            known.unreadable.insert(group)
        })
    }

    /// For the group's applier: puts its copy back in service, unless a mark stops it.
    pub(super) fn release(&self, group: GroupId) {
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
}

impl State {
    /// The copy's mark, if it has one. It never waits.
    pub fn mark(&self, group: GroupId, copy: CopyId) -> Option<Mark> {
        self.0.marks.known.lock().marks.get(&(group, copy)).copied()
    }

    /// Whether the group's current copy is out of service. It never waits.
    pub fn holds_condemned(&self, group: GroupId) -> bool {
        self.0.marks.ask(|known| {
            known.unreadable.contains(&group) || known.held.range(copies_of(group)).next().is_some()
        })
    }

    /// The groups whose copies have this mark.
    pub fn groups_marked(&self, mark: Mark) -> Vec<GroupId> {
        let known = self.0.marks.known.lock();
        known.marks.iter().filter(|it| *it.1 == mark).map(|(&(group, _), _)| group).collect()
    }

    /// The groups whose copies are marked, or out of service.
    pub fn troubled_groups(&self) -> BTreeSet<GroupId> {
        let Known { marks, held, unreadable } = &*self.0.marks.known.lock();
        marks.keys().chain(held).map(|it| it.0).chain(unreadable.iter().copied()).collect()
    }

    /// Changes the mark of a copy that is current and not surrendered, and returns whether it did.
    ///
    /// One that is stopped gets no further from now on. If that is lifted, it stays out of service until
    /// its applier calls [`Data::set_unreadable`], since it may have passed over entries.
    pub fn amend_mark(
        &self,
        group: GroupId,
        copy: CopyId,
        amend: impl FnOnce(Option<Mark>) -> Option<Mark>,
    ) -> bool {
        let (marks, mut has_changed) = (&self.0.marks, false);
        // Under the buffer's lock, so that the disk has the changes in their order.
        self.write_buffer(group, |stripe| {
            let old = self.mark(group, copy);
            let new = if old == Some(Mark::Surrendered) { old } else { amend(old) };
            has_changed = new != old;
            if has_changed {
                let is_news = new < Some(Mark::Surrendered) && !marks.known.lock().has(group);
                marks.found.fetch_add(is_news.into(), SeqCst);
                marks.set(group, copy, new);
                for (key, value) in Mark::ALL.map(|it| record(group, copy, it, new == Some(it))) {
                    self.change(stripe, group, &key, value.as_deref());
                }
            }
        });
        // Only now, so that no replacement can come between this look and the mark.
        let is_current = self.applied(group).is_some_and(|it| it.copy == copy);
        match is_current {
            true if has_changed => self.after_vouching(|| ()),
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
        self.0.marks.set(group, copy, Some(Mark::Surrendered));
        let Some(current) = self.applied(group).filter(|it| it.copy == copy) else {
            self.forget_mark(group, copy);
            return false;
        };
        if current.position != own.position {
            self.0.marks.set(group, copy, before);
            return false;
        }
        let (state, garbage) = (self.clone(), Garbage { group, copy, reason: Reason::Unused });
        let listing = setting(Key::Garbage(group, copy), &garbage);
        self.commit(group, [record(group, copy, Mark::Surrendered, true), listing]);
        self.after_vouching(move || {
            state.0.cleanup.push(garbage);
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
        if self.0.marks.change(forget) {
            self.delete_marks(group, copy);
        }
    }

    fn delete_marks(&self, group: GroupId, copy: CopyId) {
        self.commit(group, Mark::ALL.map(|mark| record(group, copy, mark, false)));
    }

    /// Takes up the stored marks at start-up, and drops those that have outlived their copies.
    pub(crate) fn resume_marks(
        &self,
        groups: &mut FxHashMap<GroupId, Stored>,
    ) -> Result<(), OpenError> {
        self.read_all(Records::Marks, |key, (group, copy): (GroupId, CopyId)| {
            let mark = Mark::ALL.into_iter().find(|&it| Key::Mark(group, copy, it).encode() == key);
            match groups.get_mut(&group) {
                Some(stored) if stored.applied.as_ref().is_some_and(|it| it.copy == copy) => {
                    stored.is_condemned |= mark.is_some_and(Mark::stops);
                    self.0.marks.set(group, copy, mark.max(self.mark(group, copy)));
                }
                _ => self.delete_marks(group, copy),
            }
        })
    }
}

fn record(group: GroupId, copy: CopyId, mark: Mark, is_set: bool) -> super::Setting {
    let key = Key::Mark(group, copy, mark);
    if is_set { setting(key, &(group, copy)) } else { deletion(key) }
}

#[cfg(test)]
mod tests {
    use super::{super::decode, *};

    #[test]
    fn the_sample_of_each_mark_is_still_read() {
        let samples: [&[u8]; 4] = [
            include_bytes!("../../tests/samples/damaged-1"),
            include_bytes!("../../tests/samples/stopped-1"),
            include_bytes!("../../tests/samples/verdict-1"),
            include_bytes!("../../tests/samples/surrender-1"),
        ];
        for (mark, sample) in Mark::ALL.into_iter().zip(samples) {
            let record =
                sample.strip_prefix(&Key::Mark(7, CopyId(300), mark).encode()[..]).unwrap();
            assert_eq!(decode::<(GroupId, CopyId)>(record).unwrap(), (7, CopyId(300)));
        }
    }
}
