//! What makes a resent write run at most once.
//!
//! An outcome is kept at least until an entry's timestamp passes its deadline. Once it is forgotten,
//! every request with that deadline or an earlier one is refused, so a wrong clock can cost a refusal
//! but never a second run.
//!
//! A quiet group's few outcomes ride in its summary. A busy group spills each entry's outcomes into
//! one record, and finds them again through an index in memory.

use crate::{keys, overlay::Overlay};
use prost::Message;
use quillmark_proto::{Reply, limits::ID_BYTES};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::{collections::BTreeSet, mem};

type RequestId = [u8; ID_BYTES];

const INLINE_OUTCOMES: usize = 4;
const INLINE_REPLY_BYTES: usize = 64;
/// A record ends once its replies pass this, so that recalling one outcome stays cheap.
const RECORD_BYTES: usize = 16 << 10;
/// More than an entry can add, so that forgetting keeps up.
const FORGOTTEN_PER_ENTRY: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    latest_forgotten: u64,
    inline: SmallVec<[Kept; INLINE_OUTCOMES]>,
    records: u64,
    next_serial: u32,
    /// The record being filled by the present entry.
    #[serde(skip)]
    spilling: Vec<Kept>,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    deadline: u64,
    id: RequestId,
    reply: Vec<u8>,
}

/// Follows from the stored records, and is rebuilt from them when first needed.
#[derive(Default)]
pub(crate) struct Index {
    records: BTreeSet<Record>,
    /// A deadline, the fingerprint of an id, and the serial and deadline of the record to look in.
    outcomes: BTreeSet<(u64, u32, u32, u64)>,
}

/// The latest deadline in a record, and a number that tells it from others with that deadline.
pub(crate) type Record = (u64, u32);

pub(crate) enum Recall {
    New,
    Seen(Reply),
    /// It may have run already, and there is no telling.
    Forgotten,
}

impl Outcomes {
    /// Must come before each entry.
    pub(crate) fn forget_before(
        &mut self,
        unix_micros: u64,
        index: &mut Index,
        overlay: &mut Overlay<'_>,
    ) {
        if self.records > 0 && index.records.is_empty() {
            overlay.scan(&keys::outcomes((0, 0)), keys::OUTCOMES_END, &mut |key, value| {
                index.add(keys::record_of(key), &decode(value));
                true
            });
        }
        for forgotten in self.inline.iter().filter(|kept| kept.deadline < unix_micros) {
            self.latest_forgotten = self.latest_forgotten.max(forgotten.deadline);
        }
        self.inline.retain(|kept| kept.deadline >= unix_micros);
        for _ in 0..FORGOTTEN_PER_ENTRY {
            let Some(&record) = index.records.first().filter(|(latest, _)| *latest < unix_micros)
            else {
                break;
            };
            index.records.pop_first();
            overlay.set(keys::outcomes(record), None);
            (self.records, self.latest_forgotten) =
                (self.records - 1, self.latest_forgotten.max(record.0));
        }
        assert_eq!(index.records.len() as u64, self.records, "the index of outcomes is stale");
        while index
            .outcomes
            .first()
            .is_some_and(|&(deadline, ..)| deadline <= self.latest_forgotten)
        {
            index.outcomes.pop_first();
        }
    }

    pub(crate) fn recall(
        &self,
        deadline: u64,
        id: &RequestId,
        index: &Index,
        overlay: &Overlay<'_>,
    ) -> Recall {
        if deadline <= self.latest_forgotten {
            return Recall::Forgotten;
        }
        let find = |among: &[Kept]| {
            let kept = among.iter().find(|kept| kept.deadline == deadline && kept.id == *id)?;
            Some(Reply::decode(&kept.reply[..]).expect("a stored reply decodes"))
        };
        let find_spilled = || {
            let print = fingerprint(id);
            let mut alike = index
                .outcomes
                .range((deadline, print, 0, 0)..=(deadline, print, u32::MAX, u64::MAX));
            alike.find_map(|&(_, _, serial, latest)| {
                find(&decode(
                    &overlay
                        .get(&keys::outcomes((latest, serial)))
                        .expect("an indexed record exists"),
                ))
            })
        };
        find(&self.inline)
            .or_else(|| find(&self.spilling))
            .or_else(find_spilled)
            .map_or(Recall::New, Recall::Seen)
    }

    pub(crate) fn remember(
        &mut self,
        deadline: u64,
        id: RequestId,
        reply: &Reply,
        index: &mut Index,
        overlay: &mut Overlay<'_>,
    ) {
        let kept = Kept { deadline, id, reply: reply.encode_to_vec() };
        let is_small = kept.reply.len() <= INLINE_REPLY_BYTES;
        if is_small && self.inline.len() < INLINE_OUTCOMES {
            return self.inline.push(kept);
        }
        self.spilling.push(kept);
        if !is_small
            && self.spilling.iter().map(|kept| kept.reply.len()).sum::<usize>() > RECORD_BYTES
        {
            self.spill(index, overlay);
        }
    }

    /// Must come after each entry, so that records do not depend on how entries share turns.
    pub(crate) fn spill(&mut self, index: &mut Index, overlay: &mut Overlay<'_>) {
        let outcomes = mem::take(&mut self.spilling);
        let Some(latest) = outcomes.iter().map(|kept| kept.deadline).max() else { return };
        let record = (latest, self.next_serial);
        (self.records, self.next_serial) = (self.records + 1, self.next_serial.wrapping_add(1));
        index.add(record, &outcomes);
        overlay.set(
            keys::outcomes(record),
            Some(postcard::to_stdvec(&outcomes).expect("outcomes encode").into()),
        );
    }
}

impl Index {
    fn add(&mut self, record @ (latest, serial): Record, outcomes: &[Kept]) {
        self.records.insert(record);
        self.outcomes.extend(
            outcomes.iter().map(|kept| (kept.deadline, fingerprint(&kept.id), serial, latest)),
        );
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty()
    }
}

fn fingerprint(id: &RequestId) -> u32 {
    xxhash_rust::xxh3::xxh3_64(id) as u32
}

fn decode(record: &[u8]) -> Vec<Kept> {
    postcard::from_bytes(record).expect("a checksummed record decodes")
}
