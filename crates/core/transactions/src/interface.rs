//! What goes into a coordinator's turn, and what comes out.

use crate::{Caller, vote_latency::VoteLatencies};
use bytes::Bytes;
use quillmark_ledger::{Attempt, Payment, Reconcile, Step, Unfinished};
use quillmark_model::{GroupId, Moment, NodeId};
use quillmark_proto::{Leg, Reply, Request, group_of, limits::DEADLINE_AHEAD_MICROS};
use quillmark_time::{LedgerClock, WallTime};
use std::time::Duration;

/// How long a step is given whose answer nobody needs, or can wait for.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_millis(1_200);
/// How long a step may take at a replica. No group keeps a leader whose commits are that slow.
pub const LONGEST_STEP: Duration = Duration::from_secs(10);
/// A group that has not answered by then is *late*. Its request goes on waiting, but must hold up no other.
pub const LATE_AFTER: Duration = Duration::from_millis(500);
/// No deadline is further away.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_micros(DEADLINE_AHEAD_MICROS);
/// A client is told this long before its deadline that its request has not run, so that it still hears.
const LAST_WORD: Duration = Duration::from_millis(300);

/// Something for a coordinator to act on. Each ticket comes out exactly once, with a reply.
#[allow(missing_docs)]
pub enum Event<T> {
    /// A valid request that [is for it](crate::is_for_coordinator), or a write to a group that is
    /// [shut](Action::Shut).
    Request { group: GroupId, request: Request, ticket: T },
    /// Any other request, which a replica has found an intent to be in the way of.
    Held { group: GroupId, request: Request, ticket: T },
    /// The end of an [`Action::Submit`] or an [`Action::Call`].
    Reply { token: Token, reply: Reply },
    /// A group that is led here has run some steps, or begun a term with work left. `time` is its own.
    Progress { group: GroupId, unfinished: Unfinished, time: u64 },
    /// Nothing but that a turn is due, for the sake of the node's [`Holder`](crate::standing::Holder).
    Wake,
}

/// What a coordinator asks for.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Action<T> {
    /// Put a request in the mailbox of this node's own replica, once. That must not start it if its `caller` has left.
    Submit { group: GroupId, request: Request, token: Token, caller: Caller<T> },
    /// Have a step reach the coordinator of the node that leads `group`, which may be this one. It
    /// may be sent any number of times. Exactly one reply must come of that, if need be
    /// `OUTCOME_UNKNOWN` after `timeout`. Its account need not be in that group, and its receiver
    /// gives it a deadline.
    Call { group: GroupId, request: Request, token: Token, timeout: Duration },
    /// Give this to the node's [`Holder`](crate::standing::Holder::conclude). It ends as a `Submit` does.
    Pay { group: GroupId, payment: Box<Payment>, token: Token, caller: Caller<T> },
    /// Answer a request.
    Reply(T, Reply),
    /// Sets whether all writes to a group must come to the coordinator.
    Shut(GroupId, bool),
    /// No group can tell how this intent of a revived group ended, so an operator must end it. It is repeated.
    Doubt(GroupId, Attempt),
}

/// Names a request that a coordinator has made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token {
    pub(crate) owner: u64,
    pub(crate) part: u8,
}

impl Token {
    /// No coordinator's has it.
    const HOLDERS_PART: u8 = u8::MAX;

    pub(crate) fn for_holder(owner: u64) -> Token {
        Token { owner, part: Token::HOLDERS_PART }
    }

    /// Whether its reply is for [`Holder::tend`](crate::standing::Holder::tend), and not for the
    /// coordinator.
    pub fn is_for_holder(self) -> bool {
        self.part == Token::HOLDERS_PART
    }
}

