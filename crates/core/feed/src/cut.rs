//! Uses closed timestamps in place of a cut's barrier entry, so that a backup wakes no idle group.

use crate::{ReplicaRole, ReplicaTerm, Report, majority::closed_by_majority};
use quillmark_model::{Applied, GroupId, NodeId};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Whether `copy` has every change that `group` will ever have up to `time`, and was a member's when
/// the `reports` were made. The [crate]'s documentation says why.
pub fn is_closed(
    reports: &BTreeMap<NodeId, Report>,
    group: GroupId,
    copy: &Applied,
    time: u64,
) -> bool {
    let replica_role = |report: &Report| {
        let place = report.roles.binary_search_by_key(&group, |it| it.0).ok()?;
        (report.closed_timestamp >= time).then(|| report.roles[place].1.clone())
    };
    reports.iter().any(|(&node, leader)| {
        let Some(ReplicaRole::Leading(lead)) = replica_role(leader) else { return false };
        let follower = |&replica_term: &ReplicaTerm| {
            let follows =
                |it: &&Report| replica_role(it) == Some(ReplicaRole::Following(replica_term));
            reports
                .get(&replica_term.node)
                .filter(follows)
                .map(|report| (replica_term.node, report))
        };
        let followers: SmallVec<[_; 4]> = lead.followers.iter().map(follower).collect();
        let knows = |(_, one): (NodeId, &Report), (node, other): (NodeId, &Report)| {
            one.peers.contains(&(node, other.incarnation))
        };
        let know_each_other =
            |one, other| Option::zip(one, other).is_some_and(|(a, b)| knows(a, b) && knows(b, a));
        let is_member = copy.replica.node() == node
            || lead.followers.contains(&ReplicaTerm::of(copy.replica, lead.term));
        let is_current = copy.position.term >= lead.term && copy.position.index >= lead.index;
        is_member
            && is_current
            && closed_by_majority(Some((node, leader)), &followers, know_each_other)
    })
}
