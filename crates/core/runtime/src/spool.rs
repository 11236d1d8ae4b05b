//! How spooled entries reach a follower that lacks them.
//!
//! The sender turns what its spool holds into [`appends`], and then calls [`ended`]. The receiver
//! passes each to [`deliver`], as fast as it has room. The follower answers as it does any append.

use crate::{Handling, Io, Mail};
use quillmark_ledger::Command;
use quillmark_model::{
    Body, Envelope, Excerpt, GroupId, IncarnationStamp, NodeId, ReplicaId, World,
};
use quillmark_replica::{Delivery, EntriesOrder, Input, memory_of};
use std::iter;

/// Whether an order can still be carried out. It must be asked again before each append.
pub fn may_send(io: &impl Io, group: GroupId, order: EntriesOrder) -> bool {
    io.view().is_some_and(|view| {
        view.presence(order.to).is_some() && view.own_replica(group) == Some(order.from)
    })
}

/// The appends that carry out `order`, of about `bytes` each. There are none if a snapshot is needed.
///
/// Each comes with the index that it reaches. They end at the first gap in `excerpts`, or before
/// an entry that has been damaged, which no follower would take.
pub fn appends(
    group: GroupId,
    order: EntriesOrder,
    excerpts: impl Iterator<Item = Excerpt>,
    bytes: usize,
) -> impl Iterator<Item = (u64, Envelope)> {
    let mut next = Some(order.after);
    let wanted = excerpts.take(if order.is_probe { 1 } else { usize::MAX });
    let selected = wanted.map(move |excerpt| order.select(excerpt));
    let unbroken = selected.take_while(move |excerpt| {
        let follows = next == Some(excerpt.previous.index);
        next = Some(excerpt.last().index);
        follows && excerpt.entries.iter().all(Command::is_intact)
    });
    let split = move |mut excerpt: Excerpt| {
        let probe = order.is_probe.then(|| excerpt.clone());
        let part =
            move || Some(excerpt.take_bytes(bytes, memory_of)).filter(|it| !it.entries.is_empty());
        probe.into_iter().chain(iter::from_fn(part))
    };
    unbroken.flat_map(split).map(move |excerpt| {
        let last = excerpt.last().index;
        let Excerpt { previous, entries } = excerpt;
        let body = Body::Append {
            previous,
            entries: entries.into(),
            commit: last,
            settled: last.min(order.settled),
        };
        (last, Envelope::new(group, order.from, order.to, order.term, body))
    })
}

/// Tells the leader that its order is over.
pub fn ended(io: &impl Io, group: GroupId, to: ReplicaId, delivery: Delivery) {
    io.post([Mail::signal(group, Input::EntriesEnded(to, delivery))]);
}

/// Hands one of [`appends`] to its replica, unless `peer` may not be heard.
pub fn deliver(io: &impl Io, peer: NodeId, stamp: IncarnationStamp, append: Envelope) -> bool {
    let (group, cost) = (append.group, append.cost() as u32);
    let is_expected = io.view().is_some_and(|view| view.own_replica(group) == Some(append.to))
        && append.from.node() == peer
        && io.frame_filter().admits_stamp(peer, stamp);
    if is_expected {
        let weight = match &append.body {
            Body::Append { entries, .. } => entries.iter().map(memory_of).sum::<usize>() as u32,
            _ => 0,
        };
        io.budget().begin_arriving(weight as usize);
        let (message, cost) = (Input::Spooled(append, weight), cost.max(weight));
        io.post([Mail { group, message, cost, handling: Handling::Prompt, is_sheddable: false }]);
    }
    is_expected
}
