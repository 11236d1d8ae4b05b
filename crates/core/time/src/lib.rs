//! What time it is, in three independent senses.
//!
//! | Question | Answer | Rests on |
//! |---|---|---|
//! | Which write came first? | [`LedgerClock`], a hybrid logical clock | Raft alone |
//! | What is the date? | [`ClusterClock`], which the node reads as a [`TimeOfDay`] | Most of the voters' wall clocks |
//! | How old is a change? | [`AgeMarks`] | Counted running time |
//!
//! `docs/internals/time.md` has the rules and their proofs. Nothing here reads a clock or does I/O.

mod age_marks;
mod cluster_clock;
mod ledger_clock;
mod offset;
mod peer;
mod time_of_day;
mod units;

pub use age_marks::{AgeMarks, Aging, Purpose};
pub use cluster_clock::{ClusterClock, HOLD_DOWN};
pub use ledger_clock::LedgerClock;
pub use peer::ClockReport;
pub use time_of_day::{ClockTrouble, TimeOfDay};
pub use units::{LedgerTime, WallTime};
