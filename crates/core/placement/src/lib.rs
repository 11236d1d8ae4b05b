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
//!
//! `map` holds the data structure, `commands` the edits that are asked for, `rebalance` the edits
//! that nobody asked for, and `bootstrap` the first map.

mod bootstrap;
mod commands;
mod map;
mod rebalance;

pub use bootstrap::{DEFAULT_PEERS, InitialNode};
pub use commands::clock::CommandClock;
pub use commands::command::{
    Change, Command, Conditions, MAX_GROUPS_PER_COMMAND, Outcome, Progress, Refused, Removal,
};
pub use commands::plan::{Answer, plan, plan_attempts};
pub use commands::refusals::Attempt;
pub use commands::reservations::{Holder, holder_at};
pub use map::checksum::Sum;
pub use map::damage::Damage;
pub use map::delta::Delta;
pub use map::invalid::Invalid;
pub use map::mounts::Mounts;
pub use map::node::{DiskState, Location, NodeRecord, NodeState};
pub use map::pages::{Assembly, Head, PAGE_GROUPS, Page};
pub use map::policy_violations::Exposure;
pub use map::retention::Retention;
pub use map::span::Span;
pub use map::totals::Load;
pub use map::validate::MAX_NAME_BYTES;
pub use map::{CommandId, Map};
pub use rebalance::load_report::{HeatGauge, HotGroup, LoadReport};
pub use rebalance::space_report::{AccountSize, Space};
pub use rebalance::topology::MAX_ARRIVING;
pub use rebalance::usage_range::UsageRange;
pub use rebalance::{needs_spaces, rebalance};

/// The fewest voters that a group has, the metadata group included. See [`Map::replicas`].
pub const MIN_VOTERS: usize = 3;
/// Every node holds every span, so an operator's moves may cut the map into no more than this.
/// Well before that they begin to take neighbouring groups along, which keeps them under it.
/// Repair and rebalancing, which move long runs, never wait for it.
pub const MAX_SPANS: u64 = 5_000_000;
