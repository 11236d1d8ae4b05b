//! Which writes and entries the disks of a group have no room for.
//!
//! A delete only moves its values to history, so on full disks the way out is an expiry. That is an entry too,
//! and commits only after all before it. So a leader proposes nothing that a majority seems unable to take, and
//! a follower takes what has been proposed all the same. So the steps that end intents get through too.

use super::waiting::Waiting;
use crate::{
    Turn,
    budget::headroom::Claim,
    consensus::{Consensus, memory_of},
    member::catch_up::retention::Retention,
};
use prost::Message;
use quillmark_ledger::{Command, Step, Verdict};
use quillmark_model::{
    Entry, EntryKind, LeaderEligibility, METADATA_GROUP, NodeId, Presence, ReplicaId,
};
use quillmark_proto::{Refusal, Request, account_hash};
use std::mem;

/// What even the smallest reserve keeps for entries that hold their groups up. It keeps twice that for commits.
const MAX_BLOCKING_BYTES: usize = 8 << 20;
/// An entry that may store over so many times its own size mostly moves values that are stored already.
const MOVED_PER_BYTE: usize = 16;
/// Only an oversized write makes an entry grow by more than this.
pub(crate) const MUCH_BYTES: usize = 256 << 10;

/// Why a request that has just arrived may add no data.
pub(crate) fn lacking_for<T>(
    waiting: &Waiting<T>,
    consensus: &Consensus,
    turn: &Turn<'_, T>,
) -> Option<Refusal> {
    if !turn.world.is_room_short() || !waiting.adds_data() {
        return None;
    }
    full_voter(consensus, turn).map(Refusal::disk_full).or_else(|| {
        let hashes = accounts_grown_by(&waiting.request);
        let refuses = |id| hashes.iter().any(|&hash| turn.world.refuses_account(id, hash));
        voter_without_room(consensus, turn, refuses).map(Refusal::account_too_large)
    })
}

/// Their hashes. A step has one for each of its legs in this group that writes.
fn accounts_grown_by(request: &Request) -> Vec<u64> {
    match Step::of(request).as_ref().and_then(Step::work) {
        Some(work) => {
            let writing = work.legs().filter(|(_, leg)| leg.writes());
            writing.map(|(_, leg)| account_hash(&leg.account)).collect()
        }
        None => vec![account_hash(&request.account)],
    }
}

/// A voter whose disk is full.
pub(crate) fn full_voter<T>(consensus: &Consensus, turn: &Turn<'_, T>) -> Option<NodeId> {
    voter_without_room(consensus, turn, |id| turn.world.presence(id).is_some_and(is_full))
}

/// Only the leader can ask this, before it proposes: every replica must apply what is committed,
/// whatever room it has.
fn voter_without_room<T>(
    consensus: &Consensus,
    turn: &Turn<'_, T>,
    has_no_room: impl Fn(ReplicaId) -> bool,
) -> Option<NodeId> {
    if !turn.world.is_room_short() || turn.group == METADATA_GROUP || !consensus.is_leader() {
        return None;
    }
    let membership = consensus.membership();
    membership.members().find(|&id| membership.votes(id) && has_no_room(id)).map(ReplicaId::node)
}

fn is_full(presence: Presence) -> bool {
    presence.is_disk_full
}

/// A node whose headroom is nearly gone is unwilling to lead.
fn has_no_headroom(presence: Presence) -> bool {
    presence.is_disk_full && presence.leader_eligibility == LeaderEligibility::Unwilling
}

/// A voter that `is_short` of room, if those that are not make no majority.
fn needed_voter<T>(
    is_short: fn(Presence) -> bool,
    consensus: &Consensus,
    turn: &Turn<'_, T>,
) -> Option<NodeId> {
    let (members, shortage) = (consensus.membership(), |id| turn.world.presence(id).map(is_short));
    let short = members.members().find(|&id| members.votes(id) && shortage(id) == Some(true));
    short.filter(|_| !members.has_quorum(|id| shortage(id) == Some(false))).map(ReplicaId::node)
}

