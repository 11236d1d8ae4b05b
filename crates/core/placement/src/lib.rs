//! The map of where replicas belong, and the planners that edit it.
//!
//! Every node holds a [`Map`] and applies numbered [`Delta`]s to it in order. Whichever node leads
//! the metadata group turns [`Command`]s into the next delta with [`plan()`], and asks [`rebalance()`] for
//! the next step of any repair or evening out. Nothing here does I/O or reads a clock, and equal
//! inputs give equal outputs.
//!
//! Four rules hold in every map, and [`Map::apply`] rejects a delta that would break one:
//!
//! - A replica that stops being wanted is first *leaving*, and vanishes only in a later version.
//! - A replica that has vanished never returns: the map is its tombstone.
//! - Each change to the set of wanted replicas is marked with its version, until reported done.
//! - A replica belongs to one disk for life, and a disk has at most one replica of a group.

mod blocks;
mod bootstrap;
mod bootstrap_record;
mod census;
mod command;
mod command_clock;
mod copyset;
mod damage;
mod delta;
mod disks;
mod draft;
mod exposure;
mod fill;
mod full_disks;
mod heat;
mod invalid;
mod layout;
mod leader_zones;
mod leap;
mod map;
mod metadata;
mod mounts;
mod moves;
mod node;
mod pages;
mod partitioning;
mod plan;
mod provisional;
mod quorum;
mod rebalance;
mod rebalancer;
mod recall;
mod refusals;
mod reservations;
mod retention;
mod retirements;
mod rewrites;
mod space;
mod span;
mod spans;
mod standing;
mod stuck;
mod sum;
mod swings;
mod tally;
mod topology;
mod tree;
mod upgrade;
mod validate;
mod zones;

pub use bootstrap::{DEFAULT_PEERS, InitialNode};
pub use census::Load;
pub use command::{
    Change, Command, Conditions, MAX_GROUPS_PER_COMMAND, Outcome, Progress, Refused, Removal,
};
pub use command_clock::CommandClock;
pub use damage::Damage;
pub use delta::Delta;
pub use exposure::Exposure;
pub use heat::{Heat, HeatGauge, HotGroup};
pub use invalid::Invalid;
pub use map::{CommandId, Map};
pub use mounts::Mounts;
pub use node::{DiskState, Location, NodeRecord, NodeState};
pub use pages::{Assembly, Head, PAGE_GROUPS, Page};
pub use plan::{Answer, plan, plan_attempts};
pub use rebalance::{needs_spaces, rebalance};
pub use refusals::Attempt;
pub use reservations::{Holder, holder_at};
pub use retention::Retention;
pub use space::{AccountSize, Space};
pub use span::Span;
pub use sum::Sum;
pub use swings::Swings;
pub use topology::MAX_ARRIVING;
pub use validate::MAX_NAME_BYTES;

/// The fewest voters that a group has, the metadata group included. See [`Map::replicas`].
pub const MIN_VOTERS: usize = 3;
/// Every node holds every span, so an operator's moves may cut the map into no more than this.
/// Well before that they begin to take neighbouring groups along, which keeps them under it.
/// Repair and rebalancing, which move long runs, never wait for it.
pub const MAX_SPANS: u64 = 5_000_000;
