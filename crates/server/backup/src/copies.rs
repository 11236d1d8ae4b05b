//! Sending a node's copy of one group, unless the caller has its contents already.

use crate::{
    Leader, Pieces, Source,
    block::BlockBuilder,
    freezer::{Freezer, Frozen},
    progress,
};
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_ledger::{Cursor, Scanner, revision};
use quillmark_proto::{Block, Piece, Revision, WantedGroup, piece::Kind};
use std::{cell::Cell, io, sync::Arc};
use tokio::task::{block_in_place, yield_now};
use tonic::Status;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a seek in the store counts as, in pacing.
const SEEK_BYTES: usize = 1 << 10;
const NAMES_PER_BLOCK: usize = 128;

/// What the groups of one call have in common.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    /// Tells this life of this node from every other.
    pub(crate) process: u64,
    pub(crate) first_hash: u64,
    pub(crate) names_only: bool,
    pub(crate) compares: bool,
}

pub(crate) async fn send_group<S: Source>(
    source: Arc<S>,
    freezer: Freezer,
    WantedGroup { group, min_version, known }: WantedGroup,
    leader: Leader,
    call: Call,
) -> Result<Pieces, Status> {
    source.pace(SEEK_BYTES).await;
    // Without a barrier, the caller takes the copy wherever it stands.
    let goal = leader.progress.filter(|_| min_version > 0);
    if let Some(goal) = goal {
        progress::await_index(&*source, group, goal.index).await;
    }
    let copy = freezer.freeze(source.clone(), group).await?;
    let copy = copy
        .filter(|copy| block_in_place(|| source.may_serve(group, copy)))
        .ok_or_else(|| absent(group))?;
    // A repair replaces the copy, and a restart all of it that was in memory.
    let origin = xxh3_64_with_seed(&S::id(&copy).to_le_bytes(), call.process);
    let malformed = || Status::unavailable(format!("its summary of group {group} is malformed"));
    let mut revision = Revision { origin, ..revision(S::summary(&copy)).ok_or_else(malformed)? };
    let own = progress::of(S::index(&copy), revision);
    if progress::is_behind(own, goal, min_version, call.compares) {
        return Err(progress::behind(group));
    }
    if let Some(goal) = goal.filter(|_| call.compares) {
        revision.out_of_step_with = match leader.is_here {
            // Whichever leader gave the barrier, a copy that has got this far should have its version.
            _ if own.version < min_version => goal.node,
            true => 0,
            false => progress::out_of_step_with(&*source, group, own, goal).await?,
        };
    }
    let copy = Arc::new(copy);
    let read = || pieces(source.clone(), group, copy.clone(), revision, call);
    if let Some(known) = known
        && is_same_history(known, revision)
    {
        // The same history has the same contents, unless one of the two copies is damaged.
        // A single reading may also have met damage in memory, which can go away unnoticed.
        let Revision { origin: first, second_origin, checksum, node, .. } = known;
        let mut found = Revision { origin: first, second_origin, checksum, node, ..revision };
        if known.second_origin == 0 || ![known.origin, known.second_origin].contains(&origin) {
            let second_origin = if known.origin == origin { 0 } else { known.origin };
            let mut pieces = read();
            while let Some(piece) = pieces.try_next().await? {
                if let Some(Kind::End(end)) = piece.kind {
                    found = Revision { second_origin, ..end };
                }
                // So that heartbeats go on.
                yield_now().await;
            }
        }
        if found.checksum == known.checksum {
            return Ok(stream::iter([Ok(Piece { kind: Some(Kind::Unchanged(found)) })]).boxed());
        }
    }
    Ok(read())
}

/// Whether two copies should have the same contents.
pub(crate) fn is_same_history(one: Revision, other: Revision) -> bool {
    (one.version, one.changed_unix_micros) == (other.version, other.changed_unix_micros)
}

pub(crate) fn absent(group: u64) -> Status {
    Status::unavailable(format!("it has no copy of group {group} to serve"))
}

/// The copy's blocks, and then `revision` with their checksum.
fn pieces<S: Source>(
    source: Arc<S>,
    group: u64,
    copy: Arc<Frozen<S::Copy>>,
    revision: Revision,
    Call { first_hash, names_only, .. }: Call,
) -> Pieces {
    let start = Some((source, copy, Cursor::at(first_hash), revision));
    let pieces = stream::try_unfold(start, move |mut state| async move {
        let Some((source, copy, cursor, revision)) = &mut state else { return Ok(None) };
        if cursor.is_at_end() {
            return Ok(Some((Piece { kind: Some(Kind::End(*revision)) }, None)));
        }
        let (block, cost) =
            block_in_place(|| next_block::<S>(cursor, copy, names_only)).map_err(|it| {
                Status::unavailable(format!("its copy of group {group} cannot be read: {it}"))
            })?;
        source.pace(cost).await;
        if !block_in_place(|| source.may_serve(group, copy)) {
            return Err(absent(group));
        }
        if let Some(block) = &block {
            revision.checksum = xxh3_64_with_seed(&block.data, revision.checksum);
        }
        Ok(Some((Piece { kind: block.map(Kind::Block) }, state)))
    });
    pieces.boxed()
}

/// The block, and what reading it counts as.
fn next_block<S: Source>(
    cursor: &mut Cursor,
    copy: &S::Copy,
    names_only: bool,
) -> io::Result<(Option<Block>, usize)> {
    let failure = Cell::new(None);
    let scan: Scanner<'_> = &|start, end, visit| {
        if let Err(error) = S::scan(copy, start, end, visit) {
            failure.set(Some(error));
        }
    };
    let (mut block, mut seeks) = (BlockBuilder::default(), 0);
    if names_only {
        while seeks < NAMES_PER_BLOCK
            && let Some(account) = cursor.skip_account(scan)
        {
            block.add(&account, &[], &[]);
            seeks += 1;
        }
    } else {
        cursor.visit(scan, |account, key, value| block.add(account, key, value));
    }
    if cursor.has_met_damage() {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "one of its keys is malformed"));
    }
    let cost = block.bytes() + seeks * SEEK_BYTES;
    failure.take().map_or(Ok((block.finish(), cost)), Err)
}
