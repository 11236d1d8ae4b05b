//! Comparing a shelved copy that stands at none of its caveats' checksums, key by key.
//!
//! Values carry no version, so one that differs may be a later write, and proves nothing. But if the
//! present copy has every one of its values, it holds nothing that could be lost with it.

use super::digest::STEP_BYTES;
use crate::Node;
use quillmark_model::{CopyId, Data, GroupId, section};
use quillmark_store::SnapshotReader;
use tokio::task::block_in_place;

/// Returns whether it did. A copy that is found to be `irreplaceable` is added to those, and not read again.
pub(super) async fn discard_if_redundant(
    node: &Node,
    group: GroupId,
    shelved: CopyId,
    irreplaceable: &mut Vec<CopyId>,
) -> bool {
    if irreplaceable.contains(&shelved) {
        return false;
    }
    let found = is_redundant(node, group, shelved).await;
    if found == Some(true) {
        block_in_place(|| node.state.discard_shelved(group, shelved));
    } else if found == Some(false) {
        tracing::info!(group, "a shelved copy has values that the present one lacks");
        irreplaceable.push(shelved);
    }
    found == Some(true)
}

/// Whether this node's present copy has every value of the `shelved` one. `None` if that cannot be
/// told, for want of a copy in service.
async fn is_redundant(node: &Node, group: GroupId, shelved: CopyId) -> Option<bool> {
    let mut old = block_in_place(|| node.state.snapshot_shelved(group, shelved))?;
    let is_in_service = |it: &SnapshotReader| !node.state.is_condemned(group, it.applied().copy);
    let present = block_in_place(|| node.state.snapshot(group)).filter(is_in_service);
    loop {
        let (mut bytes, mut has_all) = (0, true);
        let mut visit = |key: &[u8], value: &[u8]| {
            if bytes >= STEP_BYTES {
                return false;
            }
            bytes += key.len() + value.len();
            // Outcomes expire, and cannot be exported.
            has_all = key.first() == Some(&section::OUTCOMES)
                || present.as_ref().is_some_and(|it| holds(it, key, value));
            has_all
        };
        let read = block_in_place(|| old.read_on(&mut visit));
        node.metrics.scrub.bytes.add(2 * bytes as u64);
        node.snapshots.pace_archiving(2 * bytes).await;
        match read {
            Ok(true) => return present.as_ref().is_none_or(is_in_service).then_some(true),
            Ok(false) if has_all => {}
            _ => return present.map(|_| false),
        }
    }
}

/// May block.
fn holds(copy: &SnapshotReader, key: &[u8], value: &[u8]) -> bool {
    let mut is_equal = false;
    let read = copy.scan(key, &[key, &[0]].concat(), &mut |_, found| {
        is_equal = found == value;
        false
    });
    read.is_ok() && is_equal
}
