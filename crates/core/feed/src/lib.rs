//! The change feed (change data capture), free of I/O.
//!
//! As in CockroachDB's changefeeds, a consumer gets each change and then a watermark, below which
//! no further change will come. The watermark rests on closed timestamps. Ours are published by
//! nodes and not by groups, so an idle group costs nothing.
//!
//! The node that a consumer calls runs a [`Stream`]. Five times a second the stream [polls](Poll)
//! each node that holds any of its groups. That node's [`PollState`] answers with three things:
//!
//! - A *closed timestamp*: a ledger time at or below which the node will never date another write.
//! - The [`ReplicaRole`] of each group that has had a turn since the last poll.
//! - The recent changes of the groups that it leads, from memory.
//!
//! Suppose that a leader has applied its whole log, that another voter is still in its term, and
//! that both their nodes have closed a time. The two are a majority, so any later leader has a vote
//! from one of them. Votes carry ledger time, and so do changes of membership. So no write will
//! ever get that time or an earlier one. Among five voters the leader needs two others, and each of
//! the three must know the others' latest incarnations.
//!
//! Changes that are no longer in memory are read from two copies of the group's history, many
//! groups at a time. Where the copies differ, the leader is asked by an ordinary read. A group that
//! no closed timestamp covers is given an entry, which makes a time final as a `Statement` does. No
//! clock bears on safety.

mod bulk_reads;
mod catch_up_windows;
mod coverage;
mod cursor;
mod cut;
mod generations;
mod leader_reads;
mod majority;
mod message;
mod poll_state;
mod send_buffer;
mod sent_pages;
mod sources;
mod stream;
#[cfg(test)]
mod tests;

pub use bulk_reads::read_in_bulk;
pub use cursor::{Cursor, Refused};
pub use cut::is_closed;
pub use message::{
    Answer, LeaderState, Poll, Question, ReplicaRole, ReplicaTerm, ReplicaTerms, Report,
};
pub use poll_state::PollState;
pub use send_buffer::Batch;
pub use stream::{Call, Stream, Surroundings, Token};
