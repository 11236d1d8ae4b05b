//! `quillmark backup`. Its submodules are `restore`, and the other commands that read the whole
//! ledger at one time.

pub(super) mod audit;
pub(super) mod change_files;
pub(super) mod cut;
pub(super) mod export;
pub(super) mod restore;
pub(super) mod trial_balance;

use crate::support::{output, progress::Progress, target::Target};
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::future::join_all;
use quillmark_backup::{Backup, Counts, Mode, Repository, Saved, Tally, Verified, back_up};
use quillmark_proto::{BackupNote, UnprovedGroup};
use rand::seq::IndexedRandom;
use std::time::Duration;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The status page asks every node, and needs only one of these to be up.
const NODES_TOLD: usize = 16;
const TELLING_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_NAMED_GROUPS: usize = 100;

#[derive(clap::Args)]
#[command(
    after_help = "A backup is a cut at one ledger time, which it prints. It holds every write acknowledged \
    before it began, each payment whole or not at all, and their history. S3 is configured by the AWS_* \
    variables, and the keys among them are passed to the nodes."
)]
pub(crate) struct Arguments {
    /// A directory, or s3://BUCKET/PREFIX. It holds a series of backups
    #[arg(value_name = "DIR_OR_URL")]
    location: String,
    // Gains a backup that needs no earlier one, so that those can be deleted. Off because it copies
    // unchanged groups again, at 40 to 80 MB/s a node. The space that it frees was not measured.
    // Turn it on to free space, or after verifying has found damage: journal/31-backup.md.
    /// Copy every group, even those that an earlier backup holds unchanged
    #[arg(long, group = "mode")]
    full: bool,
    /// Finish the latest backup, which was interrupted, instead of beginning a new one
    #[arg(long, group = "mode")]
    resume: bool,
    /// Only read a backup and check all of it. This needs no cluster
    #[arg(long, group = "mode")]
    verify: bool,
    /// The backup to verify [default: the latest]
    #[arg(long, requires = "verify")]
    id: Option<String>,
    /// Only list the backups, oldest first. This needs no cluster
    #[arg(long, group = "mode")]
    list: bool,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { location, full, resume, verify, id, list, target } = arguments;
    if list {
        return list_backups(&Repository::open(&location).await?).await;
    }
    if verify {
        let backup = Backup::open(&Repository::open(&location).await?, id.as_deref()).await?;
        let (name, unproved) = (describe(&backup), backup.unproved.clone());
        let (_, done) = check(backup).await?;
        ensure!(
            unproved.is_empty(),
            "backup {name} is as it was written, but {}. Keep the backups before it",
            flaw(&unproved)
        );
        println!("Backup {name} is intact: {done}.");
        return Ok(());
    }
    let mode = match (full, resume) {
        (true, _) => Mode::Full,
        (_, true) => Mode::Resume,
        _ => Mode::Incremental,
    };
    let (reader, tally) = (target.reader().await?, Tally::default());
    let repository = Repository::create(&location).await?;
    let (Saved { id, time, unproved }, done) =
        follow("Backing up", &tally, back_up(&reader, &repository, mode, &tally)).await?;
    for (node, reason) in reader.relayed() {
        eprintln!(
            "Node {node} cannot write there, so its share came by way of this command: {reason}"
        );
    }
    ensure!(
        unproved.is_empty(),
        "backup {id} is stored, but {}. Keep the backups before it. Back up again once every node \
         is up, and if that does not help, run `cluster mend`",
        flaw(&unproved)
    );
    if let Err(error) = tell_nodes(&target, &repository, &id).await {
        eprintln!("The status page will not show this backup: {error:#}");
    }
    let unchanged = tally.counts().unchanged_groups;
    println!("Backup {id} is complete. Copied: {done}; {unchanged} groups were unchanged.");
    println!("It is {}.", cut::describe(time));
    Ok(())
}

