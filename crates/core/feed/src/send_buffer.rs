//! The changes that wait for a stream's consumer.

use bytes::Bytes;
use prost::Message;
use quillmark_model::Moment;
use quillmark_proto::{Change, ChangeBatch, account_hash};
use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

/// A batch takes no further change once it has this much, so that a slow link soon shows progress.
/// No change has over 300 KiB.
const BATCH_BYTES: usize = 32 << 10;
/// What those that wait may take.
pub(crate) const BUFFER_BYTES: usize = 2 << 20;
/// One that is not full leaves no sooner after the last. Each may cost its consumer a commit.
const PAUSE: Duration = Duration::from_millis(100);

/// A `ChangeBatch`, but for its cursor.
#[derive(Debug, Default)]
#[allow(missing_docs)]
pub struct Batch {
    pub changes: Vec<Change>,
    pub watermark: u64,
    bytes: usize,
}

pub(crate) struct SendBuffer {
    pub(crate) hashes: RangeInclusive<u64>,
    batches: VecDeque<Batch>,
    /// That of the last batch.
    watermark: u64,
    /// When the last may leave.
    due: Moment,
}

impl SendBuffer {
    pub(crate) fn new(hashes: RangeInclusive<u64>, watermark: u64) -> SendBuffer {
        SendBuffer { hashes, batches: VecDeque::new(), watermark, due: Moment(0) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.batches.iter().map(|it| it.bytes).sum::<usize>() >= BUFFER_BYTES
    }

    /// Those of some encoded changes that are its consumer's and in `(after, through]`, or `None` if they are malformed.
    pub(crate) fn select(
        &self,
        encoded: Bytes,
        (after, through): (u64, u64),
    ) -> Option<Vec<Change>> {
        let mut changes = ChangeBatch::decode(encoded).ok()?.changes;
        changes.retain(|it| {
            after < it.time
                && it.time <= through
                && self.hashes.contains(&account_hash(&it.account))
        });
        Some(changes)
    }

    pub(crate) fn add(&mut self, changes: Vec<Change>) {
        for change in changes {
            let batch = self.last_with_room();
            batch.bytes += change.encoded_len();
            batch.changes.push(change);
        }
    }

    pub(crate) fn raise(&mut self, watermark: u64) {
        self.last_with_room().watermark = watermark;
        self.watermark = watermark;
    }

    pub(crate) fn take(&mut self, now: Moment) -> Option<Batch> {
        let is_due = self.batches.len() > 1 || self.due <= now;
        self.batches.pop_front_if(|_| is_due).inspect(|_| self.due = now + PAUSE)
    }

    /// When a batch may leave that may not yet.
    pub(crate) fn next_due(&self, now: Moment) -> Option<Moment> {
        Some(self.due).filter(|&at| at > now && !self.batches.is_empty())
    }

    fn last_with_room(&mut self) -> &mut Batch {
        if self.batches.back().is_none_or(|last| last.bytes >= BATCH_BYTES) {
            self.batches.push_back(Batch { watermark: self.watermark, ..Batch::default() });
        }
        self.batches.back_mut().expect("there is one now")
    }
}
