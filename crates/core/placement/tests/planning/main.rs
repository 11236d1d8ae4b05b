//! The planners, driven through the public interface.

mod bootstrap;
mod cluster;
mod five_replicas;
mod full_disks;
mod hot_groups;
mod invariants;
mod leader_zones;
mod mounts;
mod moves;
mod nodes;
mod provisional;
mod rebalancing;
mod recall;
mod refusals;
mod rewrites;
mod seats;
mod space;
mod stuck;
mod sums;
mod witnesses;
mod zones;
