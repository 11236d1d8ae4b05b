//! Which backup of a series is the latest: of the cluster that has the last id, the one with the latest cut.
//!
//! Ids and cuts have the same order, but for backups of version 0.3.0 that overlapped.

use crate::{
    Repository,
    names::{manifest_name, place_of, plan_name},
};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use quillmark_proto::BackupPlan;

const PLANS_AT_ONCE: usize = 16;

/// It may be partial or damaged. This fails if it cannot be told from the others.
pub(crate) async fn latest<'a>(repository: &Repository, all: &'a [String]) -> Result<&'a str> {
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

/// `None` only if the backup was interrupted before it had one.
async fn plan_of(repository: &Repository, id: &str) -> Result<Option<BackupPlan>> {
    let is_complete = repository.has(&manifest_name(id)).await?;
    let plan = repository.read(&plan_name(id)).await?;
    ensure!(plan.is_some() || !is_complete, "{} is missing", repository.path_of(&plan_name(id)));
    Ok(plan.map(|it| it.0))
}
