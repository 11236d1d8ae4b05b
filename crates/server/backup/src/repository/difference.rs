//! Leaves out of a group's blocks the records that an earlier backup holds already.
//!
//! It is a merge join of the new cut with the [layers](crate::repository::layers) of that backup.
//! Only a record that has been read from the repository and found equal is left out, so expiry,
//! deletions and damaged files need no rules. What is kept and what is new must add up to the sum
//! that the copy has proved.

use crate::{
    Pieces, Repository,
    block::{self, BlockBuilder, Record},
    repository::{
        layers::{Merge, bytes_of, layers_of},
        timeout::Timeouts,
    },
};
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use quillmark_ledger::write_order;
use quillmark_proto::{Base, Block, Extent, HashRange, Piece, Revision, piece::Kind};
use std::{cmp::Ordering, collections::VecDeque, mem};
use tokio::task::yield_now;
use tonic::Status;
use xxhash_rust::xxh3::xxh3_64;

/// Each costs a restore a read. At this many the smallest is stored again, which is at most 3% of the group.
const MAX_LAYERS: usize = 32;
/// A smaller one is stored again, since a reference to it takes 100 bytes in every later index.
const MIN_LAYER_BYTES: u64 = 512;

/// The layers that are worth building on, less the blocks of which most has gone.
pub(crate) fn foundation(extents: &[Extent]) -> Vec<Vec<&Extent>> {
    let is_dense = |it: &&Extent| {
        it.dropped.iter().map(|it| it.count_ones() as usize).sum::<usize>() <= it.dropped.len() * 4
    };
    let mut layers = layers_of(extents);
    layers.iter_mut().for_each(|layer| layer.retain(is_dense));
    layers.retain(|layer| bytes_of(layer) >= MIN_LAYER_BYTES);
    layers.sort_by_key(|layer| std::cmp::Reverse(bytes_of(layer)));
    layers.truncate(MAX_LAYERS - 1);
    layers
}

/// What the groups of one call may build on.
pub(crate) struct Bases {
    /// The name of the earlier backup's index.
    pub(crate) index: String,
    /// For each group in turn.
    pub(crate) groups: VecDeque<Option<Base>>,
}

/// Replaces each group's blocks by blocks of its new records, and by earlier extents for the rest.
/// With `patience`, it fails if the repository takes too long.
pub(crate) fn difference(
    pieces: Pieces,
    repository: Repository,
    bases: Bases,
    patience: Option<Timeouts>,
) -> Pieces {
    let stage = Stage { repository, bases, group: None };
    let steps =
        stream::try_unfold((pieces, stage, patience), async |(mut pieces, mut stage, patience)| {
            let Some(Piece { kind }) = pieces.try_next().await? else { return Ok(None) };
            let kinds = match kind {
                Some(Kind::Block(block))
                    if stage.bases.groups.front().is_some_and(Option::is_some) =>
                {
                    let take = async move { Ok((stage.take(block).await, stage)) };
                    let taken = match &patience {
                        Some(patience) => patience.wait_for(take).await,
                        None => take.await,
                    };
                    let blocks;
                    (blocks, stage) =
                        taken.map_err(|it| Status::failed_precondition(format!("{it:#}")))?;
                    blocks
                }
                Some(end @ (Kind::End(it) | Kind::Unchanged(it) | Kind::Refuted(it))) => {
                    stage.end(it).map(|rest| rest.into_iter().chain([end]).collect())
                }
                Some(other) => Ok(vec![other]),
                None => {
                    // A long stretch may have nothing to pass on, and heartbeats must go on.
                    yield_now().await;
                    Ok(Vec::new())
                }
            };
            let kinds = kinds.map_err(|it| Status::unavailable(format!("{it:#}")))?;
            let next = stream::iter(kinds).map(|it| Ok(Piece { kind: Some(it) }));
            Ok::<_, Status>(Some((next, (pieces, stage, patience))))
        });
    steps.try_flatten().boxed()
}

struct Stage {
    repository: Repository,
    bases: Bases,
    /// From the first block of a group that has a base.
    group: Option<Join>,
}

impl Stage {
    async fn take(&mut self, Block { data, checksum, .. }: Block) -> Result<Vec<Kind>> {
        ensure!(xxh3_64(&data) == checksum, "a block has changed since it was proved");
        let mut join = match self.group.take() {
            Some(join) => join,
            None => {
                let extents = self.base().await.unwrap_or_default().extents;
                Join::new(Merge::new(self.repository.clone(), foundation(&extents)))
            }
        };
        let mut blocks = Vec::new();
        for record in block::decode(&data)? {
            blocks.extend(join.add(record).await?.map(Kind::Block));
        }
        self.group = Some(join);
        Ok(blocks)
    }

    /// Whatever cannot be read is stored again.
    async fn base(&self) -> Option<HashRange> {
        let (Base { offset, length, checksum }, part) =
            ((*self.bases.groups.front()?)?, self.bases.index.clone());
        let extent = Extent { part, offset, length, checksum, ..Extent::default() };
        HashRange::decode(self.repository.blocks(&[&extent]).await.ok()?.pop()?).ok()
    }

    fn end(&mut self, revision: Revision) -> Result<Vec<Kind>> {
        self.bases.groups.pop_front();
        let Some(mut join) = self.group.take() else { return Ok(Vec::new()) };
        let last = join.finish_block()?;
        let (kept, sum) = join.earlier.finish();
        ensure!(
            revision.sum == Some(sum.wrapping_add(join.sum)),
            "the new and the earlier records do not add up to the copy's sum"
        );
        Ok(last.map(Kind::Block).into_iter().chain(kept.into_iter().map(Kind::Extent)).collect())
    }
}

struct Join {
    earlier: Merge,
    order: Vec<u8>,
    /// Of the new records, with the number of keys among them.
    block: (BlockBuilder, u32),
    /// Of the blocks that have been finished.
    sum: u64,
}

impl Join {
    fn new(earlier: Merge) -> Join {
        Join { earlier, order: Vec::new(), block: <_>::default(), sum: 0 }
    }

    /// Returns a block if one is full.
    async fn add(&mut self, record: Record) -> Result<Option<Block>> {
        if self.finds(&record).await {
            return Ok(None);
        }
        self.block.1 += u32::from(!record.is_history());
        match self.block.0.add(&record.account, &record.key, &record.value) {
            true => Ok(None),
            false => self.finish_block(),
        }
    }

    /// Drops the earlier records that come before this one, and keeps one that is equal.
    async fn finds(&mut self, record: &Record) -> bool {
        write_order(&record.account, &record.key, &record.value, &mut self.order);
        loop {
            // A layer that fails is left out, so its records count as new.
            let Ok(first) = self.earlier.first().await else { continue };
            let Some((order, earlier)) = first else { return false };
            let is_equal = earlier == record;
            if order.cmp(&self.order) == Ordering::Greater {
                return false;
            }
            self.earlier.pass(is_equal);
            if is_equal {
                return true;
            }
        }
    }

    fn finish_block(&mut self) -> Result<Option<Block>> {
        let (builder, records) = mem::take(&mut self.block);
        let Some(block) = builder.finish() else { return Ok(None) };
        self.sum = self.sum.wrapping_add(block::sum(&block::decode(&block.data)?));
        Ok(Some(Block { records, ..block }))
    }
}

#[cfg(test)]
mod tests;
