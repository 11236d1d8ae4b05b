//! What makes a resent write run at most once.
//!
//! An outcome is kept at least until an entry's timestamp passes its deadline. Once it is forgotten,
//! every request with that deadline is refused, so a wrong clock can cost a refusal but never a
//! second run.
//!
//! A quiet group's few outcomes ride in its summary. A busy group spills each entry's outcomes into
//! one record, and finds them again through an index in memory.

mod index;

pub(crate) use index::Index;

use crate::{
    forgotten::Forgotten,
    format,
    keys::{self, Record},
    overlay::{Overlay, Span},
    packed::Packed,
    sums::weight,
};
use prost::Message;
use quillmark_proto::{
    Reply, Request,
    limits::{DEADLINE_AHEAD_MICROS, ID_BYTES},
};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use std::mem;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

type RequestId = [u8; ID_BYTES];

/// A posting's operations take less. Measuring them first would cost as much as encoding them.
const USUAL_OPS_BYTES: usize = 1 << 10;
const INLINE_OUTCOMES: usize = 4;
const INLINE_REPLY_BYTES: usize = 64;
/// A record ends once its replies pass this, so that recalling one outcome stays cheap.
const RECORD_BYTES: usize = 16 << 10;
/// More outcomes than an entry can add, so that forgetting keeps up.
const FORGOTTEN_PER_ENTRY: usize = 1024;
/// No valid deadline is further off, though two leaders' clocks may differ a little.
pub(crate) const NEAR_MICROS: u64 = DEADLINE_AHEAD_MICROS + 5_000_000;

/// What may be found malformed or missing.
const RECORD: &str = "a record of outcomes";
const COUNT: &str = "its count of records of outcomes";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    forgotten: Forgotten,
    inline: SmallVec<[Kept; INLINE_OUTCOMES]>,
    records: u64,
    next_serial: u32,
    /// The record being filled by the present entry.
    #[serde(skip)]
    spilling: Vec<Kept>,
}

/// What all the copies of a write have in common.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    id: RequestId,
    deadline: u64,
    /// Of the account and the operations.
    digest: [u8; 8],
}

#[derive(Serialize, Deserialize)]
struct Kept {
    write: Identity,
    reply: Packed,
}

impl Kept {
    fn reply(&self) -> Option<Reply> {
        Reply::decode(&self.reply.0[..]).ok().filter(|it| it.outcome.is_some())
    }
}

pub(crate) enum Recall {
    New,
    Seen(Reply),
    /// Its id belongs to a different write.
    Reused,
    /// It may have run already, and there is no telling.
    Forgotten,
}

impl Identity {
    /// `None` for a write without an id.
    pub(crate) fn of(request: &Request) -> Option<Identity> {
        let id = request.request_id[..].try_into().ok()?;
        let mut ops = Vec::with_capacity(USUAL_OPS_BYTES);
        prost::encoding::message::encode_repeated(1, &request.ops, &mut ops);
        let digest = xxh3_64_with_seed(&ops, xxh3_64(&request.account)).to_le_bytes();
        Some(Identity { id, deadline: request.deadline_unix_micros, digest })
    }
}

