//! Follows the feed, and times its watermarks.
//!
//! At the load's pace it notes the time of day, which no write that has been answered is later than. Such a moment
//! counts as a request, and is served by the first watermark that passes it. So the nodes' clocks must agree with this one.

use super::{recorder::Fate, sender::Sender};
use crate::scenario::Pace;
use quillmark_client::FeedError;
use quillmark_proto::{FollowRequest, follow_request::Start};
use std::{
    io,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

impl Sender {
    /// Follows that `share` of the changes which were made after `since`.
    pub(super) async fn follow(self, share: usize, since: Instant) -> io::Result<()> {
        let (Pace::PerSecond(rate), Some(client)) = (self.load.pace, self.target.client()) else {
            return Err(io::Error::other("a feed needs Quillmark, and `pace.per_second`"));
        };
        let time = |at| self.shared.recorder.timeline.unix_micros(at) * 1_000;
        let share = FollowRequest::for_share(share as u64, self.load.senders as u64);
        let mut feed =
            client.follow(FollowRequest { start: Some(Start::After(time(since))), ..share });
        let (mut due, mut watermark, mut is_running) = (Instant::now(), 0, true);
        while is_running {
            match feed.next().await {
                Ok(batch) => watermark = batch.map_or(watermark, |it| it.watermark),
                Err(FeedError::Unavailable(_)) => {}
                Err(error) => return Err(io::Error::other(error)),
            }
            is_running = self.running.load(Relaxed);
            // One that is still open at the end counts for as long as it has waited.
            while due <= Instant::now() && (time(due) <= watermark || !is_running) {
                let fate = Fate::of((due.elapsed(), self.load.deadline), true, false);
                self.shared.recorder.note(
                    &self.shared.series,
                    0,
                    &self.shared.books.groups[0].seat,
                    due,
                    fate,
                );
                due += Duration::from_secs_f64(self.load.senders as f64 / rate);
            }
        }
        Ok(())
    }
}
