//! One group's excerpt in a segment: a header that points to the group's record before it, and then
//! the excerpt. Each has a checksum, so that a chain can be followed without reading its entries.

use quillmark_model::Excerpt;
use serde::{Serialize, de::DeserializeOwned};

/// Room for the longest encoding of a [`Link`], and a checksum.
pub(super) const HEADER_BYTES: usize = 30;
const CHECKSUM_BYTES: usize = 4;

/// Segments are numbered in the order they are written.
pub(crate) type SegmentId = u32;

/// Where a record is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, serde::Deserialize)]
pub(crate) struct Place {
    pub(super) segment: SegmentId,
    pub(super) offset: u32,
    pub(super) length: u32,
}

/// The index of the entry before a record's first, and the record that ends with that entry.
pub(super) type Link = (u64, Option<Place>);

/// Appends a record to `buffer`.
pub(super) fn encode(excerpt: &Excerpt, earlier: Option<Place>, buffer: &mut Vec<u8>) {
    let link: Link = (excerpt.previous.index, earlier);
    push_checked(&link, HEADER_BYTES - CHECKSUM_BYTES, buffer);
    push_checked(excerpt, 0, buffer);
}

pub(super) fn decode_link(header: &[u8]) -> Option<Link> {
    decode_checked(header)
}

pub(super) fn decode_excerpt(record: &[u8]) -> Option<Excerpt> {
    decode_checked(record.get(HEADER_BYTES..)?)
}

fn push_checked(value: &impl Serialize, min_bytes: usize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    postcard::to_io(value, &mut *buffer).expect("a vector takes any record");
    buffer.resize(buffer.len().max(start + min_bytes), 0);
    buffer.extend(crc32fast::hash(&buffer[start..]).to_le_bytes());
}

fn decode_checked<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (crc32fast::hash(content).to_le_bytes() == *checksum).then_some(())?;
    postcard::from_bytes(content).ok()
}
