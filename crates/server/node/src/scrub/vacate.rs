//! Has the copies replaced that keep a damaged file on a disk that is short of room.
//!
//! The store can drop such a file only once no wanted copy lies within its range of keys. Until then
//! no merge passes it, and what is beneath it keeps its space. One copy is replaced at a time.

use super::{compare, condemn, digest::Pace, verdict::Verdict};
use crate::Node;
use quillmark_model::{Applied, CopyId, Data, GroupId, World};
use std::{sync::Arc, time::Duration};
use tokio::{task::block_in_place, time::sleep};

const INTERVAL: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
const CHUNK_BYTES: usize = 256 << 10;
/// A copy that was passed over has been read, perhaps at length. So the next round waits this long.
const BACKOFF: Duration = Duration::from_secs(15);

pub(crate) async fn run(node: Arc<Node>) {
    loop {
        sleep(INTERVAL).await;
        let (copies, mut is_complete) = (block_in_place(|| node.state.copies_in_the_way()), true);
        if !copies.is_empty() {
            let copies = copies.len();
            tracing::warn!(copies, "copies are being replaced, so that a damaged file can go");
        }
        for (group, copy) in copies {
            is_complete &= replace(&node, group, copy).await;
        }
        if !is_complete {
            sleep(BACKOFF).await;
        }
    }
}

/// Returns whether the copy is gone.
async fn replace(node: &Arc<Node>, group: GroupId, copy: CopyId) -> bool {
    let is_current =
        || block_in_place(|| node.state.applied(group)).is_some_and(|it| it.copy == copy);
    if !is_current() {
        return true;
    }
    let Some(applied) = block_in_place(|| if_small(node, group)).filter(|it| it.copy == copy)
    else {
        sleep(POLL).await;
        return false;
    };
    if !are_all_alike(node, group).await || !condemn::renew(node, group, &applied).await {
        return false;
    }
    while is_current() {
        sleep(POLL).await;
    }
    true
}

/// Scrubs the group, unless it is moving. The copy that is to go might be its only sound one.
async fn are_all_alike(node: &Arc<Node>, group: GroupId) -> bool {
    let Some(view) = node.view.load_full() else { return false };
    let Some(assignment) = view.assignment(group).filter(|it| it.moving.is_none()) else {
        return false;
    };
    let compared = compare::compare(node, group, &assignment.wanted, Pace::Awaited).await;
    compared.is_some_and(|(verdict, digests)| {
        compare::conclude(node, group, &verdict, &digests);
        matches!(verdict, Verdict::Sound)
    })
}

/// The group's copy, if another like it would fit beside it though the disk were full.
fn if_small(node: &Node, group: GroupId) -> Option<Applied> {
    let (room, mut reader) = (node.state.room(), node.state.snapshot(group)?);
    let mut left = (room.replacement_bytes() / 2).min(room.reserve_bytes / 8);
    // One that cannot be read must be replaced in any case.
    while let Ok(Some(chunk)) = reader.next_chunk(CHUNK_BYTES) {
        left = left.checked_sub(chunk.len() as u64)?;
    }
    Some(reader.applied().clone())
}
