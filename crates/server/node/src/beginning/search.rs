//! Reads as much of this node's disk as it takes to tell where history begins.

use crate::Node;
use quillmark_ledger::{Beginning, Scanner, UsedHead};
use quillmark_model::{Applied, CopyId, Data, Entry, GroupId, LogRecord, Stored};
use quillmark_proto::{group_of, limits::RESTORE_ACCOUNT};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

/// For each of the two readings, while statements wait.
const READING_BYTES: usize = 16 << 20;
/// What a copy counts as at least.
const COPY_BYTES: usize = 16 << 10;
/// A copy that is not there so long after its replica was loaded has been removed meanwhile.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(5);

/// The heads of the node's copies, and the entries that they may lack.
#[derive(Default)]
pub(crate) struct Material {
    heads: Vec<(GroupId, UsedHead)>,
    logs: Vec<(Vec<Entry>, Option<UsedHead>)>,
    /// The groups whose snapshot only the log knows of, each with the copy that it replaces.
    arriving: Vec<(GroupId, Option<CopyId>)>,
    /// When this disk was taken over from version 0.2, if it was.
    upgraded: Option<u64>,
}

impl Material {
    /// As a starting node finds them, in a cluster of `count` groups. No replica stores its log until it wakes.
    pub(crate) fn recovered<'a>(
        groups: impl IntoIterator<Item = (&'a GroupId, &'a Stored)>,
        count: u64,
        upgraded: Option<u64>,
    ) -> Material {
        let mut material = Material { upgraded, ..Material::default() };
        for (&group, stored) in groups.into_iter().filter(|it| *it.0 < count) {
            let head = stored.applied.as_ref().and_then(|it| head_of(group, it, count));
            material.heads.extend(head.map(|it| (group, it)));
            let Some(LogRecord::Tail(tail)) = &stored.record else { continue };
            let snapshot = tail.restore.as_ref().and_then(|it| head_of(group, it, count));
            if let Some(snapshot) = snapshot {
                material.heads.push((group, snapshot));
                material.arriving.push((group, stored.applied.as_ref().map(|it| it.copy)));
            }
            if !tail.entries.is_empty() {
                material.logs.push((tail.entries.to_vec(), snapshot.or(head)));
            }
        }
        material
    }

    /// A snapshot can be read only once its replica has been loaded, and has installed it again.
    pub(super) async fn await_snapshots(&self, node: &Node) {
        let mut loaded_at = None;
        for &(group, replaced) in &self.arriving {
            while block_in_place(|| node.state.applied(group)).map(|it| it.copy) == replaced {
                if node.loaded.load(Relaxed)
                    && loaded_at.get_or_insert_with(Instant::now).elapsed() > INSTALL_TIMEOUT
                {
                    return;
                }
                sleep(POLL).await;
            }
        }
    }

    /// As a restore has left them. May block.
    pub(super) fn stored(node: &Node) -> Material {
        let (view, count) = (node.view.load_full(), node.settings.cluster.groups);
        let spans = view.iter().flat_map(|view| view.map().spans_of(node.settings.id));
        let head = |group| Some((group, head_of(group, &node.state.applied(group)?, count)?));
        Material {
            heads: spans.flat_map(|it| it.groups.clone()).filter_map(head).collect(),
            ..Material::default()
        }
    }

    /// Also returns the copies that may have an earlier change than any that was found. May block.
    pub(super) fn search(self, node: &Node) -> (Beginning, Vec<(GroupId, UsedHead)>) {
        let Material { mut heads, logs, upgraded, .. } = self;
        let mut found = Beginning::default();
        heads.iter().for_each(|(_, head)| found.note_head(head));
        logs.into_iter().for_each(|(entries, head)| found.note_log(&entries, head.as_ref()));
        found.has_older_data |= found.has_changes && node.state.legacy().is_inherited();

        let mut left = READING_BYTES;
        for &(group, _) in &heads {
            if left > 0 && !found.has_older_data {
                left = left.saturating_sub(read(node, group, |head, scan| {
                    found.seek_older_data(head, scan, left)
                }));
            }
        }
        heads.sort_unstable_by_key(|(_, head)| head.before_changes());
        let mut left = READING_BYTES;
        heads.retain(|(group, head)| {
            if left > 0 && found.may_be_preceded_by(head) {
                left = left.saturating_sub(read(node, *group, |_, scan| {
                    found.seek_first_change(scan, left)
                }));
            }
            left == 0 && found.may_be_preceded_by(head)
        });
        heads.shrink_to_fit();
        found.limit_to(node.agreed_unix_micros().saturating_mul(1_000));
        found.limit_to_upgrade(upgraded);
        (found, heads)
    }
}

/// Reads those copies too, in the background, so that no change of this node's lies before the beginning.
pub(super) fn finish(node: &Node, unread: Vec<(GroupId, UsedHead)>) {
    let Some(shared) = node.this.upgrade() else { return };
    node.snapshots.runtime().spawn(async move {
        let node = &*shared;
        for (group, head) in unread {
            let known = super::current(node).map(|it| it.beginning);
            let Some(mut found) =
                known.filter(|it| it.has_older_data && it.may_be_preceded_by(&head))
            else {
                return;
            };
            let seek = || read(node, group, |_, scan| found.seek_first_change(scan, usize::MAX));
            let bytes = tokio::task::block_in_place(seek);
            super::update(node, |it| it.beginning.merge(found));
            node.snapshots.pace_archiving(bytes).await;
        }
    });
}

fn head_of(group: GroupId, applied: &Applied, count: u64) -> Option<UsedHead> {
    UsedHead::of(applied, group == group_of(RESTORE_ACCOUNT.as_bytes(), count))
}

/// Has `seek` read a frozen copy, and returns what that counts as. The scrubber sees to a read that fails.
fn read(node: &Node, group: GroupId, seek: impl FnOnce(&UsedHead, Scanner<'_>) -> usize) -> usize {
    let bytes = node.state.snapshot(group).and_then(|copy| {
        let head = head_of(group, copy.applied(), node.settings.cluster.groups)?;
        Some(seek(&head, &|start, end, visit| _ = copy.scan(start, end, visit)))
    });
    bytes.unwrap_or(0).max(COPY_BYTES)
}
