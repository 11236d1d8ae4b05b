//! Which of a member's drafts a second copy has worked out too, and which are contradicted.

use crate::{Drafted, Visit};
use quillmark_ledger::{Lease, Reusable, Shelf};
use quillmark_model::{Moment, Opinion, Position, Receipt, ReplicaId};
use std::{
    hash::{Hash, Hasher},
    thread::LocalKey,
};

/// The entries that have gone to the applier and are not stored yet, and what other copies made of them.
#[derive(Default, Hash)]
pub(super) struct Agreement {
    slots: Vec<Slot>,
    /// How many of the first of those have come back.
    returned: usize,
    /// Of entries that are not stored yet.
    opinions: Vec<(Source, Opinion)>,
    /// The receipt of the last draft that is being made again.
    pub(super) superseded: Option<Receipt>,
    /// Drafts are careful until this entry is stored.
    pub(super) careful_through: u64,
    /// When the drafts are next to be made again, if they are still contradicted.
    pub(super) redraft: Option<Retry>,
    /// When a leader is next to ask for receipts.
    pub(super) ask: Option<Retry>,
}

pub(super) struct Slot {
    pub(super) position: Position,
    /// The memory of its entry.
    pub(super) bytes: usize,
    pub(super) is_careful: bool,
    pub(super) drafted: Option<Lease<Drafted>>,
}

/// Who has given an opinion.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Source {
    Member(ReplicaId),
    /// A later entry of the log.
    Entry,
    /// This very copy, before it drafted again. Only a member that must go on alone asks itself.
    EarlierDraft,
}

/// Another copy has had a different receipt.
#[derive(Clone, Copy)]
pub(super) struct Contradiction {
    pub(super) index: u64,
    /// Whether two copies have had that one, and this draft was careful.
    pub(super) is_outvoted: bool,
}

/// Something that is tried again, less and less often.
#[derive(Clone, Copy, Hash)]
pub(super) struct Retry {
    pub(super) at: Moment,
    pub(super) count: u8,
}

impl Reusable for Agreement {
    const MAX_SPARES: usize = 1024;
    const MAX_BYTES: usize = 1 << 10;

    fn shelf() -> &'static LocalKey<Shelf<Self>> {
        thread_local!(static SHELF: Shelf<Agreement> = const { Shelf::empty() });
        &SHELF
    }

    fn clear(&mut self) -> usize {
        let Agreement { slots, returned, opinions, superseded, careful_through, redraft, ask } =
            self;
        slots.clear();
        opinions.clear();
        (*returned, *superseded, *careful_through, *redraft, *ask) = Default::default();
        slots.capacity() * size_of::<Slot>() + opinions.capacity() * size_of::<(Source, Opinion)>()
    }

    fn visit_room(&self, visit: &impl Visit) {
        visit.visit_room(&self.slots, 1);
        visit.visit_room(&self.opinions, 1);
    }
}

impl Hash for Slot {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.position, self.is_careful, self.drafted.is_some()).hash(state);
    }
}

impl Slot {
    #[inline]
    fn receipt(&self) -> Option<Receipt> {
        self.drafted.as_ref()?.findings.receipt
    }
}

impl Agreement {
    /// See [`Replica::visit_memory`](crate::Replica::visit_memory).
    pub(super) fn visit_memory(&self, pointers: usize, visit: &impl Visit) {
        match (pointers, self.slots.first()) {
            (1, _) => visit.visit(self),
            (2, first) => {
                first.inspect(|&slot| visit.visit(slot));
                visit.visit_room(&self.opinions, 2);
            }
            (_, Some(Slot { drafted: Some(drafted), .. })) => visit.visit(&**drafted),
            _ => {}
        }
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.opinions.is_empty() && self.ask.is_none()
    }

    /// Whether its drafts have been contradicted, or have long lacked a second receipt. They may then wait
    /// for any time, as if the group had no majority.
    #[inline]
    pub(super) fn is_in_doubt(&self) -> bool {
        self.redraft.is_some() || self.ask.is_some_and(|it| it.count > 0)
    }

    /// Whether any draft could be contradicted, or be one that an operator has trusted.
    #[inline]
    pub(super) fn may_be_doubted(&self) -> bool {
        let mut drafts = self.slots.iter().flat_map(|slot| &slot.drafted);
        !self.opinions.is_empty() || drafts.any(|it| it.findings.trusted.is_some())
    }

    /// The last entry that has gone to the applier.
    #[inline]
    pub(super) fn last(&self) -> Option<Position> {
        self.slots.last().map(|slot| slot.position)
    }

    /// How many of them it has yet to draft.
    #[inline]
    pub(super) fn outstanding(&self) -> usize {
        self.slots.len() - self.returned
    }

    /// The receipt of the last draft.
    #[inline]
    pub(super) fn latest(&self) -> Option<Receipt> {
        self.returned().iter().rev().find_map(Slot::receipt)
    }

    /// What to tell the others. A leader asks for their receipts just as it drafts again, and they would
    /// never learn that they differ if it had none to show then.
    #[inline]
    pub(super) fn told(&self) -> Option<Receipt> {
        let latest = self.latest();
        let is_later =
            |it: &Receipt| latest.is_none_or(|own| own.position.index < it.position.index);
        self.superseded.filter(is_later).or(latest).filter(|_| !self.tells_stored())
    }

