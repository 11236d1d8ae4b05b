//! Whether a map that an empty disk is offered is that of the cluster which its file means.
//!
//! The file names no cluster, and another may have taken over an address in it, or may still call this node's.

use quillmark_config::{ClusterFile, NodeEntry};
use quillmark_model::{ClusterId, Moment, NodeId};
use quillmark_placement::Head;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// For so long, a map that does not match the file waits for word of another cluster.
const TIMEOUT: Duration = Duration::from_secs(2);
/// A cluster that has been silent for this long no longer counts.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Offers(BTreeMap<ClusterId, Heard>);

#[derive(Debug)]
struct Heard {
    first: Moment,
    last: Moment,
    /// Its nodes that have answered this one with their map.
    offerers: BTreeSet<NodeId>,
}

impl Offers {
    pub(super) fn hear(&mut self, cluster: ClusterId, now: Moment) {
        self.0.retain(|_, it| now - it.last < MEMORY);
        let new = Heard { first: now, last: now, offerers: BTreeSet::new() };
        self.0.entry(cluster).or_insert(new).last = now;
    }

    /// A map must have most of the file's nodes where the file has them. A stale file matches none, nor does one
    /// that names proxies. Then only one cluster may have been heard, and that must either know this node at its
    /// address, or be found at most of the file's addresses, or have most of its own nodes there.
    pub(super) fn is_meant(
        &mut self,
        (own, file): (NodeId, &ClusterFile),
        (from, head): (NodeId, &Head),
        now: Moment,
    ) -> bool {
        let matches = |entry: &&NodeEntry| {
            let location = head.node(entry.id).map(|it| &it.location);
            location.is_some_and(|it| it.peer == entry.peer || it.client == entry.client)
        };
        if 2 * file.nodes.iter().filter(matches).count() > file.nodes.len() {
            return true;
        }
        let is_alone = self.0.len() == 1;
        let Some(heard) = self.0.get_mut(&head.cluster()) else { return false };
        heard.offerers.insert(from);
        let others = file.nodes.iter().filter(|it| it.id != own);
        let found = others.clone().filter(|it| matches(it) || heard.offerers.contains(&it.id));
        let members = head.nodes().iter().filter(|(id, it)| **id != own && !it.is_gone());
        let has_most = 2 * found.count() > others.count().min(members.count());
        let is_known = file.node(own).as_ref().is_some_and(matches);
        is_alone && now - heard.first >= TIMEOUT && (is_known || has_most)
    }
}
