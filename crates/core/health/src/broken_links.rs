//! Detects partial partitions: two nodes that both answer, and do not hear each other.
//!
//! A leader that reaches both cannot tell. Once it has stopped, the two cannot elect another.

use crate::regressions::taking_part;
use quillmark_model::{METADATA_GROUP, NodeId};
use quillmark_proto::Census;
use roaring::{MultiOps, RoaringTreemap};
use std::collections::{BTreeMap, BTreeSet};

/// Each such pair, the lower node first. One end's word is enough. Nodes that are stopping are left out.
pub(crate) fn broken_links(censuses: &BTreeMap<NodeId, Census>) -> BTreeSet<[NodeId; 2]> {
    let pairs = censuses.iter().flat_map(|(&node, census)| {
        census.unheard.iter().map(move |&other| [node.min(other), node.max(other)])
    });
    let stays = |node| censuses.get(&node).is_some_and(|it| !it.stopping.contains(&node));
    pairs.filter(|&[one, other]| stays(one) && stays(other)).collect()
}

/// The groups that a stop may leave with no voter that reaches all the others.
pub(crate) fn divided(censuses: &BTreeMap<NodeId, Census>) -> RoaringTreemap {
    let links = broken_links(censuses);
    if links.is_empty() {
        return RoaringTreemap::new();
    }
    let staying = censuses.iter().filter(|(node, census)| !census.stopping.contains(node));
    let votes: BTreeMap<_, _> = staying.map(|(&node, it)| (node, taking_part(it))).collect();
    let mut groups = links.iter().map(|[one, other]| &votes[one] & &votes[other]).union();

    // The metadata group has up to five voters, so it can spare a link.
    let keeps_map = |node: &NodeId| votes[node].contains(METADATA_GROUP);
    let ends: BTreeSet<_> = links.iter().filter(|it| it.iter().all(keeps_map)).flatten().collect();
    let in_touch = votes.keys().filter(|node| keeps_map(node) && !ends.contains(node)).count();
    let may_yet_stop = usize::from(censuses.values().all(|it| it.stopping.is_empty()));
    if in_touch > may_yet_stop {
        groups.remove(METADATA_GROUP);
    }
    groups
}
