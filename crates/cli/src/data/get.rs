//! `quillmark get`

use crate::support::{exit, names::Spelling, output, target::Target, time};
use anyhow::{Context, Result};

#[derive(clap::Args)]
#[command(after_help = time::HELP)]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// A key in that account
    key: String,
    /// Print what it held at this time
    #[arg(long, value_name = "T", value_parser = time::parse_end)]
    at: Option<u64>,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { account, key, at, spelling, target }: Arguments) -> Result<()> {
    let names = (spelling.name(&account)?, spelling.name(&key)?);
    let client = target.connect().await.map_err(exit::unanswered)?;
    let read = match at {
        Some(time) => client.get_at(names.0, names.1, time).await,
        None => client.get(names.0, names.1).await,
    };
    let missing = || match at.map(time::date) {
        Some(date) => format!("account `{account}` had no key `{key}` at {date}"),
        None => format!("account `{account}` has no key `{key}`"),
    };
    output::raw_line(&read.map_err(|error| exit::unanswered(error.into()))?.with_context(missing)?);
    Ok(())
}
