//! Reading a group whose records several backups have stored.
//!
//! What one backup has stored of a group is a *layer*, and is in the order of a cut. A later backup never changes
//! a block. It marks the records that have gone in its own index, with a deletion vector. So the group is
//! the merge of its layers, less what is marked, and reading it takes a few blocks of each in memory.

use crate::{
    Repository,
    block::{self, Record},
    repository::names::folder_of,
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use quillmark_ledger::write_order;
use quillmark_proto::Extent;
use std::collections::{BTreeMap, VecDeque};

/// One read of a layer ends once it passes its part of this, which goes by its size. So a group of the usual
/// size takes one round trip.
pub(crate) const READ_BYTES: u64 = 4 << 20;

/// A group's extents, by the backup that has stored them.
pub(crate) fn layers_of(extents: &[Extent]) -> Vec<Vec<&Extent>> {
    let mut layers = BTreeMap::<_, Vec<_>>::new();
    for extent in extents {
        layers.entry(folder_of(&extent.part)).or_default().push(extent);
    }
    layers.into_values().collect()
}

pub(crate) fn bytes_of(layer: &[&Extent]) -> u64 {
    layer.iter().map(|it| it.length).sum()
}

/// The records of one extent, and which of them have gone.
pub(crate) struct OpenExtent {
    extent: Extent,
    records: Vec<Record>,
    dropped: Vec<u8>,
}

impl OpenExtent {
    pub(crate) fn new(repository: &Repository, extent: Extent, block: &[u8]) -> Result<OpenExtent> {
        let wrong = || repository.damage(&extent.part, "a block is not as its index describes it");
        let records = block::decode(block).with_context(wrong)?;
        let keys = records.iter().filter(|it| !it.is_history()).count();
        ensure!(keys == extent.records as usize, wrong());
        let mut dropped = extent.dropped.to_vec();
        dropped.resize(records.len().div_ceil(8), 0);
        Ok(OpenExtent { extent, records, dropped })
    }

    fn is_dropped(&self, place: usize) -> bool {
        self.dropped[place / 8] >> (place % 8) & 1 == 1
    }

    fn drop_record(&mut self, place: usize) {
        self.dropped[place / 8] |= 1 << (place % 8);
    }

    /// The extent with its marks, and the records that are left.
    pub(crate) fn close(mut self) -> (Extent, Vec<Record>) {
        let (count, all) = (self.records.len(), std::mem::take(&mut self.records));
        let left = all.into_iter().enumerate().filter(|it| !self.is_dropped(it.0));
        let left = Vec::from_iter(left.map(|it| it.1));
        let dropped = if left.len() == count { Bytes::new() } else { self.dropped.into() };
        (Extent { dropped, ..self.extent }, left)
    }
}

#[derive(Default)]
struct Layer {
    unread: VecDeque<Extent>,
    read_bytes: u64,
    read: VecDeque<(Extent, Bytes)>,
    /// With the place of its next record, which has not been dropped.
    open: Option<(OpenExtent, usize)>,
    /// Where that record comes in a cut.
    order: Vec<u8>,
}

impl Layer {
    fn is_between_blocks(&self) -> bool {
        self.open.is_none() && !(self.unread.is_empty() && self.read.is_empty())
    }

    /// After an error, the rest of the layer is left out.
    async fn open_next(&mut self, repository: &Repository) -> Result<()> {
        let opened = async {
            while self.is_between_blocks() {
                if self.read.is_empty() {
                    self.read_more(repository).await?;
                }
                let (extent, block) = self.read.pop_front().context("a block was not read")?;
                self.go_to(OpenExtent::new(repository, extent, &block)?, 0);
            }
            Ok(())
        };
        opened.await.inspect_err(|_| *self = Layer::default())
    }

    async fn read_more(&mut self, repository: &Repository) -> Result<()> {
        let (mut extents, mut bytes) = (Vec::<Extent>::new(), 0);
        while bytes <= self.read_bytes
            && let Some(extent) = self
                .unread
                .pop_front_if(|it| extents.last().is_none_or(|last| last.part == it.part))
        {
            bytes += extent.length;
            extents.push(extent);
        }
        let blocks = repository.blocks(&Vec::from_iter(&extents)).await?;
        self.read.extend(extents.into_iter().zip(blocks));
        Ok(())
    }

    /// Goes to the first record from `place` on that is left, or returns the extent if there is none.
    fn go_to(&mut self, open: OpenExtent, place: usize) -> Option<OpenExtent> {
        let Some(place) = (place..open.records.len()).find(|&it| !open.is_dropped(it)) else {
            return Some(open);
        };
        let Record { account, key, value } = &open.records[place];
        write_order(account, key, value, &mut self.order);
        self.open = Some((open, place));
        None
    }
}

/// A k-way merge of a group's layers, in which each record is kept or dropped as it is passed.
pub(crate) struct Merge {
    repository: Repository,
    layers: Vec<Layer>,
    /// The layer that has the first record, once that has been found.
    first: Option<usize>,
    /// The extents that have been passed and have a record left, and the sum of those.
    kept: (Vec<Extent>, u64),
}

impl Merge {
    pub(crate) fn new(repository: Repository, layers: Vec<Vec<&Extent>>) -> Merge {
        let reads = layers.iter().map(|it| bytes_of(it)).sum::<u64>().div_ceil(READ_BYTES).max(1);
        let layer = |extents: Vec<&Extent>| Layer {
            read_bytes: bytes_of(&extents) / reads,
            unread: extents.into_iter().cloned().collect(),
            ..Layer::default()
        };
        let layers = layers.into_iter().map(layer).collect();
        Merge { repository, layers, first: None, kept: <_>::default() }
    }

    /// The first record that has not been passed, and where it comes in a cut. After an error it can go on,
    /// without the layers that have failed.
    pub(crate) async fn first(&mut self) -> Result<Option<(&[u8], &Record)>> {
        if self.first.is_none() {
            let waiting = self.layers.iter_mut().filter(|it| it.is_between_blocks());
            let opened = join_all(Vec::from_iter(waiting.map(|it| it.open_next(&self.repository))));
            opened.await.into_iter().collect::<Result<()>>()?;
            let open = self.layers.iter().enumerate().filter(|it| it.1.open.is_some());
            self.first = open.min_by_key(|it| &it.1.order).map(|it| it.0);
        }
        Ok(self.first.and_then(|layer| {
            let Layer { open, order, .. } = &self.layers[layer];
            open.as_ref().map(|(open, place)| (&order[..], &open.records[*place]))
        }))
    }

    /// Passes the record that [`Merge::first`] has given.
    pub(crate) fn pass(&mut self, is_kept: bool) {
        let layer = &mut self.layers[self.first.take().expect("there is a first record")];
        let (mut open, place) = layer.open.take().expect("its layer is open");
        if !is_kept {
            open.drop_record(place);
        }
        if let Some(passed) = layer.go_to(open, place + 1) {
            self.keep(passed);
        }
    }

    fn keep(&mut self, passed: OpenExtent) {
        let (extent, records) = passed.close();
        if !records.is_empty() {
            self.kept.0.push(extent);
            self.kept.1 = self.kept.1.wrapping_add(block::sum(&records));
        }
    }

    /// Drops all that has not been passed. Returns the extents of what was kept, and its sum.
    pub(crate) fn finish(mut self) -> (Vec<Extent>, u64) {
        for (mut open, place) in std::mem::take(&mut self.layers).into_iter().flat_map(|it| it.open)
        {
            (place..open.records.len()).for_each(|it| open.drop_record(it));
            self.keep(open);
        }
        self.kept
    }
}
