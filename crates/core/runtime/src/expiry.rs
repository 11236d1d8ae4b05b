//! Which history is due to expire. No node decides that alone.
//!
//! A change goes only by an operator's word, or once both its date and the map's marks say that it is
//! older than the setting. Want of room is no reason. A node's [`Schedule`] says when to look for groups that are due, and
//! each step in a group that it leads then needs a [`Permit`].

mod aging;
mod permit;
mod schedule;

pub use aging::due_aging;
pub use permit::Permit;
pub use quillmark_transactions::Protected;
pub use schedule::Schedule;

use crate::Io;
use quillmark_control::View;
use quillmark_ledger::Thresholds;
use quillmark_model::Disk;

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
    let today = view.time_of_day().reached(now).unwrap_or_default();
    // Dates alone let nothing go, since the clocks may be ahead.
    let by_date = (today - retention.keep_for()).as_date();
    let plain = by_date.min(view.map().marks().aged_through(retention.keep_for())).0;
    let due = Thresholds { all: retention.expired_through, plain };
    let is_suspended = view.map().is_expiry_suspended();
    (!is_suspended).then(|| short_of(io.budget().protected_timestamps.held(now), due))
}

fn short_of(held: Protected, due: Thresholds) -> Thresholds {
    held.after.map_or(due, |after| due.min(Thresholds { all: after, plain: after }))
}
