//! The time at which a command reads the whole ledger.

use crate::time;
use anyhow::Result;
use quillmark_backup::Reader;

#[derive(clap::Args)]
pub(crate) struct At {
    /// Read the ledger as it was at this time [default: now]
    #[arg(long, value_name = "T", value_parser = time::parse)]
    at: Option<u64>,
}

impl At {
    /// Finds the time, and prints it to standard error.
    pub(crate) async fn announce(&self, reader: &Reader) -> Result<u64> {
        let time = reader.time_for_cut(self.at).await?;
        eprintln!("The ledger is {}.", describe(time));
        Ok(time)
    }
}

pub(crate) fn describe(time: u64) -> String {
    format!("cut at {time}, which is {}", time::date(time))
}
