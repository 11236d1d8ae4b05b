//! Whether every group can serve, which comes first in the report and decides the exit code.

use crate::{cluster::survey::survey, support::target::Target};
use quillmark_client::Client;
use quillmark_health::{Survey, Verdict};
use serde::Serialize;
use std::time::Duration;

/// Long enough for a leadership that was changing hands to have done so.
const NEXT_LOOK_AFTER: Duration = Duration::from_millis(500);

#[derive(Serialize)]
pub(super) struct Health {
    pub(super) verdict: &'static str,
    groups_unavailable: u64,
    groups_under_replicated: u64,
    groups_exposed: u64,
    awaited: Vec<u32>,
    pub(super) summary: String,
    pub(super) details: Vec<String>,
    #[serde(skip)]
    pub(super) serves: bool,
}

pub(super) async fn check(target: &Target, client: &Client) -> Health {
    let health =
        look_until_sure(async |given_up| survey(target, client, given_up).await).await.health();
    let verdict = Verdict::of(&health);
    Health {
        verdict: verdict.name(),
        groups_unavailable: health.unavailable,
        groups_under_replicated: health.under_replicated,
        groups_exposed: health.exposed,
        summary: Verdict::summary(&health),
        details: Verdict::details(&health),
        awaited: health.awaited,
        serves: verdict > Verdict::Unavailable,
    }
}

/// `look` asks every node but those that it is given.
async fn look_until_sure(look: impl AsyncFn(&[u32]) -> Survey) -> Survey {
    // The first two overlap if a node hangs, so that it costs one timeout and not two.
    let (first, second) = tokio::join!(look(&[]), async {
        tokio::time::sleep(NEXT_LOOK_AFTER).await;
        look(&[]).await
    });
    // A busy node may have given both of them the same census.
    let mut survey = second.or(&first);
    while survey.needs_another_look() {
        tokio::time::sleep(NEXT_LOOK_AFTER).await;
        survey = look(survey.unreachable()).await.or(&survey);
    }
    survey
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_health::census;
    use quillmark_model::{Condition::*, METADATA_GROUP, ReplicaId};
    use std::cell::Cell;

    /// Node 3 hangs. For so many looks, nodes 1 and 2 each say that the other leads.
    async fn verdict_after(spoilt: u32) -> Verdict {
        let looks = Cell::new(0);
        let look = async |given_up: &[u32]| {
            looks.set(looks.get() + 1);
            assert_eq!(given_up.contains(&3), looks.get() > 2);
            let leading = LeadingShort([ReplicaId::new(2, 1)].into_iter().collect());
            let first = if looks.get() > spoilt { leading.clone() } else { Following(2) };
            let first = census([(0, first), (METADATA_GROUP, leading)]);
            let second = census([(0, Following(1)), (METADATA_GROUP, Following(1))]);
            Survey::new(1, [(1, Some(&first)), (2, Some(&second)), (3, None)])
        };
        Verdict::of(&look_until_sure(look).await.health())
    }

    #[tokio::test]
    async fn a_handover_that_spoils_two_looks_is_no_outage() {
        assert_eq!(verdict_after(2).await, Verdict::Degraded);
        assert_eq!(verdict_after(u32::MAX).await, Verdict::Unavailable);
    }
}
