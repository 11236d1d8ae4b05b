//! The steps of a move: add learners, swap by joint consensus, leave it, seal.
//!
//! The seal is an entry of its own. Whoever holds it durably also holds a commit index past the
//! end of joint consensus, so once it commits a majority of the new voters will never again need
//! an old one, and the old ones can be removed.

use quillmark_model::{MapVersion, Membership, ReplicaId, Replicas};

/// The membership that `leader` should propose next on the way to `wanted`, if any can be yet.
/// `ready` says whether a member is live and nearly caught up.
pub(super) fn next_step(
    current: &Membership,
    wanted: &Replicas,
    epoch: MapVersion,
    leader: ReplicaId,
    ready: impl Fn(ReplicaId) -> bool,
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
        ..next
    };
    (missing.iter().all(|&id| ready(id)) && joint.has_quorum(ready)).then_some(joint)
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

    #[test]
    fn a_move_takes_four_steps() {
        let (wanted, leader) = (replicas(&[1, 2, 4]), ReplicaId::new(1, 1));
        let step = |current: &Membership| next_step(current, &wanted, 2, leader, |_| true).unwrap();

        let learning = step(&Membership::founding(replicas(&[1, 2, 3])));
        assert_eq!(learning.learners, replicas(&[4]));
        assert_eq!(next_step(&learning, &wanted, 2, leader, |id| id.node() != 4), None);
        let joint = step(&learning);
        assert_eq!((&joint.voters, &joint.outgoing), (&wanted, &replicas(&[1, 2, 3])));
        assert_eq!(next_step(&joint, &wanted, 2, ReplicaId::new(3, 1), |_| true), None);
        let left = step(&joint);
        assert!(left.outgoing.is_empty() && !left.sealed);
        assert_eq!(step(&left), Membership { sealed: true, ..left });
    }

    #[test]
    fn a_leader_with_an_older_map_changes_nothing() {
        let current = Membership { epoch: 3, ..Membership::founding(replicas(&[1, 2, 5])) };
        assert_eq!(
            next_step(&current, &replicas(&[1, 2, 4]), 2, ReplicaId::new(1, 1), |_| true),
            None
        );
    }
}
