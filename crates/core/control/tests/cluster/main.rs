//! Coordinators on a simulated network, with stand-ins for the replicas.

mod addresses;
mod bootstrap;
mod client_ports;
mod currency;
mod damage;
mod disks;
mod faults;
mod fences;
mod floors;
mod harness;
mod host;
mod placement_driver;
mod removals;
mod scale;
mod upgrades;
