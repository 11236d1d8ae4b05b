//! `quillmark audit`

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
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { after: asked, target }: Arguments) -> Result<()> {
    let (reader, asked) = (target.reader().await?, asked.unwrap_or(0));
    let match_up = async |through| {
        ensure!(asked <= through, "that time is yet to come");
        Ok((through, audit(&reader, asked, through).await?))
    };
    let (through, Audited { after, incomplete }) = At::default().read(&reader, match_up).await?;
    if after > asked {
        eprintln!("Transactions up to {} have expired, and were not judged.", time::date(after));
    }
    incomplete.iter().flatten().for_each(|it| println!("{}", change::line(it)));
    ensure!(
        incomplete.is_empty(),
        "{} transactions lack a leg. Find each in your own records, and complete or reverse it with a new write. \
         They stay in history, so give later audits --after {through}",
        incomplete.len()
    );
    eprintln!("Every transaction has all its legs.");
    Ok(())
}
