//! `quillmark get`

use crate::{exit, output, target::Target};
use anyhow::{Context, Result};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    account: String,
    key: String,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { account, key, target }: Arguments) -> Result<()> {
    let read = async { Ok(target.connect().await?.get(account.clone(), key.clone()).await?) };
    let value = read.await.map_err(exit::unanswered)?;
    output::raw_line(&value.with_context(|| format!("account `{account}` has no key `{key}`"))?);
    Ok(())
}
