//! Record-level repair, for when no sound copy can replace a damaged one.
//!
//! The others may still have the very records that it lacks, though they lag or are damaged elsewhere. A
//! [`Search`] borrows records until the copy adds up, which proves the choice. Failing that, an operator
//! may have a copy accepted as it is, unless there is an [`objection`].

use crate::{
    CopyReport, Finding, Ruling, Standing, adoption_in,
    report::{demand_verification, reach},
};
use bytes::Bytes;
use quillmark_ledger::{Adoption, ContentChecksum};
use quillmark_model::{NodeId, ReplicaId};
use std::collections::{BTreeSet, HashMap};

/// Differences beyond this are not kept, and so help only if one alone mends the copy.
pub(crate) const MAX_BYTES: usize = 32 << 20;
pub(crate) const OVERHEAD_BYTES: usize = 256;
/// Among more differences than this, no more than two are combined.
const MAX_FOR_THREE: usize = 1000;

/// A record in which another copy differs. `None` means that the key is absent.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Loan {
    /// Within the copy.
    pub key: Bytes,
    /// What the damaged copy has.
    pub own: Option<Bytes>,
    /// What the other has.
    pub lent: Option<Bytes>,
}

/// Looks for the differences that make up a damaged copy's surplus.
pub struct Search {
    surplus: ContentChecksum,
    /// Each with who offers it, by what it would take off the surplus.
    loans: HashMap<ContentChecksum, (Loan, BTreeSet<ReplicaId>)>,
    bytes: usize,
}

impl Search {
    /// `surplus` is what the copy holds beyond its sums.
    pub fn new(surplus: ContentChecksum) -> Search {
        Search { surplus, loans: HashMap::new(), bytes: 0 }
    }

    /// Notes that the copy of `lender` differs so. It need not be at the same index.
    pub fn offer(&mut self, lender: ReplicaId, loan: Loan) {
        let weigh = |value: &Option<Bytes>| {
            let mut sums = ContentChecksum::default();
            value.iter().for_each(|value| sums.add(&loan.key, value));
            sums
        };
        let relief = weigh(&loan.own).minus(weigh(&loan.lent));
        if let Some((_, lenders)) = self.loans.get_mut(&relief) {
            lenders.insert(lender);
        } else if self.bytes < MAX_BYTES || relief == self.surplus {
            let values = loan.own.iter().chain(&loan.lent).map(Bytes::len);
            self.bytes += OVERHEAD_BYTES + loan.key.len() + values.sum::<usize>();
            self.loans.insert(relief, (loan, [lender].into()));
        }
    }

    /// The loans with which the copy adds up, in the order of their keys, if it finds any.
    ///
    /// It starts from a guess: none, all that two lenders agree on, or all of one lender. Then it adds or
    /// drops up to three. A wrong choice would pass once in 2^64.
    pub fn solve(&self) -> Option<Vec<Loan>> {
        let lenders = BTreeSet::from_iter(self.loans.values().flat_map(|it| it.1.iter().copied()));
        let mut chosen = (self.solve_from(|_| false))
            .or_else(|| self.solve_from(|offered_by| offered_by.len() >= 2))
            .or_else(|| lenders.iter().find_map(|id| self.solve_from(|it| it.contains(id))))?;
        chosen.sort_by(|one, other| one.key.cmp(&other.key));
        Some(chosen)
    }

    fn solve_from(&self, is_guessed: impl Fn(&BTreeSet<ReplicaId>) -> bool) -> Option<Vec<Loan>> {
        // What changing its mind about each loan would take off the rest.
        let (mut rest, mut changes) = (self.surplus, HashMap::new());
        for (&relief, (_, lenders)) in &self.loans {
            let is_in = is_guessed(lenders);
            rest = if is_in { rest.minus(relief) } else { rest };
            changes.insert(
                if is_in { ContentChecksum::default().minus(relief) } else { relief },
                relief,
            );
        }
        let most = if changes.len() <= MAX_FOR_THREE { 3 } else { 2 };
        let changed = (0..=most).find_map(|count| combine(&changes, rest, count))?;
        let is_chosen = |relief, lenders| is_guessed(lenders) != changed.contains(relief);
        let chosen = self.loans.iter().filter(|(relief, (_, lenders))| is_chosen(relief, lenders));
        Some(chosen.map(|(_, (loan, _))| loan.clone()).collect())
    }
}

/// The values of `count` different keys of `changes` that come to `goal`.
fn combine(
    changes: &HashMap<ContentChecksum, ContentChecksum>,
    goal: ContentChecksum,
    count: usize,
) -> Option<Vec<ContentChecksum>> {
    match count {
        0 => (goal == ContentChecksum::default()).then(Vec::new),
        1 => changes.get(&goal).map(|&it| vec![it]),
        _ => changes.iter().find_map(|(&change, &name)| {
            let rest = combine(changes, goal.minus(change), count - 1)?;
            (!rest.contains(&name)).then(|| [rest, vec![name]].concat())
        }),
    }
}

