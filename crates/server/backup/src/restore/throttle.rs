//! How many bytes a restore keeps in flight. More than the link carries before their deadline would
//! all expire on the way, and be sent again.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::{sync::Semaphore, time::Instant};

/// The largest write fits.
const LEAST_BYTES: usize = 128 << 10;
const MOST_BYTES: usize = 32 << 20;
/// A write has at least 5 s, and those behind one that queues for this long may take twice as long.
const QUEUEING: Duration = Duration::from_millis(1_500);

/// Each prompt write makes room for one more of its size, and each slow one for one fewer.
pub(crate) struct Throttle {
    room: Semaphore,
    limit: Mutex<usize>,
    /// What a write takes when nothing is ahead of it. Slow disks are no reason to send less.
    quickest: Mutex<Duration>,
}

impl Throttle {
    pub(crate) fn new() -> Throttle {
        Throttle {
            room: Semaphore::new(LEAST_BYTES),
            limit: LEAST_BYTES.into(),
            quickest: Duration::MAX.into(),
        }
    }

    /// Runs `write` once there is room for its bytes.
    pub(crate) async fn run<T>(&self, bytes: usize, write: impl Future<Output = T>) -> T {
        let bytes = bytes.min(LEAST_BYTES);
        let mut taken = self.room.acquire_many(bytes as u32).await.expect("it is never closed");
        let began = Instant::now();
        let outcome = write.await;
        let (took, mut limit, mut quickest) =
            (began.elapsed(), self.limit.lock(), self.quickest.lock());
        *quickest = took.min(*quickest);
        // Room that nobody is short of has not been shown to be there.
        let is_full = self.room.available_permits() < LEAST_BYTES;
        if took >= *quickest + QUEUEING {
            let fewer = bytes.min(*limit - LEAST_BYTES);
            taken.split(fewer).expect("it took that many").forget();
            *limit -= fewer;
        } else if is_full && *limit < MOST_BYTES {
            self.room.add_permits(bytes);
            *limit += bytes;
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    /// The longest that any of 1,000 writes of 64 kB is under way, and the time that all take.
    async fn load(bytes_per_second: f64, round_trip: Duration) -> (Duration, Duration) {
        let (throttle, began) = (Throttle::new(), Instant::now());
        let link_free_at = Mutex::new(began);
        let write = async || {
            let sent = Instant::now();
            let arrives = {
                let mut free_at = link_free_at.lock();
                *free_at = sent.max(*free_at) + Duration::from_secs_f64(64e3 / bytes_per_second);
                *free_at
            };
            tokio::time::sleep_until(arrives + round_trip).await;
            sent.elapsed()
        };
        let times = join_all((0..1_000).map(|_| throttle.run(64_000, write()))).await;
        (times.into_iter().max().unwrap(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn no_write_outlasts_its_deadline_on_a_slow_link_and_a_fast_one_is_filled() {
        let (longest, all) = load(125e3, Duration::ZERO).await;
        assert!(longest.as_secs() < 5 && all.as_secs() <= 512, "{longest:?} {all:?}");
        let (_, all) = load(100e6, Duration::from_millis(100)).await;
        assert!(all.as_secs() < 2, "{all:?}");
        let (_, all) = load(100e6, Duration::from_secs(3)).await;
        assert!(all.as_secs() < 40, "{all:?}");
    }
}
