//! Compares the state hashes of a member's drafts with those that the other members report.

use crate::{Drafted, Visit};
use quillmark_ledger::{FreeList, Pooled, Reusable};
use quillmark_model::{Moment, Position, ReplicaId, ReportedHash, StateHash};
use std::{
    hash::{Hash, Hasher},
    thread::LocalKey,
};

/// The entries that have gone to the applier and are not stored yet, and what other copies made of them.
#[derive(Default, Hash)]
pub(crate) struct CrossCheck {
    slots: Vec<Slot>,
    /// How many of the first of those have come back.
    returned: usize,
    /// Of entries that are not stored yet.
    reported_hashes: Vec<(Source, ReportedHash)>,
    /// The state hash of the last draft that is being made again.
    pub(crate) superseded: Option<StateHash>,
    /// Drafts are careful until this entry is stored.
    pub(crate) careful_through: u64,
    /// When the drafts are next to be made again, if they are still contradicted.
    pub(crate) redraft: Option<Retry>,
    /// When a leader is next to ask for state hashes.
    pub(crate) ask: Option<Retry>,
}

pub(crate) struct Slot {
    pub(crate) position: Position,
    /// The memory of its entry.
    pub(crate) bytes: usize,
    pub(crate) is_careful: bool,
    pub(crate) drafted: Option<Pooled<Drafted>>,
}

/// Who has given a reported hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    Member(ReplicaId),
    /// A later entry of the log.
    Entry,
    /// This very copy, before it drafted again. Only a member that must go on alone asks itself.
    EarlierDraft,
}

/// Another copy has had a different state hash.
#[derive(Clone, Copy)]
pub(crate) struct Contradiction {
    pub(crate) index: u64,
    /// Whether two copies have had that one, and this draft was careful.
    pub(crate) is_outvoted: bool,
}

/// Something that is tried again, less and less often.
#[derive(Clone, Copy, Hash)]
pub(crate) struct Retry {
    pub(crate) at: Moment,
    pub(crate) count: u8,
}

impl Reusable for CrossCheck {
    const MAX_SPARES: usize = 1024;
    const MAX_BYTES: usize = 1 << 10;

    fn free_list() -> &'static LocalKey<FreeList<Self>> {
        thread_local!(static FREE_LIST: FreeList<CrossCheck> = const { FreeList::empty() });
        &FREE_LIST
    }

    fn clear(&mut self) -> usize {
        let CrossCheck {
            slots,
            returned,
            reported_hashes,
            superseded,
            careful_through,
            redraft,
            ask,
        } = self;
        slots.clear();
        reported_hashes.clear();
        (*returned, *superseded, *careful_through, *redraft, *ask) = Default::default();
        slots.capacity() * size_of::<Slot>()
            + reported_hashes.capacity() * size_of::<(Source, ReportedHash)>()
    }

    fn visit_room(&self, visit: &impl Visit) {
        visit.visit_room(&self.slots, 1);
        visit.visit_room(&self.reported_hashes, 1);
    }
}

impl Hash for Slot {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.position, self.is_careful, self.drafted.is_some()).hash(state);
    }
}

impl Slot {
    #[inline]
    fn state_hash(&self) -> Option<StateHash> {
        self.drafted.as_ref()?.findings.state_hash
    }
}

impl CrossCheck {
    /// See [`Replica::visit_memory`](crate::Replica::visit_memory).
    pub(crate) fn visit_memory(&self, pointers: usize, visit: &impl Visit) {
        match (pointers, self.slots.first()) {
            (1, _) => visit.visit(self),
            (2, first) => {
                first.inspect(|&slot| visit.visit(slot));
                visit.visit_room(&self.reported_hashes, 2);
            }
            (_, Some(Slot { drafted: Some(drafted), .. })) => visit.visit(&**drafted),
            _ => {}
        }
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.reported_hashes.is_empty() && self.ask.is_none()
    }

