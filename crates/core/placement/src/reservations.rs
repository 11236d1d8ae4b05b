//! Ids that have been handed out to nodes which have yet to join.
//!
//! A reservation is a command that can be given only once, so it is kept among the recent commands,
//! under a name made of a tag, the id and its holder. It is not forgotten before that node has joined.

use crate::{CommandId, Map, Refused, draft::Draft, validate::NODE_ID_LIMIT};
use quillmark_model::NodeId;

const TAG: &[u8] = b"nodeid";
/// Leaves room for other commands.
const MAX_RESERVATIONS: usize = 1 << 14;

/// Who a reservation is for, such as a hash of the node's address.
pub type Holder = [u8; 6];

fn name(node: NodeId, holder: Holder) -> CommandId {
    [TAG, &node.to_be_bytes(), &holder].concat().try_into().expect("the parts have 16 bytes")
}

impl Map {
    /// Whether `id` names the reservation of a node that has yet to join.
    pub(crate) fn is_open_reservation(&self, id: &CommandId) -> bool {
        let node = id.strip_prefix(TAG).and_then(<[u8]>::first_chunk);
        node.is_some_and(|&node| self.node(NodeId::from_be_bytes(node)).is_none())
    }
}

impl Draft<'_> {
    /// Repeating it for the same `holder` changes nothing.
    pub(crate) fn reserve(&mut self, node: NodeId, holder: Holder) -> Result<(), Refused> {
        let own = name(node, holder);
        if self.recorded_at(Some(own)).is_some() {
            return Ok(());
        }
        let of = |first, last| self.recorded_within(name(first, [0; 6])..=name(last, [u8::MAX; 6]));
        if self.map.node(node).is_some() || of(node, node).next().is_some() {
            return Err(Refused::IdTaken(node));
        }
        let open = of(0, NodeId::MAX).filter(|id| self.map.is_open_reservation(id)).count();
        if !(1..NODE_ID_LIMIT).contains(&node) || open >= MAX_RESERVATIONS {
            return Err(Refused::Inadmissible);
        }
        self.remember(Some(own))
    }
}
