//! `quillmark delete`

use crate::{exit, target::Target};
use anyhow::Result;
use quillmark_client::Op;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account's name
    account: String,
    /// It need not exist
    key: String,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { account, key, target }: Arguments) -> Result<()> {
    let client = target.connect().await?;
    let group = client.map().group_of(account.as_bytes());
    let version = client.execute(account, [Op::delete(key)]).await.map_err(exit::of_write)?.version;
    println!("committed in group {group} at version {version}");
    Ok(())
}
