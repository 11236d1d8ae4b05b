//! `quillmark history`

use crate::{cluster, confirm::confirm, target::Target, time};
use anyhow::{Result, ensure};
use quillmark_client::Client;
use quillmark_proto::{ExpireRequest, InspectRequest, change_request::Change};
use std::time::Duration;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let every account's changes up to a time go, for good. No key or value changes
    #[command(after_help = time::HELP)]
    Expire {
        /// Changes up to and including this time expire
        #[arg(long, value_name = "T", value_parser = time::parse)]
        through: u64,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Print or set how long plain changes are kept: those before an account's first transaction
    Keep {
        /// Such as 6h or 30d
        #[arg(value_parser = crate::duration::parse)]
        duration: Option<Duration>,
        /// Do not ask before shortening it
        #[arg(long)]
        yes: bool,
    },
}

pub(crate) async fn run(Arguments { action, target }: Arguments) -> Result<()> {
    match action {
        Action::Expire { through, yes } => expire(through, yes, &target).await,
        Action::Keep { duration, yes } => keep(duration, yes, &target).await,
    }
}

async fn expire(through: u64, yes: bool, target: &Target) -> Result<()> {
    let (client, date) = (target.connect().await?, time::date(through));
    let now = client.now().await?.time;
    ensure!(through <= now, "{date} is in the future: the ledger's time is {}", time::date(now));
    let stakes = format!(
        "Every account's changes up to {date} will be deleted, payments too. No statement, feed or later backup will \
         have them, and no cut can be made before then. Keys and balances stay as they are."
    );
    confirm(&stakes, yes)?;
    let expire = async |node: quillmark_client::NodeConnection| {
        node.changes().expire(ExpireRequest { through }).await
    };
    let kept_after = target.ask_any(&client, expire).await?.kept_after;
    println!("History is kept after {kept_after} ({}).", time::date(kept_after));
    Ok(())
}

async fn keep(duration: Option<Duration>, yes: bool, target: &Target) -> Result<()> {
    let present = kept_for(target, &target.connect().await?).await?;
    let Some(seconds) = duration.map(|it| it.as_secs()) else {
        println!("{}", shown(present));
        return Ok(());
    };
    ensure!(seconds > 0, "history must be kept for at least a second");
    if seconds < present {
        let stakes = format!(
            "Plain changes are kept for {} now. Those older than {} will be deleted.",
            shown(present),
            shown(seconds)
        );
        confirm(&stakes, yes)?;
    }
    cluster::record(target, Change::KeepHistorySeconds(seconds)).await.map(drop)
}

/// Has the cluster keep plain changes for that long, unless it keeps them for longer.
pub(crate) async fn keep_at_least(seconds: u64, target: &Target) -> Result<()> {
    let client = target.connect().await?;
    if seconds > kept_for(target, &client).await? {
        cluster::record_quietly(target, Change::KeepHistorySeconds(seconds)).await?;
        // Until every node has that map.
        client.hold_history(0).await?;
        eprintln!("Plain changes are now kept for {}.", shown(seconds));
    }
    Ok(())
}

async fn kept_for(target: &Target, client: &Client) -> Result<u64> {
    let inspection =
        target.ask_any(client, async |it| it.admin().inspect(InspectRequest::default()).await);
    Ok(inspection.await?.keep_history_seconds)
}

fn shown(seconds: u64) -> String {
    format!("{:#}", jiff::SignedDuration::from_secs(seconds.try_into().unwrap_or(i64::MAX)))
}
