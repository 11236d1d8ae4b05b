//! What one sync writes.

use super::Write;
use crate::directory::StoreId;
use bytes::Bytes;
use quillmark_model::Witness;
use serde::{Deserialize, Serialize};

/// One entry of the stream.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Commit {
    /// The count of syncs that held more than witnesses, this one included.
    pub(crate) syncs: u64,
    /// How far the state store was known to be flushed.
    pub(crate) flushed: u64,
    pub(crate) witnesses: Vec<Witness>,
    pub(crate) writes: Vec<Write>,
}

/// Heads an encoded commit, so that it can be found even among wreckage: the store, the commit's
/// index, and a checksum of both. Clients never learn the store's id, so their data cannot forge one.
type Label = [u8; LABEL_BYTES];
const LABEL_BYTES: usize = 20;

fn label(store: StoreId, index: u64) -> Label {
    let mut label = [0; LABEL_BYTES];
    label[..8].copy_from_slice(&store.to_le_bytes());
    label[8..16].copy_from_slice(&index.to_le_bytes());
    let checksum = crc32fast::hash(&label[..16]);
    label[16..].copy_from_slice(&checksum.to_le_bytes());
    label
}

impl Commit {
    pub(crate) fn encode(&self, store: StoreId, index: u64) -> Bytes {
        let size = self.writes.iter().map(Write::cost).sum::<usize>() + self.witnesses.len() * 40;
        let mut buffer = Vec::with_capacity(LABEL_BYTES + 24 + size);
        buffer.extend(label(store, index));
        postcard::to_io(self, buffer).expect("a vector takes any commit").into()
    }

    /// `None` unless `bytes` is the commit at `index` of `store`.
    pub(crate) fn decode(bytes: &[u8], store: StoreId, index: u64) -> Option<Commit> {
        postcard::from_bytes(bytes.strip_prefix(&label(store, index))?).ok()
    }

    /// The highest index of any commit of `store` that starts somewhere in `bytes`.
    pub(crate) fn highest_index_in(bytes: &[u8], store: StoreId) -> Option<u64> {
        let index_at = |start: usize| {
            let found = bytes[start..].first_chunk::<LABEL_BYTES>()?;
            let index = u64::from_le_bytes(*found[8..].first_chunk()?);
            (*found == label(store, index)).then_some(index)
        };
        memchr::memmem::find_iter(bytes, &store.to_le_bytes()).filter_map(index_at).max()
    }
}
