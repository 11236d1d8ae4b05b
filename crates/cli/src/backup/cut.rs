//! The time at which a command reads the whole ledger.

use crate::support::time;
use anyhow::Result;
use quillmark_backup::Reader;

#[derive(Default, clap::Args)]
pub(crate) struct At {
    /// Read the ledger as it was at this time [default: now]
    #[arg(long, value_name = "T", value_parser = time::parse_end)]
    at: Option<u64>,
}

impl At {
    /// Finds the time, prints it to standard error, and has `read` do its work as of then.
    pub(crate) async fn read<T>(
        &self,
        reader: &Reader,
        read: impl AsyncFnOnce(u64) -> Result<T>,
    ) -> Result<T> {
        let time = reader.time_for_cut(self.at).await?;
        quillmark_backup::ensure_no_restore(reader).await?;
        eprintln!("The ledger is {}.", describe(time));
        reader.holding(time, read(time)).await
    }
}

pub(crate) fn describe(time: u64) -> String {
    format!("cut at {time}, which is {}", time::date(time))
}
