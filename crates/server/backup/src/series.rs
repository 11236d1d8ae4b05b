//! A backup's place in its series, which is a chain of full and incremental backups: its id, and
//! the earlier backups that it may refer to.
//!
//! Once a full backup has been verified, the folders before it may be deleted. So none of them may
//! have a later cut, and no backup after it may refer to them, even while it is unfinished. For
//! that, each backup looks at the others again *after* its plan has been written, so that of any
//! two at least one sees the other. A backup that finds itself out of order takes a new id and a
//! new cut. So does a full backup that finds a later backup which may have missed it.

use crate::{
    Repository,
    repository::names::{folder_of, id_after, manifest_name, place_of, plan_name},
};
use anyhow::{Context, Result, bail, ensure};
use quillmark_proto::{BackupManifest, BackupPlan, Extent};
use std::collections::HashSet;

const ATTEMPTS: u32 = 8;

pub(crate) struct Place {
    pub(crate) id: String,
    pub(crate) plan: BackupPlan,
    pub(crate) plan_checksum: u64,
    /// The backups whose indexes may save work, newest first.
    pub(crate) bases: Vec<String>,
    /// The latest full backup, which may be this one. Empty if there is none.
    floor: String,
}

impl Place {
    /// Adds a backup to the series. `new_plan` must choose a new time for the cut whenever it is called.
    pub(crate) async fn begin(
        repository: &Repository,
        new_plan: impl AsyncFn() -> Result<BackupPlan>,
    ) -> Result<Place> {
        let mut all = repository.backups().await?;
        for _ in 0..ATTEMPTS {
            let (id, earlier) = (id_after(all.last()), HashSet::<_>::from_iter(all.clone()));
            let mut plan = BackupPlan { is_in_order: true, ..new_plan().await? };
            plan.floor = if plan.full { id.clone() } else { latest_full(repository, &all).await };
            let checksum = repository.write_once(&plan_name(&id), &plan).await?;
            all = repository.backups().await?;
            let own = all.iter().position(|it| *it == id);
            let own = own.with_context(|| format!("{} is missing", repository.path_of(&id)))?;
            let beside = all.iter().filter(|it| **it != id && !earlier.contains(*it));
            if is_in_order(repository, &id, &plan, beside).await?
                && (!plan.full || have_seen(repository, &all[own + 1..], &id).await)
            {
                return Ok(Place::after(repository, &all[..own], id, plan, checksum).await);
            }
        }
        bail!("other backups keep beginning at {}", repository.path_of(""))
    }

    /// That of the latest backup, which must be an unfinished one of `cluster`.
    pub(crate) async fn resume(repository: &Repository, cluster: &[u8]) -> Result<Place> {
        let id = repository
            .backups()
            .await?
            .pop()
            .context("there is no backup to resume. Begin a new one")?;
        let plan = repository.read::<BackupPlan>(&plan_name(&id)).await?;
        let (plan, checksum) = plan.with_context(|| {
            format!("backup {id} has no plan, and has copied nothing. Begin a new one")
        })?;
        ensure!(plan.cluster == cluster, "backup {id} is of another cluster");
        let manifest = repository.read::<BackupManifest>(&manifest_name(&id)).await?;
        ensure!(manifest.is_none(), "backup {id} is complete already");
        ensure!(
            plan.time != 0,
            "an earlier version began backup {id}, which is no cut, and proved none of it. Begin a new one"
        );
        // The command that began it may be alive.
        ensure!(
            repository.refuses_to_overwrite(&format!("{id}/probe")).await?,
            "{} ignores conditional writes, so no backup there can be resumed safely. Begin a new \
             one, which reuses what this one has copied",
            repository.path_of("")
        );
        let mut all = repository.backups().await?;
        ensure!(all.pop().as_ref() == Some(&id), "backup {id} is no longer the latest");
        Ok(Place::after(repository, &all, id, plan, checksum).await)
    }

    async fn after(
        repository: &Repository,
        earlier: &[String],
        id: String,
        plan: BackupPlan,
        plan_checksum: u64,
    ) -> Place {
        let found = if plan.full { id.clone() } else { latest_full(repository, earlier).await };
        let floor =
            if place_of(&found) > place_of(&plan.floor) { found } else { plan.floor.clone() };
        let mut bases = Vec::new();
        for base in earlier.iter().rev() {
            bases.push(base.clone());
            if is_complete(repository, base).await {
                break;
            }
        }
        Place { id, plan, plan_checksum, bases, floor }
    }

    /// Whether the extent's folder will be kept for as long as this backup's.
    pub(crate) fn may_refer_to(&self, extent: &Extent) -> bool {
        self.may_build_on(folder_of(&extent.part))
    }

    /// The same for a whole folder.
    pub(crate) fn may_build_on(&self, folder: &str) -> bool {
        place_of(folder) >= place_of(&self.floor)
    }
}

/// The id of the last of `backups` that is full, or might be. Empty if there is none.
async fn latest_full(repository: &Repository, backups: &[String]) -> String {
    for id in backups.iter().rev() {
        match repository.read::<BackupPlan>(&plan_name(id)).await {
            Ok(None | Some((BackupPlan { full: false, .. }, _))) => {}
            _ => return id.clone(),
        }
    }
    String::new()
}

/// Whether a backup's id and its cut put it on the same side of each of the `others`.
async fn is_in_order(
    repository: &Repository,
    id: &str,
    plan: &BackupPlan,
    others: impl Iterator<Item = &String>,
) -> Result<bool> {
    for other in others {
        if let Some((theirs, _)) = repository.read::<BackupPlan>(&plan_name(other)).await?
            && theirs.cluster == plan.cluster
            && theirs.time.cmp(&plan.time) == place_of(id).cmp(&place_of(other))
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether each of the `later` backups is sure to refer to none before `full`.
async fn have_seen(repository: &Repository, later: &[String], full: &str) -> bool {
    for id in later {
        match repository.read::<BackupPlan>(&plan_name(id)).await {
            Ok(Some((plan, _))) if place_of(&plan.floor) >= place_of(full) => {}
            _ => return false,
        }
    }
    true
}

/// False if that cannot be told.
async fn is_complete(repository: &Repository, id: &str) -> bool {
    matches!(repository.read::<BackupManifest>(&manifest_name(id)).await, Ok(Some(_)))
}

pub(super) mod latest;
pub(super) mod ownership;
#[cfg(test)]
mod tests;
