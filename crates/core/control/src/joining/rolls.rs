//! How rolls of boots pass between nodes, at a cost that does not grow with the cluster.
//!
//! A note brings only what its receiver has not acknowledged, which is usually nothing. Safety does not
//! rest on the sender's guess: the receiver acts on a note only if that completes a roll which it has
//! read in this boot. Any other is as good as lost, and the next note the other way sets its sender right.

use quillmark_model::{BootId, NodeId, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So that the last notes of a boot count even if they come after the next one's first.
const BOOTS_KEPT: usize = 2;

/// What a note says of the latest boot that its sender knows of each node, itself included.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Roll {
    pub(crate) stamp: Stamp,
    /// What this edition had is left out.
    since: Option<u64>,
    pub(crate) boots: Vec<(NodeId, BootId)>,
    /// The receiver's roll that the sender has read.
    acknowledged: Option<Stamp>,
}

/// This node's roll, and how much it and each other node have read of each other's.
#[derive(Debug)]
pub(crate) struct Rolls {
    stamp: Stamp,
    /// With the edition that first had each.
    own: BTreeMap<NodeId, (BootId, u64)>,
    /// The editions of each node's last few boots.
    read: BTreeMap<NodeId, BTreeMap<BootId, u64>>,
    /// The boot of each node that last sent a note, and the edition that it had read.
    acknowledged: BTreeMap<NodeId, (BootId, u64)>,
}

impl Rolls {
    /// For a `boot` that has yet to tell of any.
    pub(crate) fn new(boot: BootId) -> Rolls {
        let (own, read, acknowledged) = Default::default();
        Rolls { stamp: Stamp { boot, edition: 0 }, own, read, acknowledged }
    }

    pub(crate) fn edition(&self) -> u64 {
        self.stamp.edition
    }

    /// Adds to an edition that no note has named yet.
    pub(super) fn add(&mut self, boots: impl IntoIterator<Item = (NodeId, BootId)>) {
        self.own.extend(boots.into_iter().map(|(node, boot)| (node, (boot, self.stamp.edition))));
    }

    pub(super) fn begin_edition(&mut self) {
        self.stamp.edition += 1;
    }

    /// For a note that any node may read.
    pub(crate) fn whole(&self) -> Roll {
        self.since(None)
    }

    /// For a note to `node`. What an earlier boot of that has read counts for nothing.
    pub(crate) fn unread_by(&self, node: NodeId) -> Roll {
        let is_latest = |boot| self.own.get(&node).is_none_or(|&(latest, _)| latest <= boot);
        let acknowledged = self.acknowledged.get(&node).filter(|&&(boot, _)| is_latest(boot));
        let since = acknowledged.map(|&(_, edition)| edition);
        let read = self.read.get(&node).and_then(BTreeMap::last_key_value);
        Roll {
            acknowledged: read.map(|(&boot, &edition)| Stamp { boot, edition }),
            ..self.since(since)
        }
    }

    fn since(&self, since: Option<u64>) -> Roll {
        let newer = self.own.iter().filter(|&(_, &(_, edition))| Some(edition) > since);
        let boots = match since == Some(self.stamp.edition) {
            true => Vec::new(),
            false => newer.map(|(&node, &(boot, _))| (node, boot)).collect(),
        };
        Roll { stamp: self.stamp, since, boots, acknowledged: None }
    }

    /// Takes note of what `node` has read. Its last word counts, since it may have forgotten all.
    pub(crate) fn hear_acknowledgement(&mut self, node: NodeId, roll: &Roll) {
        match roll.acknowledged.filter(|read| read.boot == self.stamp.boot) {
            Some(read) => self.acknowledged.insert(node, (roll.stamp.boot, read.edition)),
            None => self.acknowledged.remove(&node),
        };
    }

    /// Whether all that this `roll` of `node` leaves out has been read here.
    pub(crate) fn is_complete(&self, node: NodeId, roll: &Roll) -> bool {
        let read = self.read.get(&node).and_then(|it| it.get(&roll.stamp.boot));
        roll.since <= read.copied()
    }

    /// Takes note that the whole roll of this `stamp` has been learnt. Returns whether that is news.
    pub(crate) fn note_read(&mut self, node: NodeId, stamp: Stamp) -> bool {
        let read = self.read.entry(node).or_default();
        let is_news = read.get(&stamp.boot) < Some(&stamp.edition);
        is_news.then(|| read.insert(stamp.boot, stamp.edition));
        (read.len() > BOOTS_KEPT).then(|| read.pop_first());
        is_news
    }
}