impl Outcomes {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.records < format::LARGEST_COUNT && self.forgotten.is_well_formed()
    }

    pub(crate) fn has_records(&self) -> bool {
        self.records > 0
    }

    pub(crate) fn time_that_makes_room(&self) -> Option<u64> {
        self.forgotten.time_that_makes_room()
    }

    pub(crate) fn note_time(&mut self, unix_micros: u64) {
        self.forgotten.note_time(unix_micros);
    }

    /// Reads all the records, for an entry with this time.
    pub(crate) fn index(&self, unix_micros: u64, overlay: &Overlay<'_>) -> Index {
        self.index_while(overlay, |index, _, _| {
            index.pack_distant(unix_micros);
            true
        })
    }

    /// Reads only those that an entry with this time forgets, and the next.
    pub(crate) fn index_first(&self, unix_micros: u64, overlay: &Overlay<'_>) -> Index {
        self.index_while(overlay, |_, count, latest| {
            latest < unix_micros && count < FORGOTTEN_PER_ENTRY
        })
    }

    /// `goes_on` is given the index so far, the number of outcomes before a record, and its deadline.
    fn index_while(
        &self,
        overlay: &Overlay<'_>,
        goes_on: impl Fn(&mut Index, usize, u64) -> bool,
    ) -> Index {
        let mut index = Index::default();
        if self.has_records() {
            let first = keys::outcomes((0, 0));
            overlay.scan(Span::ascending(&first, keys::OUTCOMES_END), &mut |key, value| {
                let Some((record, outcomes)) = overlay.demand(RECORD, decode(key, value)) else {
                    return false;
                };
                let count = index.outcomes.len();
                index.add(record, &outcomes, weight(key, value));
                goes_on(&mut index, count, record.0)
            });
        }
        index
    }

    /// Must come before each entry.
    pub(crate) fn forget_before(
        &mut self,
        unix_micros: u64,
        index: &mut Index,
        overlay: &mut Overlay<'_>,
    ) {
        self.forgotten.note_time(unix_micros);
        self.inline.retain(|&mut Kept { write: Identity { deadline, .. }, .. }| {
            if deadline < unix_micros {
                self.forgotten.insert(deadline..=deadline, unix_micros);
            }
            deadline >= unix_micros
        });
        let mut count = 0;
        while count < FORGOTTEN_PER_ENTRY
            && let Some(outline) = index.pop_before(unix_micros)
        {
            overlay.set(keys::outcomes(outline.record()), None, outline.weight.wrapping_neg());
            self.forgotten.insert(outline.deadlines(), unix_micros);
            self.records = overlay.demand(COUNT, self.records.checked_sub(1)).unwrap_or(0);
            count += outline.outcomes as usize;
        }
    }

    pub(crate) fn check(&self, index: &Index, overlay: &Overlay<'_>) {
        let is_whole = (index.records.len() + index.distant.len()) as u64 == self.records;
        overlay.demand(COUNT, is_whole.then_some(()));
    }

    pub(crate) fn recall(&self, write: &Identity, index: &Index, overlay: &Overlay<'_>) -> Recall {
        let find = |among: &[Kept]| {
            let kept = among.iter().find(|kept| kept.write.id == write.id)?;
            Some(if kept.write == *write {
                overlay
                    .demand("a stored reply", kept.reply())
                    .map_or(Recall::Forgotten, Recall::Seen)
            } else {
                Recall::Reused
            })
        };
        let find_spilled = |record| {
            let key = keys::outcomes(record);
            let stored = overlay.get(&key).and_then(|value| decode(&key, &value));
            overlay.demand(RECORD, stored).map_or(Some(Recall::Forgotten), |it| find(&it.1))
        };
        let unseen = match self.forgotten.contains(write.deadline) {
            true => Recall::Forgotten,
            false => Recall::New,
        };
        find(&self.inline)
            .or_else(|| find(&self.spilling))
            .or_else(|| index.candidates(&write.id).find_map(find_spilled))
            .unwrap_or(unseen)
    }

    pub(crate) fn remember(
        &mut self,
        write: Identity,
        reply: &Reply,
        index: &mut Index,
        overlay: &mut Overlay<'_>,
    ) {
        let mut encoded = smallvec![0; reply.encoded_len()];
        reply.encode_raw(&mut &mut encoded[..]);
        let kept = Kept { write, reply: Packed(encoded) };
        let is_small = kept.reply.0.len() <= INLINE_REPLY_BYTES;
        if is_small && self.inline.len() < INLINE_OUTCOMES {
            return self.inline.push(kept);
        }
        // A record is forgotten as one range of deadlines, which must not span a jump of the clock.
        let first = deadlines(&self.spilling).next();
        if first.is_some_and(|first| first.abs_diff(kept.write.deadline) > DEADLINE_AHEAD_MICROS) {
            self.spill(index, overlay);
        }
        self.spilling.push(kept);
        if !is_small
            && self.spilling.iter().map(|kept| kept.reply.0.len()).sum::<usize>() > RECORD_BYTES
        {
            self.spill(index, overlay);
        }
    }

    /// Must come after each entry, so that records do not depend on how entries share turns.
    pub(crate) fn spill(&mut self, index: &mut Index, overlay: &mut Overlay<'_>) {
        let outcomes = mem::take(&mut self.spilling);
        let Some(latest) = deadlines(&outcomes).max() else { return };
        let record = (latest, self.next_serial);
        (self.records, self.next_serial) = (self.records + 1, self.next_serial.wrapping_add(1));
        let (key, value) =
            (keys::outcomes(record), format::encode(format::FIRST_VERSION, &outcomes));
        let weight = weight(&key, &value);
        index.add(record, &outcomes, weight);
        overlay.set(key, Some(value.into()), weight);
    }
}

fn deadlines(outcomes: &[Kept]) -> impl Iterator<Item = u64> {
    outcomes.iter().map(|kept| kept.write.deadline)
}

/// `None` if it is malformed. One under another deadline than its own would be forgotten too soon.
fn decode(key: &[u8], value: &[u8]) -> Option<(Record, Vec<Kept>)> {
    let (record, outcomes): (_, Vec<Kept>) = (keys::record_of(key)?, format::decode(value)?);
    let has_replies = outcomes.iter().all(|it| it.reply().is_some());
    (has_replies && format::is_unsigned(value) && deadlines(&outcomes).max() == Some(record.0))
        .then_some((record, outcomes))
}

/// Whether a stored record is well formed.
pub(crate) fn is_record(key: &[u8], value: &[u8]) -> bool {
    decode(key, value).is_some()
}
