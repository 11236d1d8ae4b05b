//! `quillmark restore`

use crate::{
    backup::{change_files, check, describe, flaw, follow},
    cluster::history,
    support::{target::Target, time},
};
use anyhow::{Context, Result, ensure};
use quillmark_backup::{
    Backup, Reader, Replay, Repository, RestoreCheckpoint, Tally, Verified, restore,
};
use quillmark_proto::UnprovedGroup;
use std::path::PathBuf;
use tokio::task::spawn_blocking;

#[derive(clap::Args)]
#[command(
    after_help = format!("The cluster may have any number of nodes and groups. Keep clients away from it \
    until this has succeeded. The whole input is checked before anything is written. If it is \
    interrupted, run it again, and it goes on.

With --changes it goes on beyond the backup, and without a backup it imports dated history. For example:
  quillmark restore /mnt/backups/ledger --changes changes-*.jsonl --through 2026-01-31T16:59

{}", time::HELP)
)]
pub(crate) struct Arguments {
    /// A directory, or s3://BUCKET/PREFIX
    #[arg(value_name = "DIR_OR_URL", required_unless_present = "changes")]
    location: Option<String>,
    /// Files with lines as `quillmark changes` prints them, in any order. Repeats, and those that the backup has, are dropped
    #[arg(long, value_name = "FILE", num_args = 1..)]
    changes: Vec<PathBuf>,
    /// Restore the ledger as it was at this time, which may be before the backup [default: that of the last change]
    #[arg(long, value_name = "T", value_parser = time::parse_end)]
    through: Option<u64>,
    /// The backup to restore, from `backup --list` [default: the latest]
    #[arg(long, requires = "location")]
    id: Option<String>,
    // Gains a cluster whose backups go on in the same series; there is nothing to measure. Off because
    // a drill's backup would then hide the real ledger. Turn it on for a real recovery:
    // journal/52-backup-locations.md.
    /// This cluster replaces the one that was backed up, so let it add to that series. Not for a drill
    #[arg(long, requires = "location")]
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
    #[arg(long, alias = "accept-disputed", requires = "location")]
    accept_unproved: bool,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { location, changes, through, id, take_over, no_wait, accept_unproved, target } =
        arguments;
    let backup = match location {
        Some(location) => Some(open(&location, id.as_deref(), accept_unproved).await?),
        None => None,
    };
    let (reader, tally) = (target.reader().await?, Tally::default());
    let saved = backup.as_ref().map(|it| it.retention).unwrap_or_default();
    let (verified, name) = match backup {
        Some(backup) if changes.is_empty() && through.is_none() => {
            check_backup(&reader, backup).await?
        }
        backup => {
            check_replay(&reader, backup, changes, through).await.context("nothing was written")?
        }
    };
    let own = reader.retention().await?;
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
    println!("Restored {name}: {done}.");
    Ok(())
}

async fn open(location: &str, id: Option<&str>, accept_unproved: bool) -> Result<Backup> {
    let backup = Backup::open(&Repository::open(location).await?, id).await?;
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
    Ok(backup)
}

/// Also returns what to call it.
async fn check_backup(reader: &Reader, backup: Backup) -> Result<(Verified, String)> {
    if RestoreCheckpoint::glance(reader, &backup.id).await?.is_resumed() {
        eprintln!("Going on with an unfinished restore of this backup.");
    }
    let name = format!("backup {}", describe(&backup));
    Ok((check(backup).await.context("nothing was written")?.0, name))
}

/// The same for a restore to another time than the backup's.
async fn check_replay(
    reader: &Reader,
    backup: Option<Backup>,
    files: Vec<PathBuf>,
    through: Option<u64>,
) -> Result<(Verified, String)> {
    RestoreCheckpoint::glance_for_any(reader).await?;
    if let Some((Backup { id, time, .. }, through)) = backup.as_ref().zip(through) {
        ensure!(
            through <= *time || !files.is_empty(),
            "backup {id} ends at {}, so a later time needs --changes",
            time::date(*time)
        );
    }
    let front = backup.as_ref().map_or(String::new(), |it| format!("backup {} and ", describe(it)));
    let mut replay = Replay::new(backup, through, reader.time_for_cut(None).await?)?;
    let read = move || {
        for path in files {
            replay.begin_file(path.display().to_string());
            change_files::read(&path, |line, change| replay.add(line, change))?;
        }
        anyhow::Ok(replay)
    };
    let (replay, tally) = (spawn_blocking(read).await??, Tally::default());
    let ((verified, count), _) = follow("Verifying", &tally, replay.verify(&tally)).await?;
    let name = format!(
        "{front}{count} changes, through {} ({})",
        verified.time,
        time::date(verified.time)
    );
    Ok((verified, name))
}
