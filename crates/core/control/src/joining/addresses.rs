//! Where to reach other nodes.
//!
//! The file comes before the map, so that it can route a link through a proxy. But files are not
//! kept up to date, so once a node has moved, only its own word and the map's count. The same goes for
//! an entry that has proved [stale](super::stale), since a move before a node has joined leaves no record.

use super::stale::StaleEntries;
use crate::{Action, message::Body, outbox::Actions};
use quillmark_config::ClusterFile;
use quillmark_model::{DialFailure, IncarnationId, Moment, NodeId};
use quillmark_placement::Map;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// How many nodes may be joining or moving at once. One that is forgotten introduces itself again.
const MAX_CLAIMS: usize = 1024;
/// How many nodes that have just moved are introduced to each other at a time.
const MAX_INTRODUCED: usize = 64;
const MAX_ADDRESS_BYTES: usize = 300;
/// A claim must be renewed, since it may have been a late control message from an address that is
/// now empty.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
/// How often claims are expired, and how long a node that has just moved tries its file or its map.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Once in this many reviews, a member that has never been heard is called at the file's address.
const REVIEWS_PER_CALL: usize = 5;
/// How many entries that differ from the map are tried out in one review.
const MAX_TRIED_AT_ONCE: usize = 16;

#[derive(Debug)]
pub(crate) struct Addresses {
    node: NodeId,
    listed: BTreeMap<NodeId, String>,
    map: Option<Arc<Map>>,
    /// What nodes have said of themselves that the map does not show yet, and when.
    claims: BTreeMap<NodeId, (String, Moment)>,
    /// Claims that other nodes have passed on. They are passed no further, so that they can expire.
    hearsay: BTreeMap<NodeId, (String, Moment)>,
    /// Whether it is the file's turn even for nodes that have moved.
    tries_file: bool,
    /// The nodes that have been heard in this incarnation, and so since the file was written.
    heard: BTreeSet<NodeId>,
    /// The one node for which it is the file's turn in any case.
    calling: Option<NodeId>,
    stale: StaleEntries,
    /// The nodes whose entries have been tried out.
    tried: BTreeSet<NodeId>,
    reviews: usize,
    next_review: Moment,
    table: BTreeMap<NodeId, String>,
}

impl Addresses {
    pub(crate) fn new(node: NodeId, file: &ClusterFile, outbox: &mut Actions) -> Addresses {
        let mut addresses = Addresses {
            node,
            listed: file.nodes.iter().map(|entry| (entry.id, entry.peer.clone())).collect(),
            map: None,
            claims: BTreeMap::new(),
            hearsay: BTreeMap::new(),
            tries_file: false,
            heard: BTreeSet::new(),
            calling: None,
            stale: StaleEntries::default(),
            tried: BTreeSet::new(),
            reviews: 0,
            next_review: Moment(0),
            table: BTreeMap::new(),
        };
        addresses.update(outbox);
        addresses
    }

    pub(crate) fn knows(&self, node: NodeId) -> bool {
        self.table.contains_key(&node)
    }

    /// The `index`th known node, counting round and round.
    pub(crate) fn pick(&self, index: u64) -> NodeId {
        let index = (index % self.table.len() as u64) as usize;
        *self.table.keys().nth(index).expect("the index is within the table")
    }

    /// Notes the address that `node` gives for itself, and whether it says that it has moved.
    pub(crate) fn welcome(
        &mut self,
        (node, incarnation): (NodeId, IncarnationId),
        (address, moved): (String, bool),
        now: Moment,
        outbox: &mut Actions,
    ) {
        if let Some(listed) = self.listed.get(&node) {
            self.heard.insert(node);
            (*listed != address).then(|| self.stale.hear(node, incarnation));
        }
        if self.calling.take_if(|called| *called == node).is_some() {
            self.update(outbox);
        }
        let is_news = match self.mapped(node) {
            Some(mapped) => *mapped != address,
            None => {
                moved
                    || self
                        .listed
                        .get(&node)
                        .is_none_or(|it| self.stale.contains(node) && *it != address)
                    || self.map.as_ref().is_some_and(|map| map.expects_elsewhere(node, &address))
            }
        };
        if !is_news || address.len() > MAX_ADDRESS_BYTES {
            if self.claims.remove(&node).or(self.hearsay.remove(&node)).is_some() {
                self.update(outbox);
            }
            return;
        }
        if self.claims.len() == MAX_CLAIMS && !self.claims.contains_key(&node) {
            self.claims.pop_first();
        }
        self.claims.insert(node, (address.clone(), now));
        if self.table.get(&node) != Some(&address) {
            tracing::info!(node, address, "a node has a new address");
            self.update(outbox);
        }
    }

    pub(crate) fn note_failure(&mut self, node: NodeId, address: &str, failure: DialFailure) {
        if let Some(listed) = self.listed.get(&node) {
            self.stale.note_failure(node, failure, listed == address);
        }
    }

    /// A node of another cluster has answered for `node`.
    pub(crate) fn note_stranger(&mut self, node: NodeId) {
        if let Some(address) = self.table.get(&node).cloned() {
            self.note_failure(node, &address, DialFailure::Vacant);
        }
    }

