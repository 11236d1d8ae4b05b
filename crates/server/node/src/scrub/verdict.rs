//! What a group's digests come to.
//!
//! A copy that was made from another inherits its damage, so their agreement proves nothing. A copy
//! is *independent* only if it was built from the log alone, or has once been found equal to all others.

use quillmark_model::{CopyId, ReplicaId};
use quillmark_proto::Digest;

/// Tells a copy from every other of its group.
pub(super) type CopyName = (ReplicaId, CopyId);

pub(super) fn name_of(digest: &Digest) -> CopyName {
    (ReplicaId(digest.replica), CopyId(digest.copy))
}

/// The copies that any of these nodes last found equal.
pub(super) fn agreed_in(digests: &[Digest]) -> Vec<CopyName> {
    let names = digests.iter().flat_map(|it| &it.agreed);
    names.map(|it| (ReplicaId(it.replica), CopyId(it.copy))).collect()
}

pub(super) fn is_independent(digest: &Digest, agreed: &[CopyName]) -> bool {
    digest.copy == CopyId::BOOTSTRAP.0 || agreed.contains(&name_of(digest))
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Sound,
    /// These cannot be read, or a majority of independent copies is against them.
    Damaged(Vec<ReplicaId>),
    /// Something is wrong, but it is not sure what.
    Disputed,
    /// The copies were not all at the position that was asked for. Ask for this one.
    Retry {
        index: u64,
    },
}

/// `digests` answer a request for `index`. `caution` counts the tries that came too late, and
/// `agreed` are the copies that were last found equal.
pub(super) fn judge(digests: &[Digest], agreed: &[CopyName], index: u64, caution: u32) -> Verdict {
    let furthest = digests.iter().map(|it| it.index).max().unwrap_or(0);
    if furthest > index && caution > 0 {
        // The group is busy, so aim ahead of it.
        return Verdict::Retry { index: furthest + ((furthest - index) << (caution - 1)) };
    }
    if digests.iter().any(|it| it.index != index) {
        return Verdict::Retry { index: furthest };
    }
    let readable = || digests.iter().filter(|it| !it.is_unreadable);
    let is_vouched_for = |one: &Digest| {
        let is_alike = |it: &Digest| it.checksum == one.checksum;
        let independent = readable().filter(|it| is_alike(it) && is_independent(it, agreed));
        !one.is_unreadable && (readable().all(is_alike) || independent.count() * 2 > digests.len())
    };
    let others = digests.iter().filter(|it| !is_vouched_for(it));
    match others.map(|it| ReplicaId(it.replica)).collect::<Vec<_>>() {
        odd if odd.is_empty() => Verdict::Sound,
        odd if odd.len() < digests.len() => Verdict::Damaged(odd),
        _ => Verdict::Disputed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each copy's index and checksum, which is 0 if it cannot be read.
    fn digests(copies: [(u64, u8); 3]) -> Vec<Digest> {
        let digest = |(replica, (index, sum)): (u64, (u64, u8))| Digest {
            replica,
            copy: 0,
            index,
            checksum: vec![sum; usize::from(sum > 0)].into(),
            is_unreadable: sum == 0,
            ..Digest::default()
        };
        (1..).zip(copies).map(digest).collect()
    }

    fn judged(copies: [(u64, u8); 3], index: u64, caution: u32) -> Verdict {
        judge(&digests(copies), &[], index, caution)
    }

    fn damaged(replicas: &[u64]) -> Verdict {
        Verdict::Damaged(replicas.iter().copied().map(ReplicaId).collect())
    }

    #[test]
    fn a_copy_that_came_as_a_snapshot_is_not_independent_until_it_has_been_found_equal() {
        let mut copies = digests([(7, 1), (7, 1), (7, 2)]);
        copies[1].copy = 5;
        assert_eq!(judge(&copies, &[], 7, 0), Verdict::Disputed);
        assert_eq!(judge(&copies, &[(ReplicaId(2), CopyId(4))], 7, 0), Verdict::Disputed);
        assert_eq!(judge(&copies, &[(ReplicaId(2), CopyId(5))], 7, 0), damaged(&[3]));
    }

    #[test]
    fn an_unreadable_copy_is_replaced_only_if_the_readable_ones_agree() {
        assert_eq!(judged([(7, 0), (7, 1), (7, 1)], 7, 0), damaged(&[1]));
        assert_eq!(judged([(7, 0), (7, 0), (7, 1)], 7, 0), damaged(&[1, 2]));
        assert_eq!(judged([(7, 0), (7, 2), (7, 1)], 7, 0), Verdict::Disputed);
        assert_eq!(judged([(7, 0), (7, 0), (7, 0)], 7, 0), Verdict::Disputed);
    }

    #[test]
    fn only_a_majority_that_agrees_condemns_a_copy() {
        assert_eq!(judged([(7, 1), (7, 1), (7, 1)], 7, 0), Verdict::Sound);
        assert_eq!(judged([(7, 1), (7, 2), (7, 1)], 7, 0), damaged(&[2]));
        assert_eq!(judged([(7, 3), (7, 2), (7, 1)], 7, 0), Verdict::Disputed);
    }

    #[test]
    fn copies_at_different_positions_are_never_compared() {
        assert_eq!(judged([(7, 1), (8, 2), (7, 1)], 7, 0), Verdict::Retry { index: 8 });
        assert_eq!(judged([(9, 1), (10, 2), (9, 1)], 7, 2), Verdict::Retry { index: 16 });
        assert_eq!(judged([(9, 1), (9, 1), (9, 1)], 16, 3), Verdict::Retry { index: 9 });
    }
}
