//! Every key of every account, as lines of JSON.

use crate::{
    Reader, block,
    compat::unadopted::{is_confirmed, next_confirmed},
    error::refuted,
    reader::{
        cut,
        range_reader::{Ended, RangeReader, Step},
    },
    reports::lines::Lines,
};
use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use quillmark_proto::{Cut, ReadGroupsRequest, piece::Kind};
use std::{mem, ops::RangeInclusive, time::Instant};
use tokio::io::AsyncWrite;
use tonic::{Code, Status};

/// Neighbouring groups mostly have one leader, so it takes a long walk to keep several nodes at work. But those
/// that are ahead wait with a frozen copy. So a walk is long only while the groups are small.
const GROUPS_AT_ONCE: RangeInclusive<u64> = 1_000..=16_000;
/// A group is held back until it is proved. Beyond this size, its node proves the rest before it sends more.
const MAX_HELD_BYTES: u64 = 64 << 20;

/// Writes accounts by hash and their keys ascending, so equal contents give equal output in any
/// cluster. All are as of `time`.
///
/// Returns the groups that are left out, since no copy of them could be proved.
pub async fn export(
    reader: &Reader,
    time: u64,
    output: &mut (impl AsyncWrite + Unpin),
) -> Result<Vec<u64>> {
    let (mut unproved, mut start, mut total_bytes) = (Vec::new(), 0, 0);
    while start < reader.groups() {
        let count = start * MAX_HELD_BYTES / (total_bytes + 1);
        let count = count.clamp(*GROUPS_AT_ONCE.start(), *GROUPS_AT_ONCE.end());
        let groups = start..(start + count).min(reader.groups());
        start = groups.end;
        let looks_ahead_after = Some(MAX_HELD_BYTES);
        let request = ReadGroupsRequest {
            looks_ahead_after,
            ..cut::request(Cut { time, ..<_>::default() }, groups)
        };
        let (mut range_reader, mut held, mut bytes) =
            (RangeReader::new(reader, request, None), Vec::new(), 0);
        let mut lines = Lines::default();
        while let Some(step) = next_confirmed(&mut range_reader).await? {
            let (mut ended, mut is_void) = (None, true);
            match step {
                Step::Block(block) => {
                    (bytes, is_void) = (bytes + block::size(&block.data)? as u64, false);
                    held.push(block);
                }
                Step::End(it) => (ended, is_void) = (Some(it.wanted.group), false),
                Step::Restart => lines.restart(),
                Step::Unproved(group, _) | Step::Abandoned(group) if !lines.is_empty() => {
                    bail!("what was printed of group {group} could not be proved, and may be wrong")
                }
                Step::Unproved(..) => {}
                Step::Abandoned(group) => unproved.push(group),
                Step::Extent(_) | Step::Unchanged(..) => bail!("a node skipped some records"),
            }
            let large =
                range_reader.source().map(|it| it.0).filter(|_| !is_void && bytes > MAX_HELD_BYTES);
            if let Some(group) = ended.or(large) {
                let failed = || format!("cannot export group {group}");
                for block in held.drain(..) {
                    if lines.print(&block, output).await.with_context(failed)? {
                        range_reader.note_progress();
                    }
                }
                if ended.is_some() {
                    mem::take(&mut lines).check().with_context(failed)?;
                }
            }
            if is_void || ended.is_some() {
                (held, bytes, total_bytes) = (Vec::new(), 0, total_bytes + bytes);
            }
        }
    }
    Ok(unproved)
}

/// Writes one node's copy of one group, once that has every write acknowledged before this call.
/// It writes even a copy that cannot be proved, or whose intents do not end, and then fails.
///
/// If `shelved` is not 0, it names a shelved copy instead. The oldest is 1. That lacks the later writes,
/// and is kept since it may differ from the others, so it is compared with none.
pub async fn export_copy(
    reader: &Reader,
    group: u64,
    node: u32,
    shelved: u32,
    output: &mut (impl AsyncWrite + Unpin),
) -> Result<()> {
    ensure!(group < reader.groups(), "there is no group {group}");
    let (mut wanted, began) = (reader.barrier(group).await?, Instant::now());
    if shelved > 0 {
        (wanted.min_version, wanted.min_time) = (0, 0);
    }
    let open = |wanted| {
        let groups = vec![wanted];
        reader.open(node, ReadGroupsRequest { groups, shelved, inspects: true, ..<_>::default() })
    };
    let (mut pieces, mut has_begun, mut lacks_legs) = (open(wanted).await, false, false);
    let last = loop {
        let failure = match pieces.next().await.map(|piece| piece.map(|it| it.kind)) {
            Some(Ok(Some(Kind::Block(block)))) => {
                Lines::default().print(&block, output).await?;
                has_begun = true;
                continue;
            }
            Some(Ok(last)) => break last,
            Some(Err(status)) => status,
            None => Status::unavailable("it broke off"),
        };
        if has_begun || !reader.pause_to_retry(began).await {
            let is_undecided = !has_begun && !lacks_legs && failure.code() == Code::Aborted;
            ensure!(is_undecided, "node {node}: {}", failure.message());
            (wanted.min_time, lacks_legs) = (0, true);
        }
        pieces = open(wanted).await;
    };
    let Some(Kind::End(revision)) = last else {
        bail!("node {node}: {}", refuted(group).message())
    };
    ensure!(
        shelved > 0 || is_confirmed(reader, &Ended { wanted, node, revision }).await?,
        "node {node}: its copy of group {group} has no sums yet, and no other copy confirms it"
    );
    ensure!(
        !lacks_legs,
        "group {group} holds undecided transactions, which may have been acknowledged. Their legs \
         are not in what was printed. If a group is lost, end them with `quillmark cluster intents`"
    );
    Ok(())
}