/// Fails if none has heard.
async fn tell_nodes(target: &Target, repository: &Repository, id: &str) -> Result<()> {
    let unix_micros = Backup::open(repository, Some(id)).await?.began_unix_micros;
    let (client, note) = (target.connect().await?, BackupNote { id: id.into(), unix_micros });
    let tell = async |node| {
        let call = target.ask(&client, node, async |it| it.admin().note_backup(note.clone()).await);
        tokio::time::timeout(TELLING_TIMEOUT, call).await?.map(drop)
    };
    let map = client.map();
    let nodes = map.nodes().choose_multiple(&mut rand::rng(), NODES_TOLD).map(|it| tell(it.id));
    join_all(nodes).await.into_iter().reduce(Result::or).unwrap_or(Ok(()))
}

async fn list_backups(repository: &Repository) -> Result<()> {
    let mut all = Vec::new();
    for id in repository.backups().await? {
        all.push((Backup::open(repository, Some(&id)).await, id));
    }
    // Those of version 0.3.0 that overlapped may have their ids in another order than their cuts.
    let cut = |(backup, _): &(Result<Backup>, String)| {
        backup
            .as_ref()
            .ok()
            .filter(|it| it.time != 0)
            .map(|it| (it.cluster.clone(), it.time))
            .unzip()
    };
    all.chunk_by_mut(|a, b| cut(a).0 == cut(b).0).for_each(|run| run.sort_by_key(cut));
    for (backup, id) in all {
        match backup {
            Ok(backup) if backup.unproved.is_empty() => output::line(describe(&backup))?,
            Ok(backup) => {
                output::line(format_args!("{}: {}", describe(&backup), flaw(&backup.unproved)))?
            }
            Err(_) => output::line(format_args!("{id} (partial or damaged)"))?,
        }
    }
    Ok(())
}

pub(crate) fn describe(backup: &Backup) -> String {
    let began = jiff::Timestamp::from_second((backup.began_unix_micros / 1_000_000) as i64);
    let began = began.unwrap_or(jiff::Timestamp::MAX);
    let doubt = doubt(&backup.uncompared).map_or(String::new(), |it| format!("; {it}"));
    let cut = if backup.time == 0 { String::new() } else { format!("; cut at {}", backup.time) };
    format!("{} (begun {began:.0}{cut}{doubt})", backup.id)
}

/// What is to be said of a backup of format 1 in which these groups are uncompared.
fn doubt(groups: &[u64]) -> Option<String> {
    let groups = (!groups.is_empty()).then(|| name_groups(groups))?;
    Some(format!("it rests on one copy of {groups}, as no other could be compared"))
}

/// What is wrong with a backup that has these groups.
pub(crate) fn flaw(groups: &[UnprovedGroup]) -> String {
    let groups = name_groups(&Vec::from_iter(groups.iter().map(|it| it.group)));
    format!("it may hold wrong values in {groups}, whose copies differed or could not be proved")
}

pub(crate) fn name_groups(groups: &[u64]) -> String {
    let named = &groups[..groups.len().min(MAX_NAMED_GROUPS)];
    let more = match groups.len() - named.len() {
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    format!("groups {named:?}{more}")
}

pub(crate) async fn check(backup: Backup) -> Result<(Verified, String)> {
    let tally = Tally::default();
    follow("Verifying", &tally, backup.verify(&tally)).await
}

/// Shows progress until `work` is done, and then says how much it did.
pub(crate) async fn follow<T>(
    verb: &str,
    tally: &Tally,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, String)> {
    let (mut progress, mut work) = (Progress::new(), Box::pin(work));
    loop {
        let outcome = tokio::time::timeout(PROGRESS_INTERVAL, &mut work).await;
        let Counts { slices, slices_done, keys, bytes, .. } = tally.counts();
        let (size, seconds) = (ByteSize(bytes).display().si(), progress.seconds());
        let done = format!("{keys} keys, {size} in {seconds:.1} s");
        if let Ok(outcome) = outcome {
            return Ok((outcome?, done));
        }
        let percent = slices_done * 100 / slices.max(1);
        progress.report(slices - slices_done, format!("{verb}: {percent}%, {done}"));
    }
}
