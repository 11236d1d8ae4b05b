//! The changes that wait for a stream's consumer.

use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Change, ChangeBatch, account_hash};
use std::{collections::VecDeque, ops::RangeInclusive};

/// A batch takes no further change once it has this much. No change has over 300 KiB.
const BATCH_BYTES: usize = 256 << 10;
const MAX_BATCHES: usize = 8;

/// A `ChangeBatch`, but for its cursor.
#[derive(Debug, Default)]
#[allow(missing_docs)]
pub struct Batch {
    pub changes: Vec<Change>,
    pub watermark: u64,
    bytes: usize,
}

pub(crate) struct Outlet {
    hashes: RangeInclusive<u64>,
    batches: VecDeque<Batch>,
    /// That of the last batch.
    watermark: u64,
}

impl Outlet {
    pub(crate) fn new(hashes: RangeInclusive<u64>, watermark: u64) -> Outlet {
        Outlet { hashes, batches: VecDeque::new(), watermark }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.batches.len() >= MAX_BATCHES
    }

    /// Takes those of some encoded changes that are in `(after, through]`. Returns how many it was given,
    /// or `None` if they are malformed.
    pub(crate) fn add(&mut self, encoded: Bytes, (after, through): (u64, u64)) -> Option<u64> {
        let changes = ChangeBatch::decode(encoded).ok()?.changes;
        let count = changes.len() as u64;
        for change in changes.into_iter().filter(|it| after < it.time && it.time <= through) {
            if self.hashes.contains(&account_hash(&change.account)) {
                let batch = self.last_with_room();
                batch.bytes += change.encoded_len();
                batch.changes.push(change);
            }
        }
        Some(count)
    }

    pub(crate) fn raise(&mut self, watermark: u64) {
        self.last_with_room().watermark = watermark;
        self.watermark = watermark;
    }

    pub(crate) fn take(&mut self) -> Option<Batch> {
        self.batches.pop_front()
    }

    fn last_with_room(&mut self) -> &mut Batch {
        if self.batches.back().is_none_or(|last| last.bytes >= BATCH_BYTES) {
            self.batches.push_back(Batch { watermark: self.watermark, ..Batch::default() });
        }
        self.batches.back_mut().expect("there is one now")
    }
}
