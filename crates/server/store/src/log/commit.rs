//! What one sync writes.

use super::Write;
use crate::OpenError;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The layout of a commit, which follows its label.
const VERSION: u8 = 1;

/// Drawn at random, with the store's id.
pub(super) type LaneId = u64;

/// One entry of the stream.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Commit {
    /// The last commit that was known to be synced when this one was written.
    pub(crate) synced: u64,
    /// How far the state store's history was known to be durable.
    pub(crate) flushed: u64,
    pub(crate) writes: Vec<Write>,
}

/// Heads an encoded commit, so that it can be found even among wreckage: the lane, the commit's
/// index in it, and a checksum of both. Clients never learn the lane's id, so their data cannot forge one.
pub(super) type Label = [u8; LABEL_BYTES];
const LABEL_BYTES: usize = 20;

pub(super) fn label(lane: LaneId, index: u64) -> Label {
    let mut label = [0; LABEL_BYTES];
    label[..8].copy_from_slice(&lane.to_le_bytes());
    label[8..16].copy_from_slice(&index.to_le_bytes());
    let checksum = crc32fast::hash(&label[..16]);
    label[16..].copy_from_slice(&checksum.to_le_bytes());
    label
}

impl Commit {
    pub(crate) fn encode(&self, lane: LaneId, index: u64) -> Bytes {
        let size = self.writes.iter().map(Write::cost).sum::<usize>();
        let mut buffer = Vec::with_capacity(LABEL_BYTES + 24 + size);
        buffer.extend(label(lane, index));
        buffer.push(VERSION);
        postcard::to_io(self, buffer).expect("a vector takes any commit").into()
    }

    /// Fails unless `bytes` is the commit at `index` of `lane`. Another version is no damage, so that
    /// it stops the node instead of being set aside.
    pub(crate) fn decode(bytes: &[u8], lane: LaneId, index: u64) -> Result<Commit, OpenError> {
        match bytes.strip_prefix(&label(lane, index)) {
            Some([VERSION, body @ ..]) => Ok(postcard::from_bytes(body)?),
            Some(&[found, ..]) => Err(OpenError::UnknownFormat { found: found.into() }),
            _ => Err(OpenError::damaged("the log comes from another disk")),
        }
    }

    /// The index of each commit of `lane` that starts somewhere in `bytes`.
    pub(crate) fn indexes_in(bytes: &[u8], lane: LaneId) -> Vec<u64> {
        let index_at = |start: usize| {
            let found = bytes[start..].first_chunk::<LABEL_BYTES>()?;
            let index = u64::from_le_bytes(*found[8..].first_chunk()?);
            (*found == label(lane, index)).then_some(index)
        };
        memchr::memmem::find_iter(bytes, &lane.to_le_bytes()).filter_map(index_at).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    #[test]
    fn a_commit_of_another_version_is_refused_and_not_taken_for_damage() {
        let mut encoded = Commit::default().encode(1, 1).to_vec();
        encoded[LABEL_BYTES] += 1;
        assert!(matches!(Commit::decode(&encoded, 1, 1), Err(OpenError::UnknownFormat { .. })));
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
            let commit = Commit { synced: index, writes, ..Commit::default() };
            let encoded = commit.encode(lane, index);
            prop_assert_eq!(Commit::decode(&encoded, lane, index).ok(), Some(commit));
            prop_assert_eq!(Commit::decode(&encoded, lane ^ 1, index).ok(), None);
            prop_assert_eq!(Commit::decode(&encoded, lane, index ^ 1).ok(), None);
            prop_assert_eq!(Commit::decode(&encoded[..encoded.len() - 1], lane, index).ok(), None);
        }

        // Small numbers are valid lengths and variants, so they take the decoder deepest.
        #[test]
        fn noise_causes_no_panic(noise in vec(prop_oneof![9 => 0..3u8, 1 => any::<u8>()], 0..200)) {
            _ = Commit::decode(&[&label(1, 1)[..], &[VERSION], &noise].concat(), 1, 1);
        }

        #[test]
        fn a_commit_is_found_among_wreckage(lane: u64, index: u64, before: Vec<u8>, after: Vec<u8>) {
            prop_assert_eq!(Commit::indexes_in(&before, lane), []);
            let wreckage = [&before[..], &label(lane, index), &after].concat();
            prop_assert_eq!(Commit::indexes_in(&wreckage, lane), [index]);
        }
    }
}
