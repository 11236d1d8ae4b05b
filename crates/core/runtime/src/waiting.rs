//! The jobs that are handed to queues, and the callers that wait for their results.

use bytes::Bytes;
use quillmark_model::{Envelope, GroupId, LogRecord, Urgency};
use quillmark_proto::Reply;
use quillmark_transactions::{Caller, Token, standing::Paying};

/// Whoever waits for a request's reply.
pub enum Waiter<T> {
    /// A client, by its ticket.
    Client(T),
    /// The control plane, using the metadata group.
    ControlPlane(u64),
    /// The transaction coordinator, and whoever may yet cancel the request.
    TransactionCoordinator(Token, Caller<Waiter<T>>),
    /// A client or a coordinator whose payment is under standing prepares.
    Payment(Box<Paying<Waiter<T>>>),
    /// Some other part of the node. This must not block.
    Local(Box<dyn FnOnce(Reply) + Send>),
}

impl<T> Waiter<T> {
    /// The ticket of the client that it is, or whose payment it has in hand.
    pub fn client_mut(&mut self) -> Option<&mut T> {
        match self {
            Waiter::Client(ticket) => Some(ticket),
            Waiter::Payment(paying) => paying.ticket.client_mut(),
            _ => None,
        }
    }
}

/// A write, and who waits for it.
#[allow(missing_docs)]
pub struct Job {
    pub write: Write,
    pub urgency: Urgency,
    pub then: AfterSync,
}

/// Something to make durable.
pub enum Write {
    /// A group's next record.
    Record(GroupId, LogRecord),
    /// Sets or deletes some of the node's own values, atomically. With none, it only asks for a sync.
    Values(Vec<(String, Option<Bytes>)>),
}

/// Who waits for a write to the log.
#[allow(missing_docs)]
pub enum AfterSync {
    Replica {
        group: GroupId,
        then_send: Vec<Envelope>,
        urgency: Urgency,
    },
    ControlPlane(u64),
    /// The feed, for this timestamp bound of ledger time.
    TimestampBound(u64),
}
