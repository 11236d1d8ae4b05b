//! `quillmark transfer`

use crate::{
    data::transact,
    support::{exit, names::Spelling, output::shown, target::Target},
};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use quillmark_client::{Error, Paid, Transfer};
use std::num::IntErrorKind;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
#[command(after_help = "It changes the key `balance` of all its accounts, or of none, and prints \
    its ledger time. For example:
  quillmark transfer alice shop 30 --fee fees 1 --memo tea --key order-17")]
pub(crate) struct Arguments {
    /// The account that pays
    payer: String,
    /// The account that is paid. Without --currency, it is made if it does not exist
    payee: String,
    /// A positive whole number, in the currency's smallest unit
    #[arg(value_parser = amount)]
    amount: i64,
    /// The payer also pays this much to this account
    #[arg(long, num_args = 2, value_names = ["ACCOUNT", "AMOUNT"])]
    fee: Vec<String>,
    /// The currency of all the accounts, which must then have rules. Accounts with rules need it
    #[arg(long, value_name = "CODE", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    currency: Option<String>,
    /// Change nothing, and fail, if the payer would have less than this [default: 0, or with --currency the payer's own floor]
    #[arg(long, value_name = "N")]
    floor: Option<i64>,
    /// Let the payer go below 0 without limit, as an account that stands for the outside world does. Its rules still apply
    #[arg(long, conflicts_with = "floor")]
    no_floor: bool,
    /// A note for the statements of all its accounts
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    memo: String,
    /// An idempotency key. The payer pays once for each, however often the command is given
    #[arg(long, allow_hyphen_values = true, value_parser = key::<Arguments>)]
    key: Option<String>,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) fn amount(word: &str) -> Result<i64> {
    match word.parse::<i64>() {
        Ok(amount @ 1..) => Ok(amount),
        Err(error) if *error.kind() == IntErrorKind::PosOverflow => {
            bail!("that amount is too large: the most is {}, so count in a larger unit", i64::MAX)
        }
        _ => bail!("an amount must be a positive whole number, not `{}`", shown(word.as_bytes())),
    }
}

/// A key may begin with a hyphen. But `--key $EMPTY --no-floor` must not take the flag for one.
pub(crate) fn key<A: Args>(word: &str) -> Result<String> {
    let flag = word.strip_prefix("--").and_then(|it| it.split('=').next());
    let command = A::augment_args(clap::Command::new("transfer"));
    let is_flag = flag.is_some() && command.get_arguments().any(|it| it.get_long() == flag);
    ensure!(
        !is_flag && !["-h", "--help", "--"].contains(&word),
        "that is a flag, so the key is missing"
    );
    Ok(word.into())
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        payer, payee, fee, currency, floor, no_floor, memo, key, spelling, target, ..
    } = arguments;
    let key = key.map(|key| spelling.name(&key)).transpose()?;
    let mut transfer =
        Transfer::new(spelling.name(&payer)?, spelling.name(&payee)?, arguments.amount)
            .currency(currency.unwrap_or_default());
    if no_floor || floor.is_some() {
        transfer = transfer.floor(floor);
    }
    for [account, word] in fee.as_chunks().0 {
        transfer = transfer.fee(spelling.name(account)?, amount(word).map_err(exit::misused)?);
    }
    make(transfer, key, memo, &target).await
}

/// Prints its time, which for a repeat is that of the first.
pub(crate) async fn make(
    transfer: Transfer,
    key: Option<Bytes>,
    memo: String,
    target: &Target,
) -> Result<()> {
    let transfer = transfer.memo(memo.clone());
    let (legs, client) = (transfer.legs()?, target.connect().await?);
    let paid = match key {
        Some(key) => client.transfer(key, &transfer).await,
        None => client
            .transact(legs.clone(), memo)
            .await
            .map(|done| Paid::Now(done.time))
            .map_err(Error::of_debit),
    };
    match paid.map_err(|error| transact::explain(error, &legs))? {
        Paid::Now(time) => println!("{time}"),
        Paid::Earlier(time) => {
            eprintln!("It has been paid already.");
            time.inspect(|time| println!("{time}"));
        }
    }
    Ok(())
}
