//! Control planes on a simulated network, with stand-ins for the replicas.

mod addresses;
mod bootstrap;
mod client_ports;
mod damage;
mod disks;
mod faults;
mod fences;
mod harness;
mod host;
mod map_freshness;
mod peer_positions;
mod placement_driver;
mod removals;
mod scale;
mod thread;
mod upgrades;
mod zones;
