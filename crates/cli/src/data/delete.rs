//! `quillmark delete`

use crate::support::{exit, names::Spelling, target::Target};
use anyhow::Result;
use quillmark_client::Op;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// It need not exist
    key: String,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { account, key, spelling, target }: Arguments) -> Result<()> {
    let (account, key) = (spelling.name(&account)?, spelling.name(&key)?);
    let client = target.connect().await?;
    let group = client.map().group_of(&account);
    let version = client.execute(account, [Op::delete(key)]).await.map_err(exit::of_write)?.version;
    println!("committed in group {group} at version {version}");
    Ok(())
}
