//! When a node takes its own damaged replica out of service for repair, and when it puts it back.
//!
//! Damaged data does no harm in service, since nothing is stored or answered that another replica
//! has not computed too. But only a quarantined replica asks for a snapshot, and it does nothing
//! for its group meanwhile. So it is quarantined only once another replica has just been verified,
//! and resumes if no snapshot comes.

use crate::{
    CopyReport, Finding, Ruling, Standing,
    report::{demand_verification, is_serving_voter, reach},
};
use std::time::Duration;

/// What only the copy's own node knows.
#[derive(Debug, Clone, Copy)]
pub struct Prospects {
    /// Whether a snapshot could be taken. There may be no room, or none may have come the last time.
    pub can_take_snapshot: bool,
    /// Whether the copy has been stopped for longer than its [`time_limit`], and no snapshot is
    /// arriving.
    pub has_waited_in_vain: bool,
}

/// What to do now. The node asks again, for as long as its copy is not [`Standing::Serving`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Nothing.
    Rest,
    /// Mark the copy as stopped, durably, and have its replica ask for a snapshot.
    Stop,
    /// Put it back in service.
    Resume,
    /// Nothing can replace it, so [borrow](crate::mend::Search) what it lacks.
    Borrow,
}

/// `others` are the reports of the other members that answer.
pub fn next_step(own: &CopyReport, others: &[CopyReport], prospects: Prospects) -> Ruling<Step> {
    // Its own log does not count now, since that has had time to be stored.
    let can_send = |it: &CopyReport| is_serving_voter(it) && it.index >= own.index;
    match own.standing() {
        Standing::Damaged if prospects.can_take_snapshot && has_successor(own, others)? => {
            Ok(Step::Stop)
        }
        Standing::Stopped if others.iter().any(can_send) && !prospects.has_waited_in_vain => {
            Ok(Step::Rest)
        }
        Standing::Damaged | Standing::Stopped => {
            demand_verification([own])?;
            let is_usable = !matches!(own.finding(), Finding::Malformed | Finding::Unreadable);
            Ok(match own.standing() {
                Standing::Stopped if is_usable => Step::Resume,
                _ if own.is_adopted && !own.adoption.is_empty() => Step::Borrow,
                _ => Step::Rest,
            })
        }
        _ => Ok(Step::Rest),
    }
}

/// How long a stopped copy waits for a snapshot to begin.
///
/// Only a leader orders one, and there may be many to send. A copy that does not come to lead soon may have
/// lost its vote without knowing, and the group may have no other in service.
pub fn time_limit(others: &[CopyReport]) -> Duration {
    let has_sender = others.iter().any(|it| it.leads && is_serving_voter(it));
    Duration::from_secs(if has_sender { 60 } else { 5 })
}

/// Whether another voter has a copy that has just been verified, and that can come as far as `own`.
///
/// Before a group is adopted no copy can be verified, so one that can be read must do.
pub fn has_successor(own: &CopyReport, others: &[CopyReport]) -> Ruling<bool> {
    let is_candidate = |it: &&CopyReport| is_serving_voter(it) && reach(it) >= own.index;
    let candidates = || others.iter().filter(is_candidate);
    let is_fit = |it: &CopyReport| match it.finding() {
        Finding::Unadopted => !own.is_adopted,
        finding => finding == Finding::Sound,
    };
    if candidates().any(is_fit) {
        return Ok(true);
    }
    // One is enough, so they are read in turn.
    demand_verification(candidates().find(|it| it.finding() == Finding::Unread)).map(|()| false)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::examples::*;

    const USUAL: Prospects = Prospects { can_take_snapshot: true, has_waited_in_vain: false };

    fn damaged(node: u32) -> CopyReport {
        let report = CopyReport { adoption: vec![1].into(), ..copy(node) };
        standing(Standing::Damaged, found(Finding::Unsound, report))
    }

    #[test]
    fn a_damaged_copy_stops_only_once_another_has_been_proved() {
        let step = |others: &[CopyReport]| next_step(&damaged(1), others, USUAL);
        assert_eq!(step(&[copy(2), copy(3)]), unproved(&[2]));
        assert_eq!(step(&[found(Finding::Unsound, copy(2)), copy(3)]), unproved(&[3]));
        assert_eq!(step(&[copy(2), sound(3)]), Ok(Step::Stop));
    }

    #[test]
    fn it_stops_for_none_that_could_not_replace_it() {
        let unfit = [
            damaged(2),
            sound(4),
            standing(Standing::Stopped, sound(2)),
            CopyReport { index: 8, logged: 8, ..sound(2) },
            CopyReport { is_yielding: true, ..sound(2) },
            found(Finding::Unadopted, copy(2)),
        ];
        for other in unfit {
            assert_eq!(next_step(&damaged(1), &[other], USUAL), Ok(Step::Borrow));
        }
        let cramped = Prospects { can_take_snapshot: false, ..USUAL };
        assert_eq!(next_step(&damaged(1), &[sound(2)], cramped), Ok(Step::Borrow));
    }

    #[test]
    fn a_stopped_copy_resumes_if_no_snapshot_can_come_or_none_has() {
        let own = standing(Standing::Stopped, damaged(1));
        assert_eq!(next_step(&own, &[copy(2)], USUAL), Ok(Step::Rest));
        let waited = Prospects { has_waited_in_vain: true, ..USUAL };
        assert_eq!(next_step(&own, &[copy(2)], waited), Ok(Step::Resume));
        let behind = CopyReport { index: 8, ..copy(2) };
        assert_eq!(next_step(&own, &[behind, damaged(3)], USUAL), Ok(Step::Resume));
    }

    #[test]
    fn it_waits_long_only_for_a_leader_that_is_in_service() {
        let leader = CopyReport { leads: true, ..copy(2) };
        let all = [leader.clone(), standing(Standing::Stopped, leader), copy(2)];
        assert_eq!(all.map(|it| time_limit(&[it]).as_secs()), [60, 5, 5]);
    }

    #[test]
    fn only_a_copy_that_can_be_read_resumes_and_none_that_is_condemned_or_surrendered() {
        let stopped = standing(Standing::Stopped, copy(1));
        assert_eq!(next_step(&stopped, &[], USUAL), unproved(&[1]));
        let unfit = [
            found(Finding::Unreadable, stopped.clone()),
            found(Finding::Malformed, stopped),
            standing(Standing::Condemned, sound(1)),
            standing(Standing::Surrendered, sound(1)),
        ];
        for own in unfit {
            assert_eq!(next_step(&own, &[], USUAL), Ok(Step::Rest));
        }
    }
}
