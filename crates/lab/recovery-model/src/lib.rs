//! An exhaustive model of one Raft group whose disks may go back in time.
//!
//! # The rule
//!
//! A member that has restarted cannot tell whether its disk went back in time. It stays silent until
//! every other member that may be a voter has *answered* this incarnation, with its term and the
//! end of its log, a *floor*. It then votes in none of those terms, and helps elect no log below a
//! floor. An answer is dispensed with only if the map has dropped that member, or an operator has
//! declared its disk destroyed, or it is behind a *fence* that the restarted member had *marked*,
//! or that is older than it. A member that was stopped before the fence may have *parted* from that
//! disk, which counts if another member has met no incarnation of it since. An incarnation that an
//! operator has *trusted* needs no answers but those of such confirming peers.
//!
//! A disk may also have two processes. Each node stores the latest incarnation that it knows of,
//! and deals with no earlier one. Whatever it sends, the map included, brings that knowledge along.
//! An answer may be *relayed* by other nodes. The responder stores and meets the incarnation that
//! asks all the same.
//!
//! Among five voters two disks may be at fault. A leader or a candidate then counts no acknowledgement
//! or vote beside a new one if it has heard of a later incarnation of the member that gave it.
//!
//! The real rule is in `control/src/rejoin/`. This crate shares no code with it, so a change
//! to either must be made in both.
//!
//! # The system
//!
//! A, B and C are the initial members, and moves bring in D and E. A member is a *disk*, so D stands both
//! for a spare node and for an empty directory on A's own node. Any member may go without a step for
//! any time, which covers pauses, partitions, downtime, failed mounts and lost messages. No step
//! looks at a clock.
//!
//! # Where to read
//!
//! `state.rs` is what there is, `steps/` is what can happen, and [`Failure`] is what must not.
//! `revival/` follows a group that has lost its majority.
//! `checks/` sets the bounds. `journal/checks/recovery-model.md` has the results, and what is left out.

mod checks;
mod disks;
mod log;
mod membership;
mod metadata;
mod model;
mod progress;
mod revival;
mod search;
mod state;
mod steps;
mod walk;

pub use checks::{Check, large_checks, small_checks};
pub use search::Outcome;

/// A broken property.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// A leader of a later term lacks a committed entry, or another entry commits in its place.
    Lost,
    /// A term has two elections, or a follower takes a different entry for the committed one.
    Split,
    /// A quorum would confirm a leader, for a read, though it lacks a committed entry.
    Stale,
    /// A replica takes part in Raft again after it has acknowledged its removal.
    Revived,
    /// No path without further faults commits a new write, though no allowed wait explains that.
    Stranded,
}
