//! Incarnation numbers, which fence off the earlier runs of a node's process.
//!
//! Two processes may run on copies of one disk, as when a machine is cloned. Incarnations are
//! ordered, and a node stores a neighbour's incarnation before it deals with that neighbour. It
//! never hears an earlier one again. So by the time the later process has its peer log positions,
//! every member that answered has shut the earlier process out for good.
//!
//! A member that did not answer can count beside the earlier process only once it has had a map
//! that lifts its fence, or a message that changes the voters. Both come, however indirectly, from
//! nodes that know of the later process. So incarnations spread ahead of everything else: every
//! control message completes its sender's [`IncarnationTable`], every frame names that table by an
//! [`IncarnationStamp`], and neither a map nor a frame takes effect until the table is stored.

use crate::{
    StartError,
    codec::{self, Recovered},
    joining::incarnation_tables::{IncarnationTable, IncarnationTables},
    outbox::{Actions, Storing},
};
use bytes::Bytes;
use quillmark_liveness::Heartbeat;
use quillmark_model::{IncarnationId, IncarnationStamp, NodeId};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

/// The key of the table's first page, and the start of the others' keys.
const KEY: &str = "boots";
/// The table is stored in pages of node ids, so that news of one node costs a write of bounded size.
const NODES_PER_PAGE: NodeId = 64;
/// An incarnation counts nanoseconds. Up to this many are added at random, to tell apart copies of
/// one disk.
const MAX_STEP: u64 = 1 << 24;

type Latest = BTreeMap<NodeId, IncarnationId>;

/// The name for a start of `node` on a disk with these values.
///
/// It is later than any that the disk knows of. The clock only spares an old or empty disk from
/// being refused once, and having to start again.
pub fn next_incarnation(
    node: NodeId,
    recovered: &Recovered,
    unix_micros: u64,
    random: u64,
) -> IncarnationId {
    let latest = read_pages(recovered).unwrap_or_default();
    let last = latest.get(&node).map_or(0, |incarnation| incarnation.0);
    IncarnationId(last.max(unix_micros.saturating_mul(1_000)).saturating_add(1 + random % MAX_STEP))
}

/// Earlier releases kept the whole table under the first key, so any page may name any node.
fn read_pages(recovered: &Recovered) -> Result<Latest, StartError> {
    let mut latest = Latest::new();
    for key in recovered.keys().filter(|key| key.split('/').next() == Some(KEY)) {
        raise(&mut latest, codec::recover::<Latest>(recovered, key)?.unwrap_or_default());
    }
    Ok(latest)
}

#[derive(Debug, Default)]
pub(crate) struct Incarnations {
    /// Of this node too.
    latest: Latest,
    /// What that has beyond this node's table.
    news: Latest,
    stored: Latest,
    stored_table_version: u64,
    /// The writes in flight, oldest first. Each incarnation that is learnt adds at most one.
    storing: VecDeque<Store>,
    /// The stamps whose tables add nothing to `latest`, and that no write has taken on yet.
    stamps: BTreeMap<NodeId, IncarnationStamp>,
    /// Those whose tables add nothing to `stored`.
    stored_stamps: BTreeMap<NodeId, IncarnationStamp>,
    /// The last heartbeat of each incarnation that has yet to be stored.
    held: BTreeMap<NodeId, Heartbeat>,
}

#[derive(Debug)]
struct Store {
    news: Latest,
    table_version: u64,
    stamps: BTreeMap<NodeId, IncarnationStamp>,
}

impl Incarnations {
    /// What earlier incarnations stored, and this one, which must be stored before any control
    /// message is read.
    pub(crate) fn recover(
        recovered: &Recovered,
        (node, incarnation): (NodeId, IncarnationId),
    ) -> Result<Incarnations, StartError> {
        let mut stored = read_pages(recovered)?;
        stored.insert(node, incarnation);
        Ok(Incarnations { latest: stored.clone(), stored, ..Incarnations::default() })
    }

    /// The table with which this `incarnation` begins.
    pub(crate) fn first_table(&self, incarnation: IncarnationId) -> IncarnationTables {
        let mut tables = IncarnationTables::new(incarnation);
        tables.add(self.latest.clone());
        tables
    }

    /// The incarnations in a table that are later than those known here.
    pub(crate) fn news_in(&self, table: &IncarnationTable) -> Vec<(NodeId, IncarnationId)> {
        let mut incarnations = table.incarnations.clone();
        incarnations.retain(|(node, incarnation)| self.latest.get(node) < Some(incarnation));
        incarnations
    }

    /// Takes note that `node` has had this `incarnation`, and returns the latest that it is known
    /// to have had.
    pub(crate) fn learn(&mut self, node: NodeId, incarnation: IncarnationId) -> IncarnationId {
        if self.latest.get(&node) < Some(&incarnation) {
            self.latest.insert(node, incarnation);
            self.news.insert(node, incarnation);
        }
        self.latest[&node]
    }

