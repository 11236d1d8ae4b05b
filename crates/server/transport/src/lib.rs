//! Links between nodes, on the peer port.
//!
//! A node dials each peer that it has something to say to, and two that have both dialed then keep
//! one connection for both ways. It is divided into priority classes, and each small frame carries the next
//! piece of every class. So many groups share one packet, and a quiet message never waits for the whole of a
//! hot group's append or of a map.
//!
//! A node that has many hot messages for a peer also dials a *hot link*, which carries only those, one way,
//! and which another thread writes and reads. Whenever that is not connected they take the main link. So
//! nothing waits for its dial, and its failure says nothing about the peer. Each of a node's *lanes* but the first has such a
//! *lane link* too, which carries its groups' other messages both ways, and which the peer's lane of the same
//! number reads. So the two nodes' lanes work in pairs, and share no socket with the others.
//!
//! Delivery is best effort: whatever is queued when a link fails is dropped. Within one connection
//! and one [`Urgency`](quillmark_model::Urgency), order is kept.

mod bulk;
mod connection;
mod dialer;
mod duplex;
mod inbound;
mod incoming;
mod metrics;
mod options;
mod outgoing;
mod reader;
mod revocation;
mod shared;
mod transport;
mod turn;
mod wire;

pub use bulk::{Bulk, BulkReceiver, BulkSender};
pub use inbound::Inbound;
pub use options::Options;
pub use transport::{LaneSet, MAX_LANES, Transport};
pub use wire::ITEM_LIMIT;
