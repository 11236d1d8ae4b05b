//! Ids that have been handed out to nodes which have yet to join.
//!
//! A reservation is a command that can be given only once, so it is kept among the recent commands,
//! under a name made of a tag, the id and its holder. It is not forgotten before that node has joined.
//! It also tells whether that node has come to other addresses than those that it was listed with.

use crate::{
    CommandId, Location, Map, Refused,
    map::{edit::MapEdit, validate::NODE_ID_LIMIT},
};
use quillmark_model::NodeId;
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::xxh3_64;

const TAG: &[u8] = b"nodeid";
/// Leaves room for other commands.
const MAX_RESERVATIONS: usize = 1 << 14;

/// Who a reservation is for: a hash of the client address, which names the holder, and then a
/// shorter one of the peer address.
pub type Holder = [u8; 6];

/// The holder that is listed with these addresses.
pub fn holder_at(client: &str, peer: &str) -> Holder {
    let [a, b, c, d, ..] = xxh3_64(client.as_bytes()).to_be_bytes();
    let [e, f, ..] = xxh3_64(peer.as_bytes()).to_be_bytes();
    [a, b, c, d, e, f]
}

fn name(node: NodeId, holder: Holder) -> CommandId {
    [TAG, &node.to_be_bytes(), &holder].concat().try_into().expect("the parts have 16 bytes")
}

fn names(first: NodeId, last: NodeId) -> RangeInclusive<CommandId> {
    name(first, [0; 6])..=name(last, [u8::MAX; 6])
}

fn holder_in(name: &CommandId) -> Holder {
    *name.last_chunk().expect("a name ends with its holder")
}

impl Map {
    /// Whether the id `node` was reserved for another peer address than `peer`.
    pub fn expects_elsewhere(&self, node: NodeId, peer: &str) -> bool {
        self.holder_of(node).is_some_and(|it| it[4..] != holder_at("", peer)[4..])
    }

    /// Whether it was reserved for another address of either kind, which files may therefore list.
    pub(crate) fn was_listed_elsewhere(&self, node: NodeId, location: &Location) -> bool {
        self.holder_of(node).is_some_and(|it| it != holder_at(&location.client, &location.peer))
    }

    fn holder_of(&self, node: NodeId) -> Option<Holder> {
        self.recent_commands.range(names(node, node)).next().map(|(name, _)| holder_in(name))
    }

    /// Whether `id` names the reservation of a node that has yet to join.
    pub(crate) fn is_open_reservation(&self, id: &CommandId) -> bool {
        let node = id.strip_prefix(TAG).and_then(<[u8]>::first_chunk);
        node.is_some_and(|&node| self.node(NodeId::from_be_bytes(node)).is_none())
    }
}

impl MapEdit<'_> {
    /// Repeating it for the same client address changes nothing.
    pub(crate) fn reserve(&mut self, node: NodeId, holder: Holder) -> Result<(), Refused> {
        let of = |first, last| self.recorded_within(names(first, last));
        if of(node, node).any(|it| holder_in(it)[..4] == holder[..4]) {
            return Ok(());
        }
        if self.map.node(node).is_some() || of(node, node).next().is_some() {
            return Err(Refused::IdTaken(node));
        }
        let open = of(0, NodeId::MAX).filter(|id| self.map.is_open_reservation(id)).count();
        if !(1..NODE_ID_LIMIT).contains(&node) || open >= MAX_RESERVATIONS {
            return Err(Refused::Inadmissible);
        }
        self.remember(Some(name(node, holder)))
    }
}
