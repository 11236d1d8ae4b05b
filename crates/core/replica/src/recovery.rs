//! Works out, from the disk and the bootstrap record, what a group was when this node stopped.

use crate::{
    Task, Turn,
    consensus::Consensus,
    member::Member,
    observed_times::{observe_head, observe_record},
};
use bytes::Bytes;
use quillmark_model::{
    Applied, Bootstrap, CopyId, Entries, HardState, LogRecord, Membership, Position, ReplicaId,
    Stored,
};

#[expect(clippy::large_enum_variant, reason = "it is matched at once, and never kept")]
pub(crate) enum Recovered<T> {
    Nothing,
    Tombstone(ReplicaId),
    Member(Member<T>),
}

pub(crate) fn recover<T>(stored: Stored, turn: &mut Turn<'_, T>) -> Recovered<T> {
    stored.applied.iter().for_each(|head| observe_head(&turn.budget.clock, head));
    stored.record.iter().for_each(|record| observe_record(&turn.budget.clock, record));
    let mut tail = match stored.record {
        Some(LogRecord::Tombstone(replica)) => {
            if stored.applied.is_some() {
                turn.hand_to_applier(Task::Destroy);
            }
            return Recovered::Tombstone(replica);
        }
        Some(LogRecord::Tail(tail)) => Some(tail),
        None => None,
    };
    let bootstrap = turn.world.bootstrap(turn.group);
    let restore = tail.as_mut().and_then(|tail| tail.restore.take()).map(|restore| *restore);
    let mut is_quarantined = stored.is_quarantined;
    let applied = match (stored.applied, restore) {
        (Some(applied), restore) if restore.as_ref().is_none_or(|it| supersedes(&applied, it)) => {
            turn.hand_to_applier(Task::Load(Box::new(applied.clone())));
            applied
        }
        (_, restore) => {
            let Some(applied) = restore.or_else(|| bootstrap_copy(bootstrap.as_ref()?, turn))
            else {
                assert!(tail.is_none(), "group {} has a log but no data", turn.group);
                return Recovered::Nothing;
            };
            turn.hand_to_applier(Task::Install(Box::new(applied.clone())));
            is_quarantined = false;
            applied
        }
    };

    let untouched = tail.is_none();
    let from_data = || {
        let (term, vote) = (applied.position.term, Some(applied.replica));
        (HardState { term, vote, ..HardState::default() }, Entries::new())
    };
    let (hard_state, entries) = match tail {
        None if applied.position.term > Position::BOOTSTRAP.term => from_data(),
        None => {
            (HardState { term: Position::BOOTSTRAP.term, ..HardState::default() }, Entries::new())
        }
        // The log has forgotten writes that the data has not. What is left of it is superseded.
        Some(tail)
            if tail.replica == applied.replica && tail.hard_state.term < applied.position.term =>
        {
            from_data()
        }
        Some(mut tail) => {
            assert_eq!(
                tail.replica, applied.replica,
                "group {}: log and data disagree",
                turn.group
            );
            let next = applied.position.index + 1;
            assert!(
                tail.entries.is_empty() || tail.first_index <= next,
                "group {} lost entries",
                turn.group
            );
            let already_applied = next.saturating_sub(tail.first_index) as usize;
            tail.entries.drain(..already_applied.min(tail.entries.len()));
            (tail.hard_state, tail.entries)
        }
    };
    if !entries.is_empty() {
        turn.hand_to_applier(Task::ExpectReplay(applied.position.index + entries.len() as u64));
    }
    let salvaged = quillmark_ledger::salvage_state_hash(&applied);
    let mut consensus = Consensus::new(applied, hard_state, entries);

    // Nobody can campaign for the bootstrap term, so its leader is known. It may lead only in the
    // incarnation that bootstrapped: after a crash it could have forgotten entries that it had
    // already sent.
    let bootstrap = bootstrap.filter(|_| hard_state.term == Position::BOOTSTRAP.term);
    let first_leader =
        bootstrap.map(|bootstrap| (bootstrap.voters[0], bootstrap.leader_incarnation));
    let own_incarnation = turn.world.presence(consensus.id()).map(|presence| presence.incarnation);
    if untouched
        && first_leader.is_some()
        && first_leader == own_incarnation.map(|incarnation| (consensus.id(), incarnation))
    {
        consensus.lead_bootstrap_term();
    }
    let other_first_leader = first_leader.filter(|&(leader, _)| leader != consensus.id());
    let mut quiesced = Member::new(consensus, other_first_leader);
    quiesced.keep_salvaged(salvaged);
    if is_quarantined {
        quiesced.quarantine(turn);
    }
    Recovered::Member(quiesced)
}

/// Whether the store has already taken up `restore`, or something later.
fn supersedes(applied: &Applied, restore: &Applied) -> bool {
    applied.replica == restore.replica
        && restore.is_taken_up_by(applied.copy, applied.position.index)
}

fn bootstrap_copy<T>(bootstrap: &Bootstrap, turn: &Turn<'_, T>) -> Option<Applied> {
    Some(Applied {
        replica: *bootstrap.voters.iter().find(|voter| voter.node() == turn.world.node())?,
        copy: CopyId::BOOTSTRAP,
        position: Position::BOOTSTRAP,
        membership: Membership::bootstrap(bootstrap.voters.clone()),
        summary: Bytes::new(),
    })
}
