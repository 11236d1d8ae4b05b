//! `quillmark accounts`

use crate::support::{
    output::{self, shown},
    target::Target,
};
use anyhow::Result;
use bytes::Bytes;
use quillmark_backup::list_accounts;

const PAGE_ACCOUNTS: usize = 100_000;

#[derive(clap::Args)]
#[command(after_help = "Names come in the order of their hashes. One that is not plain text is \
    shown with escapes; `export` gives it exactly.")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { target }: Arguments) -> Result<()> {
    if target.is_tenant()? {
        return list_through_a_node(&target).await;
    }
    let (reader, mut next) = (target.reader().await?, Some(0));
    while let Some(first_hash) = next {
        let accounts;
        (accounts, next) = list_accounts(&reader, &Bytes::new(), first_hash, PAGE_ACCOUNTS).await?;
        accounts.iter().try_for_each(|account| output::line(shown(account)))?;
    }
    Ok(())
}

/// A tenant may not read the groups' copies, so a node does that for it.
async fn list_through_a_node(target: &Target) -> Result<()> {
    let (client, mut token) = (target.connect().await?, Bytes::new());
    loop {
        let page = client.list_accounts(token, u32::MAX).await?;
        page.accounts.iter().try_for_each(|account| output::line(shown(account)))?;
        token = page.next_page_token;
        if token.is_empty() {
            return Ok(());
        }
    }
}
