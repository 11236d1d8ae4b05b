//! Replies, as results.

use bytes::Bytes;
use quillmark_proto::{
    Aborted, Entry, LegResult, OpResult, Reply, aborted,
    refusal::Reason,
    reply::Outcome,
    rules::{HoldRecord, HoldState, Rules},
};

/// The message of the `NOT_LEADER` refusal that stands for [`Error::OtherCluster`].
pub(crate) const OTHER_CLUSTER: &str =
    "only another cluster answers at this client's addresses; a new client would join that one";

/// Every operation ran, and what they wrote is durable on a majority of the group.
#[derive(Debug, Clone, PartialEq)]
pub struct Committed {
    /// The request's place in its group's history.
    pub version: u64,
    /// The ledger time of a write, or of what a read saw.
    pub time: u64,
    /// One for each operation.
    pub results: Vec<OpResult>,
}

/// A transaction ran in all its accounts.
#[derive(Debug, Clone, PartialEq)]
pub struct Transacted {
    /// Its ledger time.
    pub time: u64,
    /// One for each leg if it only read, and otherwise none.
    pub legs: Vec<LegResult>,
}

/// What one scan found.
#[derive(Debug, Clone, PartialEq)]
pub struct Page {
    /// In the order of the scan.
    pub entries: Vec<Entry>,
    /// Where the next scan goes on from, if keys remain in the range.
    pub next: Option<Bytes>,
}

/// Why a request was not committed. Except for [`Error::OutcomeUnknown`], it never will be.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
pub enum Error {
    /// A condition failed, or a rule of the account declined it.
    #[error("aborted at operation {op}: {}", explain(*reason, current.as_deref()))]
    Aborted {
        /// Which kind of condition.
        reason: aborted::Reason,
        /// The index of the leg that failed, or 0 outside a transaction.
        leg: usize,
        /// The index of the operation that failed, within its leg.
        op: usize,
        /// What its key held at that point, or the rules or the hold that declined it.
        current: Option<Bytes>,
        /// The version that the request saw.
        version: u64,
    },
    /// A transfer or a hold would have left its payer with less than the floor, beside what is held.
    #[error(
        "insufficient funds: the payer has {balance}, and would be left below the floor, beside any holds"
    )]
    InsufficientFunds {
        /// What the payer had.
        balance: i64,
    },
    /// The payer has used this idempotency key for another transfer.
    #[error("the idempotency key belongs to another transfer: {}", terms.escape_ascii())]
    KeyReused {
        /// What that one paid, and to whom.
        terms: Bytes,
    },
    /// The account no longer keeps its history as far back as was asked.
    #[error("too old: the account no longer keeps its history that far back")]
    TooOld,
    /// A statement, or a past value, was asked for a time that has not come.
    #[error("that time is still in the future, so nothing about it is final")]
    NotYet,
    /// The group, its node or this client has more work than it accepts.
    #[error("busy: try again later")]
    Busy,
    /// A disk of the group has no room for the write. It may be tried again.
    #[error("busy: {0}")]
    DiskFull(String),
    /// The deadline passed before the request could run, by the cluster's clock.
    #[error(
        "the deadline passed before the request could run; if that was sooner than the timeout, \
         this machine's clock is behind the cluster's"
    )]
    Expired,
    /// The request breaks a limit, so trying again cannot help.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// This client's certificate does not allow the request.
    #[error("denied: {0}")]
    Denied(String),
    /// The group had no leader within reach before the deadline.
    #[error("unavailable: no leader of the account's group answered in time")]
    Unavailable,
    /// No node of this client's cluster answers, and nodes of another do, as after a restore.
    #[error("{OTHER_CLUSTER}")]
    OtherCluster,
    /// A write was sent, and no answer came in time. It may have been applied, or may yet be.
    #[error("outcome unknown: the write may or may not have been applied")]
    OutcomeUnknown,
}

fn explain(reason: aborted::Reason, current: Option<&[u8]>) -> String {
    use aborted::Reason::*;
    let (rules, hold) = (current.and_then(Rules::parse), current.and_then(HoldRecord::parse));
    let currency = rules.map_or("another", |it| it.currency);
    match reason {
        Mismatch => "the key does not hold what was expected".into(),
        BelowFloor => "the sum would be below the floor".into(),
        NotANumber => "the key does not hold a number".into(),
        Overflow => "the sum would not fit in 64 bits".into(),
        NoRules => "the account has no rules, and so no currency: it was never opened".into(),
        WrongCurrency => format!(
            "the account's currency is {currency}, and its rules let its balance change only in a \
             transfer or a transaction that names that"
        ),
        NoDebits => "the account's state is no-debits".into(),
        Frozen => "the account is frozen".into(),
        Closed => "the account is closed".into(),
        HasRules => format!(
            "the account has other rules already (currency, state and floor: {})",
            current.unwrap_or_default().escape_ascii()
        ),
        NotEmpty => "the account cannot be closed while it has a balance or an open hold".into(),
        NoHold => "the account has no hold with that id".into(),
        HoldExists => format!("that id belongs to a hold of {}", hold.map_or(0, |it| it.amount)),
        HoldEnded if hold.is_some_and(|it| it.state == HoldState::Voided) => {
            "the hold has ended, since it was voided".into()
        }
        HoldEnded => "the hold has ended, since it was captured".into(),
        HoldExpired => "the hold has expired".into(),
        ExceedsHold => format!("only {} is left of the hold", hold.map_or(0, |it| it.left())),
        Unspecified => "a condition failed".into(),
    }
}

impl TryFrom<Reply> for Committed {
    type Error = Error;

    fn try_from(Reply { outcome, version, time, .. }: Reply) -> Result<Committed, Error> {
        match outcome.ok_or(Error::OutcomeUnknown)? {
            Outcome::Done(done) => Ok(Committed { version, time, results: done.results }),
            Outcome::Aborted(aborted) => {
                let reason = aborted.reason();
                let Aborted { leg, op, current, .. } = aborted;
                Err(Error::Aborted { reason, leg: leg as usize, op: op as usize, current, version })
            }
            Outcome::Refusal(refusal) => Err(match refusal.reason() {
                Reason::Busy if refusal.is_disk_full() => Error::DiskFull(refusal.message),
                Reason::Busy => Error::Busy,
                Reason::Expired => Error::Expired,
                Reason::NotLeader if refusal.message == OTHER_CLUSTER => Error::OtherCluster,
                Reason::NotLeader => Error::Unavailable,
                Reason::TooOld => Error::TooOld,
                Reason::Invalid => Error::Invalid(refusal.message),
                Reason::Denied => Error::Denied(refusal.message),
                Reason::OutcomeUnknown | Reason::Unspecified => Error::OutcomeUnknown,
            }),
        }
    }
}

impl From<OpResult> for Page {
    fn from(OpResult { entries, more, .. }: OpResult) -> Page {
        let last = entries.last().filter(|_| more);
        let next = last.map(|entry| [&entry.key[..], &[0]].concat().into());
        Page { entries, next }
    }
}
