//! Refusals, as replies and as gRPC statuses.

use crate::{Refusal, Reply, limits::Invalid, refusal::Reason, reply::Outcome};
use tonic::{Code, Status, metadata::MetadataValue};

/// The trailer that marks a gRPC error as a refusal, and names its reason.
pub const REFUSAL_TRAILER: &str = "quillmark-refusal";

/// The trailer for [`Refusal::indirect`].
pub const INDIRECT_TRAILER: &str = "quillmark-indirect";

/// The value of an HTTP/2 setting by which a caller is spared [`Refusal::indirect`].
pub const DIRECT_MARK: u32 = 71_011;
/// The same, for a library whose only setting that can be chosen is its window.
pub const WIDE_DIRECT_MARK: u32 = 100 * DIRECT_MARK;

/// The trailer for [`Refusal::fresh_id`].
const FRESH_ID_TRAILER: &str = "quillmark-fresh-id-bin";

const UNKNOWN_KIND: &str = "is of no known kind";
const FULL_DISK: &str = "the disk of node";
const EXPIRY: &str =
    "history and deleted data expire (`history expire`, or a shorter `history keep`)";
const SUPERSEDED: &str = "its group has seen the restore epoch ";
const HELD: &str = "it conflicts with a transaction that is not yet decided";
const OUTRANKED: &str = "it gave way to a transaction with an earlier deadline";

impl Refusal {
    /// A refusal that needs no hint.
    pub fn new(reason: Reason, message: impl Into<String>) -> Refusal {
        Refusal { reason: reason.into(), message: message.into(), ..Refusal::default() }
    }

    /// Sends the client to `leader`, or to any other node if that is 0.
    pub fn not_leader(leader: u32) -> Refusal {
        Refusal { leader, ..Refusal::new(Reason::NotLeader, "") }
    }

    /// For a request whose answer never came. Only a write can have an unknown outcome: a read has
    /// no effect, and may simply be tried again.
    pub fn unanswered(writes: bool, message: impl Into<String>) -> Refusal {
        Refusal::new(if writes { Reason::OutcomeUnknown } else { Reason::NotLeader }, message)
    }

    /// Whether the call that got it has had no effect, in any copy that a proxy may have made.
    pub fn rules_out_call(&self) -> bool {
        !self.indirect && !matches!(self.reason(), Reason::OutcomeUnknown | Reason::Unspecified)
    }

    /// Whether it rests on the request and its sender alone, and on no node's state, version or clock.
    pub fn holds_for_every_copy(&self) -> bool {
        match self.reason() {
            Reason::Invalid => {
                let depend_on_the_node = [Invalid::DeadlineTooFar, Invalid::IndirectWithoutId];
                !self.is_of_unknown_kind()
                    && depend_on_the_node.iter().all(|it| self.message != it.to_string())
            }
            reason => reason == Reason::Denied,
        }
    }

    /// Whether the node is too old for an operation. It says so whether or not it leads the group.
    pub fn is_of_unknown_kind(&self) -> bool {
        self.reason() == Reason::Invalid && self.message.ends_with(UNKNOWN_KIND)
    }

    /// Asks the client to come back later. It has no message, so that overload allocates nothing.
    pub fn busy(retry_after_micros: u32) -> Refusal {
        Refusal { retry_after_micros, ..Refusal::new(Reason::Busy, "") }
    }

    /// For a request that can run only once a transaction has been decided. It `is_outranked` if it
    /// is part of one itself, which must give way rather than wait long.
    pub fn held(is_outranked: bool) -> Refusal {
        let message = if is_outranked { OUTRANKED } else { HELD };
        Refusal { message: message.into(), ..Refusal::busy(10_000) }
    }

    /// The reverse of [`Refusal::held`].
    pub fn is_outranked(&self) -> bool {
        self.message == OUTRANKED
    }

    /// For a write that cannot be told from those that its group has forgotten, but could under `fresh_id`.
    pub fn forgotten(fresh_id: &[u8]) -> Refusal {
        let message =
            "the clocks once ran ahead, so its group has forgotten the ids with this deadline";
        Refusal { fresh_id: fresh_id.to_vec().into(), ..Refusal::new(Reason::Expired, message) }
    }

