//! A copy that has no checksums yet is sent only once a second copy has been found to match it.
//!
//! It cannot verify itself, and its offspring would agree with it in everything, so the two would
//! outvote a sound copy. So its sender has a second copy add itself up, which may be the receiver's
//! own. The snapshot states that surplus, and is verified against it. The rule remembers nothing,
//! and so holds after any election.

use crate::{
    CopyReport, Finding, Ruling, Standing, adoption_in,
    compat::adoption::is_independent,
    has_failed,
    report::{demand_verification, is_serving_voter, reach},
};
use quillmark_ledger::{Adoption, ContentChecksum};
use quillmark_model::{GroupId, METADATA_GROUP, ReplicaId};

/// Whether an unadopted copy may be sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Confirmation {
    /// Yes: another voter's holds the same beyond its sums, which is this.
    Given(ContentChecksum),
    /// Yes, though no copy is left that could ever be compared with it: an operator has revived the group from it, or
    /// its records have checksums. It was read once itself, with this result if it has a state
    /// hash.
    Waived(Option<ContentChecksum>),
    /// Not until an operator accepts it, since no copy is left that could ever be compared with it.
    Impossible,
    /// Not until another voter answers, or has caught up.
    Awaited,
    /// No: another voter's differs.
    Denied,
}

/// The confirmation that an operator has given `own` by having its group take `accepted`. That may need a
/// snapshot before it can be committed.
pub fn by_operator(own: &CopyReport, accepted: Adoption) -> Option<Confirmation> {
    let is_named = accepted.trusted == Some(ReplicaId(own.replica));
    match accepted.after {
        0 => Some(Confirmation::Given(accepted.surplus)),
        _ => (is_named && !own.has_receipt).then_some(Confirmation::Waived(None)),
    }
}

/// A voter that does not answer is waited for, unless its disk `is_destroyed`. The metadata group waits for
/// none: it is what records that, and its records have checksums.
pub fn confirm(
    (group, receiver): (GroupId, ReplicaId),
    own: &CopyReport,
    others: &[CopyReport],
    is_destroyed: impl Fn(ReplicaId) -> bool,
) -> Ruling<Confirmation> {
    let voters = || others.iter().filter(|it| own.voters.contains(&it.replica));
    // One that has stopped may have been outvoted, or may be the only sound one.
    let is_readable = |it: &&CopyReport| {
        matches!(it.standing(), Standing::Serving | Standing::Stopped) && !has_failed(it)
    };
    let is_comparable = |it: &&CopyReport| own.has_receipt && it.has_receipt && !it.is_adopted;
    let compared = Vec::from_iter(voters().filter(is_readable).filter(is_comparable));
    if compared.is_empty() {
        let may_return = |&id: &u64| {
            let is_shown = others.iter().chain([own]).any(|it| it.replica == id);
            !is_shown && !is_destroyed(ReplicaId(id)) && group != METADATA_GROUP
        };
        let may_catch_up = |it: &CopyReport| {
            it.replica != receiver.0 && is_serving_voter(it) && reach(it) >= own.index
        };
        let is_awaited = own.voters.iter().any(may_return) || voters().any(may_catch_up);
        if is_awaited {
            return Ok(Confirmation::Awaited);
        }
    }
    demand_verification(compared.iter().copied().chain([own]))?;
    if own.finding() != Finding::Unadopted {
        return Ok(Confirmation::Awaited);
    }
    let surplus = adoption_in(&own.adoption).map(|it| it.surplus);
    let Some(surplus) = surplus.filter(|_| !compared.is_empty()) else {
        let is_waived = group == METADATA_GROUP || own.voters == [own.replica];
        return Ok(if is_waived {
            Confirmation::Waived(surplus)
        } else {
            Confirmation::Impossible
        });
    };
    let (alike, unlike): (Vec<_>, Vec<_>) =
        compared.into_iter().chain([own]).partition(|it| it.adoption == own.adoption);
    let independent = alike.iter().filter(|it| is_independent(it, others.iter().chain([own])));
    let is_given =
        independent.count() >= 2 || alike.len() >= 2 && !unlike.into_iter().any(is_serving_voter);
    Ok(if is_given { Confirmation::Given(surplus) } else { Confirmation::Denied })
}

#[cfg(test)]
mod tests {
    use super::{Confirmation::*, *};
    use crate::report::examples::*;

    fn beside(others: &[CopyReport]) -> Ruling<Confirmation> {
        confirm((7, id(2)), &offspring(1, 7), others, |_| false)
    }

    fn laggard(node: u32) -> CopyReport {
        CopyReport { has_receipt: false, index: 2, logged: 2, ..unadopted(node) }
    }

    #[test]
    fn any_other_voters_copy_confirms_one_unless_a_third_in_service_differs() {
        let given = Ok(Given(adoption(7).surplus));
        assert_eq!(beside(&[unadopted(2)]), unproved(&[2]));
        assert_eq!(beside(&[offspring(2, 7)]), given);
        assert_eq!(beside(&[offspring(2, 7), original(3, 8)]), Ok(Denied));
        assert_eq!(beside(&[offspring(2, 7), standing(Standing::Stopped, original(3, 8))]), given);
        assert_eq!(beside(&[standing(Standing::Stopped, original(3, 8))]), Ok(Denied));
        assert_eq!(
            confirm((7, id(2)), &original(1, 7), &[original(2, 7), original(3, 8)], |_| false),
            given
        );
    }

    #[test]
    fn a_learner_confirms_nothing() {
        assert_eq!(beside(&[offspring(4, 7)]), Ok(Awaited));
    }

    #[test]
    fn a_copy_awaits_an_operator_only_if_no_other_could_ever_be_compared() {
        let (is_third, alone) = (|it| it == id(3), Ok(Impossible));
        assert_eq!(beside(&[laggard(2)]), Ok(Awaited));
        assert_eq!(beside(&[laggard(2), CopyReport { logged: 9, ..laggard(3) }]), Ok(Awaited));
        assert_eq!(beside(&[laggard(2), standing(Standing::Condemned, unadopted(3))]), alone);
        assert_eq!(confirm((7, id(2)), &original(1, 7), &[laggard(2)], is_third), alone);
        let astray = CopyReport { logged: 12, ..laggard(2) };
        assert_eq!(confirm((7, id(2)), &original(1, 7), &[astray], is_third), alone);
    }

    #[test]
    fn only_the_metadata_group_and_a_revived_one_go_unconfirmed() {
        let (own, waived) = (original(1, 7), Ok(Waived(Some(adoption(7).surplus))));
        assert_eq!(confirm((METADATA_GROUP, id(2)), &own, &[laggard(2)], |_| false), waived);
        let revived = CopyReport { voters: vec![own.replica], ..own };
        assert_eq!(confirm((7, id(4)), &revived, &[], |_| true), waived);
    }

    #[test]
    fn the_acceptance_of_a_copy_that_cannot_be_measured_lets_only_that_one_go() {
        let accepted = crate::mend::acceptance(&laggard(1), &laggard(1)).unwrap();
        let all = [laggard(1), laggard(2), unadopted(1)].map(|it| by_operator(&it, accepted));
        assert_eq!(all, [Some(Waived(None)), None, None]);
    }
}
