//! Reads one lane of an earlier log: files of raft-engine 0.4, holding batches numbered from 1.
//!
//! ```text
//! file    a header, and then frames; what follows them is zeros, torn, or left from an earlier use
//! frame   its length << 8, and where its items begin, as big-endian u64s
//!         entries and their CRC-32, unless there are none
//!         items, and their CRC-32 XOR the file's number
//! entry   as protobuf, the index in field 3 and the batch in field 4
//! batch  a header, the layout's number, and postcard's encoding
//! header   the lane's id and the index, as little-endian u64s, and their CRC-32
//! ```
//!
//! The items only repeat where the entries are, and say which are no longer needed. The engine copied
//! some old entries into `.rewrite` files, and a later entry replaces one with the same index.

use super::{EarlierBatch, LAYOUT};
use crate::{
    OpenError,
    files::names,
    log::disk::DiskFile,
    ownership::{SYNCED_MARKER, is_log_file},
};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

const FILE_HEADER_BYTES: usize = 69;
const FRAME_HEADER_BYTES: usize = 16;
const HEADER_BYTES: usize = 20;
const INDEX_TAG: u8 = 3 << 3;
const BATCH_TAG: u8 = 4 << 3 | 2;

pub(super) struct Lane {
    id: u64,
    files: Vec<File>,
    /// Which of those each batch is in, and where.
    batches: BTreeMap<u64, (usize, Range<usize>)>,
}

impl Lane {
    /// A batch was written only once the one before it in its lane was synced. So the batch after
    /// the last readable one was merely torn, unless it has a last-synced marker or there is a
    /// trace of yet another.
    pub(super) fn open(path: &Path, id: u64) -> Result<Lane, OpenError> {
        let mut lane = Lane { id, files: Vec::new(), batches: BTreeMap::new() };
        let mut synced = match fs::read(path.join(SYNCED_MARKER)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            synced_marker => lane.highest_header(&synced_marker?),
        };
        let mut names = names(path)?;
        names.sort();
        for name in names.iter().filter(|name| is_log_file(name, "rewrite")) {
            lane.add_file(path, name)?;
        }
        let (mut has_ended, mut goes_on_after_end) = (false, false);
        for name in names.iter().filter(|name| is_log_file(name, "raftlog")) {
            let (contents, end) = lane.add_file(path, name)?;
            let unread = contents.get(end..).unwrap_or_default();
            synced = synced.max(lane.highest_header(unread).saturating_sub(1));
            goes_on_after_end |= has_ended && end > FILE_HEADER_BYTES;
            has_ended |= !unread.is_empty();
        }
        if goes_on_after_end || lane.last() < synced.max(1) {
            let path = path.display();
            return Err(OpenError::damaged(format_args!("synced entries of {path} are missing")));
        }
        Ok(lane)
    }

    pub(super) fn last(&self) -> u64 {
        self.batches.last_key_value().map_or(0, |(&index, _)| index)
    }

    pub(super) fn read(&self, index: u64) -> Result<EarlierBatch, OpenError> {
        let Some((file, range)) = self.batches.get(&index) else {
            return Err(OpenError::damaged("the log lacks entries that the state store needs"));
        };
        let mut bytes = vec![0; range.len()];
        self.files[*file].read_exact_at(&mut bytes, range.start as u64)?;
        match bytes.strip_prefix(&self.header(index)) {
            Some([LAYOUT, body @ ..]) => Ok(postcard::from_bytes(body)?),
            Some(&[found, ..]) => Err(OpenError::UnknownFormat { found: found.into() }),
            _ => Err(OpenError::damaged("the log comes from another disk")),
        }
    }

