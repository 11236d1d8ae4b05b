//! Checks that a leader reaches the learners of a move, since no other leader can complete it.

use crate::{Turn, consensus::Consensus, member::followers::Followers};
use quillmark_model::ReplicaId;
use std::time::Duration;

/// Nodes meet a new neighbour, or lose one, at slightly different times.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Under another leader a copy that has broken off would begin again.
const TIMEOUT_TO_RESUME: Duration = Duration::from_secs(20);

/// How many of them `voter` does not hear.
pub(crate) fn unreached<T>(voter: ReplicaId, consensus: &Consensus, turn: &Turn<'_, T>) -> usize {
    let learners = consensus.membership().learners.iter();
    learners.filter(|it| !turn.world.sees_any_incarnation(voter.node(), it.node())).count()
}

/// How long a leader waits for its links to them, before it hands over to a voter that has those.
pub(crate) fn time_limit(consensus: &Consensus, followers: &Followers) -> Duration {
    let mut learners = consensus.membership().learners.iter();
    if learners.any(|&it| followers.has_begun_snapshot(it)) { TIMEOUT_TO_RESUME } else { TIMEOUT }
}
