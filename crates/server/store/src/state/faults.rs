//! For testing: what bad memory might do to a copy. It all happens beneath the ledger, so no sum
//! is ever updated.

use super::{Key, State, decode, encode, record::Current};
use parking_lot::Mutex;
use quillmark_model::{ChangeRef, CopyId, Data, GroupId, PackedChanges, section};
use std::{
    collections::BTreeSet,
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// A way to damage a copy. One that finds no record to act on does nothing. In a copy that has no entry,
/// the last number stands in for the last entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// Adds a key that no entry of the log put there.
    Alter,
    /// Flips a bit in the last entry.
    Garble,
    /// Cuts the last record of outcomes short.
    Malform,
    /// Drops the last entry.
    Drop,
    /// Drops the last page of history.
    DropPage,
    /// Loses the next change to an entry or a number that exists, so that its older version stays.
    Stale,
    /// Has the cache of numbers hold one too many for the last number.
    Miscache,
    /// Has lookups miss the last entry, as with a bad filter. Scans still find it.
    Misfilter,
    /// Flips a bit in the stored head.
    Behead,
}

/// The faults that lie in wait.
#[derive(Default)]
pub(super) struct Faults {
    /// Until there is one, the locks below are spared.
    is_armed: AtomicBool,
    hidden: Mutex<BTreeSet<(GroupId, CopyId, Vec<u8>)>>,
    losing: Mutex<BTreeSet<GroupId>>,
}

impl Faults {
    /// Whether a lookup is to miss this key.
    pub(super) fn hides(&self, group: GroupId, copy: CopyId, key: &[u8]) -> bool {
        self.is_armed.load(Relaxed) && self.hidden.lock().contains(&(group, copy, key.to_vec()))
    }

    /// Whether a change of the group's is to be lost.
    pub(super) fn is_losing(&self, group: GroupId) -> bool {
        self.is_armed.load(Relaxed) && self.losing.lock().contains(&group)
    }
}

impl State {
    /// Damages the group's current copy. May block.
    pub fn inject(&self, group: GroupId, fault: Fault) {
        let Some(copy) = self.applied(group).map(|it| it.copy) else { return };
        let faults = &self.0.faults;
        faults.is_armed.store(true, Relaxed);
        let set = |key: &[u8], value: Option<Vec<u8>>| {
            self.patch(group, copy, [(key, value.as_deref())]);
        };
        let section = match fault {
            Fault::Malform => section::OUTCOMES,
            Fault::Miscache => section::NUMBERS,
            Fault::DropPage => section::HISTORY,
            _ => section::ENTRIES,
        };
        let number =
            || self.last_record(group, section::NUMBERS).filter(|_| section == section::ENTRIES);
        match (fault, self.last_record(group, section).or_else(number)) {
            (Fault::Alter, _) => set(&[section, 0xff], Some(encode(&0))),
            (Fault::Stale, _) => _ = faults.losing.lock().insert(group),
            (Fault::Behead, _) => self.behead(group),
            (_, None) => {}
            (Fault::Garble, Some((key, mut value))) => {
                *value.last_mut().expect("it is not empty") ^= 1;
                set(&key, Some(value));
            }
            (Fault::Malform, Some((key, mut value))) => {
                value.pop();
                set(&key, Some(value));
            }
            (Fault::Drop | Fault::DropPage, Some((key, _))) => set(&key, None),
            (Fault::Misfilter, Some((key, _))) => {
                _ = faults.hidden.lock().insert((group, copy, key))
            }
            (Fault::Miscache, Some((key, value))) => {
                self.miscache(Key::Data(group, copy, &key), &value)
            }
        }
        self.engine().after_flush(Duration::ZERO, || ());
    }

    /// The rest of `changes`, packed, if one of them is to be lost. May block.
    pub(super) fn without_lost_change(
        &self,
        group: GroupId,
        copy: CopyId,
        changes: PackedChanges<'_>,
    ) -> Option<Vec<u8>> {
        if !self.0.faults.is_losing(group) {
            return None;
        }
        let overwrites = |&(key, value): &ChangeRef<'_>| {
            key.first() != Some(&section::OUTCOMES)
                && self.get(group, copy, key).is_some_and(|old| Some(&old[..]) != value)
        };
        let ((lost, _), mut rest) = ({ changes }.find(overwrites)?, Vec::new());
        self.0.faults.losing.lock().remove(&group);
        for (key, value) in changes.filter(|&(key, _)| key != lost) {
            PackedChanges::push(&mut rest, key, value);
        }
        Some(rest)
    }

    /// It takes a flush, since the cache is not asked for a number that is in the buffer.
    fn miscache(&self, key: Key, value: &[u8]) {
        let number: i64 = String::from_utf8_lossy(value).parse().unwrap_or(0);
        let (state, key, (done, wait)) = (self.clone(), key.encode(), mpsc::channel());
        self.engine().after_flush(Duration::ZERO, move || {
            let wrong = state.tables().caches.balances.get(&key).unwrap_or(number).wrapping_add(1);
            state.tables().caches.balances.set(&key, Some(wrong.to_string().as_bytes()));
            _ = done.send(());
        });
        _ = wait.recv_timeout(FLUSH_TIMEOUT);
    }

    fn behead(&self, group: GroupId) {
        let key = Key::Current(group);
        let Ok(Some(stored)) = self.engine().read::<Current>(key) else { return };
        self.engine().write_buffer(group, |stripe| {
            let newer = stripe.get(group, &key.encode()).flatten().and_then(|it| decode(it).ok());
            let mut current: Current = newer.unwrap_or(stored);
            let mut summary = current.applied.summary.to_vec();
            summary.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            current.applied.summary = summary.into();
            self.engine().change(stripe, group, &key.encode(), Some(&encode(&current)));
        });
    }

    /// The last one of `section` that has a value.
    fn last_record(&self, group: GroupId, section: u8) -> Option<(Vec<u8>, Vec<u8>)> {
        let (reader, mut last) = (self.snapshot(group)?, None);
        _ = reader.scan(&[section], &[section + 1], &mut |key, value| {
            if !value.is_empty() {
                last = Some((key.to_vec(), value.to_vec()));
            }
            true
        });
        last
    }
}