    /// Notes the batches in a file. Returns its contents, and where its frames end.
    fn add_file(&mut self, directory: &Path, name: &str) -> Result<(Vec<u8>, usize), OpenError> {
        let (mut file, mut contents) = (File::open(directory.join(name))?, Vec::new());
        file.sync_and_drop_cache()?;
        file.read_to_end(&mut contents)?;
        let number = name[..16].parse::<u64>().map_err(OpenError::damaged)?;
        let mut offset = FILE_HEADER_BYTES;
        while let Some((length, mut entries)) = frame_at(&contents, offset, number as u32) {
            let entries_end = offset + FRAME_HEADER_BYTES + entries.len();
            while !entries.is_empty() {
                // Postcard's integers and byte strings are protobuf's.
                let ((INDEX_TAG, index, BATCH_TAG, batch), rest) =
                    postcard::take_from_bytes::<(u8, u64, u8, &[u8])>(entries)?
                else {
                    return Err(OpenError::damaged(format_args!("{name} is another program's")));
                };
                let end = entries_end - rest.len();
                self.batches.insert(index, (self.files.len(), end - batch.len()..end));
                entries = rest;
            }
            offset += length;
        }
        self.files.push(file);
        Ok((contents, offset))
    }

    fn header(&self, index: u64) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&self.id.to_le_bytes());
        header[8..16].copy_from_slice(&index.to_le_bytes());
        let checksum = crc32fast::hash(&header[..16]);
        header[16..].copy_from_slice(&checksum.to_le_bytes());
        header
    }

    /// The highest index that has its header somewhere in `bytes`, or 0.
    fn highest_header(&self, bytes: &[u8]) -> u64 {
        let index_at = |start: usize| {
            let found = bytes[start..].first_chunk::<HEADER_BYTES>()?;
            let index = u64::from_le_bytes(*found[8..].first_chunk()?);
            (*found == self.header(index)).then_some(index)
        };
        let id = self.id.to_le_bytes();
        memchr::memmem::find_iter(bytes, &id).filter_map(index_at).max().unwrap_or(0)
    }
}

/// The length and the entries of the frame at `offset`, if it is whole and belongs to this file.
fn frame_at(contents: &[u8], offset: usize, file_number: u32) -> Option<(usize, &[u8])> {
    let frame = contents.get(offset..)?;
    let word = |at: usize| Some(u64::from_be_bytes(*frame.get(at..)?.first_chunk()?) as usize);
    let (length, items) = (word(0)? >> 8, word(8)?);
    checked(frame.get(items..length)?, file_number)?;
    let entries = frame.get(FRAME_HEADER_BYTES..items)?;
    Some((length, if entries.is_empty() { entries } else { checked(entries, 0)? }))
}

fn checked(bytes: &[u8], signature: u32) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body) ^ signature == u32::from_le_bytes(*checksum)).then_some(body)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Write;
    use bytes::Bytes;
    use proptest::prelude::*;

    fn empty(id: u64) -> Lane {
        Lane { id, files: Vec::new(), batches: BTreeMap::new() }
    }

    /// What lane `id` makes of `bytes`, if it finds them under `index`.
    fn decode(bytes: &[u8], id: u64, index: u64) -> Option<(u64, Vec<Write>)> {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(bytes, 0).unwrap();
        let lane = Lane { id, files: vec![file], batches: [(index, (0, 0..bytes.len()))].into() };
        lane.read(index).ok().map(|batch| (batch.synced, batch.writes))
    }

    proptest! {
        #[test]
        fn a_commit_decodes_only_in_its_own_place(
            lane: u64,
            index: u64,
            name: String,
            value: Option<Vec<u8>>,
        ) {
            let writes = vec![Write::Values(vec![(name, value.map(Bytes::from))])];
            let header = empty(lane).header(index).to_vec();
            let encoded = postcard::to_extend(&(LAYOUT, index, 0_u64, &writes), header).unwrap();
            prop_assert_eq!(decode(&encoded, lane, index), Some((index, writes)));
            prop_assert_eq!(decode(&encoded, lane ^ 1, index), None);
            prop_assert_eq!(decode(&encoded, lane, index ^ 1), None);
            prop_assert_eq!(decode(&encoded[..encoded.len() - 1], lane, index), None);
        }

        #[test]
        fn a_commit_is_found_among_wreckage(lane: u64, index: u64, before: Vec<u8>, after: Vec<u8>) {
            let lane = empty(lane);
            prop_assert_eq!(lane.highest_header(&before), 0);
            let wreckage = [&before[..], &lane.header(index), &after].concat();
            prop_assert_eq!(lane.highest_header(&wreckage), index);
        }
    }
}
