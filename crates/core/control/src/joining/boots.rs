//! Which boot of each node is the latest. Only that one is ever heard again.
//!
//! Two processes may run on copies of one disk, as when a machine is cloned. Boots are ordered, and a
//! node stores a neighbour's boot before it deals with it. So by the time the later process has its
//! floors, every member that answered has shut the earlier one out for good.
//!
//! A member that did not answer can count beside the earlier process only once it has had a map that
//! lifts its fence, or a message that changes the voters. Both come, however indirectly, from nodes
//! that know of the later one. So every note completes its sender's [`Roll`], every frame names that
//! roll by a [`Stamp`], and neither a map nor a frame takes effect until the roll is stored.

use crate::{
    StartError,
    codec::{self, Recovered},
    joining::rolls::{Roll, Rolls},
    outbox::{Actions, Storing},
};
use bytes::Bytes;
use quillmark_liveness::Heartbeat;
use quillmark_model::{BootId, NodeId, Stamp};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

const KEY: &str = "boots";
/// A boot counts nanoseconds. Up to this many are added at random, to tell apart copies of one disk.
const MAX_STEP: u64 = 1 << 24;

type Latest = BTreeMap<NodeId, BootId>;

/// The name for a start of `node` on a disk with these values.
///
/// It is later than any that the disk knows of. The clock only spares an old or empty disk from
/// being refused once, and having to start again.
pub fn next_boot(node: NodeId, recovered: &Recovered, unix_micros: u64, random: u64) -> BootId {
    let latest = codec::recover::<Latest>(recovered, KEY).ok().flatten().unwrap_or_default();
    let last = latest.get(&node).map_or(0, |boot| boot.0);
    BootId(last.max(unix_micros.saturating_mul(1_000)).saturating_add(1 + random % MAX_STEP))
}

#[derive(Debug, Default)]
pub(crate) struct Boots {
    /// Of this node too.
    latest: Latest,
    /// What that has beyond this node's roll.
    news: Latest,
    stored: Latest,
    /// The writes in flight, oldest first. Each boot that is learnt adds at most one.
    storing: VecDeque<Store>,
    /// The stamps whose rolls add nothing to `latest`, and that no write has taken on yet.
    stamps: BTreeMap<NodeId, Stamp>,
    /// Those whose rolls add nothing to `stored`.
    stored_stamps: BTreeMap<NodeId, Stamp>,
    /// The last heartbeat of each boot that has yet to be stored.
    held: BTreeMap<NodeId, Heartbeat>,
}

#[derive(Debug)]
struct Store {
    latest: Latest,
    stamps: BTreeMap<NodeId, Stamp>,
}

impl Boots {
    /// What earlier boots stored, and this one, which must be stored before any note is read.
    pub(crate) fn recover(
        recovered: &Recovered,
        (node, boot): (NodeId, BootId),
    ) -> Result<Boots, StartError> {
        let mut stored: Latest = codec::recover(recovered, KEY)?.unwrap_or_default();
        stored.insert(node, boot);
        Ok(Boots { latest: stored.clone(), stored, ..Boots::default() })
    }

    /// The roll with which this `boot` begins.
    pub(crate) fn first_roll(&self, boot: BootId) -> Rolls {
        let mut rolls = Rolls::new(boot);
        rolls.add(self.latest.clone());
        rolls
    }

    /// The boots in a roll that are later than those known here.
    pub(crate) fn news_in(&self, roll: &Roll) -> Vec<(NodeId, BootId)> {
        let mut boots = roll.boots.clone();
        boots.retain(|(node, boot)| self.latest.get(node) < Some(boot));
        boots
    }

    /// Takes note that `node` has had this `boot`, and returns the latest that it is known to have had.
    pub(crate) fn learn(&mut self, node: NodeId, boot: BootId) -> BootId {
        if self.latest.get(&node) < Some(&boot) {
            self.latest.insert(node, boot);
            self.news.insert(node, boot);
        }
        self.latest[&node]
    }

    /// Takes note that the whole roll of this `stamp` has been learnt.
    pub(crate) fn await_store(&mut self, node: NodeId, stamp: Stamp) {
        raise(&mut self.stamps, [(node, stamp)]);
    }

    /// Those of the stamps whose rolls are stored by now.
    pub(crate) fn take_stored_stamps(&mut self) -> BTreeMap<NodeId, Stamp> {
        mem::take(&mut self.stored_stamps)
    }

    /// Whether this is the latest boot of `node`, and no restart here can let an earlier one in.
    pub(crate) fn is_stored_as_latest(&self, node: NodeId, boot: BootId) -> bool {
        [&self.stored, &self.latest].iter().all(|boots| boots.get(&node) == Some(&boot))
    }

    pub(crate) fn is_storing(&self) -> bool {
        !self.storing.is_empty()
    }

    /// Gives back a `heartbeat` of the latest boot of `node`, now if that is stored, and otherwise from
    /// [`finish_store`](Self::finish_store).
    pub(crate) fn admit(&mut self, node: NodeId, heartbeat: Heartbeat) -> Option<Heartbeat> {
        if self.stored.get(&node) == Some(&heartbeat.boot()) {
            return Some(heartbeat);
        }
        self.held.insert(node, heartbeat);
        None
    }

    /// The value that keeps all that is known.
    pub(crate) fn value(&self) -> (String, Option<Bytes>) {
        (KEY.into(), Some(codec::encode(&self.latest)))
    }

    /// If anything was learnt, puts it in the roll, begins to store it, and returns true. That waits
    /// for no earlier write, so that it is on the disk no later than any map that came with it.
    pub(crate) fn begin_store(&mut self, outbox: &mut Actions) -> bool {
        let is_news = !self.news.is_empty();
        if is_news {
            outbox.rolls.begin_edition();
            outbox.rolls.add(mem::take(&mut self.news));
            self.storing.push_back(Store { latest: self.latest.clone(), stamps: BTreeMap::new() });
            outbox.store(Storing::Boots, vec![self.value()]);
        }
        let awaited = self.storing.back_mut().map(|store| &mut store.stamps);
        raise(awaited.unwrap_or(&mut self.stored_stamps), mem::take(&mut self.stamps));
        is_news
    }

    /// Returns the heartbeats that were held.
    pub(crate) fn finish_store(&mut self) -> BTreeMap<NodeId, Heartbeat> {
        let Store { latest, stamps } =
            self.storing.pop_front().expect("a store of boots was begun");
        self.stored = latest;
        raise(&mut self.stored_stamps, stamps);
        mem::take(&mut self.held)
    }
}

fn raise(known: &mut BTreeMap<NodeId, Stamp>, stamps: impl IntoIterator<Item = (NodeId, Stamp)>) {
    for (node, stamp) in stamps {
        known.entry(node).and_modify(|it| *it = stamp.max(*it)).or_insert(stamp);
    }
}
