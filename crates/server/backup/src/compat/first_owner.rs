//! Who may add to a series that has no numbered owner: the cluster of its latest complete backup.
//!
//! Releases before 0.4 recorded a take-over as an empty file in `heirs/`, in the folder of the backup that was
//! the latest by then. Such a file still lets its cluster in, until another has completed a later backup.

use crate::{
    Repository,
    repository::names::{heir_name, manifest_name, plan_name},
    series::ownership::Candidate,
};
use anyhow::{Result, bail};
use quillmark_proto::BackupPlan;

/// For a `backup` that has just got its manifest.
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

/// Whether no backup of another cluster stands in the way.
pub(crate) async fn may_be(repository: &Repository, cluster: &Candidate<'_>) -> Result<bool> {
    // An unfinished backup counts only in a series that has no other.
    let (mut is_complete_in_way, mut is_unfinished_in_way) = (false, false);
    for backup in repository.backups().await?.into_iter().rev() {
        if repository.has(&heir_name(&backup, cluster.name)).await? {
            return Ok(!is_complete_in_way);
        }
        let is_own = match repository.read::<BackupPlan>(&plan_name(&backup)).await {
            Ok(Some((plan, _))) => Some(plan.cluster == cluster.id),
            Ok(None) => None,
            Err(error) if error.is::<object_store::Error>() => return Err(error),
            // Damage calls for a new backup, but not for an empty one.
            Err(_) => cluster.is_empty.then_some(false),
        };
        match (is_own, repository.has(&manifest_name(&backup)).await?) {
            (Some(true), true) => return Ok(!is_complete_in_way),
            (Some(false), true) => is_complete_in_way = true,
            (None, true) if cluster.is_empty => is_complete_in_way = true,
            (Some(false), false) => is_unfinished_in_way = true,
            _ => {}
        }
    }
    Ok(!is_complete_in_way && !is_unfinished_in_way)
}
