//! Translates memberships for the Raft library, which wants differences between them.

use quillmark_ledger::{Command, Decoded, is_misplaced};
use quillmark_model::{Entry, LogRecord, Membership, ReplicaId, Replicas, Stored};
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};

/// Whether a replica can be loaded from `stored`. With a damaged entry in its log it might not be able
/// to tell who votes, and as leader it could pass that entry to nobody. With a head that is damaged in its
/// position or membership, it would acknowledge entries that it lacks, or count the wrong votes.
pub fn is_loadable(stored: &Stored) -> bool {
    match &stored.record {
        Some(LogRecord::Tombstone(_)) => true,
        _ if stored.applied.as_ref().is_some_and(is_misplaced) => false,
        Some(LogRecord::Tail(tail)) => {
            !tail.restore.as_deref().is_some_and(is_misplaced)
                && tail.entries.iter().all(Command::is_intact)
        }
        None => true,
    }
}

pub(super) fn decode_membership(entry: &Entry) -> Membership {
    match Command::decode(entry) {
        Some(Decoded { command: Command::Configure(membership), .. }) => membership,
        _ => panic!("a membership has been damaged in memory"),
    }
}

pub(super) fn conf_state(membership: &Membership) -> ConfState {
    let numbers = |replicas: &Replicas| replicas.iter().map(|replica| replica.0).collect();
    ConfState {
        voters: numbers(&membership.voters),
        voters_outgoing: numbers(&membership.outgoing),
        learners: numbers(&membership.learners),
        ..ConfState::default()
    }
}

/// The library's changes that lead from `old` to `new`, which is one step of a move, or a forced
/// recovery.
pub(super) fn conf_changes(old: &Membership, new: &Membership) -> Vec<ConfChangeV2> {
    let differences = |old: &Replicas, new: &Replicas, adding| {
        let single = |change_type, replica: &ReplicaId| ConfChangeSingle {
            change_type,
            node_id: replica.0,
            ..Default::default()
        };
        let added = new.iter().filter(|id| !old.contains(id)).map(|id| single(adding, id));
        let removed = old
            .iter()
            .filter(|id| !new.contains(id))
            .map(|id| single(ConfChangeType::RemoveNode, id));
        added.chain(removed).collect::<Vec<_>>()
    };
    let change = |transition, changes: Vec<_>| ConfChangeV2 {
        transition,
        changes: changes.into(),
        ..Default::default()
    };
    // An empty change is how the library spells leaving joint consensus.
    let leave = ConfChangeV2::default;
    if new.has_sole_voter() && (old.voters != new.voters || !old.outgoing.is_empty()) {
        let mut changes = differences(&old.learners, &Replicas::new(), ConfChangeType::AddNode);
        changes.extend(differences(&old.voters, &new.voters, ConfChangeType::AddNode));
        let swap = [change(ConfChangeTransition::Explicit, changes), leave()];
        (!old.outgoing.is_empty()).then(leave).into_iter().chain(swap).collect()
    } else if !old.outgoing.is_empty() {
        vec![leave()]
    } else if !new.outgoing.is_empty() {
        let changes = differences(&old.voters, &new.voters, ConfChangeType::AddNode);
        vec![change(ConfChangeTransition::Explicit, changes)]
    } else {
        let changes = differences(&old.learners, &new.learners, ConfChangeType::AddLearnerNode);
        changes.into_iter().map(|single| change(ConfChangeTransition::Auto, vec![single])).collect()
    }
}
