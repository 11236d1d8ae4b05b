//! Adoption backfills the content checksums of a group that was stored before there were any.
//!
//! Nothing shows by itself that such a copy is right, so this takes a vote. Each copy adds itself up
//! whenever it likes. What it holds beyond its running sums is the same at every index.
//!
//! Until then the group moves only for repair, a snapshot needs a
//! [confirmation](crate::compat::confirmation), and a copy that is replaced or removed is shelved.

use crate::{
    CopyReport, Finding, Ruling, adoption_in,
    report::{demand_verification, is_serving_voter, reach},
};
use quillmark_ledger::{Adoption, Head};
use quillmark_model::{Applied, CopyId, GroupId, METADATA_GROUP, Membership, ReplicaId};

/// What a group's leader is to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Vote {
    /// Nothing, since the group has its sums.
    Needless,
    /// Propose this.
    Adopt(Adoption),
    /// Ask again in a moment. Some copy is about to store its first entry of the present format.
    Early,
    /// Ask again once more copies can take part.
    Short,
    /// They differ. Unless another copy decides, only an operator can name one.
    Disputed,
}

/// It takes equal copies on all voters, or on two that are independent. `own` is the leader's report.
///
/// A voter that `is_gone`, and is to be replaced, is not waited for. Its replacement would only be a copy of the leader's, and
/// cannot be made while [another voter is leaving too](is_repair).
pub fn vote(
    own: &CopyReport,
    others: &[CopyReport],
    is_gone: impl Fn(ReplicaId) -> bool,
) -> Ruling<Vote> {
    let all = || others.iter().chain([own]);
    if own.is_adopted {
        return Ok(Vote::Needless);
    }
    if voters(own, others).any(|it| it.is_adopted || !it.has_receipt && reach(it) >= own.index) {
        return Ok(Vote::Early);
    }
    let present = present(own, others);
    let independent =
        Vec::from_iter(present.iter().copied().filter(|it| is_independent(it, all())));
    if independent.len() >= 2
        && let Some((adoption, 2..)) = commonest(&independent)?
    {
        demand_verification(present.iter().copied().filter(|it| it.replica == own.replica))?;
        return Ok(Vote::Adopt(adoption));
    }
    let is_awaited =
        |&id: &u64| present.iter().all(|it| it.replica != id) && !is_gone(ReplicaId(id));
    if own.voters.iter().any(is_awaited) || present.len() < own.voters.len().min(2) {
        return Ok(if independent.len() >= 2 { Vote::Disputed } else { Vote::Short });
    }
    Ok(unanimous(&present)?.map_or(Vote::Disputed, Vote::Adopt))
}

/// Whether the `winner` of a vote shows that the leader's `own` copy is damaged. If the group then fails to store
/// it, that copy should stop: only another can supply a lagging replica, whose state hash may be
/// needed.
pub fn is_outvoted(own: &CopyReport, winner: Adoption) -> bool {
    adoption_in(&own.adoption).is_some_and(|it| it != winner)
}

fn voters<'a>(
    own: &'a CopyReport,
    others: &'a [CopyReport],
) -> impl Iterator<Item = &'a CopyReport> {
    let votes = |it: &&CopyReport| is_serving_voter(it) && own.voters.contains(&it.replica);
    others.iter().chain([own]).filter(votes)
}

/// The copies that can be compared.
fn present<'a>(own: &'a CopyReport, others: &'a [CopyReport]) -> Vec<&'a CopyReport> {
    voters(own, others).filter(|it| it.has_receipt).collect()
}

/// The adoption that all `copies` call for.
fn unanimous(copies: &[&CopyReport]) -> Ruling<Option<Adoption>> {
    Ok(commonest(copies)?.filter(|&(_, count)| count == copies.len()).map(|it| it.0))
}

/// A copy that was made from another inherits its damage, so their agreement proves nothing. One is
/// independent if it was built from the log alone, or was once found equal to all others.
pub fn is_independent<'a>(copy: &CopyReport, all: impl Iterator<Item = &'a CopyReport>) -> bool {
    let mut agreed = all.flat_map(|it| &it.agreed);
    let is_original = copy.copy == CopyId::BOOTSTRAP.0;
    !copy.bears_caveat
        && (is_original || agreed.any(|it| (it.replica, it.copy) == (copy.replica, copy.copy)))
}

/// The adoption that more of `copies` call for than any other, and how many do.
fn commonest(copies: &[&CopyReport]) -> Ruling<Option<(Adoption, usize)>> {
    demand_verification(copies.iter().copied())?;
    let read = copies.iter().filter(|it| it.finding() == Finding::Unadopted);
    let all = Vec::from_iter(read.filter_map(|it| adoption_in(&it.adoption)));
    let count = |one: &Adoption| all.iter().filter(|it| *it == one).count();
    let best = all.iter().max_by_key(|it| count(it));
    let is_alone = |best: &&Adoption| all.iter().all(|it| it == *best || count(it) < count(best));
    Ok(best.filter(is_alone).map(|it| (*it, count(it))))
}

