//! A node's health report, or *census*: the state of each of its replicas.

use bytes::Bytes;
use quillmark_model::{Condition, GroupId, METADATA_GROUP, NodeId};
use quillmark_proto::Census;
use roaring::RoaringTreemap;
use std::{collections::BTreeMap, ops::RangeInclusive};

/// Groups, by the other node that has to do with them.
type ByNode = BTreeMap<NodeId, RoaringTreemap>;

/// Sums up a node's `replicas`. The caller fills in what it knows of the node and the map.
pub fn census(replicas: impl IntoIterator<Item = (GroupId, Condition)>) -> Census {
    let [mut leading, mut following, mut leaderless] = <[ByNode; 3]>::default();
    let mut caught_up = RoaringTreemap::new();
    let mut counts = [0; Condition::NAMES.len()];
    for (group, condition) in replicas {
        counts[condition.kind()] += 1;
        let add = |sets: &mut ByNode, node| _ = sets.entry(node).or_default().insert(group);
        if matches!(condition, Condition::Leading(_)) {
            caught_up.insert(group);
        }
        match condition {
            Condition::Leading(others) | Condition::LeadingShort(others) => {
                others.iter().for_each(|other| add(&mut leading, other.node()));
            }
            Condition::Following(leader) => add(&mut following, leader),
            Condition::Leaderless(others) => {
                others.iter().for_each(|other| add(&mut leaderless, other.node()));
            }
            Condition::NoQuorum
            | Condition::Recovering
            | Condition::Joining
            | Condition::Stalled => {}
        }
    }
    let encode_all =
        |sets: ByNode| sets.into_iter().map(|(node, set)| (node, encode(set))).collect();
    Census {
        leading: encode_all(leading),
        caught_up: encode(caught_up),
        following: encode_all(following),
        leaderless: encode_all(leaderless),
        conditions: Condition::NAMES.into_iter().map(String::from).zip(counts).collect(),
        ..Census::default()
    }
}

/// Of the `replicas` on a full disk, the groups that refuse new data for it.
pub fn without_room(replicas: impl IntoIterator<Item = (GroupId, Condition)>) -> Bytes {
    let voters = replicas.into_iter().filter(|(_, condition)| *condition != Condition::Joining);
    encode(voters.map(|(group, _)| group).filter(|&group| group != METADATA_GROUP).collect())
}

/// A set of groups, as a census holds it.
pub fn set_of(groups: impl IntoIterator<Item = GroupId>) -> Bytes {
    encode(groups.into_iter().collect())
}

/// The same for many groups.
pub fn set_of_ranges(ranges: impl IntoIterator<Item = RangeInclusive<GroupId>>) -> Bytes {
    let mut groups = RoaringTreemap::new();
    ranges.into_iter().for_each(|range| _ = groups.insert_range(range));
    encode(groups)
}

fn encode(mut groups: RoaringTreemap) -> Bytes {
    groups.optimize();
    let mut bytes = Vec::with_capacity(groups.serialized_size());
    groups.serialize_into(&mut bytes).expect("a vector takes every write");
    bytes.into()
}

/// A set that cannot be read speaks for no group.
pub(crate) fn decode(bytes: &[u8]) -> RoaringTreemap {
    RoaringTreemap::deserialize_from(bytes).unwrap_or_default()
}
