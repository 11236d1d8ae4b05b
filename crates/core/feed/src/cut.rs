//! Closings in place of a cut's barrier, so that a backup wakes no idle group.

use crate::{Report, Seat, Stance};
use quillmark_model::{Applied, GroupId, NodeId};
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
        (report.closing >= time).then(|| report.stances[place].1)
    };
    reports.iter().any(|(&node, leader)| {
        let Some(Stance::Leading(lead)) = stance(leader) else { return false };
        let Some(seats) = lead.followers else { return false };
        let vouches = |seat: Seat| {
            reports.get(&seat.node).is_some_and(|follower| {
                stance(follower) == Some(Stance::Following(seat))
                    && follower.peers.contains(&(node, leader.boot))
                    && leader.peers.contains(&(seat.node, follower.boot))
            })
        };
        let is_member =
            copy.replica.node() == node || seats.contains(&Seat::of(copy.replica, lead.term));
        let is_current = copy.position.term >= lead.term && copy.position.index >= lead.index;
        is_member && is_current && seats.into_iter().any(vouches)
    })
}
