//! A node's share in transactions, free of I/O.
//!
//! Each node has one [`Manager`]. It takes [`Event`]s, and reaches groups only by requests, which the
//! ledger calls [steps](quillmark_ledger::Step). A transaction over several groups goes like this:
//!
//! 1. **Prepare,** in all at once. Each keeps an intent, and votes with its time.
//! 2. **Answer.** Once all have voted it is committed, at the greatest vote, and the client is told.
//! 3. **Decide,** in the first leg's group, its *home*. The first decision in that log stands.
//! 4. **Resolve,** in the others.
//! 5. **Forget** the decision, once all have followed it.
//!
//! A manager keeps nothing that matters, and repeats no step. If one is lost, or the node dies, an intent
//! or a decision stays. Its group's leader then finds it in a *search*, and takes the work up from there.
//! No timer or clock bears on safety.
//!
//! A payment to busy accounts skips all this. It goes under [standing] prepares.

mod caller;
mod calls;
mod confirmations;
mod gates;
mod holds;
mod interface;
mod jobs;
mod led_groups;
mod manager;
mod now;
mod paces;
mod parts;
mod results;
pub mod standing;
mod tasks;
#[cfg(test)]
mod tests;
mod timers;
mod watches;
mod windows;

pub use caller::Caller;
pub use calls::{Calls, Dispatch, Routes};
pub use holds::{Held, Holds};
pub use interface::{Action, Event, LATE_AFTER, LONGEST_STEP, Surroundings, Token};
pub use led_groups::LedGroups;
pub use manager::{Manager, Thrift, is_for_manager};
pub use now::{KnownVoters, MAX_ASKED_GROUPS, TooFew, time_for_cut};
