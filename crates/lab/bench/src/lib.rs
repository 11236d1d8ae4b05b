//! Benchmarks that load a cluster, check every answer, and judge what they saw against thresholds.
//!
//! A [`Scenario`] says what to do. [`run()`] gives each group its part (`plan`), writes to them all
//! (`ledger`), then sends the loads (`load`) while it steps through the windows and their events.
//! What it observes is a [`Record`]. Records from several load machines can be merged, and a
//! [`Report`] is computed from a record alone. It compares the cluster with the machine's [`limit`].

// Its `println!` and the like take the place of the standard ones, which abort on a closed pipe.
#[macro_use]
extern crate anstream;

mod answer;
mod backup;
mod confinement;
mod disk_traffic;
mod etcd;
mod events;
mod histogram;
mod host;
mod ledger;
pub mod limit;
mod load;
mod machine;
mod memory_limit;
mod monitor;
mod pacing;
mod plan;
mod progress;
mod record;
mod report;
mod run;
mod scenario;
mod setup;
mod subject;
mod target;
mod threads;
mod timeline;
mod unary;

pub use machine::{fitting_scale, process_cpu};
pub use plan::Share;
pub use progress::keep_status_lines;
pub use record::Record;
pub use report::{Report, Verdict};
pub use run::run;
pub use scenario::{Overrides, Scenario, built_in_names};
pub use setup::{Against, EtcdLimits, Setup};
