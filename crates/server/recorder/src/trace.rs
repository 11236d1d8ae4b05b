//! What a request carries with it.

use crate::time::{Micros, at, micros};
use quillmark_proto::{Op, Reply, Request, group_of, op::Kind as OpKind, refusal::Reason, reply};
use std::time::{Duration, Instant};

/// A request that takes longer than this in a node is slow.
pub const SLOW: Duration = Duration::from_millis(10);

/// What a request does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It changes nothing.
    Read,
    /// It may change one account.
    Write,
    /// It is a transaction that writes.
    Payment,
}

impl Kind {
    pub(crate) fn name(self) -> &'static str {
        ["read", "write", "payment"][self as usize]
    }
}

/// Slow requests are counted and kept apart by this, so that no flood of one class hides the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// Reads and writes of quiet groups.
    Quiet,
    /// Payments from any group.
    Payment,
    /// Reads and writes of hot groups, which are often slow by design.
    Hot,
}

impl Class {
    /// Every class.
    pub const ALL: [Class; 3] = [Class::Quiet, Class::Payment, Class::Hot];

    /// Its name in metrics.
    pub fn name(self) -> &'static str {
        ["quiet", "payment", "hot"][self as usize]
    }
}

/// One request's own times. Only that of a transaction allocates.
#[derive(Debug)]
pub struct Trace {
    pub(crate) group: u64,
    pub(crate) other_groups: Box<[u64]>,
    pub(crate) request_id: Option<[u8; 16]>,
    pub(crate) kind: Kind,
    pub(crate) is_hot: bool,
    /// Whether the transaction coordinator has had it.
    pub(crate) is_coordinated: bool,
    arrived: Instant,
    /// Microseconds before its arrival.
    unread: u32,
    /// Microseconds after its arrival, or [`NEVER`].
    submitted: u32,
    turn: u32,
    answered: u32,
}

const NEVER: u32 = u32::MAX;

fn short(length: Duration) -> u32 {
    length.as_micros().min(u128::from(NEVER - 1)) as u32
}

impl Trace {
    /// For a `request` to `group`, one of so many `groups`. It `arrived`, having lain `unread` for at most so long.
    pub fn new(
        request: &Request,
        (group, groups): (u64, u64),
        is_hot: bool,
        (unread, arrived): (Duration, Instant),
    ) -> Trace {
        let legs = match &request.ops[..] {
            [Op { kind: Some(OpKind::Transact(it)) }] => &it.legs[..],
            _ => &[],
        };
        let others = legs.iter().filter(|leg| leg.account != request.account);
        let kind = match (request.writes(), legs.is_empty()) {
            (false, _) => Kind::Read,
            (true, true) => Kind::Write,
            (true, false) => Kind::Payment,
        };
        Trace {
            group,
            other_groups: others.map(|leg| group_of(&leg.account, groups)).collect(),
            request_id: request.request_id[..].try_into().ok(),
            kind,
            is_hot,
            is_coordinated: false,
            arrived,
            unread: short(unread),
            submitted: NEVER,
            turn: NEVER,
            answered: NEVER,
        }
    }

    /// It is about to enter its group's mailbox.
    pub fn note_submission(&mut self, now: Instant) {
        self.submitted = short(now - self.arrived);
    }

    /// Its group is about to take it. Only the first time counts.
    pub fn note_turn(&mut self, now: Instant) {
        self.turn = self.turn.min(short(now - self.arrived));
    }

    /// It goes to the transaction coordinator.
    pub fn note_coordination(&mut self) {
        self.is_coordinated = true;
    }

    /// Its reply is ready.
    pub fn note_answer(&mut self, now: Instant) {
        self.answered = short(now - self.arrived);
    }

    /// What it does.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// When it was read.
    pub fn arrived(&self) -> Instant {
        self.arrived
    }

    /// Whether it has taken too long by `now`.
    pub fn is_slow(&self, now: Instant) -> bool {
        now - self.arrived + Duration::from_micros(self.unread.into()) > SLOW
    }

    pub(crate) fn class(&self) -> Class {
        match (self.kind, self.is_hot) {
            (Kind::Payment, _) => Class::Payment,
            (_, false) => Class::Quiet,
            (_, true) => Class::Hot,
        }
    }

    pub(crate) fn times(&self, ended: Instant) -> Times {
        let (arrived, total) = (at(self.arrived), micros(ended - self.arrived));
        let after = |offset: u32| arrived + Micros::from(offset).min(total);
        let answered = after(self.answered);
        let submitted = after(self.submitted).min(answered);
        let has_gone_to_coordinator = self.is_coordinated && self.turn == NEVER;
        Times {
            sent: arrived - Micros::from(self.unread),
            arrived,
            submitted,
            taken: if has_gone_to_coordinator {
                submitted
            } else {
                after(self.turn).clamp(submitted, answered)
            },
            answered,
            ended: arrived + total,
        }
    }
}

/// The bounds of a request's stages, in order.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Times {
    /// The earliest that it can have reached its socket.
    pub(crate) sent: Micros,
    pub(crate) arrived: Micros,
    pub(crate) submitted: Micros,
    /// By its group, or by the transaction coordinator.
    pub(crate) taken: Micros,
    pub(crate) answered: Micros,
    pub(crate) ended: Micros,
}

/// A slow request that has ended.
#[derive(Debug)]
pub(crate) struct Slow {
    pub(crate) trace: Trace,
    pub(crate) times: Times,
    pub(crate) outcome: Outcome,
    /// Whether its leader kept it waiting before it asked the other members.
    pub(crate) was_held: bool,
    /// How many slow requests it stands for, since only a sample of a flood is explained.
    pub(crate) weight: u64,
}

impl Slow {
    /// Whether it was a payment under standing prepares.
    pub(crate) fn was_announced(&self) -> bool {
        self.trace.kind == Kind::Payment && !self.trace.is_coordinated
    }

    /// Those whose members it waited for. A payment under standing prepares waits only for its payer's.
    pub(crate) fn awaited_groups(&self) -> impl Iterator<Item = u64> {
        let others = self.trace.other_groups.iter().filter(|_| self.trace.is_coordinated);
        [self.trace.group].into_iter().chain(others.copied())
    }
}

/// How a request ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// It ran.
    Done,
    /// A guard or a floor stopped it.
    Aborted,
    /// It was refused, and has had no effect.
    Refused,
    /// It may yet run.
    Unknown,
}

impl Outcome {
    /// What a `reply` says.
    pub fn of(reply: &Reply) -> Outcome {
        match &reply.outcome {
            Some(reply::Outcome::Done(_)) => Outcome::Done,
            Some(reply::Outcome::Aborted(_)) => Outcome::Aborted,
            Some(reply::Outcome::Refusal(it)) if it.reason() != Reason::OutcomeUnknown => {
                Outcome::Refused
            }
            _ => Outcome::Unknown,
        }
    }

    pub(crate) fn name(self) -> &'static str {
        ["done", "aborted", "refused", "unknown"][self as usize]
    }
}
