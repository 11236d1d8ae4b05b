//! Collects the actions that the parts of the control plane ask for.

use crate::{
    Action, Counts, codec,
    joining::incarnation_tables::{IncarnationTable, IncarnationTables},
    message::{Body, Header, Relayed},
};
use bytes::Bytes;
use quillmark_model::{DiskId, NodeId, Urgency};
use std::collections::{BTreeMap, VecDeque};

/// What a store is for. At most one of each kind is in flight, but for `Incarnations` and `Memo`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Storing {
    Identity,
    Incarnations,
    /// The incarnation that has superseded this one.
    Successor,
    Map,
    FenceRecords,
    ShutdownFence,
    Destroyed,
    /// That this very disk was declared destroyed.
    Banishment,
    /// How far this node's retirement has got.
    Retirement,
    /// What the node has asked to have remembered.
    Memo,
    /// Nothing, to see how long a sync takes.
    Probe,
}

#[derive(Debug)]
pub(crate) struct Actions {
    node: NodeId,
    /// Every control message ends with it.
    pub(crate) disk: Option<DiskId>,
    pub(crate) header: Header,
    pub(crate) tables: IncarnationTables,
    pub(crate) counts: Counts,
    pub(crate) actions: VecDeque<Action>,
    /// Control messages from this node to itself.
    pub(crate) loopback: VecDeque<Body>,
    stores: BTreeMap<u64, Storing>,
    last_token: u64,
}

impl Actions {
    pub(crate) fn new(node: NodeId, tables: IncarnationTables) -> Actions {
        let (disk, header, counts, actions, loopback, stores) = Default::default();
        Actions { node, disk, header, tables, counts, actions, loopback, stores, last_token: 0 }
    }

    pub(crate) fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    /// Returns how many bytes that puts on the network.
    pub(crate) fn send(&mut self, to: NodeId, body: Body) -> usize {
        if to == self.node {
            self.loopback.push_back(body);
            return 0;
        }
        let bytes = self.counted_message(to, body);
        let length = bytes.len();
        self.push(Action::Send { to, bytes });
        length
    }

    pub(crate) fn send_with_time(&mut self, to: NodeId, body: Body) {
        let message = self.counted_message(to, body);
        self.counts.note_bytes_sent += size_of::<u64>() as u64;
        self.push(Action::SendWithTime { to, message });
    }

    fn counted_message(&mut self, to: NodeId, body: Body) -> Bytes {
        let bytes = self.message(body, self.tables.unread_by(to));
        self.counts.notes_sent += 1;
        self.counts.note_bytes_sent += bytes.len() as u64;
        bytes
    }

    /// Sends a control message through the nodes of `way`, if there are any.
    pub(crate) fn send_by(&mut self, way: &[NodeId], body: Body) {
        if let Some((&first, ahead)) = way.split_first() {
            let (ahead, message) = (ahead.to_vec(), self.message(body, self.tables.whole()));
            self.send(first, Body::Relayed(Relayed { passed: Vec::new(), ahead, message }));
        }
    }

    /// Sends a control message through the nodes of `way`, which ends at `to`, or directly if there
    /// are none.
    pub(crate) fn send_along(&mut self, (to, way): (NodeId, &[NodeId]), body: Body) {
        match way {
            [] => drop(self.send(to, body)),
            _ => self.send_by(way, body),
        }
    }

    fn message(&self, body: Body, table: IncarnationTable) -> Bytes {
        codec::encode(&(&self.header, body, table, self.disk))
    }

    pub(crate) fn store(&mut self, purpose: Storing, values: Vec<(String, Option<Bytes>)>) {
        let token = self.token();
        // These vouch for everything that is ahead of them in the log's queue.
        let vouches = matches!(purpose, Storing::FenceRecords | Storing::ShutdownFence);
        let urgency = if vouches { Urgency::Hot } else { Urgency::Quiet };
        self.stores.insert(token, purpose);
        self.push(Action::Store { token, values, urgency });
    }

    pub(crate) fn is_storing(&self, purpose: &Storing) -> bool {
        self.stores.values().any(|other| other == purpose)
    }

    pub(crate) fn stored(&mut self, token: u64) -> Option<Storing> {
        self.stores.remove(&token)
    }

    /// A number not used before in this incarnation.
    pub(crate) fn token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }
}