/// Why a copy may not be accepted as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    /// It cannot be read, is malformed, or has been deleted.
    #[error("that copy cannot be used: name another, or restore a backup")]
    Unusable,
    /// That node's copy may be sound.
    #[error(
        "node {0} does not answer, and may have a sound copy: bring it back, or if its disk is gone \
         for good, run `quillmark cluster destroyed {0}`"
    )]
    Unheard(NodeId),
    /// The group will be repaired from that node's copy.
    #[error("node {0} has a sound copy, which will replace this one")]
    Sound(NodeId),
    /// That node's copy has stored entries that this one has not.
    #[error("that copy lacks acknowledged writes, which the one on node {0} has: name that one")]
    Behind(NodeId),
}

/// What to propose for a copy that an operator accepts. No other copy checks its verification, so
/// this is `None` unless the one `before` found the same.
///
/// One that has no state hash cannot be measured yet. It gets an adoption that changes no sums, by
/// which it stores its first entries alone.
pub fn acceptance(before: &CopyReport, own: &CopyReport) -> Option<Adoption> {
    let void = Adoption { after: u32::MAX, surplus: ContentChecksum::default(), trusted: None };
    let measured = adoption_in(&own.adoption).unwrap_or(void);
    (before.adoption == own.adoption)
        .then_some(Adoption { trusted: Some(ReplicaId(own.replica)), ..measured })
}

/// What speaks against making `own` its group's right copy.
///
/// `awaited` are the other voters whose disks are not destroyed. `earlier` are the reports of some seconds
/// before `own` and `others`, and show whether a copy that lags is catching up.
pub fn objection(
    own: &CopyReport,
    others: &[CopyReport],
    earlier: &[CopyReport],
    awaited: &[ReplicaId],
) -> Ruling<Option<Objection>> {
    let node = |it: &CopyReport| ReplicaId(it.replica).node();
    let is_there =
        |it: &CopyReport| !matches!(it.standing(), Standing::Empty | Standing::Surrendered);
    if let Some(id) = awaited.iter().find(|id| others.iter().all(|it| it.replica != id.0)) {
        return Ok(Some(Objection::Unheard(id.node())));
    } else if !is_there(own) {
        return Ok(Some(Objection::Unusable));
    }
    let advances = |now: &CopyReport| {
        let before = earlier.iter().find(|it| it.replica == now.replica);
        before.is_none_or(|it| reach(it) < reach(now))
    };
    let can_catch_up = |it: &&CopyReport| is_there(it) && (reach(it) >= own.index || advances(it));
    let rivals = || others.iter().filter(can_catch_up);
    demand_verification(rivals().chain([own]))?;
    let sound = rivals().find(|it| it.finding() == Finding::Sound);
    let further = earlier.iter().filter(|it| it.index > own.index).max_by_key(|it| it.index);
    Ok(match own.finding() {
        _ if sound.is_some() => sound.map(node).map(Objection::Sound),
        Finding::Unreadable | Finding::Malformed => Some(Objection::Unusable),
        _ => further.map(node).map(Objection::Behind),
    })
}

