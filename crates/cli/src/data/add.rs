//! `quillmark add`

use crate::support::{exit, names::Spelling, target::Target};
use anyhow::Result;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// A missing key counts as 0
    key: String,
    /// Negative to subtract
    delta: i64,
    /// Change nothing, and fail, if the sum would be lower than this
    #[arg(long)]
    floor: Option<i64>,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { account, key, delta, floor, spelling, target } = arguments;
    let (account, key) = (spelling.name(&account)?, spelling.name(&key)?);
    let sum = target.connect().await?.add(account, key, delta, floor).await;
    println!("{}", sum.map_err(exit::of_write)?);
    Ok(())
}
