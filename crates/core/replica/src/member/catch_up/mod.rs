//! How a follower that lags, or whose data is damaged, is brought up to date.

pub(super) mod follower_snapshots;
pub(super) mod lag;
pub(super) mod lagging_follower;
pub(super) mod repair;
pub(super) mod retention;
pub(super) mod snapshot_readiness;
pub(super) mod snapshot_senders;
pub(super) mod throttle;
