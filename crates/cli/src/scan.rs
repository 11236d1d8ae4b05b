//! `quillmark scan`

use crate::output::{self, shown};
use crate::target::Target;
use anyhow::Result;

const PAGE_ENTRIES: u64 = 1000;

#[derive(clap::Args)]
#[command(after_help = "A long listing is read a page at a time, so it is not one snapshot.")]
pub(crate) struct Arguments {
    account: String,
    /// The first key
    #[arg(long, default_value = "", hide_default_value = true)]
    start: String,
    /// Stop before this key
    #[arg(long, default_value = "", hide_default_value = true)]
    end: String,
    /// Stop after this many keys
    #[arg(long)]
    limit: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { account, start, end, limit, target }: Arguments) -> Result<()> {
    let client = target.connect().await?;
    let (mut next, mut wanted) = (Some(start.into()), limit.unwrap_or(u64::MAX));
    while let Some(start) = next.filter(|_| wanted > 0) {
        let limit = wanted.min(PAGE_ENTRIES) as u32;
        let page = client.scan(account.clone(), start, end.clone(), limit).await?;
        for entry in &page.entries {
            output::line(format_args!("{}\t{}", shown(&entry.key), shown(&entry.value)))?;
        }
        wanted = wanted.saturating_sub(page.entries.len() as u64);
        next = page.next;
    }
    Ok(())
}
