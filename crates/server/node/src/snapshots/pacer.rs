//! Holds transfers to a bandwidth.

use super::{REPAIRED_BYTES_PER_SECOND, STRIDE_BYTES};
use crate::{Node, background_throttle::FIRST_MOVING_SHARE};
use parking_lot::Mutex;
use quillmark_model::GroupId;
use std::{mem, time::Duration};
use tokio::time::Instant;

/// Makes a flood of tiny snapshots count for the work that installing each one causes.
const BYTES_PER_SNAPSHOT: usize = 96_000;
/// Repairs have more bandwidth, but may install hardly more snapshots a second.
const BYTES_PER_REPAIR: usize = 150_000;
/// A group is down until its urgent snapshot arrives, so those have an allowance of their own,
/// which the background throttle never cuts. All spooled entries are sent on it too, since their
/// receiver sets their pace.
const URGENT_BYTES_PER_SECOND: f64 = REPAIRED_BYTES_PER_SECOND;

pub(super) struct Pacers {
    pub(super) ordinary: Pacer,
    /// A group that has lost a copy is one failure from stopping. So these have no slow start, and
    /// give way only to quiet requests that are missing their target.
    pub(super) repairs: Pacer,
    pub(super) urgent: Pacer,
}

impl Pacers {
    pub(super) fn new(bytes_per_second: f64) -> Pacers {
        Pacers {
            ordinary: Pacer::new(bytes_per_second, BYTES_PER_SNAPSHOT),
            repairs: Pacer::new(REPAIRED_BYTES_PER_SECOND, BYTES_PER_REPAIR),
            urgent: Pacer::new(URGENT_BYTES_PER_SECOND, BYTES_PER_REPAIR / 4),
        }
    }

    pub(super) fn of(&self, node: &Node, group: GroupId, is_urgent: bool) -> &Pacer {
        match &*node.view.load() {
            _ if is_urgent => &self.urgent,
            Some(view) if view.map().is_under_repair(group) => &self.repairs,
            _ => &self.ordinary,
        }
    }
}

/// One bandwidth, in which small transfers go first. Otherwise each of a quiet group's entries would
/// wait behind a chunk of every hot group's.
pub(super) struct CatchUpPacer {
    all: Pacer,
    small: Pacer,
}

impl CatchUpPacer {
    pub(super) fn new(bytes_per_second: f64) -> CatchUpPacer {
        let [all, small] = [(); 2].map(|()| Pacer::new(bytes_per_second, 0));
        CatchUpPacer { all, small }
    }

    pub(super) async fn spend(&self, bytes: usize, is_small: bool) {
        if !is_small {
            return self.all.spend(bytes).await;
        }
        self.small.spend(bytes).await;
        self.all.book(bytes, Instant::now());
    }
}

pub(super) struct Pacer {
    pace: Mutex<Pace>,
    bytes_per_snapshot: usize,
}

struct Pace {
    bytes_per_second: f64,
    share: f64,
    booked_until: Instant,
    was_used: bool,
}

impl Pacer {
    /// The timer is coarse, so a little unused time can be made up for.
    const SLACK: Duration = Duration::from_millis(4);
    /// The lowest shares hold only while a chunk waits less than this. With many streams at
    /// once, each would go so slowly that its sender timed out.
    const MAX_SLOW_BACKLOG: Duration = Duration::from_millis(500);

    pub(super) fn new(bytes_per_second: f64, bytes_per_snapshot: usize) -> Pacer {
        let pace =
            Pace { bytes_per_second, share: 1.0, booked_until: Instant::now(), was_used: false };
        Pacer { pace: Mutex::new(pace), bytes_per_snapshot }
    }

    pub(super) fn set_share(&self, share: f64) {
        self.pace.lock().share = share;
    }

    /// Whether it has been used since this was last asked.
    pub(super) fn was_used(&self) -> bool {
        mem::take(&mut self.pace.lock().was_used)
    }

    pub(super) async fn begin(&self) {
        self.spend(self.opening_bytes()).await;
    }

    /// The lowest shares are there to spare the disk, so they do not slow snapshots that have no data.
    fn opening_bytes(&self) -> usize {
        let part = (self.pace.lock().share / FIRST_MOVING_SHARE).min(1.0);
        (self.bytes_per_snapshot as f64 * part) as usize
    }

    pub(super) async fn spend(&self, bytes: usize) {
        let now = Instant::now();
        let until = self.book(bytes, now);
        if until > now {
            tokio::time::sleep_until(until).await;
        }
    }

    /// Pays for a chunk, once so much of its snapshot has gone `before` it.
    pub(super) async fn spend_on(&self, chunk: &[u8], before: usize) {
        match before + chunk.len() {
            // It is not worth a second sleep. The next snapshot waits for it.
            total if total < self.bytes_per_snapshot => _ = self.book(chunk.len(), Instant::now()),
            // A large one is read and written in order, with no installs and no changes of leader, so
            // its bytes harm less than a wave's.
            _ if before > STRIDE_BYTES => self.spend(chunk.len() / 3).await,
            _ => self.spend(chunk.len()).await,
        }
    }

    /// Returns when `bytes` are paid for.
    fn book(&self, bytes: usize, now: Instant) -> Instant {
        let mut pace = self.pace.lock();
        pace.was_used = true;
        let is_crowded = pace.booked_until > now + Self::MAX_SLOW_BACKLOG;
        let share = if is_crowded { pace.share.max(FIRST_MOVING_SHARE) } else { pace.share };
        let length = Duration::from_secs_f64(bytes as f64 / (pace.bytes_per_second * share));
        pace.booked_until = pace.booked_until.max(now - Self::SLACK) + length;
        pace.booked_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_shares_slow_data_and_not_empty_snapshots() {
        let millis = |share, data_bytes| {
            let (pacer, now) = (Pacer::new(1e6, 3_000), Instant::now() + Duration::from_secs(1));
            pacer.set_share(share);
            let before = pacer.book(0, now);
            let booked = pacer.book(pacer.opening_bytes() + data_bytes, now) - before;
            (booked.as_secs_f64() * 1e3).round() as u32
        };
        assert_eq!([1.0, 0.3, 0.1].map(|share| millis(share, 0)), [3, 10, 10]);
        assert_eq!([1.0, 0.3, 0.1].map(|share| millis(share, 30_000)), [33, 110, 310]);
    }

    #[test]
    fn many_streams_at_the_lowest_share_do_not_each_wait_for_seconds() {
        let (pacer, now) = (Pacer::new(160e6, 0), Instant::now());
        pacer.set_share(0.075);
        let last = (0..180).map(|_| pacer.book(256 << 10, now)).last().unwrap();
        assert!(last - now < Duration::from_millis(1_500));
    }

    #[tokio::test]
    async fn a_small_transfer_overtakes_large_ones_and_those_pay_for_it() {
        let (pacer, began) = (CatchUpPacer::new(1_000.0), Instant::now());
        let booked = pacer.all.book(3_600_000, began);
        tokio::time::timeout(Duration::from_secs(60), pacer.spend(2, true)).await.unwrap();
        assert_eq!(pacer.all.book(0, began) - booked, Duration::from_millis(2));
    }
}
