//! Follows the feed throughout, from any node, and resumes by its cursor.

use super::Teller;
use super::record::{Batch, Feed};
use crate::api::{self, follow_request::Start};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

/// A node sends a batch every second.
const SILENCE: Duration = Duration::from_secs(3);

impl Teller {
    /// Goes on until it is dropped, or gets an error that nothing here has given cause for.
    pub(super) async fn keep_following(self: Arc<Self>, after: u64) {
        self.books.lock().feed = Feed { after, batches: Vec::new() };
        let mut start = Start::After(after);
        loop {
            if let Err(status) = self.follow(&mut start).await
                && let Code::OutOfRange | Code::FailedPrecondition | Code::InvalidArgument =
                    status.code()
            {
                return self.books.lock().malformed.push(format!("the feed ended: {status}"));
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Reads one stream, and in time leaves even a sound one.
    async fn follow(&self, start: &mut Start) -> Result<(), Status> {
        let request = api::FollowRequest { start: Some(start.clone()), ..<_>::default() };
        let (mut changes, silent) = (self.routes.any().changes(), |_| Status::unavailable(""));
        let mut stream =
            timeout(SILENCE, changes.follow(request)).await.map_err(silent)??.into_inner();
        for _ in 0..rand::random_range(1..400) {
            let Some(batch) = timeout(SILENCE, stream.message()).await.map_err(silent)?? else {
                break;
            };
            let read = |it: &api::Change| {
                let account = self.spelling.place_of(&it.account)?;
                let change = self.spelling.change(account, it);
                Some((account, self.or_malformed(change, || format!("{it:?} in the feed"))?))
            };
            let (changes, watermark) =
                (batch.changes.iter().filter_map(read).collect(), batch.watermark);
            self.books.lock().feed.batches.push(Batch { changes, watermark });
            *start = Start::Cursor(batch.cursor);
        }
        Ok(())
    }

    pub(super) async fn await_watermark(&self, time: u64) {
        let poll = async {
            while self.books.lock().feed.watermark() < time {
                sleep(Duration::from_millis(50)).await;
            }
        };
        _ = timeout(Duration::from_micros(self.patience), poll).await;
    }
}
