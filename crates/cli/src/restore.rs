//! `quillmark restore`

use crate::backup::{check, describe, flaw, follow};
use crate::{history, target::Target};
use anyhow::{Context, Result, ensure};
use quillmark_backup::{Backup, Bookmark, Repository, Tally, restore};
use quillmark_proto::UnprovedGroup;

#[derive(clap::Args)]
#[command(
    after_help = "The cluster may have any number of nodes and groups. Keep clients away from it \
    until this has succeeded. The whole backup is checked before anything is written. If it is \
    interrupted, run it again, and it goes on."
)]
pub(crate) struct Arguments {
    /// A directory, or s3://BUCKET/PREFIX
    #[arg(value_name = "DIR_OR_URL")]
    location: String,
    /// The backup to restore, from `backup --list` [default: the latest]
    #[arg(long)]
    id: Option<String>,
    // Gains a cluster whose backups go on in the same series; there is nothing to measure. Off because
    // a drill's backup would then hide the real ledger. Turn it on for a real recovery:
    // journal/52-backup-locations.md.
    /// This cluster replaces the one that was backed up, so let it add to that series. Not for a drill
    #[arg(long)]
    take_over: bool,
    // Gains up to 60 s, by design; it was not measured. Off because a backup has no request ids, so
    // the cluster meanwhile refuses some new writes under ids of an application's own choosing. Turn it
    // on if applications leave the ids to their clients: journal/bugs/519-resent-after-a-restore.md.
    /// Do not wait for the deadlines of the backup's last writes. Until then, some new writes may be refused
    #[arg(long)]
    no_wait: bool,
    // Gains the latest writes of every other group; there is nothing to measure. Off because values in
    // the unproved groups may be wrong. Turn it on if no sound backup is recent enough, and check the
    // accounts that it names: journal/51-proved-backups.md.
    /// Restore a backup that has unproved groups, and name the accounts whose values may be wrong
    #[arg(long, alias = "accept-disputed")]
    accept_unproved: bool,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { location, id, take_over, no_wait, accept_unproved, target } = arguments;
    let backup = Backup::open(&Repository::open(&location).await?, id.as_deref()).await?;
    ensure!(
        accept_unproved || backup.unproved.is_empty(),
        "backup {} was not restored, since {}. Name another with --id, or add --accept-unproved \
         and check the accounts that it then names",
        backup.id,
        flaw(&backup.unproved)
    );
    for account in backup.unproved_accounts().await.context("nothing was written")? {
        eprintln!("Check `{}`, whose values may be wrong.", account.escape_ascii());
    }
    for UnprovedGroup { group, first, last } in &backup.unproved {
        eprintln!(
            "Group {group} may have had other accounts, which are missing and cannot be named. \
             Look for them in an earlier backup: their hashes are from {first} to {last}."
        );
    }
    let (name, reader, tally) = (describe(&backup), target.reader().await?, Tally::default());
    if Bookmark::glance(&reader, &backup.id).await?.is_resumed() {
        eprintln!("Going on with an unfinished restore of this backup.");
    }
    let (own, saved) = (reader.retention().await?, backup.retention);
    let (verified, _) = check(backup).await.context("nothing was written")?;
    let (restored, done) =
        follow("Restoring", &tally, restore(&reader, &verified, take_over, &tally)).await?;
    history::report_inherited(own, saved);
    if let Some(warning) = &restored.warning {
        eprintln!("{warning}");
    }
    let window = restored.resend_window();
    if !no_wait && !window.is_zero() {
        let seconds = window.as_secs_f64();
        eprintln!(
            "Waiting {seconds:.1} s, until no client can resend a write that the backup holds."
        );
    }
    if !no_wait {
        restored.outlast_resends(&reader).await?;
    }
    println!("Restored backup {name}: {done}.");
    Ok(())
}
