//! Which history is due to expire. No node decides that alone.
//!
//! A change goes only by an operator's word, or once it is older than the setting by a time that a majority of
//! clocks agree on. Want of room is no reason. A node's [`Schedule`] says when to look for groups that are due, and
//! each step in a group that it leads then needs a [`Permit`].

mod doubt;
mod permit;
mod schedule;

pub use permit::Permit;
pub use quillmark_transactions::Held;
pub use schedule::Schedule;

use crate::Io;
use quillmark_control::View;
use quillmark_ledger::Thresholds;
use quillmark_model::Disk;
use std::time::Duration;

/// Whether a hold counts, now that the nodes with these `disks` have taken it.
pub fn is_hold_taken(view: &View, disks: &[Disk]) -> bool {
    is_metadata_majority(view, |disk| disks.contains(&disk))
}

fn is_metadata_majority(view: &View, counts: impl Fn(Disk) -> bool) -> bool {
    let members = &view.map().metadata().wanted;
    let disks = members.iter().filter_map(|&member| view.map().disk_of(member));
    2 * disks.filter(|&disk| counts(disk)).count() > members.len()
}

/// The times up to which changes should be gone, as far as this node knows.
fn due_here(io: &impl Io, view: &View) -> Option<Thresholds> {
    let (retention, now) = (view.map().retention(), io.now());
    let agreed = view.time_of_day().agreed_unix_micros(now);
    let plain = agreed.map_or(0, |time| aged(Duration::from_micros(time), view));
    let due = Thresholds { all: retention.expired_through, plain };
    let is_suspended = view.map().is_expiry_suspended();
    (!is_suspended).then(|| short_of(io.budget().holds.held(now), due))
}

/// The ledger time of a change that has been kept for just long enough at `time`.
fn aged(time: Duration, view: &View) -> u64 {
    time.saturating_sub(view.map().retention().keep_for()).as_nanos() as u64
}

fn short_of(held: Held, due: Thresholds) -> Thresholds {
    held.after.map_or(due, |after| due.min(Thresholds { all: after, plain: after }))
}
