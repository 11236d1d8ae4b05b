//! The clients that make payments, and the steps that are on their way between nodes.

use super::Waiter;
use crate::{event_queue::Micros, oracle::AttemptId};
use quillmark_model::{GroupId, IncarnationId, NodeId};
use quillmark_proto::Request;
use quillmark_transactions::{
    Event, LastAgentPolicy, Token, TransactionCoordinator, standing::Policy,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

pub(crate) type CallId = usize;

#[derive(Default)]
pub(crate) struct Payments {
    /// Who waits behind each ticket that is not a deposit's.
    pub(crate) tickets: BTreeMap<AttemptId, Caller>,
    pub(crate) calls: BTreeMap<CallId, StepCall>,
    /// How many of both there have been.
    pub(crate) issued: usize,
}

#[derive(Clone, Copy)]
pub(crate) enum Caller {
    /// With the number of its request, and how often it will yet send that again.
    Client(usize, u8),
    Node(NodeId, CallId),
    /// A stream of the feed, on that node.
    Stream(NodeId, CallId),
    /// The expiry of this group.
    Expiry(GroupId),
}

/// A step that a transaction coordinator awaits the reply to.
pub(crate) struct StepCall {
    pub(crate) incarnation: IncarnationId,
    pub(crate) token: Token,
    pub(crate) group: GroupId,
    pub(crate) step: Request,
    /// Whether it is about to follow a refusal. Those are repeated too, and must not multiply.
    pub(crate) is_redirected: bool,
    /// The least that it waits for that. It doubles each time.
    pub(crate) pause: Micros,
}

pub(crate) struct CoordinatorSeat {
    pub(crate) coordinator: TransactionCoordinator<Waiter>,
    /// Present if the seed has standing prepares.
    pub(crate) payments: Option<Rc<quillmark_runtime::Payments<AttemptId>>>,
    pub(crate) events: Vec<Event<Waiter>>,
    pub(crate) timer: Option<Micros>,
    pub(crate) shut: BTreeSet<GroupId>,
}

impl CoordinatorSeat {
    pub(crate) fn new(
        name: u64,
        last_agent: LastAgentPolicy,
        policy: Option<Policy>,
    ) -> CoordinatorSeat {
        let payments = policy.map(|it| Rc::new(quillmark_runtime::Payments::new(name, it)));
        let (events, timer, shut) = Default::default();
        CoordinatorSeat {
            coordinator: TransactionCoordinator::new(name, last_agent),
            payments,
            events,
            timer,
            shut,
        }
    }
}