/// Everything outside a coordinator, for the length of one turn.
#[allow(missing_docs)]
pub struct Surroundings<'a, T> {
    pub now: Moment,
    /// The time of day, which only deadlines depend on.
    pub unix_micros: u64,
    /// What writes are dated by, if the node has the cluster clock.
    pub write_time: Option<WallTime>,
    /// How many the cluster has.
    pub groups: u64,
    pub clock: &'a LedgerClock,
    /// Whether most of a group's members are down, as far as this node knows.
    pub is_stopped: &'a dyn Fn(GroupId) -> bool,
    /// The nodes that have a group's other replicas, if two or all of its disks are destroyed.
    pub remnant: &'a dyn Fn(GroupId) -> Option<Vec<NodeId>>,
    /// The node that most likely leads a group, among those that are not known to be down.
    pub likely_leader: &'a dyn Fn(GroupId) -> Option<NodeId>,
    /// Whether some disk of a group has no more room for this account.
    pub lacks_room: &'a dyn Fn(GroupId, &[u8]) -> bool,
    /// Whether this node's replica of a group takes itself for the leader.
    pub is_led: &'a dyn Fn(GroupId) -> bool,
    /// See [`Holder::covered`](crate::standing::Holder::covered).
    pub covered: &'a dyn Fn(GroupId, &[Leg]) -> u16,
    /// Whether a request's caller has cancelled it.
    pub is_withdrawn: fn(&T) -> bool,
}

/// What the parts of a coordinator share during a turn.
pub(crate) struct Turn<'a, T> {
    pub(crate) outside: &'a Surroundings<'a, T>,
    pub(crate) actions: &'a mut Vec<Action<T>>,
    pub(crate) last_owner: &'a mut u64,
    pub(crate) vote_latencies: &'a mut VoteLatencies,
    /// [`LATE_AFTER`], for votes.
    pub(crate) patience: Duration,
    /// Whether there is room for more tasks that wait for late groups.
    pub(crate) may_wait: bool,
}

impl<T> Turn<'_, T> {
    pub(crate) fn new_owner(&mut self) -> u64 {
        *self.last_owner += 1;
        *self.last_owner
    }

    pub(crate) fn ledger_time(&self) -> u64 {
        self.outside.clock.next(self.outside.write_time).0
    }

    pub(crate) fn group_of(&self, account: &[u8]) -> GroupId {
        group_of(account, self.outside.groups)
    }

    pub(crate) fn time_until(&self, deadline: u64) -> Duration {
        Duration::from_micros(deadline.saturating_sub(self.outside.unix_micros)).min(LONGEST_WAIT)
    }

    /// The timeout for a step that a client with this deadline waits for.
    pub(crate) fn timeout_by(&self, deadline: u64) -> Duration {
        if self.may_wait { self.time_until(deadline).max(LATE_AFTER) } else { STEP_TIMEOUT }
    }

    /// Whether a client should wait no longer for a `group` that is late.
    pub(crate) fn is_hopeless(&self, group: GroupId, deadline: u64) -> bool {
        self.time_until(deadline) < LAST_WORD || (self.outside.is_stopped)(group)
    }

    pub(crate) fn call(&mut self, group: GroupId, step: &Step, token: Token) {
        let timeout = match step {
            Step::Forget(_) | Step::Read { .. } | Step::Release(_) => STEP_TIMEOUT,
            _ => LONGEST_STEP,
        };
        self.call_for(timeout, group, step, token);
    }

    pub(crate) fn call_for(
        &mut self,
        timeout: Duration,
        group: GroupId,
        step: &Step,
        token: Token,
    ) {
        self.actions.push(Action::Call { group, request: request_for(step), token, timeout });
    }

    /// A step for this node's own replica.
    pub(crate) fn own_request_for(&self, step: &Step) -> Request {
        let deadline_unix_micros = self.outside.unix_micros + LONGEST_STEP.as_micros() as u64;
        Request { deadline_unix_micros, ..request_for(step) }
    }

    pub(crate) fn reply(&mut self, ticket: Option<T>, reply: impl Into<Reply>) {
        self.actions.extend(ticket.map(|ticket| Action::Reply(ticket, reply.into())));
    }
}

/// The accounts whose keys a step needs, in its own group.
pub(crate) fn accounts_of(step: &Step) -> Vec<Bytes> {
    match step {
        Step::Read { legs, .. } | Step::ReadAgain { legs, .. } => {
            legs.legs.iter().map(|leg| leg.account.clone()).collect()
        }
        Step::Survey(account) => vec![account.clone()],
        Step::Reconcile(Reconcile::Complete { leg, .. }) => vec![leg.leg.account.clone()],
        Step::Open(prepare, _) => vec![prepare.payee.account.clone()],
        _ => step.work().iter().flat_map(|it| it.legs()).map(|it| it.1.account.clone()).collect(),
    }
}

pub(crate) fn request_for(step: &Step) -> Request {
    step.to_request(accounts_of(step).into_iter().next().unwrap_or(Bytes::from_static(b"-")))
}
