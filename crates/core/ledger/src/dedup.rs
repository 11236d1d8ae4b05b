//! Deduplication, which makes a resent write run at most once.
//!
//! As with the client sessions of Raft, each write with an id leaves a record of its reply, called
//! its *outcome*. Ours are bounded by deadlines. An outcome is kept at least until an entry's
//! timestamp passes its deadline. Once it is pruned, every request with that deadline is refused,
//! so a wrong clock can cost a refusal but never a second run. The refusal offers a fresh id, under
//! which a write that is new can run all the same.
//!
//! A quiet group's few outcomes ride in its summary. A busy group spills each entry's outcomes into
//! one record, and finds them again through an index in memory.

mod directory;
mod epoch;
mod far_future;
mod index;
mod list;
mod pruned_deadlines;
mod restored;

pub(crate) use index::Index;
pub(crate) use list::Identity;
pub use restored::refuse_if_restored;

use crate::{
    content_checksum::weight,
    encoding::{Reader, Writer},
    format::{self, Style},
    keys::{self, Record},
    overlay::{Overlay, Span},
    pool::{FreeList, Pooled, Reusable},
};
use index::Contents;
use list::{List, is_reply};
use pruned_deadlines::PrunedDeadlines;
use quillmark_proto::limits::DEADLINE_AHEAD_MICROS;
use std::thread::LocalKey;

const INLINE_OUTCOMES: usize = 4;
const INLINE_REPLY_BYTES: usize = 64;
/// A record ends once its replies pass this, so that recalling one outcome stays cheap.
const RECORD_BYTES: usize = 16 << 10;
/// More outcomes than an entry can add, so that forgetting keeps up.
const FORGOTTEN_PER_ENTRY: usize = 1024;
/// No valid deadline is further off, though two leaders' clocks may differ a little.
pub const NEAR_MICROS: u64 = DEADLINE_AHEAD_MICROS + 5_000_000;

/// What may be found malformed or missing.
const RECORD: &str = "a record of outcomes";
const COUNT: &str = "its count of records of outcomes";

/// The index of a group's records. It is `None` if there are none, or if it has not been read.
pub(crate) type CachedIndex = Option<Box<Index>>;

#[derive(Default)]
pub(crate) struct DedupTable {
    lists: Pooled<Lists>,
    records: u64,
    next_serial: u32,
}

#[derive(Default)]
struct Lists {
    forgotten: PrunedDeadlines,
    inline: List,
    /// The record being filled by the present entry, and the size of its replies.
    spilling: List,
    reply_bytes: usize,
    /// The last record that this entry has made, if any.
    record: Vec<u8>,
    /// What it has taken from the index.
    removed: Vec<(Record, Contents)>,
}

pub(crate) enum Recall {
    New,
    /// With its encoded reply.
    Seen(Vec<u8>),
    /// Its id belongs to a different write.
    Reused,
    /// It may have run already, and there is no telling.
    Forgotten,
}

impl DedupTable {
    /// Fills in a new one.
    #[inline]
    pub(crate) fn decode(&mut self, from: &mut Reader<'_>, style: Style) -> Option<()> {
        self.lists.forgotten.decode(from, style)?;
        self.lists.inline.decode(from)?;
        self.records = from.varint().filter(|&it| it < format::LARGEST_COUNT)?;
        self.next_serial = from.varint32()?;
        Some(())
    }

    #[inline]
    pub(crate) fn encode(&self, out: &mut Vec<u8>, style: Style) {
        self.lists.forgotten.encode(out, style);
        self.lists.inline.encode(out);
        out.varint(self.records);
        out.varint(self.next_serial.into());
    }

    #[inline]
    pub(crate) fn has_records(&self) -> bool {
        self.records > 0
    }

    pub(crate) fn time_that_makes_room(&self) -> Option<u64> {
        self.lists.forgotten.time_that_makes_room()
    }

    pub(crate) fn note_time(&mut self, unix_micros: u64) {
        self.lists.forgotten.note_time(unix_micros);
    }

