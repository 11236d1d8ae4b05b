//! Verifies this node's copy of a group: reads it as of one moment, and recomputes its checksums.

use super::{quarantine, report::describe_copy};
use crate::Node;
use quillmark_integrity::{ChecksumBuilder, CopyReport, Finding, Standing};
use quillmark_model::{Applied, GroupId, METADATA_GROUP};
use quillmark_store::{SnapshotReader, Unreadable};
use tokio::{task::block_in_place, time::Instant};

const STEP_BYTES: usize = 256 << 10;

/// How fast a copy is read.
#[derive(Clone, Copy)]
pub(super) enum Pace {
    /// Slowly, and from `until` on as if awaited. A busy group's history can grow faster than that reads.
    Scrubbing { until: Instant },
    /// As for a backup, since a repair or an operator waits.
    Awaited,
}

/// Verifies the copy, and marks it by what is found. `None` if there is none, or it has been
/// replaced meanwhile.
pub(super) async fn prove(node: &Node, group: GroupId, pace: Pace) -> Option<CopyReport> {
    let mut copy = block_in_place(|| node.state.snapshot(group))?;
    let report = read(node, group, &mut copy, pace, |_, _| ()).await?;
    Some(note(node, group, copy.applied(), report))
}

/// Marks a copy by its verification, and returns that with the copy's new standing.
pub(super) fn note(
    node: &Node,
    group: GroupId,
    applied: &Applied,
    mut report: CopyReport,
) -> CopyReport {
    node.metrics.scrub.proved.add(u64::from(group != METADATA_GROUP));
    if report.finding() == Finding::Unadopted {
        node.copies.adoptions.note_reading(&node.state, group, applied, &report);
    }
    block_in_place(|| quarantine::note_verification(node, group, &mut report));
    report
}

/// Adds up a frozen `copy`, and shows `watch` each record. It changes nothing.
pub(super) async fn read(
    node: &Node,
    group: GroupId,
    copy: &mut SnapshotReader,
    pace: Pace,
    mut watch: impl FnMut(&[u8], &[u8]),
) -> Option<CopyReport> {
    let (applied, mut tally) = (copy.applied().clone(), ChecksumBuilder::default());
    let describe = || {
        let report = block_in_place(|| describe_copy(node, group, &applied));
        report.filter(|it| it.standing() != Standing::Surrendered)
    };
    describe()?;
    let mut add = |key: &[u8], value: &[u8]| {
        tally.add(key, value);
        watch(key, value);
    };
    let read = loop {
        match read_on(node, copy, pace, &mut add).await {
            Ok(false) => {}
            end => break end,
        }
    };
    let mut report = describe()?;
    match read {
        Ok(_) => tally.conclude(&applied, &mut report),
        Err(error) => {
            tracing::error!(group, %error, "this node's copy cannot be read: check the disk");
            report.set_finding(Finding::Unreadable);
        }
    }
    Some(report)
}

/// Shows `visit` the next few records, and returns whether they were the last.
pub(super) async fn read_on(
    node: &Node,
    copy: &mut SnapshotReader,
    pace: Pace,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> Result<bool, Unreadable> {
    let mut bytes = 0;
    let is_done = block_in_place(|| {
        copy.read_on(&mut |key, value| {
            let has_room = bytes < STEP_BYTES;
            if has_room {
                bytes += key.len() + value.len();
                visit(key, value);
            }
            has_room
        })
    })?;
    node.metrics.scrub.bytes.add(bytes as u64);
    match pace {
        Pace::Scrubbing { until } if Instant::now() < until => {
            node.snapshots.pace_scrubbing(bytes).await
        }
        Pace::Scrubbing { .. } | Pace::Awaited => node.snapshots.pace_archiving(bytes).await,
    }
    Ok(is_done)
}
