//! The write path: from a request in the queue, through its entry, to the cross-checked result.

pub(super) mod ack_threshold;
pub(super) mod cross_check;
pub(super) mod disk_space;
pub(super) mod in_place;
pub(super) mod intake;
pub(super) mod pool_use;
pub(super) mod prune;
pub(super) mod rate_limit;
pub(super) mod requests;
pub(super) mod speculative_apply;
pub(super) mod waiting;
