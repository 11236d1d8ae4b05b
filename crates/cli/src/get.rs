//! `quillmark get`

use crate::{exit, output, target::Target, time};
use anyhow::{Context, Result};

#[derive(clap::Args)]
#[command(after_help = time::HELP)]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// A key in that account
    key: String,
    /// Print what it held at this time
    #[arg(long, value_name = "T", value_parser = time::parse)]
    at: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { account, key, at, target }: Arguments) -> Result<()> {
    let client = target.connect().await.map_err(exit::unanswered)?;
    let read = match at {
        Some(time) => client.get_at(account.clone(), key.clone(), time).await,
        None => client.get(account.clone(), key.clone()).await,
    };
    let missing = || match at.map(time::date) {
        Some(date) => format!("account `{account}` had no key `{key}` at {date}"),
        None => format!("account `{account}` has no key `{key}`"),
    };
    output::raw_line(&read.map_err(|error| exit::unanswered(error.into()))?.with_context(missing)?);
    Ok(())
}