    /// For a write whose restore epoch is below `greatest`, which its group has seen.
    pub fn superseded(greatest: u64) -> Refusal {
        Refusal::new(Reason::Expired, format!("{SUPERSEDED}{greatest}"))
    }

    /// The reverse of [`Refusal::superseded`].
    pub fn superseding_epoch(&self) -> Option<u64> {
        self.message.strip_prefix(SUPERSEDED)?.parse().ok()
    }

    /// For a write that `node`, a member of its group, has no room for.
    pub fn disk_full(node: u32) -> Refusal {
        let message = format!(
            "{FULL_DISK} {node} is full: writes resume when {EXPIRY}, groups are moved away, \
             or the disk is enlarged"
        );
        Refusal { message, ..Refusal::busy(250_000) }
    }

    /// For a delete whose values `node` has no room to move to history.
    pub fn deletes_too_much(node: u32) -> Refusal {
        let message = format!(
            "{FULL_DISK} {node} is full for a request that deletes so much: delete fewer keys at \
             once, or wait until {EXPIRY}"
        );
        Refusal { message, ..Refusal::busy(250_000) }
    }

    /// Whether it is [`Refusal::disk_full`], [`Refusal::deletes_too_much`] or [`Refusal::account_too_large`].
    pub fn is_disk_full(&self) -> bool {
        self.reason() == Reason::Busy && self.message.starts_with(FULL_DISK)
    }

    /// For a write to one of the largest accounts on `node`, which keeps its last room for the others.
    pub fn account_too_large(node: u32) -> Refusal {
        let message = format!(
            "{FULL_DISK} {node} is full for its largest accounts, of which this is one: its \
             writes resume when {EXPIRY}, a node is added, or the disk is enlarged"
        );
        Refusal { message, ..Refusal::busy(250_000) }
    }
}

impl Reply {
    /// Whether it is [`Refusal::held`].
    pub fn is_held(&self) -> bool {
        self.refusal().is_some_and(|it| it.message == HELD || it.is_outranked())
    }

    /// The refusal that this reply carries, if it is one.
    pub fn refusal(&self) -> Option<&Refusal> {
        match &self.outcome {
            Some(Outcome::Refusal(refusal)) => Some(refusal),
            _ => None,
        }
    }
}

impl From<Refusal> for Reply {
    fn from(refusal: Refusal) -> Reply {
        Reply { outcome: Some(Outcome::Refusal(refusal)), ..Reply::default() }
    }
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Status {
        let reason = refusal.reason();
        let code = match reason {
            Reason::Busy => Code::ResourceExhausted,
            Reason::Expired => Code::DeadlineExceeded,
            Reason::NotLeader => Code::Unavailable,
            Reason::Invalid => Code::InvalidArgument,
            Reason::Denied => Code::PermissionDenied,
            Reason::TooOld => Code::OutOfRange,
            Reason::OutcomeUnknown | Reason::Unspecified => Code::Unknown,
        };
        let name = reason.as_str_name();
        let message = if refusal.message.is_empty() { name } else { &refusal.message };
        let mut status = Status::new(code, message);
        status.metadata_mut().insert(REFUSAL_TRAILER, MetadataValue::from_static(name));
        if refusal.indirect {
            status.metadata_mut().insert(INDIRECT_TRAILER, MetadataValue::from_static("1"));
        }
        if !refusal.fresh_id.is_empty() {
            let id = MetadataValue::from_bytes(&refusal.fresh_id);
            status.metadata_mut().insert_bin(FRESH_ID_TRAILER, id);
        }
        status
    }
}

impl From<Status> for Refusal {
    /// What the error of an `Execute` call says of that attempt.
    fn from(status: Status) -> Refusal {
        let trailer = status.metadata().get(REFUSAL_TRAILER).and_then(|it| it.to_str().ok());
        let reason = trailer.and_then(Reason::from_str_name);
        let indirect = status.metadata().contains_key(INDIRECT_TRAILER);
        Refusal {
            indirect,
            ..Refusal::new(reason.unwrap_or(Reason::OutcomeUnknown), status.message())
        }
    }
}