/// Counts a write that is about to be proposed against this node's disk, or says why it cannot be.
pub(crate) fn take_for<T>(
    write: &Waiting<T>,
    (is_alone, full_voter): (bool, Option<NodeId>),
    consensus: &Consensus,
    retention: &mut Retention,
    turn: &Turn<'_, T>,
) -> Result<(), Refusal> {
    if let Some(node) = full_voter {
        if write.adds_data() {
            return Err(Refusal::disk_full(node));
        }
        beyond_majority(write, is_alone, consensus, retention, turn).map_or(Ok(()), Err)?;
    }
    let is_modest = !write.adds_data() || is_alone && write.is_small();
    let claim = if is_modest { Claim::Modest } else { Claim::Grow };
    if turn.group == METADATA_GROUP || turn.budget.disk.take(write.weight(), claim) {
        return Ok(());
    }
    take_beneath_headroom(write, retention, turn)
}

/// Why a majority might be unable to take a write that adds no data.
#[cold]
fn beyond_majority<T>(
    write: &Waiting<T>,
    is_alone: bool,
    consensus: &Consensus,
    retention: &mut Retention,
    turn: &Turn<'_, T>,
) -> Option<Refusal> {
    let full = needed_voter(is_full, consensus, turn).filter(|_| !write.request.ends_work())?;
    if let Some(node) = needed_voter(has_no_headroom, consensus, turn) {
        return Some(Refusal::disk_full(node));
    }
    // A leader whose own disk is full is bounded by its headroom. But an intent may outlast that.
    let is_intent = matches!(Step::of(&write.request), Some(Step::Prepare(..)));
    if !is_intent && turn.world.presence(consensus.id()).is_some_and(is_full) {
        return None;
    }
    if write.weight() > MAX_BLOCKING_BYTES {
        return Some(Refusal::deletes_too_much(full));
    }
    let is_crowded = is_intent && retention.reserved_bytes() + write.weight() > MAX_BLOCKING_BYTES;
    let must_wait = is_crowded || write.is_oversized && !is_alone;
    (must_wait || !ask_full_disks(write.weight(), retention, turn)).then(|| Refusal::busy(10_000))
}

/// Counts what a full disk must store for the group to go on. All of a node's groups share one limit, since they may share that disk.
fn ask_full_disks<T>(bytes: usize, retention: &mut Retention, turn: &Turn<'_, T>) -> bool {
    // A large intent that stays undecided must not stop small deletes.
    let most = MAX_BLOCKING_BYTES + if bytes > MUCH_BYTES { 0 } else { MUCH_BYTES };
    retention.ask(bytes.min(most) as u32, most, turn)
}

#[cold]
fn take_beneath_headroom<T>(
    write: &Waiting<T>,
    retention: &mut Retention,
    turn: &Turn<'_, T>,
) -> Result<(), Refusal> {
    let (disk, request) = (&turn.budget.disk, &write.request);
    if take_own_room(request, turn) && (!commits(request) || retention.take_for_commit(true, turn))
    {
        Ok(())
    } else if disk.is_gone() {
        Err(Refusal::disk_full(turn.world.node()))
    } else if !write.adds_data() && disk.is_too_small_for(write.weight(), Claim::Modest) {
        Err(Refusal::deletes_too_much(turn.world.node()))
    } else {
        Err(Refusal::busy(100_000))
    }
}

/// Counts an entry that finalizes a backlog, if there is room for it. Merges then free as much, so
/// it may use more than a write.
pub(crate) fn take_for_finalizing<T>(
    moved: u32,
    consensus: &Consensus,
    retention: &mut Retention,
    turn: &Turn<'_, T>,
) -> bool {
    let (disk, bytes) = (&turn.budget.disk, moved as usize);
    needed_voter(has_no_headroom, consensus, turn).is_none()
        && (needed_voter(is_full, consensus, turn).is_none()
            || ask_full_disks(bytes, retention, turn))
        && turn.budget.promise(bytes, false).is_some()
        && (disk.take_beside(0, bytes, Claim::Modest)
            || disk.take_for_blocking(bytes) && retention.take_for_moving(moved, true, turn))
}

