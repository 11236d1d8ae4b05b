//! Translates between our messages and the Raft library's.

use bytes::Bytes;
use quillmark_ledger::Command;
use quillmark_model::{Body, Entry, EntryKind, Envelope, Position, ReplicaId};
use raft::eraftpb::{self, EntryType, Message, MessageType};

/// Far beyond any real term or index, and far enough from overflow.
const LARGEST_NUMBER: u64 = 1 << 62;

pub(super) fn to_raft_entry(index: u64, entry: Entry) -> eraftpb::Entry {
    let entry_type = match entry.kind {
        EntryKind::Requests => EntryType::EntryNormal,
        // The library never reads the data, but the type stops it campaigning on a stale membership.
        EntryKind::Membership => EntryType::EntryConfChangeV2,
    };
    eraftpb::Entry { entry_type, term: entry.term, index, data: entry.data, ..Default::default() }
}

pub(super) fn from_raft_entry(entry: &eraftpb::Entry) -> Entry {
    let normal = entry.entry_type == EntryType::EntryNormal;
    let kind = if normal { EntryKind::Requests } else { EntryKind::Membership };
    Entry { term: entry.term, kind, data: entry.data.clone() }
}

pub(super) fn round_to_context(round: u64) -> Bytes {
    if round == 0 { Bytes::new() } else { Bytes::copy_from_slice(&round.to_be_bytes()) }
}

pub(super) fn round_of_context(context: &[u8]) -> u64 {
    context.try_into().map_or(0, u64::from_be_bytes)
}

/// Whether a correct peer could have sent this to a replica whose log ends at `last_index`.
/// The library panics on much that fails this test.
pub(super) fn is_plausible(envelope: &Envelope, last_index: u64, own_term: u64) -> bool {
    let term = envelope.term;
    let is_position = |position: &Position| {
        position.index < LARGEST_NUMBER && (1..=term).contains(&position.term)
    };
    (1..LARGEST_NUMBER).contains(&term)
        && envelope.from != envelope.to
        && envelope.from.node() != 0
        && match &envelope.body {
            Body::Append { previous, entries, .. } => {
                is_position(previous)
                    && entries.iter().all(|entry| {
                        (previous.term..=term).contains(&entry.term) && Command::is_intact(entry)
                    })
            }
            Body::AppendAccepted { index } => *index <= last_index || term != own_term,
            Body::AppendRejected { index, hint } => index.max(&hint.index) < &LARGEST_NUMBER,
            Body::Notice { held, commit, .. } => *commit <= held.index,
            _ => true,
        }
}

/// The library's form of a message, if it is one for the library.
pub(super) fn to_raft(envelope: Envelope) -> Option<Message> {
    let Envelope { from, to, term, body, .. } = envelope;
    let mut message = Message { from: from.0, to: to.0, term, ..Message::default() };
    message.msg_type = match body {
        Body::Append { previous, entries, commit, .. } => {
            (message.index, message.log_term, message.commit) =
                (previous.index, previous.term, commit);
            let numbered = (previous.index + 1..).zip(entries);
            message.entries = numbered.map(|(index, entry)| to_raft_entry(index, entry)).collect();
            MessageType::MsgAppend
        }
        Body::AppendAccepted { index } => {
            message.index = index;
            MessageType::MsgAppendResponse
        }
        Body::AppendRejected { index, hint } => {
            (message.reject, message.index) = (true, index);
            (message.reject_hint, message.log_term) = (hint.index, hint.term);
            MessageType::MsgAppendResponse
        }
        Body::Notice { commit, .. } => {
            message.commit = commit;
            MessageType::MsgHeartbeat
        }
        Body::ReadIndex { round } => {
            message.context = round_to_context(round);
            MessageType::MsgHeartbeat
        }
        Body::ReadIndexAck { round } => {
            message.context = round_to_context(round);
            MessageType::MsgHeartbeatResponse
        }
        Body::RequestVote { pre_vote, last, commit, .. } => {
            (message.index, message.log_term) = (last.index, last.term);
            (message.commit, message.commit_term) = (commit.index, commit.term);
            if pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
        }
        Body::Vote { pre_vote, granted, commit, .. } => {
            (message.reject, message.commit, message.commit_term) =
                (!granted, commit.index, commit.term);
            if pre_vote {
                MessageType::MsgRequestPreVoteResponse
            } else {
                MessageType::MsgRequestVoteResponse
            }
        }
        Body::TimeoutNow => MessageType::MsgTimeoutNow,
        Body::Behind { .. } | Body::AskIfLeading | Body::NotLeading => return None,
        Body::SendSnapshot { .. } | Body::SnapshotStatus { .. } => return None,
        Body::Announce(_) | Body::Announced { .. } => return None,
        Body::AskStateHash | Body::StateHash | Body::Read { .. } | Body::ReadChecksums { .. } => {
            return None;
        }
    };
    Some(message)
}

/// Our form of a message, if it is one worth sending.
pub(super) fn from_raft(message: Message) -> Option<Envelope> {
    let position = Position { index: message.index, term: message.log_term };
    let commit = Position { index: message.commit, term: message.commit_term };
    let body = match message.msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.iter().map(from_raft_entry).collect();
            Body::Append { previous: position, entries, commit: commit.index, settled: 0 }
        }
        MessageType::MsgAppendResponse if message.reject => Body::AppendRejected {
            index: message.index,
            hint: Position { index: message.reject_hint, ..position },
        },
        MessageType::MsgAppendResponse => Body::AppendAccepted { index: message.index },
        MessageType::MsgHeartbeat => Body::ReadIndex { round: round_of_context(&message.context) },
        // Without a round it answers a notice, which wants no answer.
        MessageType::MsgHeartbeatResponse if message.context.is_empty() => return None,
        MessageType::MsgHeartbeatResponse => {
            Body::ReadIndexAck { round: round_of_context(&message.context) }
        }
        MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => Body::RequestVote {
            pre_vote: message.msg_type == MessageType::MsgRequestPreVote,
            leader_transfer: message.context == raft::CAMPAIGN_TRANSFER,
            last: position,
            commit,
        },
        MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
            Body::Vote {
                time: 0,
                pre_vote: message.msg_type == MessageType::MsgRequestPreVoteResponse,
                granted: !message.reject,
                commit,
            }
        }
        other => unreachable!("{other:?} is never asked of the library"),
    };
    Some(Envelope::new(0, ReplicaId(message.from), ReplicaId(message.to), message.term, body))
}