    /// Reads the records, for an entry with this time. Unless it `needs_all`, those are only the ones
    /// that it forgets, and the next.
    pub(crate) fn index(
        &self,
        unix_micros: u64,
        needs_all: bool,
        overlay: &Overlay<'_>,
    ) -> CachedIndex {
        let mut index: Box<Index> = self.has_records().then(Box::default)?;
        let first = keys::outcomes((0, 0));
        overlay.scan(Span::ascending(&first, keys::OUTCOMES_END), &mut |key, value| {
            let Some((record, outcomes)) = overlay.demand(RECORD, decode(key, value)) else {
                return false;
            };
            let count = index.outcomes.len();
            index.add(record, &outcomes, weight(key, value));
            if needs_all {
                index.pack_distant(unix_micros);
            }
            needs_all || record.0 < unix_micros && count < FORGOTTEN_PER_ENTRY
        });
        Some(index)
    }

    /// Must come before each entry.
    #[inline]
    pub(crate) fn forget_before(
        &mut self,
        unix_micros: u64,
        index: &mut CachedIndex,
        overlay: &mut Overlay<'_>,
    ) {
        self.lists.forgotten.note_time(unix_micros);
        while let Some(deadline) = self.lists.inline.pop_before(unix_micros) {
            self.lists.forgotten.insert(deadline..=deadline, unix_micros);
        }
        if let Some(index) = index.as_mut().filter(|it| it.is_light() || overlay.may_wait()) {
            self.forget_records(unix_micros, index, overlay);
        }
    }

    #[inline(never)]
    fn forget_records(&mut self, unix_micros: u64, index: &mut Index, overlay: &mut Overlay<'_>) {
        let mut count = 0;
        while count < FORGOTTEN_PER_ENTRY
            && let Some(outline) = index.pop_before(unix_micros, &mut self.lists.removed)
        {
            overlay.overwrite(&keys::outcomes(outline.record()), outline.weight, None);
            self.lists.forgotten.insert(outline.deadlines(), unix_micros);
            self.records = overlay.demand(COUNT, self.records.checked_sub(1)).unwrap_or(0);
            count += outline.outcomes as usize;
        }
    }

    /// Leaves an index that was light as it was before the entry, or else drops it.
    pub(crate) fn undo(&mut self, index: &mut CachedIndex) {
        index.take_if(|_| !self.lists.record.is_empty());
        if let Some(index) = index {
            self.lists.removed.drain(..).for_each(|(record, it)| index.insert(record, it));
        }
    }

    #[inline]
    pub(crate) fn check(&self, index: &CachedIndex, overlay: &Overlay<'_>) {
        let count = index.as_ref().map_or(0, |it| it.records.len() + it.far_future.len());
        overlay.demand(COUNT, (count as u64 == self.records).then_some(()));
    }

    /// An upgrade may come between two copies of a write, so `other` gives its identity with the other kind of digest.
    #[inline]
    pub(crate) fn recall(
        &self,
        (write, other): (&Identity, &dyn Fn() -> Option<Identity>),
        index: &CachedIndex,
        overlay: &Overlay<'_>,
    ) -> Recall {
        let print = list::fingerprint(&write.id);
        let Lists { inline, spilling, forgotten, .. } = &*self.lists;
        let may_be_kept = index.is_some() || inline.may_hold(print) || spilling.may_hold(print);
        let kept = may_be_kept.then(|| self.find((write, print), other, index, overlay)).flatten();
        kept.unwrap_or_else(|| {
            if forgotten.may_include(write) { Recall::Forgotten } else { Recall::New }
        })
    }

