//! Holds back the control messages that a whole cluster can send to one node at once.
//!
//! Any node may call on a member of the metadata group. That member's heartbeats, and the Raft
//! messages that wait for its neighbours' incarnation tables, must not queue behind such a crowd.
//! So the thread that runs a control plane passes each event through a [`Backlog`], and takes from
//! that only when it has nothing else to do, and once with each tick.
//!
//! The backlog is a fair queue with one flow for each kind of message. So joins and reports of
//! failures do not wait for each other, or for a flood of any other kind.

use crate::{ControlPlane, Event, message::Kind};
use bytes::Bytes;
use quillmark_model::NodeId;
use std::collections::{BTreeMap, VecDeque};

/// Beyond either bound, the oldest message of the commonest kind is dropped unread.
const MAX_MESSAGES: usize = 2048;
const MAX_BYTES: usize = 16 << 20;

/// The control messages that do not come from a neighbour, or that a neighbour only passes on.
#[derive(Debug, Default)]
pub struct Backlog {
    /// None is empty.
    queues: BTreeMap<Kind, VecDeque<(NodeId, Bytes)>>,
    last_turn: Kind,
    messages: usize,
    bytes: usize,
}

impl Backlog {
    /// Gives `event` back, unless it can wait.
    pub fn sort(&mut self, event: Event, control_plane: &ControlPlane) -> Option<Event> {
        let Event::ControlMessage { from, bytes } = &event else { return Some(event) };
        let kind = Kind::of(bytes);
        if control_plane.watches(*from) && !kind.is_passed_on() {
            return Some(event);
        }
        self.push(kind, *from, bytes.clone());
        None
    }

    /// The oldest message of the kind whose turn it is.
    pub fn pop(&mut self) -> Option<Event> {
        let kinds = || self.queues.keys().copied();
        self.last_turn = kinds().find(|&kind| kind > self.last_turn).or(kinds().next())?;
        self.take(self.last_turn)
    }

    fn push(&mut self, kind: Kind, from: NodeId, bytes: Bytes) {
        while (self.messages >= MAX_MESSAGES || self.bytes + bytes.len() > MAX_BYTES)
            && let Some((&commonest, _)) = self.queues.iter().max_by_key(|(_, it)| it.len())
        {
            self.take(commonest);
        }
        (self.messages, self.bytes) = (self.messages + 1, self.bytes + bytes.len());
        self.queues.entry(kind).or_default().push_back((from, bytes));
    }

    fn take(&mut self, kind: Kind) -> Option<Event> {
        let queue = self.queues.get_mut(&kind)?;
        let (from, bytes) = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&kind);
        }
        (self.messages, self.bytes) = (self.messages - 1, self.bytes - bytes.len());
        Some(Event::ControlMessage { from, bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        codec::encode,
        message::{Body, Header},
    };

    /// The places in `offered` of the messages that come out, each of which has that kind and size.
    fn served(offered: &[(&Body, usize)]) -> Vec<usize> {
        let mut backlog = Backlog::default();
        for (from, &(body, size)) in (0..).zip(offered) {
            backlog.push(Kind::of(&encode(&(Header::default(), body))), from, vec![0; size].into());
        }
        let sender = |event| match event {
            Event::ControlMessage { from, .. } => from as usize,
            _ => unreachable!("it holds only messages"),
        };
        std::iter::from_fn(|| backlog.pop()).map(sender).collect()
    }

    #[test]
    fn only_the_latest_messages_are_kept_and_in_their_order() {
        let flood = [(&Body::Ping, 1); MAX_MESSAGES + 10];
        assert_eq!(served(&flood), Vec::from_iter(10..flood.len()));
        assert_eq!(served(&[(&Body::Ping, MAX_BYTES / 2); 5]), [3, 4]);
        assert_eq!(served(&[(&Body::Ping, MAX_BYTES + 1); 2]), [1]);
    }

    #[test]
    fn a_flood_of_one_kind_neither_delays_nor_drops_another() {
        let mut offered = [(&Body::Ping, 1); 3 * MAX_MESSAGES];
        (offered[0].0, offered[9].0) = (&Body::Pong, &Body::Pong);
        let served = served(&offered);
        assert_eq!((served[1], served[3], served.len()), (0, 9, MAX_MESSAGES));
    }
}
