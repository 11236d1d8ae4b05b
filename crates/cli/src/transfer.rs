//! `quillmark transfer`

use crate::{exit, target::Target, transact};
use anyhow::{Context, Result};
use quillmark_client::{Error, Paid, Transfer};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
#[command(after_help = "It changes the key `balance` of all its accounts, or of none, and prints \
    its ledger time. For example:
  quillmark transfer alice shop 30 --fee fees 1 --floor 0 --memo tea --key order-17")]
pub(crate) struct Arguments {
    /// The account that pays
    payer: String,
    /// The account that is paid. It is made if it does not exist
    payee: String,
    /// A positive whole number, in the currency's smallest unit
    #[arg(value_parser = amount)]
    amount: i64,
    /// The payer also pays this much to this account
    #[arg(long, num_args = 2, value_names = ["ACCOUNT", "AMOUNT"])]
    fee: Vec<String>,
    /// Change nothing, and fail, if the payer would have less than this [default: no floor]
    #[arg(long, value_name = "N")]
    floor: Option<i64>,
    /// A note for the statements of all its accounts
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    memo: String,
    /// An idempotency key. The payer pays once for each, however often the command is given
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    target: Target,
}

fn amount(word: &str) -> Result<i64> {
    let amount = word.parse().ok().filter(|&amount| amount > 0);
    amount.with_context(|| format!("an amount must be a positive whole number, not `{word}`"))
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { payer, payee, fee, floor, memo, key, target, .. } = arguments;
    let mut transfer =
        Transfer::new(payer, payee, arguments.amount).floor(floor).memo(memo.clone());
    for [account, word] in fee.as_chunks().0 {
        transfer = transfer.fee(account.clone(), amount(word).map_err(exit::misused)?);
    }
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
        Paid::Earlier => eprintln!("It has been paid already."),
    }
    Ok(())
}
