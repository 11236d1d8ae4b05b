//! Reading a slice of a backup, as runs of records that are consecutive in their group.
//!
//! A restore needs them so: a group refuses a load of history if it holds another record between two of the load's.

use crate::{
    Repository,
    block::{BLOCK_BYTES, Record},
    repository::layers::{Merge, OpenExtent, READ_BYTES, layers_of},
};
use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use quillmark_proto::{Extent, HashRange};
use std::collections::{BTreeMap, VecDeque};

/// Small groups are opened together until they have so many layers, since each read is a round trip.
const LAYERS_AT_ONCE: usize = 32;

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
    merges: Vec<(usize, Merge)>,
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
        Ok(Runs { repository, ranges, parts, blocks: VecDeque::new(), layered, merges: Vec::new() })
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

    async fn open_more(&mut self) -> Result<()> {
        let (mut count, mut bytes) = (0, 0);
        while count < LAYERS_AT_ONCE
            && bytes < READ_BYTES
            && let Some(place) = self.layered.pop()
        {
            let layers = layers_of(&self.ranges[place].extents);
            (count, bytes) = (count + layers.len(), bytes + self.bytes_at(place));
            self.merges.push((place, Merge::new(self.repository.clone(), layers)));
        }
        let opened = Vec::from_iter(self.merges.iter_mut().map(|it| it.1.first()));
        try_join_all(opened).await.map(drop)
    }

    fn bytes_at(&self, place: usize) -> u64 {
        self.ranges[place].extents.iter().map(|it| it.length).sum()
    }

    async fn merged(&mut self) -> Result<Option<Run>> {
        if self.merges.is_empty() {
            self.open_more().await?;
        }
        let Some((place, mut merge)) = self.merges.pop() else { return Ok(None) };
        let (mut records, mut size) = (Vec::new(), 0);
        while let Some((_, record)) = merge.first().await? {
            if size >= BLOCK_BYTES {
                self.merges.push((place, merge));
                return Ok(Some(Run { place, records, bytes: 0 }));
            }
            size += record.account.len() + record.key.len() + record.value.len();
            records.push(record.clone());
            merge.pass(true);
        }
        Ok(Some(Run { place, records, bytes: self.bytes_at(place) }))
    }
}
