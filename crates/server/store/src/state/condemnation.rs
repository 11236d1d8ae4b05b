//! The copies that have been judged damaged.
//!
//! Nothing in a copy that merely differs shows that it does, so that verdict is stored. It names the
//! copy, and so can never pass to the one that replaces it. A failed read is remembered only for this
//! boot: it may not fail again, and if it does it is noticed again.

use super::{
    Key, READ, Records, State, deletion,
    garbage::{Garbage, Reason},
    setting,
    staging::Arrivals,
};
use crate::{OpenError, error::OrFatal};
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, Data, GroupId, LogRecord, Stored};
use rustc_hash::FxHashMap;
use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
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

    pub(super) fn has_group(&self, group: GroupId) -> bool {
        self.copies.lock().range((group, CopyId(0))..).next().is_some_and(|it| it.0 == group)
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

    /// Whether the group's current copy is condemned, or cannot be read. It never waits.
    pub fn holds_condemned(&self, group: GroupId) -> bool {
        self.0.condemnations.has_group(group) || self.holds_resumable(group)
    }

    /// Whether the group's current copy has failed a read, or is suspended. It never waits.
    pub fn holds_resumable(&self, group: GroupId) -> bool {
        self.0.damage.is_unreadable(group) || self.0.suspensions.copy_of(group).is_some()
    }

    /// Whether the copy is condemned or suspended, so that nothing more may be written to it.
    pub(super) fn is_stopped(&self, group: GroupId, copy: CopyId) -> bool {
        self.0.suspensions.copy_of(group) == Some(copy)
            || self.0.condemnations.contains(group, copy)
    }

    /// Has later boots find the copy condemned, and calls `then` once they would.
    pub fn store_verdict(
        &self,
        group: GroupId,
        copy: CopyId,
        then: impl FnOnce() + Send + 'static,
    ) {
        self.commit(group, [setting(Key::Verdict(group, copy), &(group, copy))]);
        self.after_vouching(then);
    }

    /// The opposite. In this boot the copy stays condemned, since it has passed over entries.
    pub fn lift_verdict(&self, group: GroupId, copy: CopyId, then: impl FnOnce() + Send + 'static) {
        self.delete(Key::Verdict(group, copy));
        self.after_vouching(then);
    }

    /// Condemns the copy that `own` describes for good, and deletes its keys to make room for the one
    /// that will replace it. Calls `then` once a restart would do the same.
    ///
    /// Returns false, and deletes nothing, if it has been replaced or has got further. In the second
    /// case it is condemned for this boot.
    pub fn surrender(
        &self,
        group: GroupId,
        own: &Applied,
        then: impl FnOnce() + Send + 'static,
    ) -> bool {
        let copy = own.copy;
        // First, so that no write can follow the look at it.
        self.condemn(group, copy);
        let Some(current) = self.applied(group).filter(|it| it.copy == copy) else {
            self.forget_verdict(group, copy);
            return false;
        };
        if current.position != own.position {
            return false;
        }
        let (state, garbage) = (self.clone(), Garbage { group, copy, reason: Reason::Unused });
        let verdict = setting(Key::Surrender(group, copy), &(group, copy));
        self.commit(group, [verdict, setting(Key::Garbage(group, copy), &garbage)]);
        self.after_vouching(move || {
            state.0.cleanup.push(garbage);
            then();
        });
        true
    }

    /// Whether the copy has been [surrendered](State::surrender), and not yet replaced.
    pub fn is_surrendered(&self, group: GroupId, copy: CopyId) -> bool {
        self.0.condemnations.contains(group, copy)
            && self.read::<(GroupId, CopyId)>(Key::Surrender(group, copy)).or_fatal(READ).is_some()
    }

    /// The copy is no longer current.
    pub(super) fn forget_verdict(&self, group: GroupId, copy: CopyId) {
        self.0.suspensions.lift(group, copy);
        if self.0.condemnations.set(group, copy, false) {
            self.delete_verdicts(group, copy);
        }
    }

    fn delete_verdicts(&self, group: GroupId, copy: CopyId) {
        self.commit(group, [Key::Verdict(group, copy), Key::Surrender(group, copy)].map(deletion));
    }

    /// Drops from `record` a repair that an earlier release has passed over at a restart, and condemns
    /// the copy that it was to replace. That release deleted the new copy, but left it in the log.
    pub(crate) fn drop_lapsed_repair(
        &self,
        group: GroupId,
        record: &mut LogRecord,
        current: &Applied,
    ) -> Result<(), OpenError> {
        let LogRecord::Tail(tail) = record else { return Ok(()) };
        let place = |it: &Applied| (it.replica, it.position.index);
        let Some(repair) = tail.restore.as_ref().filter(|it| place(it) == place(current)) else {
            return Ok(());
        };
        let upgrade: Option<u64> = self.read(Key::Upgrade)?;
        let last_earlier_boot = match upgrade {
            Some(boot) => boot - 1,
            None => self.read(Key::Boot)?.unwrap_or(0),
        };
        if Arrivals::boot_of(repair.copy) < last_earlier_boot {
            tail.restore = None;
            // Only once, so that the verdict can be lifted. It is flushed with the record of the upgrade.
            if upgrade.is_none() {
                self.store_verdict(group, current.copy, || ());
                self.condemn(group, current.copy);
            }
        }
        Ok(())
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
                _ => self.delete_verdicts(group, copy),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{super::decode, *};
    use crate::{Options, Store, checkpoint::Saved};
    use quillmark_model::{HardState, Membership, Position, ReplicaId, Tail};
    use std::{sync::mpsc, time::Duration};

    #[test]
    fn a_repair_that_an_earlier_release_passed_over_is_not_installed_but_made_again() {
        // How often that release, which left no record of an upgrade, has started since the repair.
        for (earlier, is_kept) in [(0, true), (1, false)] {
            let (path, replica) = (tempfile::tempdir().unwrap(), ReplicaId::new(1, 1));
            let boot = |work: &dyn Fn(State)| {
                let (store, mut found) =
                    Store::open(path.path(), Options::new(1), <_>::default()).unwrap();
                work(store.state());
                let (sender, flushed) = mpsc::channel();
                store.state().after_flush(Duration::ZERO, move || sender.send(()).unwrap());
                flushed.recv().unwrap();
                found.groups.remove(&1)
            };
            boot(&|state| {
                let damaged = Applied {
                    replica,
                    copy: CopyId::BOOTSTRAP,
                    position: Position { index: 2, term: 1 },
                    membership: Membership::bootstrap([replica].into_iter().collect()),
                    summary: <_>::default(),
                };
                state.write(1, &damaged, &[]);
                let record = LogRecord::Tail(Tail {
                    replica,
                    hard_state: HardState { term: 1, vote: None, commit: 2 },
                    restore: Some(Box::new(Applied {
                        copy: state.0.arrivals.fresh_copy(),
                        ..damaged
                    })),
                    first_index: 3,
                    entries: Vec::new(),
                });
                state.set(Key::Record(1), &Saved { through: 1, record });
                state.delete(Key::Upgrade);
            });
            (0..earlier).for_each(|_| _ = boot(&|state| state.delete(Key::Upgrade)));
            for _ in 0..3 {
                let stored = boot(&|_| ()).unwrap();
                let Some(LogRecord::Tail(tail)) = stored.record else { panic!() };
                assert_eq!((tail.restore.is_some(), stored.is_condemned), (is_kept, !is_kept));
            }
        }
    }

    #[test]
    fn the_sample_of_an_upgrade_is_still_read() {
        let sample = include_bytes!("../../tests/samples/upgrade-1");
        let record = sample.strip_prefix(&Key::Upgrade.encode()[..]).unwrap();
        assert_eq!(decode::<u64>(record).unwrap(), 3);
    }

    #[test]
    fn the_sample_of_a_surrender_is_still_read() {
        let key = Key::Surrender(7, CopyId(300)).encode();
        let record =
            include_bytes!("../../tests/samples/surrender-1").strip_prefix(&key[..]).unwrap();
        assert_eq!(decode::<(GroupId, CopyId)>(record).unwrap(), (7, CopyId(300)));
    }

    #[test]
    fn the_sample_of_a_verdict_is_still_read() {
        let key = Key::Verdict(7, CopyId(300)).encode();
        let record =
            include_bytes!("../../tests/samples/verdict-1").strip_prefix(&key[..]).unwrap();
        assert_eq!(decode::<(GroupId, CopyId)>(record).unwrap(), (7, CopyId(300)));
    }
}
