//! The planners, driven through the public interface.

mod cluster;
mod founding;
mod invariants;
mod moves;
mod nodes;
mod rebalancing;
