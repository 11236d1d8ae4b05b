//! `quillmark hold`, `quillmark capture` and `quillmark void`

use crate::{
    data::transfer,
    duration,
    support::{exit, names::Spelling, output::shown, target::Target},
};
use anyhow::{Context, Result};
use bytes::Bytes;
use quillmark_client::Transfer;
use std::time::Duration;

/// Names a hold.
#[derive(clap::Args)]
struct Named {
    /// The account whose money is held. It must have rules
    payer: String,
    /// The hold's id. An account uses each only once
    id: String,
    #[command(flatten)]
    spelling: Spelling,
}

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
#[command(
    after_help = "The balance does not change, but no debit can spend what is held. Giving the \
    command again changes nothing. For example:
  quillmark hold alice stay-7 200 --currency EUR --for 7d"
)]
pub(crate) struct Hold {
    #[command(flatten)]
    hold: Named,
    /// A positive whole number, in the currency's smallest unit
    #[arg(value_parser = transfer::amount)]
    amount: i64,
    /// The account's currency
    #[arg(long, value_name = "CODE")]
    currency: String,
    /// It expires by itself after this long, such as 90s or 7d
    #[arg(long = "for", value_name = "DURATION", value_parser = duration::parse)]
    lifetime: Duration,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
#[command(
    after_help = "It prints its ledger time. A hold that has expired cannot be captured. For example:
  quillmark capture alice stay-7 hotel 150 --currency EUR --key bill-1"
)]
pub(crate) struct Capture {
    #[command(flatten)]
    hold: Named,
    /// The account that is paid
    payee: String,
    /// At most what is left of the hold
    #[arg(value_parser = transfer::amount)]
    amount: i64,
    /// The currency of both accounts
    #[arg(long, value_name = "CODE")]
    currency: String,
    /// An idempotency key. The payer pays once for each, however often the command is given
    #[arg(long, allow_hyphen_values = true, value_parser = transfer::key::<Capture>)]
    key: String,
    /// Keep the rest held, for further captures. Otherwise the hold ends
    #[arg(long)]
    keep_rest: bool,
    /// A note for the statements of both accounts
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    memo: String,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub(crate) struct Void {
    #[command(flatten)]
    hold: Named,
    #[command(flatten)]
    target: Target,
}

impl Named {
    fn read(&self) -> Result<(Bytes, Bytes)> {
        Ok((self.spelling.name(&self.payer)?, self.spelling.name(&self.id)?))
    }
}

pub(crate) async fn place(Hold { hold, amount, currency, lifetime, target }: Hold) -> Result<()> {
    let ((payer, id), client) = (hold.read()?, target.connect().await?);
    let placed = client.hold(payer.clone(), id, amount, &currency, lifetime).await;
    placed.map_err(exit::of_write).with_context(|| format!("account `{}`", shown(&payer)))
}

pub(crate) async fn capture(arguments: Capture) -> Result<()> {
    let Capture { hold, payee, amount, currency, key, keep_rest, memo, target } = arguments;
    let ((payer, id), spelling) = (hold.read()?, hold.spelling);
    let transfer = Transfer::new(payer, spelling.name(&payee)?, amount);
    let transfer = transfer.currency(currency).of_hold(id, keep_rest);
    transfer::make(transfer, Some(spelling.name(&key)?), memo, &target).await
}

pub(crate) async fn void(Void { hold, target }: Void) -> Result<()> {
    let ((payer, id), client) = (hold.read()?, target.connect().await?);
    let voided = client.void(payer.clone(), id).await;
    voided.map_err(exit::of_write).with_context(|| format!("account `{}`", shown(&payer)))
}
