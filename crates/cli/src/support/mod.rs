//! What the commands share: flags, output, exit codes and the set-up of the process.

// It comes first, since its `println!` and the like take the place of the standard ones.
#[macro_use]
pub(super) mod output;

pub(super) mod allocator;
pub(super) mod confirm;
pub(super) mod exit;
pub(super) mod help;
#[cfg(instrumented)]
pub(super) mod instrumented;
pub(super) mod logging;
pub(super) mod missing_map;
pub(super) mod names;
pub(super) mod newest_map;
pub(super) mod own_addresses;
pub(super) mod progress;
#[cfg(test)]
pub(super) mod reference;
pub(super) mod replicas;
pub(super) mod target;
pub(super) mod time;
