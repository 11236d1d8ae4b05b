//! `quillmark statement`

use crate::{
    data::change,
    support::{names::Spelling, output, target::Target, time},
};
use anyhow::Result;
use futures::TryStreamExt;
use quillmark_client::Period;

#[derive(clap::Args)]
#[command(after_help = format!("{}\n\n{}", change::HELP, time::HELP))]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// Only changes later than this [default: from the oldest that is kept]
    #[arg(long, value_name = "T", value_parser = time::parse)]
    after: Option<u64>,
    /// Only changes up to and including this [default: now]
    #[arg(long, value_name = "T", value_parser = time::parse_end)]
    through: Option<u64>,
    /// The newest first
    #[arg(long)]
    reverse: bool,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { account, after, through, reverse, spelling, target } = arguments;
    let account = spelling.name(&account)?;
    let client = target.connect().await?;
    let period = Period { after, through, reverse };
    let kept = client.statement_page(account.clone(), period.into()).await?;
    if after.is_none() && kept.after > 0 {
        eprintln!("Any changes up to {} are no longer kept.", time::date(kept.after));
    }
    let mut changes = client.statement(account, period);
    while let Some(change) = changes.try_next().await? {
        output::line(change::line(&change))?;
    }
    Ok(())
}
