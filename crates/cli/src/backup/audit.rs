//! `quillmark audit`

mod repair;

use crate::{
    backup::cut::At,
    data::change,
    support::{target::Target, time},
};
use anyhow::{Result, ensure};
use quillmark_backup::Audited;
use quillmark_backup::audit;

#[derive(clap::Args)]
#[command(after_help = format!("Only `cluster recover` can cost a transaction a leg. For each that lacks one, or has one at another time, \
    this prints the changes that it did make, and the exit code is then 1.\n\n{}\n\n{}", change::HELP, time::HELP))]
pub(crate) struct Arguments {
    /// Only transactions later than this [default: from the oldest that is kept]
    #[arg(long, value_name = "T", value_parser = time::parse)]
    after: Option<u64>,
    /// Balance the books: complete each such transaction whose first account has its change, and reverse the others
    ///
    /// It lists what it would add to each account, and asks first.
    #[arg(long)]
    repair: bool,
    // Gains use from a script; there is nothing to measure. Off because a reversal takes back a credit that may have
    // been acknowledged. Turn it on once a person has seen the list: journal/350-whole-after-a-forced-recovery.md.
    /// Do not ask first
    #[arg(long, requires = "repair")]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { after, repair, yes, target }: Arguments) -> Result<()> {
    let asked = after.unwrap_or(0);
    if repair {
        return repair::run(asked, yes, &target).await;
    }
    let (through, Audited { incomplete, .. }) = read(asked, &target).await?;
    incomplete.iter().flatten().for_each(|it| println!("{}", change::line(it)));
    ensure!(
        incomplete.is_empty(),
        "{} transactions lack a leg. `quillmark audit --repair` completes or reverses those that need it. \
         They stay in history, so give later audits --after {through}",
        incomplete.len()
    );
    eprintln!("Every transaction has all its legs.");
    Ok(())
}

/// Audits the times after the one that is `asked` for. Also returns the present, at which they end.
async fn read(asked: u64, target: &Target) -> Result<(u64, Audited)> {
    let reader = target.reader().await?;
    let match_up = async |through| {
        ensure!(asked <= through, "that time is yet to come");
        Ok((through, audit(&reader, asked, through).await?))
    };
    let (through, audited) = At::default().read(&reader, match_up).await?;
    if audited.after > asked {
        let date = time::date(audited.after);
        eprintln!("Transactions up to {date} have expired, and were not judged.");
    }
    Ok((through, audited))
}