    /// Whether its drafts have been contradicted, or have long lacked a second state hash. They may
    /// then wait for any time, as if the group had no majority.
    #[inline]
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.redraft.is_some() || self.ask.is_some_and(|it| it.count > 0)
    }

    /// Whether any draft could be contradicted, or be one that an operator has trusted.
    #[inline]
    pub(crate) fn may_be_doubted(&self) -> bool {
        let mut drafts = self.slots.iter().flat_map(|slot| &slot.drafted);
        !self.reported_hashes.is_empty() || drafts.any(|it| it.findings.trusted.is_some())
    }

    /// The last entry that has gone to the applier.
    #[inline]
    pub(crate) fn last(&self) -> Option<Position> {
        self.slots.last().map(|slot| slot.position)
    }

    /// How many of them it has yet to draft.
    #[inline]
    pub(crate) fn outstanding(&self) -> usize {
        self.slots.len() - self.returned
    }

    /// The state hash of the last draft.
    #[inline]
    pub(crate) fn latest(&self) -> Option<StateHash> {
        self.returned().iter().rev().find_map(Slot::state_hash)
    }

    /// What to tell the others. A leader asks for their state hashes just as it drafts again, and
    /// they would never learn that they differ if it had none to show then.
    #[inline]
    pub(crate) fn told(&self) -> Option<StateHash> {
        let latest = self.latest();
        let is_later =
            |it: &StateHash| latest.is_none_or(|own| own.position.index < it.position.index);
        self.superseded.filter(is_later).or(latest).filter(|_| !self.tells_stored())
    }

    /// A member that stays contradicted tells of no draft after every other try, but of what it has stored.
    /// Only that can outvote a copy which has stored less.
    #[inline]
    fn tells_stored(&self) -> bool {
        self.redraft.is_some_and(|it| it.count % 2 == 1) && self.contradiction().is_some()
    }

    pub(crate) fn state_hash_at(&self, index: u64) -> Option<StateHash> {
        self.slot(index)?.state_hash()
    }

    /// The last entry up to `committed` by which an operator has trusted `replica`.
    pub(crate) fn trusted_through(&self, replica: ReplicaId, committed: u64) -> Option<u64> {
        let mut drafts = self.returned().iter().rev().filter_map(|slot| slot.drafted.as_ref());
        drafts
            .find(|it| it.findings.trusted == Some(replica) && it.index <= committed)
            .map(|it| it.index)
    }

    /// Whether two other copies are known to have agreed on the entry at `index`.
    #[inline]
    pub(crate) fn is_settled_elsewhere(&self, index: u64) -> bool {
        self.reported_hashes
            .iter()
            .any(|(_, it)| it.is_agreed && it.state_hash.position.index >= index)
    }

    #[inline]
    pub(crate) fn push(&mut self, slot: Slot) {
        self.slots.push(slot);
    }

    #[inline]
    pub(crate) fn fill(&mut self, drafted: Pooled<Drafted>) {
        if let Some(slot) = self.slots.iter_mut().find(|it| it.position.index == drafted.index) {
            slot.drafted = Some(drafted);
        }
        while self.slots.get(self.returned).is_some_and(|slot| slot.drafted.is_some()) {
            self.returned += 1;
        }
    }

    /// Frees the replies of the drafts that no client waits for.
    pub(crate) fn drop_replies(&mut self, is_awaited: impl Fn(Position) -> bool) {
        let unwanted = self.slots.iter_mut().filter(|it| !is_awaited(it.position));
        unwanted.flat_map(|it| &mut it.drafted).for_each(|it| it.answers = <_>::default());
    }

    /// Forgets the drafts, and keeps the reported hashes.
    pub(crate) fn start_over(&mut self) {
        (self.slots, self.returned) = (Vec::new(), 0);
    }

    /// Forgets what others made of the entries after `index`, which are lost with them.
    pub(crate) fn forget_reported_hashes_after(&mut self, index: u64) {
        self.reported_hashes.retain(|(_, it)| it.state_hash.position.index <= index);
    }

    /// Of the entries beyond those with the applier, only a source's latest reported hash is kept.
    /// The entries themselves bring the others.
    pub(crate) fn note(&mut self, source: Source, reported_hash: ReportedHash) {
        let (last, index) =
            (self.last().map_or(0, |it| it.index), reported_hash.state_hash.position.index);
        self.reported_hashes.retain(|(other, earlier)| {
            let at = earlier.state_hash.position.index;
            *other != source || at != index && (at <= last || at > index)
        });
        self.reported_hashes.push((source, reported_hash));
    }

    /// The last draft that another copy has had too, which covers all before it. Entries of the
    /// older formats have no state hashes, and are taken as they come.
    #[inline]
    pub(crate) fn matched(&self) -> u64 {
        let is_shared =
            |state_hash| self.reported_hashes.iter().any(|(_, it)| it.state_hash == state_hash);
        let mut drafts = self.returned().iter().rev().filter_map(|slot| slot.drafted.as_ref());
        drafts.find(|it| it.findings.state_hash.is_none_or(is_shared)).map_or(0, |it| it.index)
    }

    /// The worst of those that no match has overruled.
    pub(crate) fn contradiction(&self) -> Option<Contradiction> {
        let matched = self.matched();
        let others =
            || self.reported_hashes.iter().filter(|(source, _)| *source != Source::EarlierDraft);
        let contradictions =
            others().filter_map(|&(source, ReportedHash { state_hash, is_agreed })| {
                let Position { index, .. } = state_hash.position;
                let slot = self.slot(index).filter(|it| it.position == state_hash.position)?;
                let is_seconded =
                    || others().any(|(by, it)| *by != source && it.state_hash == state_hash);
                let is_outvoted = slot.is_careful && (is_agreed || is_seconded());
                (index > matched && slot.state_hash()? != state_hash)
                    .then_some(Contradiction { index, is_outvoted })
            });
        contradictions.max_by_key(|it| (it.is_outvoted, it.index))
    }

    /// Forgets what only the drafts up to `index` needed, since they are to be stored.
    #[inline]
    pub(crate) fn settle_through(&mut self, index: u64) {
        self.reported_hashes.retain(|(_, it)| it.state_hash.position.index > index);
        self.ask = None;
        self.superseded.take_if(|it| it.position.index <= index);
        self.redraft.take_if(|_| index >= self.careful_through);
    }

    /// Takes out the first draft, unless it is after `index`.
    #[inline]
    pub(crate) fn take_first(&mut self, index: u64) -> Option<Slot> {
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
