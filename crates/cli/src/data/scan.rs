//! `quillmark scan`

use crate::support::{
    names::Spelling,
    output::{self, shown},
    target::Target,
};
use anyhow::Result;

const PAGE_ENTRIES: u64 = 1000;

#[derive(clap::Args)]
#[command(after_help = "A long listing is read a page at a time, so it is not one snapshot.")]
pub(crate) struct Arguments {
    /// The account's name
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
    /// List from the last key to the first
    #[arg(long)]
    reverse: bool,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { account, start, end, limit, reverse, spelling, target } = arguments;
    let account = spelling.name(&account)?;
    let (mut start, mut end) = (spelling.name(&start)?, spelling.name(&end)?);
    let client = target.connect().await?;
    let mut wanted = limit.unwrap_or(u64::MAX);
    while wanted > 0 {
        let (account, limit) = (account.clone(), wanted.min(PAGE_ENTRIES) as u32);
        let page = match reverse {
            false => client.scan(account, start.clone(), end.clone(), limit).await?,
            true => client.scan_reverse(account, start.clone(), end.clone(), limit).await?,
        };
        for entry in &page.entries {
            output::line(format_args!("{}\t{}", shown(&entry.key), shown(&entry.value)))?;
        }
        wanted = wanted.saturating_sub(page.entries.len() as u64);
        match page.next {
            Some(next) if reverse => end = next,
            Some(next) => start = next,
            None => break,
        }
    }
    Ok(())
}