/// Whether the `copies` bear out an `adoption` that another node wants proposed: it is the [`acceptance`] of a
/// copy that fails its verification, and no other may be sound. `awaited` is as for an
/// [`objection`].
pub fn bears_out(adoption: Adoption, copies: &[CopyReport], awaited: &[ReplicaId]) -> Ruling<bool> {
    let (chosen, others): (Vec<_>, Vec<_>) =
        copies.iter().cloned().partition(|it| adoption.trusted == Some(ReplicaId(it.replica)));
    let [chosen] = &chosen[..] else { return Ok(false) };
    // Reports of one round cannot tell a copy that is behind from one that was asked first.
    let is_unopposed =
        matches!(objection(chosen, &others, &others, awaited)?, None | Some(Objection::Behind(_)));
    Ok(is_unopposed
        && chosen.finding() != Finding::Sound
        && acceptance(chosen, chosen) == Some(adoption))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::examples::*;
    use std::collections::BTreeMap;

    type Records = BTreeMap<u8, u8>;

    fn sums_of(records: &Records) -> ContentChecksum {
        let mut sums = ContentChecksum::default();
        records.iter().for_each(|(&key, &value)| sums.add(&[b'a', key], &[value]));
        sums
    }

    fn right() -> Records {
        (0..100).map(|key| (key, key)).collect()
    }

    /// Of each three keys, one is changed, one is lost, and one has a stranger beside it.
    fn damaged_in(keys: impl IntoIterator<Item = u8>) -> Records {
        let mut records = right();
        for key in keys {
            match key % 3 {
                0 => records.insert(key, !key),
                1 => records.remove(&key),
                _ => records.insert(key + 100, 0),
            };
        }
        records
    }

    fn mended(own: &Records, others: &[Records]) -> Option<Records> {
        let mut search = Search::new(sums_of(own).minus(sums_of(&right())));
        for (node, other) in (2..).zip(others) {
            for key in (0..=u8::MAX).filter(|key| own.get(key) != other.get(key)) {
                let [own, lent] = [own, other].map(|it| it.get(&key).map(|&it| vec![it].into()));
                search.offer(id(node), Loan { key: vec![b'a', key].into(), own, lent });
            }
        }
        let mut records = own.clone();
        for Loan { key, lent, .. } in search.solve()? {
            records.remove(&key[1]);
            records.extend(lent.map(|value| (key[1], value[0])));
        }
        Some(records)
    }

    #[test]
    fn a_few_records_are_found_among_the_many_in_which_a_laggard_differs() {
        for count in 1..=3 {
            assert_eq!(mended(&damaged_in(0..count), &[damaged_in(10..90)]), Some(right()));
        }
    }

    #[test]
    fn any_number_are_found_if_two_lenders_agree_or_one_is_nearly_right() {
        let own = damaged_in(0..30);
        assert_eq!(mended(&own, &[damaged_in(30..60), damaged_in(60..90)]), Some(right()));
        assert_eq!(mended(&own, &[damaged_in(30..33)]), Some(right()));
    }

    #[test]
    fn nothing_is_borrowed_unless_the_copy_then_adds_up() {
        assert_eq!(mended(&damaged_in(0..2), &[damaged_in(1..5), damaged_in(1..2)]), None);
    }

    fn unsound(node: u32) -> CopyReport {
        found(Finding::Unsound, copy(node))
    }

    fn against(own: CopyReport, others: &[CopyReport]) -> Ruling<Option<Objection>> {
        objection(&own, others, others, &[id(2)])
    }

    #[test]
    fn no_copy_is_accepted_while_another_may_be_sound() {
        assert_eq!(against(unsound(1), &[unsound(2)]), Ok(None));
        assert_eq!(against(unsound(1), &[unsound(3)]), Ok(Some(Objection::Unheard(2))));
        assert_eq!(against(unsound(1), &[copy(2)]), unproved(&[2]));
        let stopped = standing(Standing::Stopped, sound(2));
        assert_eq!(against(unsound(1), &[stopped]), Ok(Some(Objection::Sound(2))));
    }

    #[test]
    fn an_adoption_is_proposed_for_another_node_only_if_the_copies_bear_it_out() {
        let right = Adoption { after: 1, surplus: sums_of(&right()), trusted: Some(id(1)) };
        let chosen = CopyReport { adoption: crate::encode_adoption(right), ..unsound(1) };
        let judge = |adoption, other| bears_out(adoption, &[other, chosen.clone()], &[id(2)]);
        assert_eq!(judge(right, unsound(2)), Ok(true));
        assert_eq!(judge(right, copy(2)), unproved(&[2]));
        assert_eq!(judge(right, sound(2)), Ok(false));
        assert_eq!(judge(right, unsound(3)), Ok(false));
        assert_eq!(judge(Adoption { trusted: None, ..right }, unsound(2)), Ok(false));
        assert_eq!(
            judge(Adoption { surplus: ContentChecksum::default(), ..right }, unsound(2)),
            Ok(false)
        );
    }

    #[test]
    fn a_sound_copy_that_lags_counts_only_while_it_can_catch_up() {
        let at = |logged| [CopyReport { index: 3, logged, ..sound(2) }];
        let between = |before, now| objection(&unsound(1), &at(now), &at(before), &[id(2)]);
        assert_eq!(between(4, 4), Ok(None));
        assert_eq!([between(4, 5), between(9, 9)], [(); 2].map(|()| Ok(Some(Objection::Sound(2)))));
    }

    #[test]
    fn no_copy_is_accepted_that_could_never_serve() {
        let further = CopyReport { index: 10, ..unsound(2) };
        assert_eq!(against(unsound(1), &[further]), Ok(Some(Objection::Behind(2))));
        let unusable = [
            found(Finding::Unreadable, copy(1)),
            found(Finding::Malformed, copy(1)),
            standing(Standing::Surrendered, copy(1)),
        ];
        for own in unusable {
            assert_eq!(against(own, &[unsound(2)]), Ok(Some(Objection::Unusable)));
        }
    }
}
