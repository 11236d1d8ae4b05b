//! What a client is told when it has come to the wrong node.

use quillmark_model::{Assignment, GroupId, LeaderEligibility, NodeId, ReplicaId, World};
use quillmark_proto::Refusal;

/// Sends a client elsewhere, by the best guess that the map alone gives. `guess` breaks ties.
pub fn redirect(world: &dyn World, group: GroupId, guess: usize) -> Refusal {
    let others = || replicas(world, group).filter(|replica| replica.node() != world.node());
    // A node knows nothing of the health of nodes that are not its peers. If it always named the
    // same one, a client that follows hints would be stuck while that one is dead.
    let guessed = || others().nth(guess % others().count().max(1));
    let live = others().find(|&replica| world.presence(replica).is_some());
    redirect_to(world, group, live.or_else(guessed).map_or(0, ReplicaId::node))
}

/// Also says whether either node is best tried last, so that the client need not learn that group by
/// group. One that is settling takes on no group, but keeps what it leads.
pub(crate) fn redirect_to(world: &dyn World, group: GroupId, leader: NodeId) -> Refusal {
    let leader_eligibility = |node| {
        let mut there = replicas(world, group).filter(|replica| replica.node() == node);
        there.find_map(|replica| Some(world.presence(replica)?.leader_eligibility))
    };
    Refusal {
        unwilling: leader_eligibility(world.node())
            .is_some_and(|it| it != LeaderEligibility::Eligible),
        leader_unwilling: leader_eligibility(leader) == Some(LeaderEligibility::Unwilling),
        ..Refusal::not_leader(leader)
    }
}

fn replicas(world: &dyn World, group: GroupId) -> impl Iterator<Item = ReplicaId> {
    world.assignment(group).into_iter().flat_map(Assignment::replicas)
}
