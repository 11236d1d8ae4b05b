//! The steps of a move: add learners, swap voters by joint consensus, leave it, and mark the move
//! complete.
//!
//! The last step is ours, and is an entry of its own: the *seal*. A member that holds it durably
//! also holds a commit index past the end of joint consensus. So once it commits, a majority of the
//! new voters will never again need an old one, and the old ones can be removed.

use quillmark_model::{MapVersion, Membership, ReplicaId, Replicas};

/// How a member stands with its leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Readiness {
    Absent,
    Present,
    /// Present, but it does not catch up, and the group can wait no longer. It has restarted, and
    /// may be silent until an absent voter has answered or is gone. Or its store has stalled.
    Stuck,
    /// Present, and lacking only a few entries.
    CaughtUp,
}

/// The membership that `leader` should propose next on the way to `wanted`, if any can be yet.
pub(crate) fn next_step(
    current: &Membership,
    wanted: &Replicas,
    epoch: MapVersion,
    leader: ReplicaId,
    readiness: impl Fn(ReplicaId) -> Readiness,
) -> Option<Membership> {
    if current.epoch > epoch {
        // This leader's map is stale, and could lead the group back to replicas that are gone.
        return None;
    }
    let next = Membership { epoch, sealed: false, outgoing: Replicas::new(), ..current.clone() };
    if !current.outgoing.is_empty() {
        return current.voters.contains(&leader).then_some(next);
    }
    let missing: Replicas =
        wanted.iter().filter(|id| !current.voters.contains(id)).copied().collect();
    if !same_members(&current.learners, &missing) {
        return Some(Membership { learners: missing, ..next });
    }
    if same_members(&current.voters, wanted) {
        return Some(Membership { sealed: true, ..next });
    }
    let joint = Membership {
        voters: wanted.clone(),
        outgoing: current.voters.clone(),
        learners: Replicas::new(),
        newest_voter: wanted.iter().map(|id| id.version()).fold(current.newest_voter, u64::max),
        ..next
    };
    // A replica that was called back after a restart stays silent until the voter that replaced it
    // has answered or is gone. If that voter is absent, the swap must come first, and costs nothing.
    let drops_absent = (current.voters.iter())
        .any(|id| !wanted.contains(id) && readiness(*id) == Readiness::Absent);
    let may_vote = |id: &ReplicaId| match readiness(*id) {
        Readiness::CaughtUp => true,
        Readiness::Present => drops_absent && id.version() <= current.newest_voter,
        Readiness::Stuck => drops_absent,
        Readiness::Absent => false,
    };
    let has_quorum = joint.has_quorum(|id| readiness(id) == Readiness::CaughtUp);
    (missing.iter().all(may_vote) && has_quorum).then_some(joint)
}

/// Whether `next` gives a vote to a provisional disk while a voter that stays is absent.
///
/// It then takes the place of a voter that runs. If it were thrown away, the group would have lost
/// its majority, and the absent voter's return would not help: that must first hear from this very disk.
pub(crate) fn stakes_majority(
    current: &Membership,
    next: &Membership,
    is_provisional: impl Fn(ReplicaId) -> bool,
    is_present: impl Fn(ReplicaId) -> bool,
) -> bool {
    let voters = || next.voters.iter().map(|&id| (id, current.voters.contains(&id)));
    voters().any(|(id, stays)| !stays && is_provisional(id))
        && voters().any(|(id, stays)| stays && !is_present(id))
}

fn same_members(left: &Replicas, right: &Replicas) -> bool {
    left.len() == right.len() && left.iter().all(|id| right.contains(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replicas(nodes: &[u32]) -> Replicas {
        nodes.iter().map(|&node| ReplicaId::new(node, 1)).collect()
    }

    fn caught_up(_: ReplicaId) -> Readiness {
        Readiness::CaughtUp
    }

    #[test]
    fn only_a_replica_that_was_called_back_replaces_an_absent_voter_before_it_has_caught_up() {
        let (leader, absent) = (ReplicaId::new(1, 1), ReplicaId::new(3, 2));
        let voters: Replicas = [leader, ReplicaId::new(2, 1), absent].into();
        for (version, swaps) in [(1, true), (3, false)] {
            let learner = ReplicaId::new(3, version);
            let (learners, wanted) = ([learner][..].into(), [voters[0], voters[1], learner].into());
            let current =
                Membership { learners, newest_voter: 2, ..Membership::bootstrap(voters.clone()) };
            let readiness = |id| match id {
                _ if id == absent => Readiness::Absent,
                _ if id == learner => Readiness::Present,
                _ => Readiness::CaughtUp,
            };
            assert_eq!(next_step(&current, &wanted, 3, leader, readiness).is_some(), swaps);
        }
    }

    #[test]
    fn a_move_takes_four_steps() {
        let (wanted, leader) = (replicas(&[1, 2, 4]), ReplicaId::new(1, 1));
        let step =
            |current: &Membership| next_step(current, &wanted, 2, leader, caught_up).unwrap();

        let learning = step(&Membership::bootstrap(replicas(&[1, 2, 3])));
        assert_eq!(learning.learners, replicas(&[4]));
        let without_learner =
            |id: ReplicaId| if id.node() == 4 { Readiness::Absent } else { Readiness::CaughtUp };
        assert_eq!(next_step(&learning, &wanted, 2, leader, without_learner), None);
        let joint = step(&learning);
        assert_eq!((&joint.voters, &joint.outgoing), (&wanted, &replicas(&[1, 2, 3])));
        assert_eq!(next_step(&joint, &wanted, 2, ReplicaId::new(3, 1), caught_up), None);
        let left = step(&joint);
        assert!(left.outgoing.is_empty() && !left.sealed);
        assert_eq!(step(&left), Membership { sealed: true, ..left });
    }

    #[test]
    fn a_leader_with_an_older_map_changes_nothing() {
        let current = Membership { epoch: 3, ..Membership::bootstrap(replicas(&[1, 2, 5])) };
        assert_eq!(
            next_step(&current, &replicas(&[1, 2, 4]), 2, ReplicaId::new(1, 1), caught_up),
            None
        );
    }
}
