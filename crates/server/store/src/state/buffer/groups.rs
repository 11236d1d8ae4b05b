//! What a stripe knows of each of its groups.
//!
//! A library's hash table would take two waits for memory, and cannot be asked where a key will be.

use super::{STRIPES, layer::Chain};
use quillmark_model::{CopyId, GroupId, ReplicaId};
use std::{mem, num::NonZeroU64};

pub(super) const SLOT_BYTES: usize = size_of::<Slot>();

/// Open addressing, with at least a quarter of the slots vacant.
#[derive(Default)]
pub(super) struct Groups {
    slots: Box<[Slot]>,
    taken: usize,
}

/// A pair of cache lines. A vacant one has a key of zero.
#[derive(Default, Clone, Copy)]
#[repr(align(128))]
struct Slot(u64, Group);

/// All that a quiet group's read or write looks at.
#[derive(Default, Clone, Copy)]
pub(super) struct Group {
    /// Of its current copy, if that has been written in this incarnation.
    pub(super) progress: Option<(ReplicaId, CopyId, NonZeroU64)>,
    /// The layers take turns with these, so that a freeze need not visit the groups.
    pub(super) chains: [Chain; 2],
}

impl Groups {
    pub(super) fn get(&self, id: GroupId) -> Option<&Group> {
        self.find(key_of(id)).map(|place| &self.slots[place].1)
    }

    pub(super) fn entry(&mut self, id: GroupId) -> &mut Group {
        if self.taken >= self.slots.len() / 4 * 3 {
            self.make_room();
        }
        self.take(key_of(id))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Group> {
        self.slots.iter_mut().filter(|slot| slot.0 != 0).map(|slot| &mut slot.1)
    }

    pub(super) fn place(&self, id: GroupId) -> *const i8 {
        self.slots.as_ptr().wrapping_add(self.home(key_of(id))).cast()
    }

    /// Forgets the groups that have gone, and leaves at least half of the slots vacant.
    fn make_room(&mut self) {
        let is_wanted = |Slot(_, group): &Slot| {
            group.progress.is_some() || !group.chains.into_iter().all(Chain::is_empty)
        };
        let count = 4 + 2 * self.slots.iter().filter(|it| is_wanted(it)).count();
        let fresh = Groups { slots: vec![Slot::default(); count].into(), taken: 0 };
        for Slot(key, group) in mem::replace(self, fresh).slots.into_iter().filter(is_wanted) {
            *self.take(key) = group;
        }
    }

    fn take(&mut self, key: u64) -> &mut Group {
        let slot = &mut self.slots[self.find(key).expect("some are vacant")];
        self.taken += usize::from(mem::replace(&mut slot.0, key) == 0);
        &mut slot.1
    }

    /// The key's slot, or else the vacant one that it would take.
    fn find(&self, key: u64) -> Option<usize> {
        let home = self.home(key);
        (home..self.slots.len()).chain(0..home).find(|&it| [key, 0].contains(&self.slots[it].0))
    }

    fn home(&self, key: u64) -> usize {
        const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
        (((key.wrapping_mul(GOLDEN) >> 32) * self.slots.len() as u64) >> 32) as usize
    }
}

/// Tells a group from the others of its stripe.
fn key_of(id: GroupId) -> u64 {
    id / STRIPES as u64 + 1
}