    /// Takes note that the whole table of this `stamp` has been learnt.
    pub(crate) fn await_store(&mut self, node: NodeId, stamp: IncarnationStamp) {
        raise(&mut self.stamps, [(node, stamp)].into());
    }

    /// Those of the stamps whose tables are stored by now.
    pub(crate) fn take_stored_stamps(&mut self) -> BTreeMap<NodeId, IncarnationStamp> {
        mem::take(&mut self.stored_stamps)
    }

    /// Whether this is the latest incarnation of `node`, and no restart here can let an earlier one
    /// in.
    pub(crate) fn is_stored_as_latest(&self, node: NodeId, incarnation: IncarnationId) -> bool {
        [&self.stored, &self.latest]
            .iter()
            .all(|incarnations| incarnations.get(&node) == Some(&incarnation))
    }

    /// The latest version of this node's table that is stored.
    pub(crate) fn stored_table_version(&self) -> u64 {
        self.stored_table_version
    }

    /// Gives back a `heartbeat` of the latest incarnation of `node`, now if that is stored, and
    /// otherwise from [`finish_store`](Self::finish_store).
    pub(crate) fn admit(&mut self, node: NodeId, heartbeat: Heartbeat) -> Option<Heartbeat> {
        if self.stored.get(&node) == Some(&heartbeat.incarnation()) {
            return Some(heartbeat);
        }
        self.held.insert(node, heartbeat);
        None
    }

    /// The values that keep all that is known.
    pub(crate) fn values(&self) -> Vec<(String, Option<Bytes>)> {
        self.pages_with(&self.latest)
    }

    fn pages_with(&self, nodes: &Latest) -> Vec<(String, Option<Bytes>)> {
        let firsts: BTreeSet<_> = nodes.keys().map(|node| node - node % NODES_PER_PAGE).collect();
        let page = |first: NodeId| {
            let key = if first == 0 { KEY.into() } else { format!("{KEY}/{first}") };
            let page = self.latest.range(first..=first + (NODES_PER_PAGE - 1));
            (key, Some(codec::encode(&BTreeMap::from_iter(page))))
        };
        firsts.into_iter().map(page).collect()
    }

    /// If anything was learnt, puts it in the table, begins to store it, and returns true. That
    /// waits for no earlier write, so that it is on the disk no later than any map that came with
    /// it.
    pub(crate) fn begin_store(&mut self, outbox: &mut Actions) -> bool {
        let is_news = !self.news.is_empty();
        if is_news {
            outbox.tables.begin_table_version();
            let (news, table_version) = (mem::take(&mut self.news), outbox.tables.table_version());
            outbox.tables.add(news.clone());
            outbox.store(Storing::Incarnations, self.pages_with(&news));
            self.storing.push_back(Store { news, table_version, stamps: BTreeMap::new() });
        }
        let awaited = self.storing.back_mut().map(|store| &mut store.stamps);
        raise(awaited.unwrap_or(&mut self.stored_stamps), mem::take(&mut self.stamps));
        is_news
    }

    /// Returns the heartbeats that were held.
    pub(crate) fn finish_store(&mut self) -> BTreeMap<NodeId, Heartbeat> {
        let Store { news, table_version, stamps } =
            self.storing.pop_front().expect("a store of incarnations was begun");
        self.stored.extend(news);
        self.stored_table_version = table_version;
        raise(&mut self.stored_stamps, stamps);
        mem::take(&mut self.held)
    }
}

fn raise<T: Copy + Ord>(known: &mut BTreeMap<NodeId, T>, others: BTreeMap<NodeId, T>) {
    for (node, other) in others {
        known.entry(node).and_modify(|it| *it = other.max(*it)).or_insert(other);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_was_stored_whole_is_kept_through_later_writes_of_pages() {
        let nodes = (1..=200).chain([NodeId::MAX]);
        let mut expected: Latest = nodes.map(|node| (node, IncarnationId(5))).collect();
        let mut disk = Recovered::from([(KEY.into(), codec::encode(&expected))]);
        for (start, other) in [(6, 3), (7, 64), (8, NodeId::MAX)] {
            let start = IncarnationId(start);
            let mut incarnations = Incarnations::recover(&disk, (100, start)).unwrap();
            let mut values = incarnations.values();
            incarnations.learn(other, start);
            values.extend(incarnations.pages_with(&incarnations.news));
            disk.extend(values.into_iter().map(|(key, value)| (key, value.unwrap())));
            expected.extend([(100, start), (other, start)]);
            assert_eq!(read_pages(&disk).unwrap(), expected);
        }
    }
}
