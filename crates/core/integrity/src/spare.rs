//! The two cases in which a copy is deleted before its replacement has been verified.
//!
//! Both are for lack of room, and both demand that all other voters have just verified their
//! copies: two, or four of five.

use crate::{
    CopyReport, Finding, Ruling,
    report::{demand_verification, is_serving_voter},
};

/// Whether a full node may delete its `own` copy, which lags, to make room for `snapshot`.
///
/// It must say that it [yields](CopyReport::is_yielding) before it asks the `others`. So of two that ask
/// at once, at least one sees that it cannot count on the other.
///
/// A leader's copy may be ahead of its own disk. Only an entry that was committed without this replica
/// shows that a majority of the others have all earlier ones durably.
pub fn may_surrender(
    own: &CopyReport,
    snapshot: &CopyReport,
    others: &[CopyReport],
) -> Ruling<bool> {
    // A copy may never learn that it has been voted out.
    let newest = others.iter().chain([snapshot]).max_by_key(|it| it.index).unwrap_or(snapshot);
    let is_as_good = |it: &CopyReport| it.index >= own.index && newest.voters.contains(&it.replica);
    Ok(snapshot.index > own.logged && are_enough_sound(newest, others, is_as_good)?)
}

/// Whether a group can do without the data that was set aside from an earlier disk.
///
/// That its other members run is not enough. They may have damaged copies, or have missed writes that
/// the earlier disk helped to commit. `newest` is the furthest copy that any of them has shown.
pub fn is_held_elsewhere(newest: &CopyReport, copies: &[CopyReport]) -> Ruling<bool> {
    are_enough_sound(newest, copies, |it| {
        it.index >= newest.index && newest.voters.contains(&it.replica)
    })
}

fn are_enough_sound(
    newest: &CopyReport,
    copies: &[CopyReport],
    is_as_good: impl Fn(&CopyReport) -> bool,
) -> Ruling<bool> {
    let is_candidate = |it: &&CopyReport| is_serving_voter(it) && it.is_adopted && is_as_good(it);
    let mut candidates = Vec::from_iter(copies.iter().filter(is_candidate));
    candidates.sort_by_key(|it| it.finding() != Finding::Sound);
    let needed = if newest.voters.len() >= 5 { 4 } else { 2 };
    let Some(enough) = candidates.get(..needed) else { return Ok(false) };
    demand_verification(enough.iter().copied())?;
    Ok(enough.iter().all(|it| it.finding() == Finding::Sound))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Standing, report::examples::*};

    fn unfit() -> [CopyReport; 8] {
        [
            CopyReport::default(),
            CopyReport { index: 8, ..sound(2) },
            CopyReport { is_yielding: true, ..sound(2) },
            CopyReport { is_adopted: false, ..found(Finding::Unadopted, copy(2)) },
            standing(Standing::Stopped, sound(2)),
            found(Finding::Unsound, copy(2)),
            found(Finding::Unreadable, copy(2)),
            sound(4),
        ]
    }

    fn at(index: u64) -> CopyReport {
        CopyReport { index, ..copy(1) }
    }

    #[test]
    fn a_copy_that_does_not_know_that_it_was_voted_out_spares_no_other() {
        let voters = [1, 3, 4].map(|node| copy(node).replica).into();
        let snapshot = CopyReport { voters, ..at(10) };
        assert_eq!(may_surrender(&copy(3), &snapshot, &[sound(1), sound(2)]), Ok(false));
    }

    #[test]
    fn a_copy_is_surrendered_only_beside_two_that_are_proved_and_as_far() {
        let beside = |other| may_surrender(&copy(3), &at(10), &[sound(1), other]);
        assert_eq!([beside(sound(2)), beside(copy(2))], [Ok(true), unproved(&[2])]);
        unfit().into_iter().for_each(|other| assert_eq!(beside(other), Ok(false)));
    }

    #[test]
    fn a_copy_is_not_surrendered_while_its_log_may_be_all_that_makes_a_majority() {
        let with_log_to = |logged| {
            may_surrender(&CopyReport { logged, ..copy(3) }, &at(12), &[sound(1), sound(2)])
        };
        assert_eq!([11, 12, 13].map(with_log_to), [true, false, false].map(Ok));
    }

    #[test]
    fn a_copy_that_is_behind_or_damaged_or_has_no_vote_does_not_count() {
        let with = |other| is_held_elsewhere(&copy(1), &[sound(1), other]);
        assert_eq!([with(sound(2)), with(copy(2))], [Ok(true), unproved(&[2])]);
        unfit().into_iter().for_each(|other| assert_eq!(with(other), Ok(false)));
    }
}
