//! Which cluster may add to a series. A backup of any other would hide the ledger from `restore`.
//!
//! A series belongs to the cluster of its latest complete backup. It passes to an *heir*: a cluster
//! into which one of its backups has been restored, with the order to take over. Nothing else tells a
//! recovery from a drill. The cluster holds nothing but the backup's keys, so the record of that is
//! an empty file, in the folder of the backup that was the latest by then. It lapses once another
//! cluster has completed a later one.

use crate::{
    Backup, Repository,
    names::{heir_name, manifest_name, plan_name},
};
use anyhow::{Result, bail};
use quillmark_proto::BackupPlan;

/// A cluster that is to be backed up.
pub(crate) struct Candidate<'a> {
    /// As plans have it.
    pub(crate) id: &'a [u8],
    /// As its map has it.
    pub(crate) name: &'a str,
    pub(crate) is_empty: bool,
}

/// Makes an heir of the cluster of that name, which holds all of `backup`, if it `takes_over`. If it is
/// then no heir, this says so. That fails no restore: the location may well be read-only from here.
pub(crate) async fn hand_over(backup: &Backup, name: &str, takes_over: bool) -> Option<String> {
    let Backup { repository, id, .. } = backup;
    let latest = match latest_complete(repository).await {
        Ok(latest) => latest,
        Err(error) => {
            return Some(format!(
                "The next backup of this cluster to that location will be refused, and name a file to \
                 make. This command could not read the series: {error:#}"
            ));
        }
    };
    let latest = latest.as_ref().unwrap_or(id);
    let reason = match takes_over {
        true => format!("This command could not: {:#}", record_heir(repository, latest, name).await.err()?),
        false => "Do that only if it replaces the cluster that was backed up, as --take-over would have said.".into(),
    };
    Some(format!(
        "Backups of this cluster to that location will be refused until you make the empty file {}. {reason}",
        repository.path_of(&heir_name(latest, name))
    ))
}

/// The latest complete backup, in whose folder a new heir is recorded.
async fn latest_complete(repository: &Repository) -> Result<Option<String>> {
    for backup in repository.backups().await?.into_iter().rev() {
        if repository.has(&manifest_name(&backup)).await? {
            return Ok(Some(backup));
        }
    }
    Ok(None)
}

/// Notes that the cluster of that name may carry the series on from `backup`.
async fn record_heir(repository: &Repository, backup: &str, name: &str) -> Result<()> {
    repository.put_new(&heir_name(backup, name), Vec::new()).await?;
    repository.sync(&format!("{backup}/heirs")).await
}

pub(crate) async fn ensure_may_add(repository: &Repository, cluster: &Candidate<'_>) -> Result<()> {
    let Some(backup) = obstacle(repository, cluster).await? else { return Ok(()) };
    let location = repository.path_of("");
    if cluster.is_empty {
        bail!(
            "this cluster is empty, and the backups at {location} are of another. A backup of it \
             would hide them from `restore`, so restore first, or back up to another location"
        );
    }
    bail!(
        "the backups at {location} are of another cluster, and this one was not restored from them \
         with --take-over, or has been replaced since. A backup of it would hide them from \
         `restore`, so back up to another location. If it does hold their ledger, say so by making \
         the empty file {}",
        repository.path_of(&heir_name(&backup, cluster.name))
    )
}

/// For a `backup` that has just got its manifest, and may be confirmed only if no other cluster's can hide it.
///
/// Of two that overlap, the later looks for the earlier's manifest once it has written its plan, and
/// the earlier looks here for that plan. So at least one of them fails.
pub(crate) async fn ensure_not_overtaken(
    repository: &Repository,
    backup: &str,
    cluster: &[u8],
) -> Result<()> {
    for later in repository.backups().await?.iter().rev().take_while(|it| *it != backup) {
        match repository.read::<BackupPlan>(&plan_name(later)).await {
            Ok(Some((plan, _))) if plan.cluster != cluster => bail!(
                "another cluster has since begun backup {later} at {}, which would hide this one \
                 from `restore`. Stop the backups of whichever does not hold the ledger, and back \
                 up the other again",
                repository.path_of("")
            ),
            Err(error) if error.is::<object_store::Error>() => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// The backup of another cluster that stands in the way, if any.
async fn obstacle(repository: &Repository, cluster: &Candidate<'_>) -> Result<Option<String>> {
    // An unfinished backup counts only in a series that has no other.
    let (mut complete, mut unfinished) = (None, None);
    for backup in repository.backups().await?.into_iter().rev() {
        if repository.has(&heir_name(&backup, cluster.name)).await? {
            return Ok(complete);
        }
        let is_own = match repository.read::<BackupPlan>(&plan_name(&backup)).await {
            Ok(Some((plan, _))) => Some(plan.cluster == cluster.id),
            Ok(None) => None,
            Err(error) if error.is::<object_store::Error>() => return Err(error),
            // Damage calls for a new backup, but not for an empty one.
            Err(_) => cluster.is_empty.then_some(false),
        };
        match (is_own, repository.has(&manifest_name(&backup)).await?) {
            (Some(true), true) => return Ok(complete),
            (Some(false), true) => drop(complete.get_or_insert(backup)),
            (None, true) if cluster.is_empty => drop(complete.get_or_insert(backup)),
            (Some(false), false) => drop(unfinished.get_or_insert(backup)),
            _ => {}
        }
    }
    Ok(complete.or(unfinished))
}
