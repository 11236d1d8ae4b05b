//! Where each group is believed to be, and where it used to be.

use parking_lot::RwLock;
use quillmark_proto::ClusterMap;
use rand::{Rng, seq::IndexedRandom};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

pub(crate) struct Routing {
    map: RwLock<Arc<ClusterMap>>,
    leaders: Vec<Leaders>,
}

/// The last two nodes to answer for a group, or 0.
#[derive(Default)]
struct Leaders {
    current: AtomicU32,
    former: AtomicU32,
}

impl Routing {
    pub(crate) fn new(map: ClusterMap) -> Routing {
        let leaders = (0..map.groups).map(|_| Leaders::default()).collect();
        Routing { map: RwLock::new(Arc::new(map)), leaders }
    }

    /// The newest map that any node has shown.
    pub(crate) fn map(&self) -> Arc<ClusterMap> {
        self.map.read().clone()
    }

    /// For a command's `--address`.
    pub(crate) fn addresses(&self) -> Vec<String> {
        self.map().nodes.iter().map(|node| node.client_address.clone()).collect()
    }

    /// Keeps `map` if it is the newest so far.
    pub(crate) fn offer(&self, map: ClusterMap) {
        let mut newest = self.map.write();
        if map.version > newest.version {
            *newest = Arc::new(map);
        }
    }

    pub(super) fn answered_by(&self, group: u64, node: u32) {
        let leaders = &self.leaders[group as usize];
        let before = leaders.current.swap(node, Relaxed);
        if before != node {
            leaders.former.store(before, Relaxed);
        }
    }

    pub(super) fn leader(&self, group: u64) -> u32 {
        match self.leaders[group as usize].current.load(Relaxed) {
            0 => holders(&self.map(), group).first().copied().unwrap_or_default(),
            leader => leader,
        }
    }

    /// The node most likely to believe, wrongly, that it still leads.
    pub(super) fn former_leader(&self, group: u64) -> u32 {
        match self.leaders[group as usize].former.load(Relaxed) {
            0 => self.leader(group),
            former => former,
        }
    }

    pub(super) fn any_holder(&self, group: u64, random: &mut impl Rng) -> u32 {
        holders(&self.map(), group).choose(random).copied().unwrap_or_default()
    }

    pub(crate) fn any_node(&self, random: &mut impl Rng) -> u32 {
        self.map().nodes.choose(random).map_or(0, |node| node.id)
    }
}

/// The nodes that `map` wants `group` on.
pub(crate) fn holders(map: &ClusterMap, group: u64) -> &[u32] {
    let span = map.spans.get(map.spans.partition_point(|span| span.end <= group));
    span.map_or(&[], |span| &span.nodes)
}