    /// Takes in what another node has heard of members that have moved.
    pub(crate) fn hear(
        &mut self,
        claims: Vec<(NodeId, String)>,
        now: Moment,
        outbox: &mut Actions,
    ) {
        for (node, address) in claims {
            if address.len() <= MAX_ADDRESS_BYTES
                && self.mapped(node).is_some_and(|it| *it != address)
            {
                self.hearsay.insert(node, (address, now));
            }
        }
        self.update(outbox);
    }

    pub(crate) fn follow_map(&mut self, map: &Arc<Map>, outbox: &mut Actions) {
        self.map = Some(map.clone());
        outbox.header.moved = self.is_misplaced() || map.node(self.node).is_some_and(|it| it.moved);
        for claims in [&mut self.claims, &mut self.hearsay] {
            claims.retain(|&node, (address, _)| {
                map.node(node).is_none_or(|record| record.location.peer != *address)
            });
        }
        self.update(outbox);
    }

    /// Until the map shows this node's own move, nobody can find it, and others may have moved along
    /// with it. Either its file or its map may then be the newer, so it tries them in turn.
    pub(crate) fn review(&mut self, now: Moment, outbox: &mut Actions) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;
        let before = (self.claims.len(), self.hearsay.len(), self.tries_file);
        for claims in [&mut self.claims, &mut self.hearsay] {
            claims.retain(|_, (_, at)| now - *at < CLAIM_TIMEOUT);
        }
        self.tries_file = self.is_misplaced() && !self.tries_file;
        if self.stale.review() || before != (self.claims.len(), self.hearsay.len(), self.tries_file)
        {
            self.update(outbox);
        }
        self.introduce(outbox);
        self.call_stray(outbox);
        self.try_entries(outbox);
    }

    /// A node that is no neighbour may not be dialed for hours, and clients would be sent to its old
    /// address meanwhile.
    fn try_entries(&mut self, outbox: &mut Actions) {
        let differs = |node| self.mapped(node).is_some_and(|it| self.table.get(&node) != Some(it));
        let untried = self.listed.keys().copied().filter(|it| !self.tried.contains(it));
        let doubtful = untried.filter(|&node| node != self.node && differs(node));
        for node in doubtful.take(MAX_TRIED_AT_ONCE).collect::<Vec<_>>() {
            self.tried.insert(node);
            outbox.send(node, Body::Announce);
        }
    }

    /// A member may have moved unrecorded, and all that it knew may have moved since. Then only the
    /// others' newer files say where it is. Any control message tells it where its sender is.
    fn call_stray(&mut self, outbox: &mut Actions) {
        self.reviews += 1;
        let may_be_stray = |(node, listed): &(&NodeId, &String)| {
            self.reviews.is_multiple_of(REVIEWS_PER_CALL)
                && **node != self.node
                && !self.heard.contains(node)
                && self.table.get(node) != Some(listed)
        };
        let strays: Vec<_> =
            self.listed.iter().filter(may_be_stray).map(|(&node, _)| node).collect();
        let next = strays.get(self.reviews / REVIEWS_PER_CALL % strays.len().max(1)).copied();
        if std::mem::replace(&mut self.calling, next) != next {
            self.update(outbox);
        }
        if let Some(node) = next {
            outbox.send(node, Body::Moved(Vec::new()));
        }
    }

    /// Two members that have both moved cannot find each other, and the metadata group may need their
    /// link before it can record either move.
    fn introduce(&self, outbox: &mut Actions) {
        let moved = self.claims.iter().filter(|(node, _)| self.mapped(**node).is_some());
        let moved = moved.map(|(&node, (address, _))| (node, address.clone()));
        let moved: Vec<_> = moved.take(MAX_INTRODUCED).collect();
        if moved.len() > 1 {
            for &(node, _) in &moved {
                outbox.send(node, Body::Moved(moved.clone()));
            }
        }
    }

    fn is_misplaced(&self) -> bool {
        self.mapped(self.node).is_some_and(|mapped| *mapped != self.listed[&self.node])
    }

    fn mapped(&self, node: NodeId) -> Option<&String> {
        Some(&self.map.as_ref()?.node(node)?.location.peer)
    }

    fn update(&mut self, outbox: &mut Actions) {
        let mut table = self.listed.clone();
        let records = || self.map.iter().flat_map(|map| map.nodes());
        let running = records().filter(|(_, it)| !it.is_missing() && !it.is_gone());
        let in_use: BTreeSet<_> = running.map(|(_, it)| &it.location.peer).collect();
        for (&node, record) in records() {
            let tries_file = self.tries_file || self.calling == Some(node);
            // If it is in use by this very node, the file and the map agree.
            let is_taken = self.listed.get(&node).is_some_and(|it| in_use.contains(it));
            let is_outdated = record.moved || is_taken || self.stale.contains(node);
            if is_outdated && !tries_file || !table.contains_key(&node) {
                table.insert(node, record.location.peer.clone());
            }
        }
        let claims = self.hearsay.iter().chain(&self.claims);
        table.extend(claims.map(|(&node, (address, _))| (node, address.clone())));
        if table != self.table {
            self.table = table;
            outbox.push(Action::Addresses(self.table.clone()));
        }
    }
}
