//! A node's share in transactions, free of I/O.
//!
//! This is two-phase commit over Raft groups, with the parallel commit of CockroachDB: a
//! transaction has committed as soon as every group has voted, before any decision is written. Each
//! node has one [`TransactionCoordinator`]. It takes [`Event`]s, and reaches groups only by
//! transaction RPCs, which the ledger calls [steps](quillmark_ledger::Step). A transaction over
//! several groups goes like this:
//!
//! - **Prepare,** in all groups at once. Each keeps an intent, and votes with its ledger time.
//! - **Answer.** Once all have voted, it has committed at the greatest vote, and the client is
//!   told.
//! - **Decide,** in the primary group, which is the first leg's and is called the *home*. The first
//!   decision in that log stands.
//! - **Resolve** the intents in the other groups.
//! - **Forget** the decision, once all have followed it.
//!
//! A coordinator stores nothing, and repeats no step. If a step is lost, or the node dies, an
//! intent or a decision is left as an *orphan*. Its group's leader finds that in a periodic scan,
//! and finishes the transaction. No timer or clock bears on safety.
//!
//! A payment to busy accounts skips all this. It goes under [standing] prepares.

mod abort_checks;
mod caller;
mod calls;
mod coordinator;
mod interface;
mod jobs;
mod latches;
mod led_groups;
mod now;
mod orphans;
mod parts;
mod protected_timestamps;
mod read_memory;
pub mod standing;
mod tasks;
#[cfg(test)]
mod tests;
mod timers;
mod vote_latency;
mod windows;

pub use caller::Caller;
pub use calls::{Calls, Dispatch, Routes};
pub use coordinator::{LastAgentPolicy, TransactionCoordinator, is_for_coordinator};
pub use interface::{Action, Event, LATE_AFTER, LONGEST_STEP, Surroundings, Token};
pub use led_groups::LedGroups;
pub use now::{KnownVoters, MAX_ASKED_GROUPS, TooFew, time_for_cut};
pub use protected_timestamps::{Protected, ProtectedTimestamps};