    /// A member that stays contradicted tells of no draft after every other try, but of what it has stored.
    /// Only that can outvote a copy which has stored less.
    #[inline]
    fn tells_stored(&self) -> bool {
        self.redraft.is_some_and(|it| it.count % 2 == 1) && self.contradiction().is_some()
    }

    pub(super) fn receipt_at(&self, index: u64) -> Option<Receipt> {
        self.slot(index)?.receipt()
    }

    /// The last entry up to `committed` by which an operator has trusted `replica`.
    pub(super) fn trusted_through(&self, replica: ReplicaId, committed: u64) -> Option<u64> {
        let mut drafts = self.returned().iter().rev().filter_map(|slot| slot.drafted.as_ref());
        drafts
            .find(|it| it.findings.trusted == Some(replica) && it.index <= committed)
            .map(|it| it.index)
    }

    /// Whether two other copies are known to have agreed on the entry at `index`.
    #[inline]
    pub(super) fn is_settled_elsewhere(&self, index: u64) -> bool {
        self.opinions.iter().any(|(_, it)| it.is_agreed && it.receipt.position.index >= index)
    }

    #[inline]
    pub(super) fn push(&mut self, slot: Slot) {
        self.slots.push(slot);
    }

    #[inline]
    pub(super) fn fill(&mut self, drafted: Lease<Drafted>) {
        if let Some(slot) = self.slots.iter_mut().find(|it| it.position.index == drafted.index) {
            slot.drafted = Some(drafted);
        }
        while self.slots.get(self.returned).is_some_and(|slot| slot.drafted.is_some()) {
            self.returned += 1;
        }
    }

    /// Frees the replies of the drafts that no client waits for.
    pub(super) fn drop_replies(&mut self, is_awaited: impl Fn(Position) -> bool) {
        let unwanted = self.slots.iter_mut().filter(|it| !is_awaited(it.position));
        unwanted.flat_map(|it| &mut it.drafted).for_each(|it| it.answers = <_>::default());
    }

    /// Forgets the drafts, and keeps the opinions.
    pub(super) fn start_over(&mut self) {
        (self.slots, self.returned) = (Vec::new(), 0);
    }

    /// Forgets what others made of the entries after `index`, which are lost with them.
    pub(super) fn forget_opinions_after(&mut self, index: u64) {
        self.opinions.retain(|(_, it)| it.receipt.position.index <= index);
    }

    /// Of the entries beyond those with the applier, only a source's latest opinion is kept. The entries
    /// themselves bring the others.
    pub(super) fn note(&mut self, source: Source, opinion: Opinion) {
        let (last, index) = (self.last().map_or(0, |it| it.index), opinion.receipt.position.index);
        self.opinions.retain(|(other, earlier)| {
            let at = earlier.receipt.position.index;
            *other != source || at != index && (at <= last || at > index)
        });
        self.opinions.push((source, opinion));
    }

    /// The last draft that another copy has had too, which covers all before it. Entries of the
    /// older formats have no receipts, and are taken as they come.
    #[inline]
    pub(super) fn matched(&self) -> u64 {
        let is_shared = |receipt| self.opinions.iter().any(|(_, it)| it.receipt == receipt);
        let mut drafts = self.returned().iter().rev().filter_map(|slot| slot.drafted.as_ref());
        drafts.find(|it| it.findings.receipt.is_none_or(is_shared)).map_or(0, |it| it.index)
    }

    /// The worst of those that no match has overruled.
    pub(super) fn contradiction(&self) -> Option<Contradiction> {
        let matched = self.matched();
        let others = || self.opinions.iter().filter(|(source, _)| *source != Source::EarlierDraft);
        let contradictions = others().filter_map(|&(source, Opinion { receipt, is_agreed })| {
            let Position { index, .. } = receipt.position;
            let slot = self.slot(index).filter(|it| it.position == receipt.position)?;
            let is_seconded = || others().any(|(by, it)| *by != source && it.receipt == receipt);
            let is_outvoted = slot.is_careful && (is_agreed || is_seconded());
            (index > matched && slot.receipt()? != receipt)
                .then_some(Contradiction { index, is_outvoted })
        });
        contradictions.max_by_key(|it| (it.is_outvoted, it.index))
    }

    /// Forgets what only the drafts up to `index` needed, since they are to be stored.
    #[inline]
    pub(super) fn settle_through(&mut self, index: u64) {
        self.opinions.retain(|(_, it)| it.receipt.position.index > index);
        self.ask = None;
        self.superseded.take_if(|it| it.position.index <= index);
        self.redraft.take_if(|_| index >= self.careful_through);
    }

    /// Takes out the first draft, unless it is after `index`.
    #[inline]
    pub(super) fn take_first(&mut self, index: u64) -> Option<Slot> {
        self.slots.first().filter(|slot| slot.position.index <= index)?;
        self.returned -= 1;
        Some(self.slots.remove(0))
    }

    /// Those that have come back, up to the first that has not.
    #[inline]
    fn returned(&self) -> &[Slot] {
        &self.slots[..self.returned]
    }

    fn slot(&self, index: u64) -> Option<&Slot> {
        self.returned().get(index.checked_sub(self.slots.first()?.position.index)? as usize)
    }
}
