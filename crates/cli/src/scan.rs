//! `quillmark scan`

use crate::target::Target;
use anyhow::Result;
use std::io::{self, Write};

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
            let line = writeln!(io::stdout(), "{}\t{}", shown(&entry.key), shown(&entry.value));
            match line {
                // The reader, such as `head`, has seen enough.
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                line => line?,
            }
        }
        wanted = wanted.saturating_sub(page.entries.len() as u64);
        next = page.next;
    }
    Ok(())
}

/// Text as it is, and anything that could upset a terminal or a line reader as escapes.
pub(crate) fn shown(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains(char::is_control) => text.to_owned(),
        _ => bytes.escape_ascii().to_string(),
    }
}
