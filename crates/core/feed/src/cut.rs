//! Closings in place of a cut's barrier, so that a backup wakes no idle group.

use crate::{Report, Seat, Stance, majority::closed_by_majority};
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
    let stance = |report: &Report| {
        let place = report.stances.binary_search_by_key(&group, |it| it.0).ok()?;
        (report.closing >= time).then(|| report.stances[place].1.clone())
    };
    reports.iter().any(|(&node, leader)| {
        let Some(Stance::Leading(lead)) = stance(leader) else { return false };
        let follower = |&seat: &Seat| {
            let follows = |it: &&Report| stance(it) == Some(Stance::Following(seat));
            reports.get(&seat.node).filter(follows).map(|report| (seat.node, report))
        };
        let followers: SmallVec<[_; 4]> = lead.followers.iter().map(follower).collect();
        let knows = |(_, one): (NodeId, &Report), (node, other): (NodeId, &Report)| {
            one.peers.contains(&(node, other.incarnation))
        };
        let know_each_other =
            |one, other| Option::zip(one, other).is_some_and(|(a, b)| knows(a, b) && knows(b, a));
        let is_member = copy.replica.node() == node
            || lead.followers.contains(&Seat::of(copy.replica, lead.term));
        let is_current = copy.position.term >= lead.term && copy.position.index >= lead.index;
        is_member
            && is_current
            && closed_by_majority(Some((node, leader)), &followers, know_each_other)
    })
}
