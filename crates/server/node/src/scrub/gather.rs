//! Waiting for the readings of a group's copies.
//!
//! A large group takes hours, so there is no limit on the time. A reading ends if its node falls silent,
//! or finds that it stands still. But once one has failed, the others are of no use, and are called off.

use super::digest::Pace;
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_proto::Digest;
use std::time::Duration;
use tokio::time::timeout;

/// Ample time for the others to say that they have missed the index too.
const LINGER: Duration = Duration::from_secs(1);

/// Every copy at `index`, or else those that were found elsewhere, and enough of the others to tell how
/// far the group has come. `None` if a node gives no answer.
pub(super) async fn gather(
    readings: impl Iterator<Item = impl Future<Output = Option<Digest>>>,
    index: u64,
    pace: Pace,
) -> Option<Vec<Digest>> {
    let mut pending: FuturesUnordered<_> = readings.collect();
    let mut digests: Vec<Digest> = Vec::new();
    while !pending.is_empty() {
        let is_futile = digests.iter().any(|it| it.index != index || it.is_condemned);
        let next = match is_futile {
            true => timeout(LINGER, pending.next()).await,
            false => Ok(pending.next().await),
        };
        let Ok(digest) = next else {
            // They are being read, so they have reached it.
            digests.push(Digest { index, ..Digest::default() });
            break;
        };
        let digest = digest??;
        // At this pace a laggard is waited for.
        if pace == Pace::Awaited && digest.index > index {
            return Some(vec![digest]);
        }
        digests.push(digest);
    }
    // Verdicts and notes must not depend on who answered first.
    digests.sort_by_key(|it| it.replica);
    Some(digests)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scrub::{
        digest::{GRACE, while_advancing},
        peers::while_heard,
    };
    use futures::{FutureExt, future};
    use std::sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    };
    use tokio::{
        task::JoinSet,
        time::{Instant, sleep},
    };

    const MINUTE: u64 = 60;
    const HOUR: u64 = 60 * MINUTE;

    /// The indexes that are gathered, if one copy gives `answer` and the others are read for ever.
    async fn gathered(answer: Option<Digest>) -> Option<Vec<u64>> {
        let endless = || future::pending().boxed();
        let readings = [endless(), future::ready(answer).boxed(), endless()];
        let digests = gather(readings.into_iter(), 7, Pace::Scrubbing).await?;
        Some(digests.iter().map(|it| it.index).collect())
    }

    #[tokio::test]
    async fn readings_that_cannot_be_compared_are_not_waited_for() {
        assert_eq!(gathered(None).await, None);
        assert_eq!(gathered(Some(Digest { index: 9, ..<_>::default() })).await, Some(vec![9, 7]));
    }

    /// Whether three copies are compared, and after how many seconds that is known. Each is read in
    /// `steps` of `step` seconds, and `is_heard` says at which seconds its node is heard.
    async fn comparison(steps: u64, step: u64, is_heard: fn(u64) -> bool) -> (bool, u64) {
        let began = Instant::now();
        let read = async |_| {
            let (mut task, has_advanced) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
            let advance = has_advanced.clone();
            task.spawn(async move {
                for _ in 0..steps {
                    sleep(Duration::from_secs(step)).await;
                    advance.store(true, Relaxed);
                }
                Digest { index: 7, ..Digest::default() }
            });
            let answer = while_advancing(task, &has_advanced).map(Result::ok);
            while_heard(|| is_heard(began.elapsed().as_secs()), GRACE, answer).await
        };
        let digests = gather((0..3).map(read), 7, Pace::Scrubbing).await;
        (digests.is_some_and(|all| all.len() == 3), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn readings_that_advance_are_waited_for_all_day_though_heartbeats_are_missed() {
        let is_heard = |second| second % HOUR != 1;
        assert_eq!(comparison(24 * 60, MINUTE, is_heard).await, (true, 24 * HOUR));
    }

    #[tokio::test(start_paused = true)]
    async fn readings_end_once_they_stand_still_or_their_nodes_fall_silent() {
        assert_eq!(comparison(1, HOUR, |_| true).await, (false, 10 * MINUTE));
        let is_heard = |second| second < 2 * HOUR;
        assert_eq!(comparison(24 * 60, MINUTE, is_heard).await, (false, 2 * HOUR + 4));
    }
}
