//! Admission control: which work a node takes on, judged by the delay in the queues that it will join.
//!
//! As in CoDel, a burst is let through, and only a *standing* queue counts: one that stays long.
//! Unlike CoDel, work is refused before it is queued, since a write that is in the log must be applied.

mod backlogs;
mod standing;

pub use backlogs::Backlogs;
