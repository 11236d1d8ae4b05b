//! The commands that edit the map, and the planners that turn them into the next delta.

pub(super) mod cancel;
pub(super) mod clock;
pub(super) mod command;
pub(super) mod disks;
pub(super) mod full_disks;
pub(super) mod leader_zones;
pub(super) mod membership_state;
pub(super) mod metadata;
pub(super) mod moves;
pub(super) mod plan;
pub(super) mod refusals;
pub(super) mod replacement_disks;
pub(super) mod reservations;
pub(super) mod retirements;
pub(super) mod stuck;
pub(super) mod version_jump;
