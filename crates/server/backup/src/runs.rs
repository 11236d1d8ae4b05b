//! Reading a slice of a backup, as runs of records that are consecutive in their group.
//!
//! A restore needs them so: a group refuses a load of history if it holds another record between two of the load's.

use crate::{
    Repository,
    block::{BLOCK_BYTES, Record},
    layers::{Merge, OpenExtent, layers_of},
};
use anyhow::Result;
use bytes::Bytes;
use quillmark_proto::{Extent, HashRange};
use std::collections::{BTreeMap, VecDeque};

pub(crate) struct Run {
    /// That of its range in the index.
    pub(crate) place: usize,
    pub(crate) records: Vec<Record>,
    /// What it counts as in the repository.
    pub(crate) bytes: u64,
}

/// Groups of one layer are read a part at a time. The others are merged, one after another.
pub(crate) struct Runs<'a> {
    repository: &'a Repository,
    ranges: &'a [HashRange],
    parts: BTreeMap<&'a str, Vec<(usize, &'a Extent)>>,
    blocks: VecDeque<((usize, &'a Extent), Bytes)>,
    layered: Vec<usize>,
    merge: Option<(usize, Merge)>,
}

impl<'a> Runs<'a> {
    /// Fails if a part is missing, or has the wrong size.
    pub(crate) async fn open(
        repository: &'a Repository,
        ranges: &'a [HashRange],
    ) -> Result<Runs<'a>> {
        let all = ranges.iter().flat_map(|it| &it.extents).map(|it| (&it.part, it));
        for extent in BTreeMap::from_iter(all).into_values() {
            repository.check_part(extent).await?;
        }
        let (mut parts, mut layered) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (place, HashRange { extents, .. }) in ranges.iter().enumerate() {
            match layers_of(extents).len() {
                0 | 1 => extents
                    .iter()
                    .for_each(|it| parts.entry(&*it.part).or_default().push((place, it))),
                _ => layered.push(place),
            }
        }
        Ok(Runs { repository, ranges, parts, blocks: VecDeque::new(), layered, merge: None })
    }

    pub(crate) async fn next(&mut self) -> Result<Option<Run>> {
        if self.blocks.is_empty()
            && let Some((_, extents)) = self.parts.pop_first()
        {
            let blocks =
                self.repository.blocks(&Vec::from_iter(extents.iter().map(|it| it.1))).await?;
            self.blocks.extend(extents.into_iter().zip(blocks));
        }
        let Some(((place, extent), block)) = self.blocks.pop_front() else {
            return self.merged().await;
        };
        let (_, records) = OpenExtent::new(self.repository, extent.clone(), &block)?.close();
        Ok(Some(Run { place, records, bytes: extent.length }))
    }

    async fn merged(&mut self) -> Result<Option<Run>> {
        let begin = |place: usize| {
            (place, Merge::new(self.repository.clone(), layers_of(&self.ranges[place].extents)))
        };
        let Some((place, mut merge)) = self.merge.take().or_else(|| self.layered.pop().map(begin))
        else {
            return Ok(None);
        };
        let (mut records, mut size) = (Vec::new(), 0);
        while let Some((_, record)) = merge.first().await? {
            if size >= BLOCK_BYTES {
                self.merge = Some((place, merge));
                return Ok(Some(Run { place, records, bytes: 0 }));
            }
            size += record.account.len() + record.key.len() + record.value.len();
            records.push(record.clone());
            merge.pass(true);
        }
        let bytes = self.ranges[place].extents.iter().map(|it| it.length).sum();
        Ok(Some(Run { place, records, bytes }))
    }
}
