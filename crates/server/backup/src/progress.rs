//! Lining a node's copy up with its leader's.
//!
//! Only the index in the log shows how far a copy has got. Its version does not: a guard or a floor that
//! meets a damaged value has another outcome there, and that copy's version is different from then on.

use crate::{Source, copies::absent};
use quillmark_proto::{Progress, Revision};
use std::time::Duration;
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};
use tonic::Status;

/// How long a copy is given to reach the other. After that, the caller had better ask elsewhere.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(5);

/// A group's leader, as a node has just heard from it.
#[derive(Clone, Copy, Default)]
pub struct Leader {
    /// That of its copy, unless it did not say.
    pub progress: Option<Progress>,
    /// Whether it is on that very node.
    pub is_here: bool,
}

pub(crate) fn of(
    index: u64,
    Revision { version, changed_unix_micros, node, .. }: Revision,
) -> Progress {
    Progress { node, index, version, changed_unix_micros }
}

/// Whether a copy may lack an acknowledged write. A low version counts too, unless the index is known to
/// be high enough and the caller `compares` copies, and so can tell which of two is right.
pub(crate) fn is_behind(
    own: Progress,
    goal: Option<Progress>,
    min_version: u64,
    compares: bool,
) -> bool {
    let is_low = own.version < min_version;
    goal.map_or(is_low, |goal| own.index < goal.index || is_low && !compares)
}

/// Whether the same entries have had other outcomes in two copies. It is never true of two sound ones.
pub(crate) fn are_out_of_step(one: Progress, other: Progress) -> bool {
    let has_gained = |a: Progress, b: Progress| a.index <= b.index && a.version > b.version;
    has_gained(one, other)
        || has_gained(other, one)
        || one.version == other.version && one.changed_unix_micros != other.changed_unix_micros
}

pub(crate) fn behind(group: u64) -> Status {
    Status::unavailable(format!("its replica of group {group} is behind"))
}

/// Gives the node's copy a moment to get that far.
pub(crate) async fn await_index(source: &impl Source, group: u64, index: u64) {
    let end = Instant::now() + PATIENCE;
    while block_in_place(|| source.applied(group)).is_some_and(|it| it < index)
        && Instant::now() < end
    {
        sleep(POLL).await;
    }
}

/// The leader's node if `own` is out of step with its copy, or else 0. A later version may be that of a
/// later write, so the leader is then asked again until it has got as far.
pub(crate) async fn out_of_step_with(
    source: &impl Source,
    group: u64,
    own: Progress,
    mut leader: Progress,
) -> Result<u32, Status> {
    let end = Instant::now() + PATIENCE;
    while !are_out_of_step(own, leader) {
        if own.index <= leader.index || own.version == leader.version {
            return Ok(0);
        }
        if Instant::now() > end {
            return Err(Status::unavailable(format!("the leader of group {group} is behind")));
        }
        sleep(POLL).await;
        let again = source.confirm_membership(group).await.ok_or_else(|| absent(group))?;
        leader = again.progress.unwrap_or(leader);
    }
    Ok(leader.node)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(index: u64, version: u64) -> Progress {
        Progress { index, version, changed_unix_micros: version, node: 1 }
    }

    #[test]
    fn a_high_version_does_not_make_up_for_missing_entries() {
        for compares in [false, true] {
            assert!(is_behind(at(8, 6), Some(at(9, 5)), 5, compares));
            assert!(is_behind(at(9, 4), None, 5, compares));
            assert_eq!(is_behind(at(9, 4), Some(at(9, 5)), 5, compares), !compares);
        }
    }

    #[test]
    fn copies_are_out_of_step_only_if_no_one_history_passes_through_both() {
        for (other, expected) in [
            (at(9, 5), false),
            (at(12, 5), false),
            (at(12, 9), false),
            (at(9, 6), true),
            (at(12, 4), true),
            (Progress { changed_unix_micros: 0, ..at(12, 5) }, true),
        ] {
            assert_eq!(
                [are_out_of_step(at(9, 5), other), are_out_of_step(other, at(9, 5))],
                [expected; 2]
            );
        }
    }
}
