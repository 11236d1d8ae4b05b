//! `quillmark trial-balance`

use crate::{
    backup::cut::At,
    support::{exit, names::Spelling, target::Target, time},
};
use anyhow::{Result, anyhow, ensure};
use quillmark_backup::Totals;
use quillmark_backup::trial_balance;
use quillmark_proto::{limits::NAME_BYTES, rules::BALANCE};

#[derive(clap::Args)]
#[command(after_help = format!("All accounts are read as of one ledger time, so no payment is counted \
    in part. The sum alone goes to standard output, and without --check the exit code is 0 whatever it is.

Currencies are never added together, and the accounts without rules count as one more. If several of them \
    differ from zero, each of those gets a line with its sum and its code, such as `-100 USD`. {}", time::HELP))]
pub(crate) struct Arguments {
    /// The key to add up. An account without it counts as 0
    #[arg(default_value = "balance")]
    key: String,
    /// Only the accounts whose names begin with this
    #[arg(long, value_name = "P", default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only the accounts whose rules have this currency
    #[arg(long, value_name = "CODE", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    currency: Option<String>,
    /// Exit with 1 unless every currency sums to zero
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    at: At,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { key, prefix, currency, check, at, spelling, target } = arguments;
    let (key, prefix) = (spelling.name(&key)?, spelling.name(&prefix)?);
    ensure!((1..=NAME_BYTES).contains(&key.len()), "a key must be 1 to {NAME_BYTES} bytes");
    if currency.is_some() && key != BALANCE {
        return Err(exit::misused(anyhow!("only the key `balance` has a currency")));
    }
    let reader = target.reader().await?;
    let add_up = async |time| trial_balance(&reader, key, prefix, currency.as_deref(), time).await;
    let Totals(mut totals) = at.read(&reader, add_up).await?;
    eprintln!("Accounts that hold the key: {}.", totals.values().map(|it| it.1).sum::<u64>());
    if totals.keys().any(|code| !code.is_empty()) {
        for (code, (sum, accounts)) in &totals {
            eprintln!("  {accounts} of them hold {}.", amount(*sum, code));
        }
    }
    totals.retain(|_, (sum, _)| *sum != 0);
    let amounts = Vec::from_iter(totals.iter().map(|(code, (sum, _))| amount(*sum, code)));
    match amounts.len() {
        0 | 1 => println!("{}", totals.values().next().map_or(0, |it| it.0)),
        _ => println!("{}", amounts.join("\n")),
    }
    ensure!(!check || amounts.is_empty(), "the books are out by {}", amounts.join(", and by "));
    Ok(())
}

fn amount(sum: i128, code: &str) -> String {
    format!("{sum} {}", if code.is_empty() { "(no currency)" } else { code })
}
