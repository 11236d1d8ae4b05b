//! The writes of a batch, laid out so that their entries can be passed over unread.
//!
//! A record is its length in four bytes, and then postcard's encoding of either an [`Outline`] and
//! its entries, or no outline and any other [`Write`].

use super::{Write, block::Block};
use postcard::{Error, Result, from_bytes, take_from_bytes};
use quillmark_model::{Entries, GroupId, HardState, LogRecord, ReplicaId, Tail};
use serde::{Deserialize, Serialize};
use std::{iter, mem};

const LENGTH_BYTES: usize = size_of::<u32>();

/// A [`Tail`] that has no snapshot, without its entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outline {
    pub(crate) group: GroupId,
    pub(crate) replica: ReplicaId,
    pub(crate) hard_state: HardState,
    pub(crate) first_index: u64,
    pub(crate) entry_count: u64,
}

/// One write, read as far as its outline.
pub(crate) struct Record<'a> {
    pub(crate) outline: Option<Outline>,
    rest: &'a [u8],
}

pub(super) fn encode(write: &Write, block: &mut Block) {
    if write.is_empty() {
        return;
    }
    block.grow(LENGTH_BYTES);
    let start = block.len();
    match *write {
        Write::Record(group, LogRecord::Tail(ref tail)) if tail.restore.is_none() => {
            let Tail { replica, hard_state, first_index, restore: _, ref entries } = *tail;
            let entry_count = entries.len() as u64;
            put(&Some(Outline { group, replica, hard_state, first_index, entry_count }), block);
            entries.iter().for_each(|entry| put(entry, block));
        }
        _ => put(&(None::<Outline>, write), block),
    }
    let length = u32::try_from(block.len() - start).expect("a write is smaller than 4 GiB");
    block[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
}

fn put(value: &impl Serialize, block: &mut Block) {
    postcard::to_io(value, block).expect("a block takes any value");
}

impl Record<'_> {
    /// It ends at the first error.
    pub(crate) fn all_in(mut records: &[u8]) -> impl Iterator<Item = Result<Record<'_>>> {
        iter::from_fn(move || {
            (!records.is_empty()).then(|| {
                let split =
                    mem::take(&mut records).split_first_chunk().and_then(|(length, rest)| {
                        rest.split_at_checked(u32::from_le_bytes(*length) as usize)
                    });
                let (record, others) = split.ok_or(Error::DeserializeUnexpectedEnd)?;
                let (outline, rest) = take_from_bytes(record)?;
                records = others;
                Ok(Record { outline, rest })
            })
        })
    }

    pub(crate) fn decode(self) -> Result<Write> {
        let Record { outline, mut rest } = self;
        let Some(Outline { group, replica, hard_state, first_index, entry_count }) = outline else {
            return from_bytes(rest);
        };
        let mut entries = Entries::with_capacity(rest.len().min(entry_count as usize));
        for _ in 0..entry_count {
            let entry;
            (entry, rest) = take_from_bytes(rest)?;
            entries.push(entry);
        }
        let tail = Tail { replica, hard_state, restore: None, first_index, entries };
        Ok(Write::Record(group, LogRecord::Tail(tail)))
    }

    /// `writes`, as a batch holds them.
    #[cfg(test)]
    pub(crate) fn encode_all(writes: &[Write]) -> Vec<u8> {
        let mut block = Block::default();
        writes.iter().for_each(|write| encode(write, &mut block));
        block.to_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    proptest! {
        // Small numbers are valid lengths and variants, so they take the decoder deepest.
        #[test]
        fn noise_causes_no_panic(noise in vec(prop_oneof![9 => 0..3u8, 1 => any::<u8>()], 0..200)) {
            let framed = [&(noise.len() as u32).to_le_bytes()[..], &noise, &noise].concat();
            Record::all_in(&framed).flatten().for_each(|record| _ = record.decode());
        }
    }
}
