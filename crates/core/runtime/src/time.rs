//! What a node takes the time to be, how its ledger time rises, and when a time from `Now` is past.

use crate::{Io, forced_recovery::is_destroyed};
use quillmark_control::View;
use quillmark_model::{FAR_AHEAD, GroupId, NodeId, ReplicaId};
use quillmark_replica::Replica;
use quillmark_time::{LedgerTime, WallTime};
use std::time::Duration;

/// The time by which deadlines are set and judged.
pub fn for_deadlines(io: &impl Io) -> WallTime {
    let own = WallTime(io.unix_micros());
    io.view().map_or(own, |view| view.time_of_day().for_deadlines(io.now(), own))
}

/// A ledger time that is later than any that this node has given or heard.
pub(crate) fn next(io: &impl Io) -> u64 {
    io.budget().clock.next(write_time(io)).0
}

/// Raises ledger time to one that a call names, if it is nearly there, and returns whether it has reached that.
///
/// Anyone may be calling. So if it has not, the node asks the others for their [`latest`], and tries again.
#[must_use]
pub fn accept(io: &impl Io, time: u64) -> bool {
    io.budget().clock.accept(LedgerTime(time), write_time(io), io.now())
}

/// This node's ledger time, for others to rise to. One without a view may be waiting for its clock to pass that.
pub fn latest(io: &impl Io) -> u64 {
    io.view().map_or(0, |_| io.budget().clock.latest_observed().time)
}

/// By how much ledger time leads the cluster clock, if that is far.
pub fn far_lead(io: &impl Io) -> Option<Duration> {
    let date = io.view()?.time_of_day().reached(io.now())?.as_date();
    Some(Duration::from_nanos(latest(io).saturating_sub(date.0))).filter(|&lead| lead > FAR_AHEAD)
}

/// What a replica knows of who can commit in its group, as seen between its turns.
#[derive(Debug, Clone, Copy)]
pub enum Leadership {
    /// There is no replica here, and so no vote.
    Vacant,
    /// A leader of an earlier term may still commit.
    Open,
    /// An entry of this leader's term is committed.
    Established(ReplicaId),
}

impl Leadership {
    /// Looks without waking.
    pub fn of<T>(replica: &Replica<T>) -> Leadership {
        match replica.established_leader() {
            Some(leader) => Leadership::Established(leader),
            None if replica.status().id.is_some() => Leadership::Open,
            None => Leadership::Vacant,
        }
    }
}

/// Whether no leader that lacks `time` can get a new write past this node's replicas, though the `silent` nodes have not stored it.
///
/// This node must have stored it, and the [`loading`](crate::loading) must be over. `Now` may return once the nodes that
/// vouch are a majority of every group. `leadership_of` must wait for a turn that is under way.
pub fn vouches(
    io: &impl Io,
    time: LedgerTime,
    silent: &[NodeId],
    leadership_of: impl Fn(GroupId) -> Leadership,
) -> bool {
    let Some(view) = io.view() else { return false };
    let may_lack_time = |replica: ReplicaId| may_lack(io, &view, replica, time, silent);
    let spans = view.map().spans_of(view.disk().node);
    let mut groups = spans
        .filter(|span| span.assignment.replicas().any(may_lack_time))
        .flat_map(|span| span.groups.clone());
    groups.all(|group| match leadership_of(group) {
        Leadership::Vacant => true,
        Leadership::Open => false,
        Leadership::Established(leader) => !may_lack_time(leader),
    })
}

/// A silent node may have shown the time in a heartbeat. A destroyed disk dates nothing.
fn may_lack(
    io: &impl Io,
    view: &View,
    replica: ReplicaId,
    time: LedgerTime,
    silent: &[NodeId],
) -> bool {
    silent.contains(&replica.node())
        && !is_destroyed(view, replica)
        && io.budget().clock.reported_by(replica.node()) < time
}

pub(crate) fn write_time(io: &impl Io) -> Option<WallTime> {
    io.view()?.time_of_day().write_time(io.now(), WallTime(io.unix_micros()))
}
