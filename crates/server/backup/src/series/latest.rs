//! Which backup of a series is the latest: of the last owner that has any, the one with the latest cut.
//! Among backups with the same number of an owner, the cluster that has the last id counts.
//!
//! Ids and cuts have the same order, but for backups of version 0.3.0 that overlapped.

use crate::{
    Repository,
    repository::names::{manifest_name, place_of, plan_name},
};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use quillmark_proto::BackupPlan;

const PLANS_AT_ONCE: usize = 16;

/// It may be partial or damaged. This fails if it cannot be told from the others.
pub(crate) async fn latest<'a>(repository: &Repository, all: &'a [String]) -> Result<&'a str> {
    let all = through_last_owners(repository, all).await?;
    let (mut latest, earlier) =
        all.split_last().with_context(|| format!("no backup at {}", repository.path_of("")))?;
    let Some((last, _)) = repository.read::<BackupPlan>(&plan_name(latest)).await? else {
        return Ok(latest);
    };
    let serial = |id| place_of(id).0;
    let (mut time, mut lowest) = (last.time, serial(latest).filter(|_| last.is_in_order));
    let read = async |id: &'a String| (id, plan_of(repository, id).await);
    let mut plans = stream::iter(earlier.iter().rev()).map(read).buffered(PLANS_AT_ONCE);
    while let Some((id, plan)) = plans.next().await.filter(|it| serial(it.0) >= lowest) {
        let doubt = || format!("backup {id} may be later than {latest}, so name one with --id");
        let Some(plan) = plan.with_context(doubt)?.filter(|it| it.cluster == last.cluster) else {
            continue;
        };
        ensure!(
            last.time != 0 || plan.time == 0,
            "version 0.2 made backup {latest}, so it has no history. The earlier {id} has, but lacks \
             later writes. Name one with --id"
        );
        if plan.time > time {
            (latest, time) = (id, plan.time);
        }
        lowest = lowest.or(serial(id).filter(|_| plan.is_in_order));
    }
    Ok(latest)
}

/// Leaves out the backups at the end that clusters began after they had been replaced.
async fn through_last_owners<'a>(
    repository: &Repository,
    all: &'a [String],
) -> Result<&'a [String]> {
    let Some((last_owner, _)) = repository.last_owner().await? else { return Ok(all) };
    let read = async |(place, id): (usize, &'a String)| (place, plan_of(repository, id).await);
    let mut plans = stream::iter(all.iter().enumerate().rev()).map(read).buffered(PLANS_AT_ONCE);
    let (mut end, mut highest) = (all.len(), None);
    while let Some((place, plan)) = plans.next().await {
        // The caller says what is wrong with the last.
        if place + 1 == all.len() && !matches!(plan, Ok(Some(_))) {
            break;
        }
        let doubt = || format!("backup {} may be the latest, so name one with --id", all[place]);
        let owner = plan.with_context(doubt)?.map(|it| it.owner);
        if owner > highest {
            (end, highest) = (place + 1, owner);
        }
        if highest >= Some(last_owner) {
            break;
        }
    }
    Ok(&all[..end])
}

/// `None` only if the backup was interrupted before it had one.
async fn plan_of(repository: &Repository, id: &str) -> Result<Option<BackupPlan>> {
    let is_complete = repository.has(&manifest_name(id)).await?;
    let plan = repository.read(&plan_name(id)).await?;
    ensure!(plan.is_some() || !is_complete, "{} is missing", repository.path_of(&plan_name(id)));
    Ok(plan.map(|it| it.0))
}
