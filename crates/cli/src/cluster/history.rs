//! `quillmark history`

use crate::{
    cluster,
    support::{confirm::confirm, target::Target, time},
};
use anyhow::{Result, ensure};
use quillmark_proto::{ExpireRequest, Retention, change_request::Change};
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
        #[arg(long, value_name = "T", value_parser = time::parse_end)]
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
    report_doubt(target.reader().await?.retention().await?);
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
    let retention = target.reader().await?.retention().await?;
    let present = retention.keep_history_seconds;
    let Some(seconds) = duration.map(|it| it.as_secs()) else {
        println!("{}", shown(present));
        report_doubt(retention);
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

/// Says what a restored cluster, which had its `own` retention, has taken from the one that was `saved`.
pub(crate) fn report_inherited(own: Retention, saved: Retention) {
    let keep_history_seconds = own.keep_history_seconds.max(saved.keep_history_seconds);
    if keep_history_seconds > own.keep_history_seconds {
        eprintln!("Plain changes are now kept for {}.", shown(keep_history_seconds));
    }
    report_doubt(Retention { keep_history_seconds, ..saved });
}

pub(crate) fn report_doubt(retention: Retention) {
    doubt(retention).inspect(|doubt| eprintln!("{doubt}"));
}

/// What an operator must do before history expires again, if anything.
pub(crate) fn doubt(retention: Retention) -> Option<String> {
    let setting = shown(retention.keep_history_seconds);
    retention.is_in_doubt.then(|| {
        format!(
            "No history expires, since the latest setting may have been lost with the metadata group. \
             The one that survives is {setting}. Confirm or correct it: `quillmark history keep DURATION`."
        )
    })
}

fn shown(seconds: u64) -> String {
    format!("{:#}", jiff::SignedDuration::from_secs(seconds.try_into().unwrap_or(i64::MAX)))
}
