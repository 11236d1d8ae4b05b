//! Which cluster may add to a series. A backup of any other would hide the ledger from `restore`.
//!
//! This is a fencing token, kept in the series itself. `restore --take-over` writes its cluster's name into the
//! next file `owners/N`, which is made only if it is absent. Only the cluster that the highest file names may
//! back up, and each plan records that N. A replaced cluster's backup that was already running may yet be
//! completed, but [`latest`](crate::series::latest) ranks it below every backup with a higher N.
//!
//! A series that nobody has taken over has no such file, and goes by the rule of
//! [`first_owner`](crate::compat::first_owner).

use crate::{
    Repository,
    repository::names::{OWNERS, owner_name, plan_name},
};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use quillmark_proto::BackupPlan;

const ATTEMPTS: u32 = 8;

/// A cluster that is to be backed up.
pub(crate) struct Candidate<'a> {
    /// As plans have it.
    pub(crate) id: &'a [u8],
    /// As its map has it.
    pub(crate) name: &'a str,
    pub(crate) is_empty: bool,
}

/// The cluster that took a series over last.
enum Owner {
    Nobody,
    Named(u64, String),
    /// Its file is gone, as a bucket's rule of expiry may have it, but its latest plan has the number and its id.
    Planned(u64, Bytes),
}

impl Owner {
    async fn of(repository: &Repository) -> Result<Owner> {
        let owner = repository.last_owner().await?;
        let owner = owner.map_or(Owner::Nobody, |(number, name)| Owner::Named(number, name));
        for backup in repository.backups().await?.iter().rev() {
            match repository.read::<BackupPlan>(&plan_name(backup)).await {
                Ok(Some((plan, _))) if plan.owner > owner.number() => {
                    return Ok(Owner::Planned(plan.owner, plan.cluster));
                }
                Ok(Some(_)) => break,
                Err(error) if error.is::<object_store::Error>() => return Err(error),
                Ok(None) | Err(_) => {}
            }
        }
        Ok(owner)
    }

    fn number(&self) -> u64 {
        match *self {
            Owner::Nobody => 0,
            Owner::Named(number, _) | Owner::Planned(number, _) => number,
        }
    }

    fn is_named(&self, cluster: &str) -> bool {
        matches!(self, Owner::Named(_, name) if name == cluster)
    }

    fn next_file(&self) -> String {
        owner_name(self.number().saturating_add(1))
    }

    /// How an operator gives the series to that cluster by hand.
    fn advice(&self, repository: &Repository, cluster: &str) -> String {
        format!("write {cluster} into the new file {}", repository.path_of(&self.next_file()))
    }
}

/// Gives the series to the cluster of that name, if it `takes_over`. If it is then not the owner, this
/// says so. That fails no restore: the location may well be read-only from here.
pub(crate) async fn hand_over(
    repository: &Repository,
    name: &str,
    takes_over: bool,
) -> Option<String> {
    let reason = match takes_over {
        true => format!("This command could not: {:#}", take_over(repository, name).await.err()?),
        false => "Do that only if it replaces the cluster that was backed up, as --take-over would have said.".into(),
    };
    Some(match Owner::of(repository).await {
        Ok(owner) => format!(
            "Backups of this cluster to that location will be refused until you {}. {reason}",
            owner.advice(repository, name)
        ),
        Err(error) => format!(
            "The next backup of this cluster to that location will be refused, and name a file to \
             make. This command could not read the series: {error:#}"
        ),
    })
}

async fn take_over(repository: &Repository, name: &str) -> Result<()> {
    for _ in 0..ATTEMPTS {
        let owner = Owner::of(repository).await?;
        if owner.is_named(name) {
            return repository.sync(OWNERS).await;
        }
        // Whether or not another command has come first, the next look tells.
        repository.put_new(&owner.next_file(), format!("{name}\n").into()).await?;
    }
    bail!("other clusters keep taking the series over")
}

/// Returns the number under which the cluster owns the series.
pub(crate) async fn ensure_may_add(
    repository: &Repository,
    cluster: &Candidate<'_>,
) -> Result<u64> {
    let owner = Owner::of(repository).await?;
    let is_owner = match &owner {
        Owner::Nobody => crate::compat::first_owner::may_be(repository, cluster).await?,
        Owner::Named(..) => owner.is_named(cluster.name),
        Owner::Planned(_, id) => id == cluster.id,
    };
    let location = repository.path_of("");
    ensure!(
        is_owner || !cluster.is_empty,
        "this cluster is empty, and the backups at {location} are of another. A backup of it \
         would hide them from `restore`, so restore first, or back up to another location"
    );
    ensure!(
        is_owner,
        "the backups at {location} are of another cluster, and this one was not restored from them \
         with --take-over, or has been replaced since. A backup of it would hide them from \
         `restore`, so back up to another location. If it does hold their ledger, {}",
        owner.advice(repository, cluster.name)
    );
    Ok(owner.number())
}

/// For a backup that has just got its manifest, and may be confirmed only if no other cluster's can hide it.
pub(crate) async fn ensure_not_hidden(
    repository: &Repository,
    backup: &str,
    plan: &BackupPlan,
) -> Result<()> {
    match Owner::of(repository).await?.number() {
        number if number != plan.owner => bail!(
            "the series at {} has been taken over since backup {backup} began, and its owner's \
             backups would hide this one from `restore`",
            repository.path_of("")
        ),
        0 => {
            crate::compat::first_owner::ensure_not_overtaken(repository, backup, &plan.cluster)
                .await
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests;
