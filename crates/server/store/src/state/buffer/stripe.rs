//! The writes of the groups that share one lock. Whoever holds it sees, or makes, whole writes only.

use super::{
    groups::{Group, Groups},
    layer::{Chain, Layer, View},
    pool::Pool,
    write::{Space, Span, Write, hash},
};
use crate::state::{
    changes::{Changes, SortKey},
    merge::Direction,
};
use quillmark_model::{Applied, CopyId, GroupId, PackedChanges, ReplicaId};
use std::{mem, num::NonZeroU64, ops::Range, sync::Arc};

/// What a small write needs comes first, beside the lock.
#[repr(C)]
pub(crate) struct Stripe {
    /// How many times it has been frozen.
    freezes: u64,
    groups: Groups,
    active: Layer,
    /// Older writes, which are being flushed.
    frozen: Option<Arc<Layer>>,
    pool: Arc<Pool>,
}

/// A group's frozen writes, which can be read without the lock.
pub(in crate::state) struct Flushing(Arc<Layer>, GroupId, Chain);

impl Flushing {
    pub(in crate::state) fn view(&self) -> View<'_> {
        self.0.view(self.1, self.2)
    }
}

impl Stripe {
    pub(super) fn new(pool: Arc<Pool>) -> Stripe {
        let (freezes, groups, active, frozen) = Default::default();
        Stripe { freezes, groups, active, frozen, pool }
    }

    pub(in crate::state) fn freezes(&self) -> u64 {
        self.freezes
    }

    /// The latest change to one of the group's encoded keys.
    pub(in crate::state) fn get(&self, group: GroupId, key: &[u8]) -> Option<Option<&[u8]>> {
        let (space, key) = Space::of(key);
        let ([active, frozen], hash) = (self.chains(group), hash(key));
        let older = || self.frozen.as_ref()?.view(group, frozen).get(space, hash, key);
        self.active.view(group, active).get(space, hash, key).or_else(older)
    }

    /// Whose the group's current copy is, which, and the index that was last written to it.
    pub(in crate::state) fn progress(&self, group: GroupId) -> Option<(ReplicaId, CopyId, u64)> {
        let (replica, copy, index) = self.groups.get(group)?.progress?;
        Some((replica, copy, index.get()))
    }

    pub(in crate::state) fn active(&self, group: GroupId) -> View<'_> {
        self.active.view(group, self.chains(group)[0])
    }

    pub(in crate::state) fn flushing(&self, group: GroupId) -> Option<Flushing> {
        Some(Flushing(self.frozen.clone()?, group, self.chains(group)[1]))
    }

    /// Copies the first `limit` of the group's changes in `range` at least, as they come in `direction`.
    pub(in crate::state) fn copy(
        &self,
        group: GroupId,
        range: &Range<SortKey>,
        direction: Direction,
        limit: usize,
    ) -> Changes {
        let ([active, frozen], mut copied) = (self.chains(group), Changes::new());
        let span = Span::between(&range.start.bytes..&range.end.bytes);
        let older = self.frozen.as_ref().map(|layer| layer.view(group, frozen));
        for view in older.into_iter().chain([self.active.view(group, active)]) {
            copied.extend(view.walk(span, direction).take(limit));
        }
        copied
    }

    /// Takes the write that advances the group's current copy to `applied`.
    pub(in crate::state) fn advance(
        &mut self,
        group: GroupId,
        applied: &Applied,
        write: Write<'_>,
    ) {
        let index = NonZeroU64::new(applied.position.index);
        self.add(group, write).progress = index.map(|index| (applied.replica, applied.copy, index));
    }

    /// For when the group's copy is replaced or destroyed.
    pub(in crate::state) fn forget_progress(&mut self, group: GroupId) {
        self.groups.entry(group).progress = None;
    }

    /// Changes one of the group's encoded keys.
    pub(in crate::state) fn set(&mut self, group: GroupId, key: &[u8], value: Option<&[u8]>) {
        let ((space, key), mut packed) = (Space::of(key), Vec::new());
        PackedChanges::push(&mut packed, key, value);
        let write = match space {
            Space::Copy(copy) => Write { copy, data: &packed, records: &[] },
            Space::Records => Write { records: &packed, ..Write::default() },
        };
        self.add(group, write);
    }

    fn add(&mut self, id: GroupId, write: Write<'_>) -> &mut Group {
        let group = self.groups.entry(id);
        self.active.add(id, &mut group.chains[turn(self.freezes)], write, &self.pool);
        group
    }

    pub(super) fn active_bytes(&self) -> usize {
        self.active.bytes()
    }

    /// Sets its writes apart, unless it has been frozen so many times already. It takes no time.
    pub(super) fn freeze_up_to(&mut self, freezes: u64) {
        if mem::replace(&mut self.freezes, freezes) != freezes {
            self.frozen = (self.active.bytes() > 0).then(|| Arc::new(mem::take(&mut self.active)));
        }
    }

    pub(super) fn frozen(&self) -> Option<Arc<Layer>> {
        self.frozen.clone()
    }

    pub(super) fn release(&mut self) {
        if self.frozen.take().is_some() {
            let frozen = turn(self.freezes + 1);
            self.groups.iter_mut().for_each(|group| group.chains[frozen] = Chain::default());
        }
    }

    /// Where the group's slot is likely to be, and where the next write will go. They are only for prefetching.
    pub(super) fn places(&self, group: GroupId) -> (*const i8, *const i8) {
        (self.groups.place(group), self.active.end())
    }

    /// The active one, and the frozen.
    fn chains(&self, group: GroupId) -> [Chain; 2] {
        let chains = self.groups.get(group).map(|it| it.chains).unwrap_or_default();
        [self.freezes, self.freezes + 1].map(|it| chains[turn(it)])
    }
}

/// Which of a pair is the active layer's after so many freezes.
pub(super) fn turn(freezes: u64) -> usize {
    (freezes % 2) as usize
}
