//! Lets compaction go only as fast as it must, and bulk writes only as fast as it can follow.
//!
//! Left alone it runs in bursts, on the disk that the log syncs to. A low limit would not do
//! either: a bulk load needs ten times what a calm node does. So each merge is geared to what has been
//! flushed lately. When a bulk load ends, the merges that it leaves slow down within seconds.

use crate::{
    signal::Signal,
    state::{
        keys::TABLES,
        tables::{
            backoff::{AWAITED_SHARE, Backoff},
            budget::Budget,
        },
    },
};
use parking_lot::Mutex;
use std::{
    cell::Cell,
    sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// The least pace of one merge.
pub(crate) const MIN_BYTES_PER_SECOND: f64 = 24e6;
/// The same while a purge waits for a step to end, whatever the background throttle's share.
const HURRIED_BYTES_PER_SECOND: f64 = 100e6;
/// The same while room is short. Until a step ends, RocksDB keeps all files that were live at its start.
const SHORT_BYTES_PER_SECOND: f64 = 400e6;
/// A merge goes this many times as fast as flushes do, so it ends well before the next of its size is due.
pub(super) const GEAR: f64 = 4.0;
/// The time in which a flush's weight falls to 1/e.
const MEMORY_SECONDS: f64 = 2.0;
/// So much debt doubles the pace of a merge, and quarters that of bulk writes.
const DEBT_PER_DOUBLING: f64 = 3.0;
/// Merges hasten only beyond this much debt, unless bulk writes wait. Those count as some more.
const HARMLESS_DEBT: u32 = 7;
const AWAITED_DEBT: u32 = 3;
/// The least share of its pace that a merge keeps once its debt is no longer harmless.
const SHARE_IN_DEBT: f64 = 0.42;
/// What a node may take as leader. With three replicas, it writes three times as much.
const MAX_BULK_BYTES_PER_SECOND: f64 = 32e6;
const MIN_BULK_BYTES_PER_SECOND: f64 = 1e6;

/// What sets the pace of a compaction.
#[derive(Clone, Copy)]
pub(crate) enum Speed {
    /// The flushes and the debt of this table.
    Table(usize),
    BytesPerSecond(f64),
}

thread_local! {
    /// RocksDB runs a compaction on the thread that asks for it, and passes nothing of ours along.
    pub(super) static SPEED: Cell<Speed> = const { Cell::new(Speed::BytesPerSecond(f64::INFINITY)) };
}

#[derive(Default)]
pub(in crate::state) struct Pace {
    /// By table, the runs beyond those that are usual for its size.
    pub(super) debts: [AtomicU32; TABLES],
    /// By table, the rate of flushes in bytes a second, as of the last.
    inflows: [Mutex<Option<(f64, Instant)>>; TABLES],
    /// How much of the pace is being withheld, in hundredths.
    withheld: AtomicU64,
    is_awaited: AtomicBool,
    pub(super) is_hurried: AtomicBool,
    pub(super) is_short: AtomicBool,
    budget: Budget,
    pub(in crate::state::tables) backoff: Backoff,
    pub(super) stop: Signal<()>,
}

impl Pace {
    pub(super) fn set_share(&self, share: f64, is_awaited: bool) {
        self.is_awaited.store(is_awaited, Relaxed);
        self.withheld.store(100 - ((share * 100.0) as u64).clamp(1, 100), Relaxed);
    }

    fn share(&self) -> f64 {
        (100 - self.withheld.load(Relaxed)) as f64 / 100.0
    }

    /// The debt of the table that has most.
    pub(super) fn debt(&self) -> u32 {
        self.debts.iter().map(|debt| debt.load(Relaxed)).max().unwrap_or(0)
    }

    pub(super) fn bulk_bytes_per_second(&self) -> f64 {
        (MAX_BULK_BYTES_PER_SECOND / haste(self.debt()).powi(2)).max(MIN_BULK_BYTES_PER_SECOND)
    }

    /// Only one thread may call it.
    pub(super) fn note_flushed(&self, table: usize, bytes: usize, now: Instant) {
        let inflow = self.inflow(table, now) + bytes as f64 / MEMORY_SECONDS;
        *self.inflows[table].lock() = Some((inflow, now));
    }

    /// Charges the budget of bulk work for a request.
    pub(in crate::state) fn charge(&self, bytes: u64) {
        self.budget.charge(bytes, self.share(), Instant::now());
    }

    /// How long it takes until that budget has room again.
    pub(in crate::state) fn wait(&self) -> Duration {
        self.budget.wait(Instant::now())
    }

    /// Whether nothing waits for this compaction, so that it can give way to other bulk work.
    fn can_wait(&self, speed: Speed) -> bool {
        let Speed::Table(table) = speed else { return false };
        let hurries = [&self.is_short, &self.is_hurried, &self.is_awaited];
        self.debts[table].load(Relaxed) < HARMLESS_DEBT
            && !hurries.iter().any(|it| it.load(Relaxed))
    }

    /// Sleeps for what remains of the time that `bytes`, begun at `since`, should take.
    pub(super) fn spend(&self, bytes: usize, since: Instant) {
        let time = Duration::from_secs_f64(bytes as f64 / self.rate(SPEED.get(), since));
        let rest = time.saturating_sub(since.elapsed());
        let rest = if self.can_wait(SPEED.get()) { rest.max(self.wait()) } else { rest };
        if !rest.is_zero() {
            self.stop.pause(rest);
        }
    }

    fn inflow(&self, table: usize, now: Instant) -> f64 {
        let Some((inflow, at)) = *self.inflows[table].lock() else { return 0.0 };
        inflow * (-now.saturating_duration_since(at).as_secs_f64() / MEMORY_SECONDS).exp()
    }

    fn rate(&self, speed: Speed, now: Instant) -> f64 {
        let awaited_share = || self.backoff.share(now).max(AWAITED_SHARE);
        match speed {
            _ if self.is_short.load(Relaxed) => SHORT_BYTES_PER_SECOND,
            Speed::BytesPerSecond(fixed) => fixed * awaited_share(),
            Speed::Table(table) => {
                let geared = (GEAR * self.inflow(table, now)).max(MIN_BYTES_PER_SECOND);
                let debt = self.debts[table].load(Relaxed);
                let is_awaited = self.is_awaited.load(Relaxed);
                let share = match debt {
                    HARMLESS_DEBT.. => self.share().max(SHARE_IN_DEBT),
                    _ if is_awaited => self.share(),
                    _ => self.share().min(self.backoff.share(now)),
                };
                let pressing = match is_awaited {
                    true => debt + AWAITED_DEBT,
                    false => debt.saturating_sub(HARMLESS_DEBT),
                };
                let least = self
                    .is_hurried
                    .load(Relaxed)
                    .then(|| HURRIED_BYTES_PER_SECOND * awaited_share());
                (geared * haste(pressing) * share).max(least.unwrap_or(0.0))
            }
        }
    }
}

fn haste(debt: u32) -> f64 {
    (f64::from(debt) / DEBT_PER_DOUBLING).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_keeps_up_with_a_flood_and_slows_down_soon_after_it() {
        let (pace, began) = (Pace::default(), Instant::now());
        let at = |second| began + Duration::from_secs(second);
        (0..30).for_each(|second| pace.note_flushed(0, 60_000_000, at(second)));
        assert!(pace.rate(Speed::Table(0), at(30)) > 120e6);
        assert_eq!(pace.rate(Speed::Table(0), at(38)), MIN_BYTES_PER_SECOND);
    }

    #[test]
    fn a_merge_yields_only_while_its_debt_is_harmless() {
        let pace = Pace::default();
        pace.set_share(0.05, false);
        assert!(pace.rate(Speed::Table(0), Instant::now()) < MIN_BYTES_PER_SECOND / 10.0);
        pace.debts[0].store(HARMLESS_DEBT, Relaxed);
        assert!(pace.rate(Speed::Table(0), Instant::now()) > MIN_BYTES_PER_SECOND / 3.0);
    }

    #[test]
    fn a_merge_gives_way_to_slow_syncs_unless_something_waits_for_it() {
        let (pace, now) = (Pace::default(), Instant::now() + Duration::from_secs(1));
        pace.backoff.note_sync(Duration::from_millis(1), now - Duration::from_millis(50));
        pace.backoff.note_sync(Duration::from_millis(50), now);
        assert!(pace.rate(Speed::Table(0), now) < MIN_BYTES_PER_SECOND / 10.0);
        pace.debts[1].store(HARMLESS_DEBT, Relaxed);
        assert_eq!(pace.rate(Speed::Table(1), now), MIN_BYTES_PER_SECOND);
        pace.set_share(1.0, true);
        assert!(pace.rate(Speed::Table(0), now) >= MIN_BYTES_PER_SECOND);
    }

    #[test]
    fn a_purge_and_the_merges_that_it_waits_for_give_some_way_to_slow_syncs() {
        let (pace, now) = (Pace::default(), Instant::now() + Duration::from_secs(1));
        let rates = || [Speed::Table(0), Speed::BytesPerSecond(40e6)].map(|it| pace.rate(it, now));
        pace.note_flushed(0, 40_000_000, now);
        pace.is_hurried.store(true, Relaxed);
        assert_eq!(rates(), [HURRIED_BYTES_PER_SECOND, 40e6]);
        pace.backoff.note_sync(Duration::from_millis(1), now - Duration::from_millis(50));
        pace.backoff.note_sync(Duration::from_millis(50), now);
        assert_eq!(rates(), [HURRIED_BYTES_PER_SECOND / 4.0, 10e6]);
        pace.is_short.store(true, Relaxed);
        assert_eq!(rates(), [SHORT_BYTES_PER_SECOND; 2]);
    }

    #[test]
    fn a_little_debt_slows_bulk_writes_and_hastens_merges_only_while_they_wait() {
        let pace = Pace::default();
        pace.debts[0].store(3, Relaxed);
        assert_eq!(pace.rate(Speed::Table(0), Instant::now()), MIN_BYTES_PER_SECOND);
        pace.set_share(1.0, true);
        assert_eq!(pace.rate(Speed::Table(0), Instant::now()), 4.0 * MIN_BYTES_PER_SECOND);
        assert_eq!(pace.bulk_bytes_per_second(), MAX_BULK_BYTES_PER_SECOND / 4.0);
    }
}
