//! The copies that have been judged damaged.
//!
//! Nothing in a copy that merely differs shows that it does, so that verdict is stored. It names the
//! copy, and so can never pass to the one that replaces it. A failed read is remembered only for this
//! boot: it may not fail again, and if it does it is noticed again.

use super::{Key, Records, State, setting};
use crate::OpenError;
use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId, Stored};
use rustc_hash::FxHashMap;
use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

#[derive(Default)]
pub(super) struct Condemnations {
    /// While there are none, the lock below is spared.
    has_any: AtomicBool,
    copies: Mutex<BTreeSet<(GroupId, CopyId)>>,
}

impl Condemnations {
    pub(super) fn contains(&self, group: GroupId, copy: CopyId) -> bool {
        self.has_any.load(SeqCst) && self.copies.lock().contains(&(group, copy))
    }

    /// Returns whether that changed anything.
    fn set(&self, group: GroupId, copy: CopyId, is_condemned: bool) -> bool {
        let (mut copies, name) = (self.copies.lock(), (group, copy));
        let has_changed = if is_condemned { copies.insert(name) } else { copies.remove(&name) };
        self.has_any.store(!copies.is_empty(), SeqCst);
        has_changed
    }
}

impl State {
    /// Condemns a copy for the rest of this boot, and returns whether that is news. It may be called
    /// at any time, and never waits.
    pub fn condemn(&self, group: GroupId, copy: CopyId) -> bool {
        self.0.condemnations.set(group, copy, true)
    }

    /// Has later boots find the copy condemned, and calls `then` once they would.
    pub fn store_verdict(
        &self,
        group: GroupId,
        copy: CopyId,
        then: impl FnOnce() + Send + 'static,
    ) {
        self.commit(group, [setting(Key::Verdict(group, copy), &(group, copy))]);
        self.after_flush(Duration::ZERO, then);
    }

    /// The opposite. In this boot the copy stays condemned, since it has passed over entries.
    pub fn lift_verdict(&self, group: GroupId, copy: CopyId, then: impl FnOnce() + Send + 'static) {
        self.delete(Key::Verdict(group, copy));
        self.after_flush(Duration::ZERO, then);
    }

    /// The copy is no longer current.
    pub(super) fn forget_verdict(&self, group: GroupId, copy: CopyId) {
        if self.0.condemnations.set(group, copy, false) {
            self.delete(Key::Verdict(group, copy));
        }
    }

    /// Takes up the stored verdicts at start-up, and drops those that have outlived their copies.
    pub(crate) fn resume_verdicts(
        &self,
        groups: &mut FxHashMap<GroupId, Stored>,
    ) -> Result<(), OpenError> {
        self.read_all(Records::Verdicts, |_, (group, copy): (GroupId, CopyId)| {
            match groups.get_mut(&group) {
                Some(stored) if stored.applied.as_ref().is_some_and(|it| it.copy == copy) => {
                    stored.is_condemned = true;
                    self.condemn(group, copy);
                }
                _ => self.delete(Key::Verdict(group, copy)),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{super::decode, *};

    #[test]
    fn the_sample_of_a_verdict_is_still_read() {
        let key = Key::Verdict(7, CopyId(300)).encode();
        let record =
            include_bytes!("../../tests/samples/verdict-1").strip_prefix(&key[..]).unwrap();
        assert_eq!(decode::<(GroupId, CopyId)>(record).unwrap(), (7, CopyId(300)));
    }
}