    #[inline(never)]
    fn find(
        &self,
        (write, print): (&Identity, u32),
        other: &dyn Fn() -> Option<Identity>,
        index: &CachedIndex,
        overlay: &Overlay<'_>,
    ) -> Option<Recall> {
        let find = |among: &List| {
            let (kept, reply) = among.find(&write.id, print)?;
            if kept != *write && Some(kept) != other() {
                return Some(Recall::Reused);
            }
            let reply = overlay.demand("a stored reply", is_reply(reply).then(|| reply.to_vec()));
            Some(reply.map_or(Recall::Forgotten, Recall::Seen))
        };
        let find_spilled = |record| {
            let key = keys::outcomes(record);
            let stored = overlay.get(&key).and_then(|value| decode(&key, &value));
            overlay.demand(RECORD, stored).map_or(Some(Recall::Forgotten), |it| find(&it.1))
        };
        find(&self.lists.inline)
            .or_else(|| find(&self.lists.spilling))
            .or_else(|| index.as_ref()?.candidates(print).find_map(find_spilled))
    }

    /// An id under which a write that is [`Recall::Forgotten`] would be new.
    pub(crate) fn issue_id(&mut self, write: &Identity) -> epoch::Id {
        self.lists.forgotten.issue_id(write)
    }

    #[inline]
    pub(crate) fn remember(
        &mut self,
        write: &Identity,
        reply: &[u8],
        index: &mut CachedIndex,
        overlay: &mut Overlay<'_>,
    ) {
        let is_small = reply.len() <= INLINE_REPLY_BYTES;
        if is_small && self.lists.inline.len() < INLINE_OUTCOMES {
            return self.lists.inline.push(write, reply);
        }
        // A record is forgotten as one range of deadlines, which must not span a jump of the clock.
        let first = self.lists.spilling.deadlines().next();
        if first.is_some_and(|first| first.abs_diff(write.deadline) > DEADLINE_AHEAD_MICROS) {
            self.spill(index, overlay);
        }
        self.lists.spilling.push(write, reply);
        self.lists.reply_bytes += reply.len();
        if !is_small && self.lists.reply_bytes > RECORD_BYTES {
            self.spill(index, overlay);
        }
    }

    #[inline]
    pub(crate) fn is_spilling(&self) -> bool {
        self.lists.spilling.len() > 0
    }

    /// Must come after each entry, so that records do not depend on how entries share turns.
    pub(crate) fn spill(&mut self, index: &mut CachedIndex, overlay: &mut Overlay<'_>) {
        let Lists { spilling, reply_bytes, record: value, .. } = &mut *self.lists;
        let Some(latest) = spilling.deadlines().max() else { return };
        let record = (latest, self.next_serial);
        (self.records, self.next_serial) = (self.records + 1, self.next_serial.wrapping_add(1));
        let key = keys::outcomes(record);
        value.clear();
        value.push(format::FIRST_VERSION);
        spilling.encode(value);
        index.get_or_insert_default().add(record, spilling, weight(&key, value));
        overlay.overwrite(&key, 0, Some(value));
        spilling.clear();
        *reply_bytes = 0;
    }
}

impl Reusable for Lists {
    fn free_list() -> &'static LocalKey<FreeList<Self>> {
        thread_local!(static FREE_LIST: FreeList<Lists> = const { FreeList::empty() });
        &FREE_LIST
    }

    fn clear(&mut self) -> usize {
        self.forgotten.clear();
        self.reply_bytes = 0;
        self.record.clear();
        self.removed.clear();
        self.inline.clear() + self.spilling.clear() + self.record.capacity()
    }
}

/// `None` if it is malformed. One under another deadline than its own would be forgotten too soon.
fn decode(key: &[u8], value: &[u8]) -> Option<(Record, List)> {
    let (record, mut outcomes) = (keys::record_of(key)?, List::default());
    let mut rest = Reader(value.get(1..).filter(|_| format::is_unsigned(value))?);
    outcomes.decode(&mut rest)?;
    let has_replies = outcomes.iter().all(|(_, reply)| is_reply(reply));
    (has_replies && rest.0.is_empty() && outcomes.deadlines().max() == Some(record.0))
        .then_some((record, outcomes))
}

/// Whether a stored record is well formed.
pub(crate) fn is_record(key: &[u8], value: &[u8]) -> bool {
    decode(key, value).is_some()
}
