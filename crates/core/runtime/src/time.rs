//! The two ways in which ledger time rises beyond what some node has had: by the time of day, and at a caller's word.

use crate::Io;
use quillmark_model::{FAR_AHEAD, NodeId};
use std::time::Duration;

/// A ledger time that is later than any that this node has given or heard.
pub(crate) fn next(io: &impl Io) -> u64 {
    io.budget().clock.next(steady_unix_micros(io))
}

/// Raises ledger time to one that a call names, if it is nearly there, and returns whether it has reached that.
///
/// Anyone may be calling. So if it has not, the node asks the others for their [`latest`], and tries again.
#[must_use]
pub fn accept(io: &impl Io, time: u64) -> bool {
    io.budget().clock.accept(time, steady_unix_micros(io), io.now())
}

/// This node's ledger time, for others to rise to. One without a view may be waiting for its clock to pass that.
pub fn latest(io: &impl Io) -> u64 {
    io.view().map_or(0, |_| io.budget().clock.horizon().time)
}

/// By how much ledger time leads the time of day that a majority agrees on, if that is far.
pub fn far_lead(io: &impl Io) -> Option<Duration> {
    let of_day = Duration::from_micros(io.view()?.time_of_day().agreed_unix_micros(io.now())?);
    Duration::from_nanos(latest(io)).checked_sub(of_day).filter(|&lead| lead > FAR_AHEAD)
}

/// The nodes that may date a write before a time that this one has reached, for up to a [`LEASE`](quillmark_model::LEASE) from now.
pub fn leaseholders(io: &impl Io) -> Vec<NodeId> {
    io.view().map(|view| view.leaseholders().collect()).unwrap_or_default()
}

pub(crate) fn steady_unix_micros(io: &impl Io) -> u64 {
    let (time_of_day, now) = (io.view().map(|it| it.time_of_day()).unwrap_or_default(), io.now());
    time_of_day.steady_unix_micros(now, time_of_day.unix_micros(now, io.unix_micros()))
}
