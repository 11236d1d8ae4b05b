//! `quillmark put`

use crate::support::{exit, names::Spelling, target::Target};
use anyhow::Result;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// A key in that account
    key: String,
    /// What the key is to hold
    #[arg(allow_negative_numbers = true)]
    value: String,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(
    Arguments { account, key, value, spelling, target }: Arguments,
) -> Result<()> {
    let (account, key, value) =
        (spelling.name(&account)?, spelling.name(&key)?, spelling.value(&value)?);
    let client = target.connect().await?;
    let group = client.map().group_of(&account);
    let version = client.put(account, key, value).await.map_err(exit::of_write)?;
    println!("committed in group {group} at version {version}");
    Ok(())
}
