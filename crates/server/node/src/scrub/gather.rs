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
    use futures::{FutureExt, future};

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
}
