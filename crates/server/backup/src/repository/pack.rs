//! Gathers blocks into parts, stores them, and reads them back.
//!
//! A node does this with its own blocks if it can reach the repository, and the command otherwise.

use crate::{
    Pieces, Repository,
    repository::{
        difference::{Bases, difference},
        names::new_part_name,
        timeout::Timeouts,
    },
};
use futures::{StreamExt, stream};
use quillmark_proto::{Block, Extent, Piece, piece::Kind};
use std::mem;
use tonic::Status;

/// A part ends once it passes this size.
pub(crate) const PART_BYTES: u64 = 8 << 20;

/// Replaces each block by its extent, and passes nothing on before the blocks up to it are durable.
/// What the `bases` hold already is not stored again. With `patience`, it fails if a part takes too long.
pub(crate) fn pack(
    pieces: Pieces,
    repository: Repository,
    (backup, bases): (String, Bases),
    patience: Option<Timeouts>,
) -> Pieces {
    let pieces = difference(pieces, repository.clone(), bases, patience.clone());
    let parts = stream::unfold((pieces.fuse(), repository, backup, patience), async |mut state| {
        let (pieces, repository, backup, patience) = &mut state;
        let (mut held, mut bytes) = (Vec::new(), 0);
        while let Some(piece) = pieces.next().await {
            if let Ok(Piece { kind: Some(Kind::Block(block)) }) = &piece {
                bytes += block.data.len() as u64;
            }
            let is_last = piece.is_err() || !(1..PART_BYTES).contains(&bytes);
            held.push(piece);
            if is_last {
                break;
            }
        }
        if bytes > 0
            && let Err(error) = store(&mut held, bytes, repository, backup, patience.as_ref()).await
        {
            held = vec![Err(Status::failed_precondition(format!("{error:#}")))];
        }
        (!held.is_empty()).then_some((stream::iter(held), state))
    });
    parts.flatten().boxed()
}

async fn store(
    pieces: &mut [Result<Piece, Status>],
    part_bytes: u64,
    repository: &Repository,
    backup: &str,
    patience: Option<&Timeouts>,
) -> anyhow::Result<()> {
    let (part, mut blocks, mut extents, mut offset) = (new_part_name(backup), vec![], vec![], 0);
    for piece in pieces.iter_mut().flatten() {
        let Some(Kind::Block(block)) = &mut piece.kind else { continue };
        let Block { data, records, checksum } = mem::take(block);
        let (part, length) = (part.clone(), data.len() as u64);
        let extent =
            Extent { part, part_bytes, offset, length, checksum, records, ..Extent::default() };
        piece.kind = Some(Kind::Extent(extent.clone()));
        extents.push(extent);
        offset += length;
        blocks.push(data);
    }
    let repository = repository.clone();
    let put = async move { repository.put_part(&extents, blocks).await };
    match patience {
        Some(patience) => patience.wait_for(put).await,
        None => put.await,
    }
}
