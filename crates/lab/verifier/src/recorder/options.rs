//! The settings of a recording.

use std::{path::PathBuf, time::Duration};

/// What the recorder does to a cluster.
#[derive(Clone, clap::Args)]
pub struct Options {
    /// The `quillmark` binary.
    #[arg(long, default_value = "target/release/quillmark")]
    pub quillmark: PathBuf,
    /// How many of the cluster's groups are written to, moved and watched.
    #[arg(long, default_value_t = 60)]
    pub used_groups: u64,
    /// How many of those are filled to 2 MiB.
    #[arg(long, default_value_t = 8)]
    pub full_groups: usize,
    /// How many of those are kept hot throughout.
    #[arg(long, default_value_t = 0)]
    pub hot_groups: usize,
    /// The most requests a second to each hot group.
    #[arg(long, default_value_t = 1000)]
    pub hot_rate: u32,
    /// Client addresses at which a clone of a node may come up. They are asked like any node.
    #[arg(long, value_delimiter = ',')]
    pub clones: Vec<String>,
    /// One more such address, which is asked only while a clone runs there.
    #[arg(skip)]
    pub(crate) spare_address: Option<String>,
    /// The most groups in one move. A move begins every second or so.
    #[arg(long, default_value_t = 4)]
    pub groups_per_move: usize,
    /// Requests a second, besides the bursts.
    #[arg(long, default_value_t = 500)]
    pub rate: u32,
    /// Payments between accounts a second, with the other requests to those accounts.
    #[arg(long, default_value_t = 100)]
    pub payment_rate: u32,
    /// How many postings are sent to one account at once, every five seconds.
    #[arg(long, default_value_t = 1500)]
    pub burst: usize,
    /// How long every group has to take a write, when service is promised.
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    pub service_timeout: Duration,
    /// How long `cluster wait` may take, once every fault has been mended.
    #[arg(long, default_value = "120s", value_parser = parse_duration)]
    pub settle_timeout: Duration,
}

/// Reads a length of time, in hours or smaller units.
pub fn parse_duration(text: &str) -> Result<Duration, jiff::Error> {
    jiff::fmt::friendly::SpanParser::new().parse_unsigned_duration(text)
}