/// Whether a snapshot for `to` repairs its group, and so may go though that is not adopted.
///
/// A move deletes the copy that leaves, which may be the only right one. So it waits, unless each voter
/// that is not `wanted` any more `is_gone`. The metadata group is moved when a member is in trouble, and
/// so can wait for none.
pub fn is_repair(
    group: GroupId,
    membership: &Membership,
    to: ReplicaId,
    wanted: &[ReplicaId],
    is_gone: impl Fn(ReplicaId) -> bool,
) -> bool {
    let mut leaving =
        membership.members().filter(|&id| membership.votes(id) && !wanted.contains(&id));
    group == METADATA_GROUP || membership.votes(to) || leaving.all(is_gone)
}

/// Whether a copy has sums that cover all of it.
pub fn is_adopted(applied: &Applied) -> bool {
    Head::of(applied).is_some_and(|it| it.is_whole())
}

/// Whether the `old` copy of a replica is kept when it gets a `new` one, or with `None` is removed. It may be the
/// only right one if it has not seen its group adopted, or if it was an earlier release that `condemned` it.
pub fn shelves(old: &Applied, new: Option<&Applied>, is_condemned: bool) -> bool {
    let is_unadopted = Head::of(new.unwrap_or(old)).is_some_and(|it| !it.is_whole());
    !old.summary.is_empty() && (is_condemned || is_unadopted)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Standing, report::examples::*};
    use quillmark_proto::CopyName;

    fn vote(own: &CopyReport, others: &[CopyReport]) -> Ruling<Vote> {
        super::vote(own, others, |_| false)
    }

    fn adopt(contents: u8) -> Ruling<Vote> {
        Ok(Vote::Adopt(adoption(contents)))
    }

    #[test]
    fn two_independent_copies_outvote_the_third_and_need_not_wait_for_it() {
        assert_eq!(vote(&unadopted(1), &[unadopted(2)]), unproved(&[2, 1]));
        assert_eq!(vote(&original(1, 7), &[original(2, 7)]), adopt(7));
        assert_eq!(vote(&original(1, 8), &[original(2, 7), original(3, 7)]), adopt(7));
        assert_eq!(vote(&original(1, 8), &[original(2, 7)]), Ok(Vote::Disputed));
        assert_eq!(vote(&original(1, 8), &[original(2, 7), original(3, 9)]), Ok(Vote::Disputed));
    }

    #[test]
    fn a_copy_that_came_as_a_snapshot_is_not_independent_until_it_has_been_found_equal() {
        let with = |second| vote(&original(1, 7), &[second, original(3, 8)]);
        assert_eq!(with(offspring(2, 7)), Ok(Vote::Disputed));
        let agreed = |copy| CopyReport {
            agreed: vec![CopyName { replica: id(2).0, copy }],
            ..offspring(2, 7)
        };
        assert_eq!([with(agreed(4)), with(agreed(5))], [Ok(Vote::Disputed), adopt(7)]);
        assert_eq!(with(CopyReport { bears_caveat: true, ..agreed(5) }), Ok(Vote::Disputed));
    }

    #[test]
    fn copies_of_any_descent_are_adopted_once_all_voters_are_equal() {
        assert_eq!(vote(&offspring(1, 7), &[offspring(2, 7)]), Ok(Vote::Short));
        assert_eq!(vote(&offspring(1, 7), &[offspring(2, 7), offspring(3, 7)]), adopt(7));
    }

    #[test]
    fn a_voter_that_is_gone_is_not_waited_for() {
        let beside = |other| super::vote(&offspring(1, 7), &[other], |it| it == id(3));
        assert_eq!([offspring(2, 7), offspring(2, 8)].map(beside), [adopt(7), Ok(Vote::Disputed)]);
        assert_eq!(super::vote(&original(1, 7), &[], |_| true), Ok(Vote::Short));
    }

    #[test]
    fn a_copy_that_is_condemned_or_unreadable_or_a_learners_has_no_vote() {
        let unfit = [
            standing(Standing::Condemned, original(2, 7)),
            found(Finding::Unreadable, original(2, 7)),
            original(4, 7),
        ];
        for other in unfit {
            assert_eq!(vote(&original(1, 7), &[other]), Ok(Vote::Short));
        }
    }

    #[test]
    fn a_copy_without_a_receipt_is_waited_for_only_if_it_is_about_to_have_one() {
        let with = |logged| {
            let third = CopyReport { has_receipt: false, index: 2, logged, ..unadopted(3) };
            vote(&original(1, 7), &[original(2, 7), third])
        };
        assert_eq!([with(9), with(2)], [Ok(Vote::Early), adopt(7)]);
    }

    #[test]
    fn a_move_is_a_repair_only_if_the_copy_that_leaves_is_gone() {
        let membership = Membership::bootstrap([1, 2, 3].map(id).into());
        let is = |group, to, gone| {
            is_repair(group, &membership, id(to), &[1, 2, 4].map(id), |it| it == id(gone))
        };
        assert!(is(7, 4, 3) && is(7, 2, 9) && is(METADATA_GROUP, 4, 9));
        assert!(!is(7, 4, 9) && !is(7, 4, 2));
    }
}
