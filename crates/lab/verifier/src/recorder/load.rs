//! The load: open loop, uneven over the accounts, with bursts that overload one group.

use super::{ACCOUNTS_PER_GROUP, Recorder, now};
use crate::record::{FULL_GROUP_BYTES, Lookup, Posting, SECOND, Work};
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use rand::seq::{IndexedRandom, SliceRandom};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::{task::JoinSet, time::MissedTickBehavior, time::interval, time::sleep};

/// The size of the entries that fill a group.
pub(super) const FILLER_BYTES: usize = 32 << 10;
const GROUPS_FILLED_AT_ONCE: usize = 128;
const WRITERS_PER_HOT_GROUP: u32 = 32;

impl Recorder {
    pub(super) async fn steady_load(self: Arc<Self>) {
        let mut calls = JoinSet::new();
        let mut ticks = interval(Duration::from_secs(1) / self.options.rate);
        while self.is_running() {
            ticks.tick().await;
            while calls.try_join_next().is_some() {}
            let account = (rand::random::<f64>().powi(2) * self.accounts.len() as f64) as usize;
            let deadline = match rand::random_range(0..100) {
                0..2 => now() - 2 * SECOND,
                2..6 => now() + rand::random_range(0..5_000),
                _ => now() + rand::random_range(SECOND..4 * SECOND),
            };
            let (recorder, work) = (self.clone(), self.draw_work(account));
            calls.spawn(async move {
                recorder.call(account, work, deadline).await;
            });
        }
        calls.join_all().await;
    }

    /// Many writers share each hot account, so its balance is contended without pause.
    pub(super) async fn hot_load(self: Arc<Self>) {
        let mut writers = JoinSet::new();
        let period = Duration::from_secs(1) * WRITERS_PER_HOT_GROUP / self.options.hot_rate;
        for account in self.last_groups(self.options.hot_groups) {
            for _ in 0..WRITERS_PER_HOT_GROUP {
                let recorder = self.clone();
                writers.spawn(async move {
                    let mut ticks = interval(period);
                    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
                    while recorder.is_running() {
                        ticks.tick().await;
                        recorder.call(account, recorder.draw_work(account), now() + SECOND).await;
                    }
                });
            }
        }
        writers.join_all().await;
    }

    pub(super) async fn bursts(self: Arc<Self>) {
        for tick in (0..).take_while(|_| self.is_running()) {
            sleep(Duration::from_millis(500)).await;
            if tick % 10 != 0 {
                continue;
            }
            let account = rand::random_range(0..self.accounts.len());
            let deadline = now() + 2 * SECOND;
            let burst = (0..self.options.burst)
                .map(|_| self.call(account, Work::Post(self.posting(200)), deadline));
            join_all(burst).await;
        }
    }

    /// A posting that cannot overdraw.
    pub(super) fn deposit(&self) -> Work {
        Work::Post(Posting { delta: 1, ..self.posting(40) })
    }

    /// Fills the groups that are to be full, so that the first fault already meets them so.
    pub(super) async fn fill(&self) -> Result<()> {
        let filler = || Work::Post(Posting { delta: 1, ..self.posting(FILLER_BYTES) });
        let fill_one = |account| async move {
            for _ in 0..FULL_GROUP_BYTES / FILLER_BYTES {
                let version = self.insist(account, filler, now() + 60 * SECOND).await;
                version.context("a group could not be filled before any fault")?;
            }
            Ok(())
        };
        // Neighbouring groups share a leader, which paces them together.
        let mut accounts: Vec<usize> = self.last_groups(self.options.full_groups).collect();
        accounts.shuffle(&mut rand::rng());
        stream::iter(accounts)
            .map(Ok)
            .try_for_each_concurrent(GROUPS_FILLED_AT_ONCE, fill_one)
            .await
    }

    /// One account in each of the last groups, which the steady load asks least.
    fn last_groups(&self, count: usize) -> impl Iterator<Item = usize> + use<> {
        (0..self.accounts.len()).step_by(ACCOUNTS_PER_GROUP).rev().take(count)
    }

    fn draw_work(&self, account: usize) -> Work {
        let account = &self.accounts[account];
        if rand::random_bool(0.35) {
            return Work::Read {
                entry: account.acknowledged.lock().choose(&mut rand::rng()).copied(),
                by: match rand::random() {
                    true => Lookup::Gets,
                    false => Lookup::Scans { reverse: rand::random() },
                },
            };
        }
        let mut deletable = account.deletable.lock();
        let deletes = (!deletable.is_empty() && rand::random_bool(0.2)).then(|| {
            let index = rand::random_range(0..deletable.len());
            deletable.swap_remove(index)
        });
        Work::Post(Posting { deletes, ..self.posting(rand::random_range(0..300)) })
    }

    /// Withdrawals are the larger, so balances stay low and many postings would overdraw.
    fn posting(&self, size: usize) -> Posting {
        Posting {
            token: self.next_token.fetch_add(1, Relaxed),
            delta: rand::random_range(-1_200_000..1_000_000),
            size,
            deletes: None,
            has_id: rand::random_bool(0.7),
        }
    }
}
