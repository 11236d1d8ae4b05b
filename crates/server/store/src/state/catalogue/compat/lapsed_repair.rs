//! A repair that a release of directory format 5 left in the log, though it had deleted the new copy.

use crate::{
    OpenError,
    state::{
        Key, Mark,
        catalogue::{Catalogue, staging::Arrivals},
        record::setting,
    },
};
use quillmark_model::{Applied, GroupId, LogRecord};

impl Catalogue {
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
        let upgrade: Option<u64> = self.engine.read(Key::Upgrade)?;
        let last_earlier_incarnation = match upgrade {
            Some(incarnation) => incarnation - 1,
            None => self.engine.read(Key::Incarnation)?.unwrap_or(0),
        };
        if Arrivals::incarnation_of(repair.copy) < last_earlier_incarnation {
            tail.restore = None;
            // Only once, so that the verdict can be lifted. It is flushed with the record of the upgrade.
            if upgrade.is_none() {
                let (copy, mark) = (current.copy, Mark::Condemned);
                self.engine.commit(group, [setting(Key::Mark(group, copy, mark), &(group, copy))]);
                self.marks.set(group, copy, Some(mark));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::State;
    use crate::state::decode;
    use crate::{Options, Store, checkpoint::Saved};
    use quillmark_model::{CopyId, Data, HardState, Membership, Position, ReplicaId, Tail};
    use std::{sync::mpsc, time::Duration};

    #[test]
    fn a_repair_that_an_earlier_release_passed_over_is_not_installed_but_made_again() {
        // How often that release, which left no record of an upgrade, has started since the repair.
        for (earlier, is_kept) in [(0, true), (1, false)] {
            let (path, replica) = (tempfile::tempdir().unwrap(), ReplicaId::new(1, 1));
            let incarnation = |work: &dyn Fn(State)| {
                let (store, mut found) =
                    Store::open(path.path(), Options::new(1), <_>::default()).unwrap();
                work(store.state());
                let (sender, flushed) = mpsc::channel();
                store
                    .state()
                    .engine()
                    .after_flush(Duration::ZERO, move || sender.send(()).unwrap());
                flushed.recv().unwrap();
                found.groups.remove(&1)
            };
            incarnation(&|state| {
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
                        copy: state.arrivals().fresh_copy(),
                        ..damaged
                    })),
                    first_index: 3,
                    entries: <_>::default(),
                });
                state.engine().set(Key::Record(1), &Saved { through: 1, record });
                state.engine().delete(Key::Upgrade);
            });
            (0..earlier)
                .for_each(|_| _ = incarnation(&|state| state.engine().delete(Key::Upgrade)));
            for _ in 0..3 {
                let stored = incarnation(&|_| ()).unwrap();
                let Some(LogRecord::Tail(tail)) = stored.record else { panic!() };
                assert_eq!((tail.restore.is_some(), stored.is_quarantined), (is_kept, !is_kept));
            }
        }
    }

    #[test]
    fn the_sample_of_an_upgrade_is_still_read() {
        let sample = include_bytes!("../../../../tests/samples/upgrade-1");
        let record = sample.strip_prefix(&Key::Upgrade.encode()[..]).unwrap();
        assert_eq!(decode::<u64>(record).unwrap(), 3);
    }
}
