//! Where a consumer has got to, and whether it may go on from there.

use bytes::Bytes;
use quillmark_model::{ClusterId, GroupId};
use quillmark_proto::{FollowRequest, follow_request::Start};
use serde::{Deserialize, Serialize};
use std::{cmp::Ordering, ops::RangeInclusive};
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 1;

/// It is encoded as its format, its fields by postcard, and a checksum of four bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Whose feed it is.
    pub cluster: ClusterId,
    /// How many the map had counted.
    pub recoveries: u32,
    /// Those of the accounts that it is good for.
    pub hashes: RangeInclusive<u64>,
    /// Every change up to this has been sent.
    pub watermark: u64,
}

/// Why a stream does not begin, or ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refused {
    #[error("the cursor is malformed")]
    Malformed,
    #[error("first_hash exceeds last_hash")]
    NoHashes,
    #[error("the cursor was made for a share that lacks some of these hashes")]
    OtherHashes,
    #[error("the cursor is another cluster's; a restored cluster takes none from the old one")]
    OtherCluster,
    #[error(
        "`quillmark cluster recover`, `cluster mend --accept` or `restore` has run since, so the \
         ledger may differ from the changes that were sent; reconcile, and begin again after a time"
    )]
    Recovered,
    #[error(
        "the cluster is being restored, so it holds only part of the ledger; finish that with \
         `quillmark restore`, and then begin again without a cursor"
    )]
    Restoring,
    #[error(
        "a damaged copy of group {0} is being accepted; if that was interrupted, finish it with \
         `quillmark cluster mend {0} --accept`"
    )]
    Accepting(GroupId),
    #[error("changes after {0} may have expired; load an export, and begin again after its time")]
    Expired(u64),
    #[error("this node does not have the latest map yet")]
    NotReady,
    #[error(
        "this node is cut off: most of those that hold these accounts do not answer it, or its map is stale"
    )]
    CutOff,
}

impl Cursor {
    /// Where `request` begins, in a cluster that has had so many `recoveries`.
    pub fn at_start(
        request: &FollowRequest,
        cluster: ClusterId,
        recoveries: u32,
    ) -> Result<Cursor, Refused> {
        let hashes = request.first_hash..=request.last_hash.unwrap_or(u64::MAX);
        let watermark = match &request.start {
            _ if hashes.is_empty() => return Err(Refused::NoHashes),
            None => 0,
            &Some(Start::After(time)) => time,
            Some(Start::Cursor(bytes)) => {
                let earlier = Cursor::decode(bytes).ok_or(Refused::Malformed)?;
                earlier.check(cluster, recoveries)?;
                if !earlier.hashes.contains(hashes.start())
                    || !earlier.hashes.contains(hashes.end())
                {
                    return Err(Refused::OtherHashes);
                }
                earlier.watermark
            }
        };
        Ok(Cursor { cluster, recoveries, hashes, watermark })
    }

    /// Whether it is good in such a cluster.
    pub fn check(&self, cluster: ClusterId, recoveries: u32) -> Result<(), Refused> {
        match self.recoveries.cmp(&recoveries) {
            _ if self.cluster != cluster => Err(Refused::OtherCluster),
            Ordering::Less => Err(Refused::Recovered),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(Refused::NotReady),
        }
    }

    /// As a consumer gets it.
    pub fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_extend(self, vec![FORMAT]).expect("plain data always encodes");
        bytes.extend(checksum(&bytes));
        bytes.into()
    }

    fn decode(bytes: &[u8]) -> Option<Cursor> {
        let (checked, _) = bytes.split_last_chunk().filter(|(it, sum)| checksum(it) == **sum)?;
        postcard::from_bytes(checked.strip_prefix(&[FORMAT])?).ok()
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &[u8] = include_bytes!("../samples/cursor-1");

    fn start(
        cursor: &[u8],
        hashes: (u64, u64),
        cluster: u64,
        recoveries: u32,
    ) -> Result<u64, Refused> {
        let start = Some(Start::Cursor(Bytes::copy_from_slice(cursor)));
        let request =
            FollowRequest { start, first_hash: hashes.0, last_hash: Some(hashes.1), through: 0 };
        Cursor::at_start(&request, ClusterId(cluster), recoveries).map(|it| it.watermark)
    }

    #[test]
    fn a_cursor_is_good_for_its_own_hashes_or_fewer_until_a_recovery() {
        assert_eq!([(10, 20), (11, 11)].map(|it| start(SAMPLE, it, 7, 1)), [Ok(99); 2]);
        assert_eq!(
            [(9, 20), (10, 21)].map(|it| start(SAMPLE, it, 7, 1)),
            [Err(Refused::OtherHashes); 2]
        );
        let elsewhere = [(8, 1), (7, 2), (7, 0)].map(|it| start(SAMPLE, (10, 20), it.0, it.1));
        assert_eq!(
            elsewhere,
            [Refused::OtherCluster, Refused::Recovered, Refused::NotReady].map(Err)
        );
    }

    #[test]
    fn a_cursor_is_small_and_any_damage_to_it_shows() {
        let (most, hashes) = (u64::MAX, u64::MAX..=u64::MAX);
        let bytes =
            Cursor { cluster: ClusterId(most), recoveries: u32::MAX, hashes, watermark: most }
                .encode();
        assert!(bytes.len() <= 64 && Cursor::decode(&bytes).is_some());
        for place in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[place] ^= 4;
            assert_eq!([&damaged[..], &bytes[..place]].map(Cursor::decode), [None, None]);
        }
    }
}
