//! A shelved copy outlives a move, but not its node's retirement. So that waits for it.

use super::peers::{self, is_gone};
use crate::Node;
use quillmark_coordinator::View;
use quillmark_model::{CopyId, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_placement::NodeState;

/// Whether the group is leaving a node that is being retired, and that has shelved a copy of it, while
/// this node's `own` copy is still unchecked. One of the `voters` that does not say may have, unless it is gone.
pub(super) async fn retires_shelved_copy(
    node: &Node,
    view: &View,
    group: GroupId,
    own: CopyId,
    voters: &[ReplicaId],
) -> bool {
    // A caveat without a checksum is struck only after the move.
    let is_unchecked = node.state.caveats(group, own).iter().any(|it| !it.checksums.is_empty());
    if group == METADATA_GROUP || !is_unchecked {
        return false;
    }
    for id in view.assignment(group).map(|it| it.leaving.clone()).unwrap_or_default() {
        let is_awaited = voters.contains(&id) && !is_gone(view, id);
        if view.map().node(id.node()).is_some_and(|it| it.standing == NodeState::Retiring)
            && peers::describe(node, group, id).await.map_or(is_awaited, |it| it.shelved > 0)
        {
            return true;
        }
    }
    false
}
