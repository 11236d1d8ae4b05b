//! A log batch, which is what one sync writes: a header, some [records], and zeros to the end of a
//! page.

use super::{
    Write,
    block::{Block, PAGE_BYTES},
    records,
};
use crate::{OpenError, ownership::StoreId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::{FromBytes, IntoBytes, little_endian::U64};

/// The layout of a batch's records.
const VERSION: u8 = 2;
/// The version, the fields of [`BatchHeader`] and a checksum, each in eight bytes.
pub(super) const HEADER_BYTES: usize = size_of::<[U64; 9]>();
/// A batch can grow to this without allocating.
pub(super) const USUAL_BYTES: usize = 128 << 10;
/// One that has outgrown this gives its memory back.
const MAX_KEPT_BYTES: usize = 2 << 20;

/// Heads a batch, so that it can be found even among wreckage. Its checksum is seeded with the
/// store's id. Clients never learn that, so their data cannot pass for a header.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct BatchHeader {
    pub(super) info: BatchInfo,
    pub(super) link: Link,
    pub(super) records_bytes: u64,
    records_checksum: u64,
}

/// What a batch says of the store.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct BatchInfo {
    /// Higher than that of any batch before it.
    pub(crate) index: u64,
    /// The last batch that was known to be synced when this one began.
    pub(crate) synced: u64,
    /// How far the state store's history was known to be durable.
    pub(crate) flushed: u64,
}

/// Ties a batch to the one before it. An index is used again if a crash loses its batch, but a tag
/// never is.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct Link {
    pub(super) tag: u64,
    pub(super) previous: u64,
}

impl BatchHeader {
    /// The header at the start of `page`, if there is one. Another version is no damage, so that it
    /// stops the node instead of being set aside.
    pub(super) fn decode(page: &[u8], store: StoreId) -> Result<Option<BatchHeader>, OpenError> {
        let Ok((words, _)) = <[U64; 9]>::read_from_prefix(page) else { return Ok(None) };
        let [fields @ .., checksum] = words;
        if checksum != xxh3_64_with_seed(fields.as_bytes(), store) {
            return Ok(None);
        }
        let [version, index, synced, flushed, tag, previous, records_bytes, records_checksum] =
            fields.map(U64::get);
        if version != u64::from(VERSION) {
            return Err(OpenError::UnknownFormat { found: version as u32 });
        }
        let (info, link) = (BatchInfo { index, synced, flushed }, Link { tag, previous });
        Ok(Some(BatchHeader { info, link, records_bytes, records_checksum }))
    }

    fn encode(self, version: u8, store: StoreId) -> [U64; 9] {
        let (BatchInfo { index, synced, flushed }, Link { tag, previous }) = (self.info, self.link);
        let (bytes, checksum) = (self.records_bytes, self.records_checksum);
        let mut words = [version.into(), index, synced, flushed, tag, previous, bytes, checksum, 0]
            .map(U64::new);
        words[8] = xxh3_64_with_seed(words[..8].as_bytes(), store).into();
        words
    }

    /// What the whole batch takes of a file.
    pub(super) fn batch_bytes(&self) -> usize {
        (HEADER_BYTES + self.records_bytes as usize).next_multiple_of(PAGE_BYTES)
    }

    /// The records of the batch at the start of `pages`, if they are whole.
    pub(super) fn records<'a>(&self, pages: &'a [u8]) -> Option<&'a [u8]> {
        let records = pages.get(HEADER_BYTES..HEADER_BYTES + self.records_bytes as usize)?;
        (xxh3_64(records) == self.records_checksum).then_some(records)
    }
}

/// A batch that is being put together, in the memory that it will be written from.
pub(super) struct LogBatch(Block);

impl Default for LogBatch {
    fn default() -> LogBatch {
        let mut block = Block::zeros(USUAL_BYTES);
        block.set_length(HEADER_BYTES);
        LogBatch(block)
    }
}

impl LogBatch {
    pub(super) fn push(&mut self, write: &Write) {
        records::encode(write, &mut self.0);
    }

    pub(super) fn records(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }

    /// What it will take of a file.
    pub(super) fn bytes(&self) -> u64 {
        self.0.len().next_multiple_of(PAGE_BYTES) as u64
    }

    /// Writes its header, and shows `write` its pages.
    pub(super) fn seal<T>(
        &mut self,
        store: StoreId,
        (info, link): (BatchInfo, Link),
        write: impl FnOnce(&[u8]) -> T,
    ) -> T {
        let (records, length) = (self.records(), self.0.len());
        let (records_bytes, records_checksum) = (records.len() as u64, xxh3_64(records));
        let header = BatchHeader { info, link, records_bytes, records_checksum };
        self.0[..HEADER_BYTES].copy_from_slice(header.encode(VERSION, store).as_bytes());
        self.0.fill_last_page();
        let outcome = write(&self.0);
        self.0.set_length(length);
        outcome
    }

    pub(super) fn clear(&mut self) {
        if self.0.capacity() > MAX_KEPT_BYTES {
            *self = LogBatch::default();
        }
        self.0.set_length(HEADER_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Record;
    use quillmark_model::{Entry, EntryKind, HardState, LogRecord, ReplicaId, Tail};

    const SAMPLE: &[u8] = include_bytes!("../../tests/samples/commit-2");

    #[test]
    fn the_sample_of_a_commit_is_still_read_and_written() {
        let replica = ReplicaId(1 << 20 | 1);
        let tail = Tail {
            replica,
            hard_state: HardState { term: 3, vote: Some(replica), commit: 299 },
            restore: None,
            first_index: 300,
            entries: vec![Entry { term: 3, kind: EntryKind::Requests, data: "data".into() }].into(),
        };
        let writes = [
            Write::Record(7, LogRecord::Tail(tail)),
            Write::Record(8, LogRecord::Tombstone(replica)),
            Write::Values(vec![("set".into(), Some("value".into())), ("gone".into(), None)]),
        ];
        let mut batch = LogBatch::default();
        writes.iter().for_each(|write| batch.push(write));
        let head = (BatchInfo { index: 9, synced: 6, flushed: 4 }, Link { tag: 21, previous: 20 });
        let pages = batch.seal(1, head, <[u8]>::to_vec);
        assert_eq!(pages, [SAMPLE, &[0; PAGE_BYTES][SAMPLE.len()..]].concat());

        let header = BatchHeader::decode(SAMPLE, 1).unwrap().unwrap();
        assert_eq!((header.info, header.link), head);
        let records = Record::all_in(header.records(SAMPLE).unwrap());
        assert!(records.map(|record| record.unwrap().decode().unwrap()).eq(writes));
    }

    #[test]
    fn a_commit_counts_only_whole_and_in_its_own_store() {
        assert_eq!(BatchHeader::decode(SAMPLE, 2).unwrap(), None);
        let is_whole = |pages: &[u8]| {
            BatchHeader::decode(pages, 1)
                .unwrap()
                .is_some_and(|header| header.records(pages).is_some())
        };
        for bit in 0..SAMPLE.len() * 8 {
            let mut damaged = SAMPLE.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_whole(&damaged) && !is_whole(&SAMPLE[..bit / 8]));
        }
    }

    #[test]
    fn a_commit_of_another_version_is_refused_and_not_taken_for_damage() {
        let header = BatchHeader::default().encode(VERSION + 1, 1);
        assert!(matches!(
            BatchHeader::decode(header.as_bytes(), 1),
            Err(OpenError::UnknownFormat { .. })
        ));
    }
}
