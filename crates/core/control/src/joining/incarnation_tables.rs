//! Spreads the table of each node's latest incarnation, by delta gossip.
//!
//! A control message carries only the entries that its receiver has not acknowledged, which is
//! usually none, so the cost does not grow with the cluster. Safety does not rest on the sender's
//! guess. The receiver acts on a message only if the entries complete a table that it has read
//! since it started. It drops any other message, and its next message to the sender says which
//! entries it lacks.

use quillmark_model::{IncarnationId, IncarnationStamp, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So that the last control messages of an incarnation count even if they come after the next one's
/// first.
const INCARNATIONS_KEPT: usize = 2;

/// What a control message says of the latest incarnation that its sender knows of each node, itself
/// included.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct IncarnationTable {
    pub(crate) stamp: IncarnationStamp,
    /// What this table version had is left out.
    since: Option<u64>,
    pub(crate) incarnations: Vec<(NodeId, IncarnationId)>,
    /// The receiver's table that the sender has read.
    acknowledged: Option<IncarnationStamp>,
}

/// This node's table, and how much it and each other node have read of each other's.
#[derive(Debug)]
pub(crate) struct IncarnationTables {
    stamp: IncarnationStamp,
    /// With the table version that first had each.
    own: BTreeMap<NodeId, (IncarnationId, u64)>,
    /// The table versions of each node's last few incarnations.
    read: BTreeMap<NodeId, BTreeMap<IncarnationId, u64>>,
    /// The incarnation of each node that last sent a control message, and the table version that it
    /// had read.
    acknowledged: BTreeMap<NodeId, (IncarnationId, u64)>,
}

impl IncarnationTables {
    /// For a `incarnation` that has yet to tell of any.
    pub(crate) fn new(incarnation: IncarnationId) -> IncarnationTables {
        let (own, read, acknowledged) = Default::default();
        IncarnationTables {
            stamp: IncarnationStamp { incarnation, table_version: 0 },
            own,
            read,
            acknowledged,
        }
    }

    pub(crate) fn table_version(&self) -> u64 {
        self.stamp.table_version
    }

    /// Adds to a table version that no control message has named yet.
    pub(super) fn add(&mut self, incarnations: impl IntoIterator<Item = (NodeId, IncarnationId)>) {
        self.own.extend(
            incarnations
                .into_iter()
                .map(|(node, incarnation)| (node, (incarnation, self.stamp.table_version))),
        );
    }

    pub(super) fn begin_table_version(&mut self) {
        self.stamp.table_version += 1;
    }

    /// For a control message that any node may read.
    pub(crate) fn whole(&self) -> IncarnationTable {
        self.since(None)
    }

    /// For a control message to `node`. What an earlier incarnation of that has read counts for
    /// nothing.
    pub(crate) fn unread_by(&self, node: NodeId) -> IncarnationTable {
        let is_latest =
            |incarnation| self.own.get(&node).is_none_or(|&(latest, _)| latest <= incarnation);
        let acknowledged =
            self.acknowledged.get(&node).filter(|&&(incarnation, _)| is_latest(incarnation));
        let since = acknowledged.map(|&(_, table_version)| table_version);
        let read = self.read.get(&node).and_then(BTreeMap::last_key_value);
        IncarnationTable {
            acknowledged: read.map(|(&incarnation, &table_version)| IncarnationStamp {
                incarnation,
                table_version,
            }),
            ..self.since(since)
        }
    }

    fn since(&self, since: Option<u64>) -> IncarnationTable {
        let newer = self.own.iter().filter(|&(_, &(_, table_version))| Some(table_version) > since);
        let incarnations = match since == Some(self.stamp.table_version) {
            true => Vec::new(),
            false => newer.map(|(&node, &(incarnation, _))| (node, incarnation)).collect(),
        };
        IncarnationTable { stamp: self.stamp, since, incarnations, acknowledged: None }
    }

    /// Takes note of what `node` has read. Its last word counts, since it may have forgotten all.
    pub(crate) fn hear_acknowledgement(&mut self, node: NodeId, table: &IncarnationTable) {
        match table.acknowledged.filter(|read| read.incarnation == self.stamp.incarnation) {
            Some(read) => {
                self.acknowledged.insert(node, (table.stamp.incarnation, read.table_version))
            }
            None => self.acknowledged.remove(&node),
        };
    }

    /// Whether all that this `table` of `node` leaves out has been read here.
    pub(crate) fn is_complete(&self, node: NodeId, table: &IncarnationTable) -> bool {
        let read = self.read.get(&node).and_then(|it| it.get(&table.stamp.incarnation));
        table.since <= read.copied()
    }

    /// Takes note that the whole table of this `stamp` has been learnt. Returns whether that is
    /// news.
    pub(crate) fn note_read(&mut self, node: NodeId, stamp: IncarnationStamp) -> bool {
        let read = self.read.entry(node).or_default();
        let is_news = read.get(&stamp.incarnation) < Some(&stamp.table_version);
        is_news.then(|| read.insert(stamp.incarnation, stamp.table_version));
        (read.len() > INCARNATIONS_KEPT).then(|| read.pop_first());
        is_news
    }
}
