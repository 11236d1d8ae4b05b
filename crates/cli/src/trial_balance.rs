//! `quillmark trial-balance`

use crate::{cut::At, names::Spelling, target::Target, time};
use anyhow::{Result, ensure};
use quillmark_backup::{TrialBalance, trial_balance};
use quillmark_proto::limits::NAME_BYTES;

#[derive(clap::Args)]
#[command(after_help = format!("All accounts are read as of one ledger time, so no payment is counted \
    in part. The sum alone goes to standard output, and the exit code is 0 whatever it is. {}", time::HELP))]
pub(crate) struct Arguments {
    /// The key to add up. An account without it counts as 0
    #[arg(default_value = "balance")]
    key: String,
    /// Only the accounts whose names begin with this, such as those of one currency
    #[arg(long, value_name = "P", default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    at: At,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { key, prefix, at, spelling, target }: Arguments) -> Result<()> {
    let (key, prefix) = (spelling.name(&key)?, spelling.name(&prefix)?);
    ensure!((1..=NAME_BYTES).contains(&key.len()), "a key must be 1 to {NAME_BYTES} bytes");
    let reader = target.reader().await?;
    let add_up = async |time| trial_balance(&reader, key, prefix, time).await;
    let TrialBalance { sum, accounts } = at.read(&reader, add_up).await?;
    eprintln!("Accounts that hold the key: {accounts}.");
    println!("{sum}");
    Ok(())
}
