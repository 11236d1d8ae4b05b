//! Acknowledges that a node's removed replicas have stopped, and that a retired node has.
//!
//! A retired node is given no map beyond the one that retired it, since its machine may be in other
//! hands. If the deltas up to that map are gone, it is only told that it has retired. It stores the
//! news, stops every replica for good, and then sends its last acknowledgement to the node that
//! told it. Nobody can ask a node that has exited. So it runs on until that acknowledgement is in
//! the map, where every `Move` finds it, however much later and on whichever node.

use super::ControlPlane;
use crate::{
    RemovalAck, StartError, StopReason,
    codec::{self, Recovered},
    map::gossip::deltas_to_retirement,
    message::{Body, Retirement},
    outbox::Storing,
};
use quillmark_model::{Disk, MapVersion, Moment, NodeId};
use quillmark_placement::NodeState;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};

const KEY: &str = "retirement";
const REPEAT: Duration = Duration::from_millis(100);

/// How far this node's own retirement has got.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    #[default]
    Member,
    Retired,
    /// Nobody waits for its word any more.
    Departed,
}

#[derive(Debug, Default)]
pub(super) struct Departure {
    stored: Stage,
    storing: Option<Stage>,
    /// The last node to say that this one has retired.
    informant: Option<NodeId>,
    /// All that have, while this node has no map.
    informants: BTreeSet<NodeId>,
    next_word: Moment,
}

impl Departure {
    pub(super) fn recover(recovered: &Recovered) -> Result<Departure, StartError> {
        match codec::recover(recovered, KEY)?.unwrap_or_default() {
            Stage::Departed => Err(StopReason::Retired.into()),
            stored => Ok(Departure { stored, ..Departure::default() }),
        }
    }
}

impl ControlPlane {
    pub(super) fn give_removal_ack(&mut self, to: NodeId) {
        if let Some(enforced) = self.view().map(|view| view.enforced_map_version()) {
            self.outbox.send(to, Body::RemovalAck(RemovalAck { disk: self.disk.id, enforced }));
        }
    }

    /// Whether a control message is done with because its `author` has retired. That is then told
    /// so.
    pub(super) fn answers_as_retired(
        &mut self,
        author: Disk,
        version: MapVersion,
        body: &Body,
    ) -> bool {
        let Some(map) = self.map_store.durable() else { return false };
        let record = map.node(author.node).filter(|it| it.standing == NodeState::Retired);
        let Some(record) = record else { return false };
        let is_over = record.departed || record.disk() != author.id;
        let is_refused = match body {
            Body::Announce | Body::Ping => return false,
            Body::Retired(_) => return true,
            Body::Fetch(_) | Body::FetchWhole(_) | Body::FetchPages { .. } | Body::Survey(..) => {
                true
            }
            Body::MetadataRequest(..) | Body::RelayedReport(..) | Body::LastWord => true,
            // Until it exits, it may be the only one that an operator has told, or the only way round a cut link.
            _ => is_over,
        };
        // It deletes all that it holds on being told, so that must not rest on a damaged map.
        if !is_refused || !self.addresses.knows(author.node) || !map.is_head_sound() {
            return is_refused;
        }
        // With the map itself, it holds every edit that it acts on, as `cluster recover` expects of a survivor.
        let deltas = deltas_to_retirement(author.node, version, &self.map_store);
        let retirement =
            Retirement { disk: author.id, peer: record.location.peer.clone(), is_over };
        let answer = deltas
            .filter(|_| !is_over && version > 0)
            .map_or(Body::Retired(retirement), Body::Deltas);
        self.outbox.send(author.node, answer);
        if matches!(body, Body::LastWord) && !is_over {
            self.metadata_client.record_departure(author, self.now, &mut self.outbox);
        }
        true
    }

    /// Whether `node` has given its last word, so that nothing more is believed of it.
    pub(super) fn has_departed(&self, node: NodeId) -> bool {
        self.map_store.durable().and_then(|map| map.node(node)).is_some_and(|it| it.departed)
    }

    /// Whether this node is sure to remember that it has retired.
    pub(super) fn is_retired(&self) -> bool {
        let own = || self.map_store.durable()?.node(self.disk.node);
        self.departure.stored > Stage::Member
            || own().is_some_and(|it| it.standing == NodeState::Retired)
    }

    pub(super) fn hear_of_retirement(&mut self, from: NodeId, retirement: Retirement) {
        if retirement.disk != self.disk.id {
            return;
        }
        if self.map_store.latest().is_none() && !self.is_meant(from, &retirement) {
            return;
        }
        // It is left as empty as it was.
        if self.map_store.latest().is_none() && retirement.is_over {
            return self.stop(StopReason::Retired);
        }
        let stage = if retirement.is_over { Stage::Departed } else { Stage::Retired };
        self.departure.informant = Some(from);
        if stage > self.departure.stored && self.departure.storing.is_none() {
            self.departure.storing = Some(stage);
            self.outbox.store(Storing::Retirement, vec![(KEY.into(), Some(codec::encode(&stage)))]);
        }
    }

    /// A node without a map knows no cluster, and another may have taken over an address in its file. So the
    /// retired node must have had this one's address, or most of the others in the file must say the same.
    fn is_meant(&mut self, from: NodeId, retirement: &Retirement) -> bool {
        let (file, informants) = (&self.settings.file, &mut self.departure.informants);
        informants.extend(file.node(from).map(|it| it.id));
        self.outbox.header.address.as_ref() == Some(&retirement.peer)
            || 2 * informants.len() >= file.nodes.len()
    }

    pub(super) fn retirement_stored(&mut self) {
        self.departure.stored = self.departure.storing.take().expect("a store was begun");
        if self.departure.stored == Stage::Departed {
            return self.stop(StopReason::Retired);
        }
        if let Some(map) = self.map_store.durable().cloned() {
            self.follow_neighbours(&map);
        }
    }

    /// Gives this retired node's word, once it is true. Without a view, no replica has had a turn in this
    /// incarnation, and none will.
    pub(super) fn depart(&mut self) {
        self.metadata_client.stand_down(&mut self.outbox);
        if let Some(informant) = self.departure.informant
            && self.now >= self.departure.next_word
            && self.view().is_none_or(|view| view.is_retired())
            && !self.publisher.is_enforcing()
        {
            self.departure.next_word = self.now + REPEAT;
            self.outbox.send(informant, Body::LastWord);
        }
    }
}