/// Counts a step that begins nothing against the room that its kind has beneath the headroom.
fn take_own_room<T>(request: &Request, turn: &Turn<'_, T>) -> bool {
    let disk = &turn.budget.disk;
    match request.ends_work().then(|| Step::of(request)).flatten() {
        Some(step) if step.is_expiry() => disk.take_for_expiry(),
        Some(_) => disk.take_for_ending(request.encoded_len()),
        None => false,
    }
}

/// Whether it stores what was reserved for an intent.
fn commits(request: &Request) -> bool {
    let step = request.ends_work().then(|| Step::of(request)).flatten();
    matches!(step, Some(Step::Decide(_, Verdict::Commit(_)) | Step::Resolve(_, Some(_))))
}

/// Counts a leader's entries against this node's disk, and says how many it takes. `None` if they must be ignored for now.
pub(crate) fn entries_taken<T>(
    entries: &[Entry],
    are_uncommitted: bool,
    consensus: &Consensus,
    retention: &mut Retention,
    turn: &Turn<'_, T>,
) -> Option<usize> {
    if entries.iter().all(Command::is_bare) {
        return Some(entries.len());
    }
    let grows_much = |entry| Command::growth_of(entry) > MUCH_BYTES;
    // What a group already holds may be stored only once its next entry has come.
    let must_wait =
        || consensus.log_bytes(0).pending <= MUCH_BYTES && entries.iter().any(grows_much);
    if turn.budget.is_behind_with_applying() || !turn.budget.may_follow_oversized() && must_wait() {
        return None;
    }
    if turn.group == METADATA_GROUP || turn.budget.disk.take(bytes_of(entries), Claim::Follow) {
        return Some(entries.len());
    }
    let count = entries_taken_in_shortage(entries, are_uncommitted, consensus, turn);
    let commit = entries[..count].iter().position(|it| requests_in(it).any(|it| commits(&it)));
    let count = commit.filter(|_| !retention.take_for_commit(false, turn)).unwrap_or(count);
    (count > 0).then_some(count)
}

fn bytes_of(entries: &[Entry]) -> usize {
    entries.iter().map(memory_of).sum()
}

/// Deletes are small on their way, so one message may hold more of them than would ever fit at once.
#[cold]
fn entries_taken_in_shortage<T>(
    entries: &[Entry],
    are_uncommitted: bool,
    consensus: &Consensus,
    turn: &Turn<'_, T>,
) -> usize {
    let (disk, bytes) = (&turn.budget.disk, bytes_of(entries));
    if are_uncommitted
        && disk.is_too_small_for(bytes, Claim::Follow)
        && takes_blocking(bytes, consensus, turn)
    {
        return entries.len();
    }
    // A follower that lags stores an entry only once a later one brings its state hash. Until then
    // it counts.
    let mut may_bring_state_hash = !are_uncommitted;
    let fits = |entry: &&Entry| {
        let moves = Command::growth_of(entry) > MOVED_PER_BYTE * entry.data.len();
        let is_favoured = mem::replace(&mut may_bring_state_hash, moves) || moves;
        let claim = if is_favoured { Claim::Move } else { Claim::Follow };
        Command::is_bare(entry)
            || disk.take_beside(0, memory_of(entry), claim)
            || entry.kind == EntryKind::Requests
                && Command::growth_of(entry) == 0
                && requests_in(entry).all(|it| take_own_room(&it, turn))
    };
    entries.iter().take_while(fits).count()
}

fn requests_in(entry: &Entry) -> impl Iterator<Item = Request> {
    match Command::decode(entry).map(|it| it.command) {
        Some(Command::Writes(batch)) => batch.requests,
        _ => Default::default(),
    }
    .into_iter()
}

#[cold]
fn takes_blocking<T>(bytes: usize, consensus: &Consensus, turn: &Turn<'_, T>) -> bool {
    let disk = &turn.budget.disk;
    let is_short = if disk.is_gone() { has_no_headroom } else { is_full };
    needed_voter(is_short, consensus, turn).is_some()
        && disk.take_for_blocking(bytes)
        && disk.take_for_ending(bytes)
}
