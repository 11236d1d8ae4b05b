//! A summary of a set of keys, by which a restored cluster is compared with its backup.

use crate::{
    Reader,
    block::{self, Record},
    bookmark::ACCOUNT,
    walk::{Step, Walk},
};
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_proto::{ReadGroupsRequest, piece::Kind};
use std::{mem, ops::Range};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const GROUPS_PER_WALK: u64 = 256;
const WALKS_AT_ONCE: usize = 8;

/// It does not depend on the order of the keys, nor on how they are divided into groups.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Contents {
    pub(crate) keys: u64,
    checksum: u64,
}

impl Contents {
    /// Reads the whole cluster, but for the bookmark.
    pub(crate) async fn of_cluster(reader: &Reader) -> Result<Contents> {
        let starts = stream::iter((0..reader.groups()).step_by(GROUPS_PER_WALK as usize));
        let read = |start| of_groups(reader, start..reader.groups().min(start + GROUPS_PER_WALK));
        let reads = starts.map(read).buffer_unordered(WALKS_AT_ONCE);
        reads.try_fold(Contents::default(), async |sum, more| Ok(sum.and(more))).await
    }

    pub(crate) fn add(&mut self, Record { account, key, value }: &Record) {
        let fields = [account, key, value].into_iter();
        let checksum = fields.fold(0, |seed, field| xxh3_64_with_seed(field, seed));
        *self = self.and(Contents { keys: 1, checksum });
    }

    pub(crate) fn and(self, other: Contents) -> Contents {
        let checksum = self.checksum.wrapping_add(other.checksum);
        Contents { keys: self.keys + other.keys, checksum }
    }
}

async fn of_groups(reader: &Reader, groups: Range<u64>) -> Result<Contents> {
    let groups = reader.barriers(groups).await?;
    let mut walk = Walk::new(reader, ReadGroupsRequest { groups, ..<_>::default() }, None);
    let (mut ended, mut under_way) = (Contents::default(), Contents::default());
    while let Some(step) = walk.next().await? {
        match step {
            Step::Piece(_, Kind::Block(block)) => {
                let records = block::decode(&block.data)?;
                records.iter().filter(|it| it.account != ACCOUNT).for_each(|it| under_way.add(it));
            }
            Step::Piece(..) => ended = ended.and(mem::take(&mut under_way)),
            Step::Restart(_) => under_way = Contents::default(),
        }
    }
    Ok(ended)
}
