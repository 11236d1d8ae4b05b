//! A summary of a set of keys, by which a restored cluster is compared with its backup.

use crate::{
    Reader,
    block::{self, Record},
    bookmark::ACCOUNT,
    unadopted::next_confirmed,
    walk::{Step, Walk},
};
use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_proto::ReadGroupsRequest;
use std::{mem, ops::Range};

const GROUPS_PER_WALK: u64 = 256;
const WALKS_AT_ONCE: usize = 8;

/// It does not depend on the order of the keys, nor on how they are divided into groups.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Contents {
    pub(crate) keys: u64,
    pub(crate) sum: u64,
}

impl Contents {
    /// Reads the whole cluster, but for the bookmark.
    pub(crate) async fn of_cluster(reader: &Reader) -> Result<Contents> {
        let starts = stream::iter((0..reader.groups()).step_by(GROUPS_PER_WALK as usize));
        let read = |start| of_groups(reader, start..reader.groups().min(start + GROUPS_PER_WALK));
        let reads = starts.map(read).buffer_unordered(WALKS_AT_ONCE);
        reads.try_fold(Contents::default(), async |sum, more| Ok(sum.and(more))).await
    }

    pub(crate) fn of(records: &[Record]) -> Contents {
        Contents { keys: records.len() as u64, sum: block::sum(records) }
    }

    pub(crate) fn and(self, other: Contents) -> Contents {
        Contents { keys: self.keys + other.keys, sum: self.sum.wrapping_add(other.sum) }
    }
}

async fn of_groups(reader: &Reader, groups: Range<u64>) -> Result<Contents> {
    let groups = reader.barriers(groups).await?;
    let mut walk = Walk::new(reader, ReadGroupsRequest { groups, ..<_>::default() }, None);
    let (mut ended, mut under_way) = (Contents::default(), Contents::default());
    while let Some(step) = next_confirmed(&mut walk).await? {
        match step {
            Step::Block(block) => {
                let mut records = block::decode(&block.data)?;
                records.retain(|it| it.account != ACCOUNT);
                under_way = under_way.and(Contents::of(&records));
            }
            Step::End(_) => ended = ended.and(mem::take(&mut under_way)),
            Step::Abandoned(group) => bail!("no copy of group {group} could be proved"),
            _ => under_way = Contents::default(),
        }
    }
    Ok(ended)
}
