//! The change feed, free of I/O.
//!
//! The node that a consumer calls runs a [`Stream`]. Five times a second that [polls](Poll) each node which holds
//! any of its groups. The node's [`Bulletin`] answers with three things:
//!
//! 1. A *closing*: a ledger time that it has passed for good.
//! 2. The [`Stance`] of each group that has had a turn since the last poll. So an idle group costs nothing.
//! 3. The news of the groups that it leads, from memory.
//!
//! Suppose that a leader has applied its whole log, that another voter is still in its term, and that both their
//! nodes have closed a time. The two are a majority, so any later leader has a vote from one of them. Votes carry
//! ledger time, and so do changes of membership. So no write will ever get that time or an earlier one.
//! Among five voters it takes two others, and each of the three must know the others' latest
//! incarnations.
//!
//! Changes that the news lacks are read from two copies of the group's history, many groups at a time. Where those
//! differ, the leader is asked by an ordinary read. A group that no closing covers
//! is given an entry, which makes a time final as a `Statement` does. No clock bears on safety.

mod bulk;
mod bulletin;
mod coverage;
mod cursor;
mod cut;
mod editions;
mod majority;
mod message;
mod outlet;
mod readings;
mod sent_pages;
mod sources;
mod stream;
mod strides;
#[cfg(test)]
mod tests;

pub use bulk::read_in_bulk;
pub use bulletin::Bulletin;
pub use cursor::{Cursor, Refused};
pub use cut::is_closed;
pub use message::{Answer, Lead, Poll, Question, Report, Seat, Seats, Stance};
pub use outlet::Batch;
pub use stream::{Call, Stream, Surroundings, Token};
