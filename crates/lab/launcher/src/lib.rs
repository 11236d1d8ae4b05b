//! A cluster of real `quillmark node` processes on one machine, and the means to hurt it.
//!
//! ```no_run
//! # async fn example() -> Result<(), quillmark_launcher::Error> {
//! use quillmark_launcher::{LocalCluster, Options};
//! use std::time::Duration;
//!
//! let mut cluster = LocalCluster::start(Options::new("quillmark", "/tmp/demo", 3, 1000)).await?;
//! cluster.wait_ready(Duration::from_secs(30)).await?;
//! cluster.kill(2).await?;
//! cluster.restart(2).await?;
//! # Ok(()) }
//! ```

mod bootstrap;
mod cluster;
mod disks;
mod error;
mod huge_pages;
mod network;
mod options;
mod ports;
mod power;
mod processes;
mod readiness;

pub use cluster::{FILE_HEADING, LocalCluster};
pub use error::Error;
pub use huge_pages::avoid_huge_pages;
pub use network::Network;
pub use options::Options;
pub use power::{PowerSwitch, Volume};
