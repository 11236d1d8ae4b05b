//! Finds out whether the map in this node's memory has gone wrong.
//!
//! A flipped bit shows when the map is added up anew, which is done a part at a time. A wrong edit, or a
//! wrong map from the disk, adds up. It shows against the sum that its last edit stated, or else in those that
//! the neighbours send with their heartbeats.

use crate::{
    joining::addresses::Addresses,
    map::store::MapStore,
    message::{Body, PendingId},
    outbox::Actions,
};
use quillmark_model::{GroupId, MapVersion, Moment, NodeId};
use quillmark_placement::{Map, Sum};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const PROOF_INTERVAL: Duration = Duration::from_secs(1);
/// This many take about 1.4 ms, on the thread that sends heartbeats.
const SPANS_PER_PROOF: usize = 16_384;
/// For how long a heartbeat's sum counts.
const SUM_LIFE: Duration = Duration::from_secs(1);
/// How long an answer is awaited before the next node is asked.
const ASK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(crate) struct MapCheck {
    next_proof: Moment,
    next_group: GroupId,
    heard: BTreeMap<NodeId, Heard>,
    next_question: Moment,
    questions: u64,
    /// The sum that the neighbours have outvoted. A node that shows it cannot help.
    outvoted: Option<Sum>,
}

#[derive(Debug, Clone, Copy)]
struct Heard {
    version: MapVersion,
    sum: Sum,
    at: Moment,
}

impl MapCheck {
    /// Adds up the next part of the map, if that is due.
    pub(crate) fn prove(&mut self, map_store: &mut MapStore, now: Moment) {
        let Some(map) = map_store.latest().filter(|_| now >= self.next_proof) else { return };
        self.next_proof = now + PROOF_INTERVAL;
        self.heard.retain(|_, heard| now - heard.at < SUM_LIFE);
        let (start, rest) = (self.next_group, self.next_group..GroupId::MAX);
        let end = map.spans_in(rest).nth(SPANS_PER_PROOF).map(|span| span.groups.start);
        self.next_group = end.filter(|&end| end > start).unwrap_or(0);
        if !map.is_head_sound() || !map.are_spans_sound(start..end.unwrap_or(GroupId::MAX)) {
            map_store.quarantine("fails its proof");
        }
        map_store.check_sum();
    }

    /// Takes in a neighbour's sum. The map here is quarantined if more nodes agree on that than on
    /// its own.
    pub(crate) fn hear(
        &mut self,
        (from, version, sum): (NodeId, MapVersion, Sum),
        map_store: &mut MapStore,
        now: Moment,
    ) {
        self.heard.insert(from, Heard { version, sum, at: now });
        let differs = |map: &&Arc<Map>| map.version() == version && map.sum() != sum;
        let Some(own) = map_store.durable().filter(differs).map(|map| map.sum()) else { return };
        let showing =
            |sum| self.recent(now).filter(|(_, it)| (it.version, it.sum) == (version, sum)).count();
        if showing(sum) > 1 + showing(own) && map_store.is_sound() {
            self.outvoted = Some(own);
            map_store.quarantine("differs from the neighbours'");
        }
    }

    /// Asks nodes in turn for a map that is no older than `oldest`: the neighbours that have one, or
    /// else any. A damaged map may name no neighbours.
    pub(crate) fn seek(
        &mut self,
        (oldest, pending_id): (MapVersion, PendingId),
        addresses: &Addresses,
        now: Moment,
        outbox: &mut Actions,
    ) {
        if now < self.next_question {
            return;
        }
        let can_help = |it: &Heard| it.version >= oldest && Some(it.sum) != self.outvoted;
        let helpers: Vec<_> =
            self.recent(now).filter(|(_, it)| can_help(it)).map(|it| it.0).collect();
        let next = match self.questions.checked_rem(helpers.len() as u64) {
            Some(turn) => helpers[turn as usize],
            None => addresses.pick(self.questions),
        };
        (self.questions, self.next_question) = (self.questions + 1, now + ASK_INTERVAL);
        outbox.send(next, Body::FetchWhole(pending_id));
    }

    fn recent(&self, now: Moment) -> impl Iterator<Item = (NodeId, &Heard)> {
        self.heard
            .iter()
            .filter(move |(_, it)| now - it.at < SUM_LIFE)
            .map(|(&node, it)| (node, it))
    }
}
