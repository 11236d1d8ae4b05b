//! Paces one stream of requests, on the thread that serves its connections.
//!
//! So a request goes from its timer to its socket without waking another thread.

use super::recorder::{Fate, Recorder, SeriesChoice};
use crate::{
    answer::Answer,
    ledger::Books,
    pacing::{self, COARSE_INTERVAL, QUIET_INTERVAL, Timer},
    scenario::{Bursts, Load, Pace, Sends},
    target::Target,
};
use quillmark_proto::refusal::Reason;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::sync::Semaphore;

/// How soon a sender notices that it should stop.
const LONGEST_SLEEP: Duration = Duration::from_millis(10);
/// A sender that is behind lets answers be read after this many requests.
const MAX_SENDS_PER_TURN: usize = 64;
/// A flood or a load on a set skips ahead once it is this far behind, and the report shows what was offered.
/// One on the quiet groups never skips: its lag is part of its latency.
const LONGEST_LAG: Duration = Duration::from_millis(100);

/// What a sender shares with its open requests.
pub(super) struct Shared {
    pub books: Arc<Books>,
    pub recorder: Arc<Recorder>,
    pub series: SeriesChoice,
}

pub(super) struct Sender {
    pub load: Load,
    pub groups: Range<usize>,
    pub target: Target,
    pub running: Arc<AtomicBool>,
    pub shared: Arc<Shared>,
}

impl Shared {
    pub(super) fn new(
        books: &Arc<Books>,
        recorder: &Arc<Recorder>,
        series: SeriesChoice,
    ) -> Shared {
        Shared { books: books.clone(), recorder: recorder.clone(), series }
    }
}

impl Sender {
    pub(super) async fn run(self, first_window_rate: f64) -> io::Result<()> {
        let senders = self.load.senders;
        match self.load.pace {
            Pace::PerSecond(rate) => self.open_loop(rate / senders as f64).await,
            Pace::TimesFirstWindow(times) => {
                self.open_loop(times * first_window_rate / senders as f64).await
            }
            Pace::InFlight(requests) => self.closed_loop(requests.div_ceil(senders)).await,
        }
    }

    /// Poisson arrivals, whatever becomes of earlier requests.
    async fn open_loop(&self, rate: f64) -> io::Result<()> {
        let is_quiet = self.load.set.is_none() && !self.load.is_flood;
        if is_quiet {
            quillmark_priority::Priority::Prompt.apply();
        }
        let interval = if is_quiet { QUIET_INTERVAL } else { COARSE_INTERVAL };
        let timer = Timer::new()?.into_async()?;
        let (mut due, lag) = (Instant::now(), self.shared.recorder.new_lag());
        while rate > 0.0 && self.running.load(Relaxed) {
            let now = Instant::now();
            if !is_quiet && now - due > LONGEST_LAG {
                due = now;
            }
            for _ in 0..MAX_SENDS_PER_TURN {
                if due > now {
                    break;
                }
                if is_quiet {
                    lag.lock().record(due.elapsed().as_micros() as u64);
                }
                self.send(due, || {});
                due += pacing::next_arrival(rate);
            }
            if due <= now {
                tokio::task::yield_now().await;
            } else {
                timer.get_ref().set(due.clamp(now + interval, now + LONGEST_SLEEP))?;
                timer.readable().await?.clear_ready();
            }
        }
        Ok(())
    }

    async fn closed_loop(&self, in_flight: usize) -> io::Result<()> {
        let places = Arc::new(Semaphore::new(in_flight));
        while self.running.load(Relaxed) {
            let place = places.clone().acquire_owned().await;
            self.send(Instant::now(), move || drop(place));
        }
        Ok(())
    }

    fn send(&self, due: Instant, then: impl FnOnce() + Send + 'static) {
        let timeline = &self.shared.recorder.timeline;
        let Some(rank) = self.pick(timeline.ms(due)) else { return then() };
        let index = self.groups.start + rank;
        let account = self.shared.books.groups[index].any_account();
        let (mut request, stub) = match self.load.sends {
            _ if rand::random_bool(self.load.read_share) => account.statement(),
            Sends::Postings => account.posting(self.load.value_bytes, self.load.keep_entries),
            Sends::Balances => account.balance(),
            Sends::Records => account.record(),
            Sends::Overwrites => account.overwrite(),
            _ => return self.send_order(rank, due, then),
        };
        let deadline = self.load.deadline;
        request.deadline_unix_micros = timeline.unix_micros(due + deadline);
        let shared = self.shared.clone();
        self.target.submit(request, move |answer| {
            let latency = due.elapsed();
            let group = &shared.books.groups[index];
            let is_right = shared.books.settle(group, stub, &answer);
            let fate = Fate::of((latency, deadline), is_right, matches!(answer, Answer::Busy));
            shared.recorder.note(&shared.series, rank, &group.seat, due, fate);
            then();
        });
    }

    fn send_order(&self, rank: usize, due: Instant, then: impl FnOnce() + Send + 'static) {
        let (shared, deadline) = (self.shared.clone(), self.load.deadline);
        let place = rank as f64 / self.groups.len() as f64;
        let (mut request, order) = shared.books.order(&self.load, place);
        request.deadline_unix_micros = shared.recorder.timeline.unix_micros(due + deadline);
        self.target.send(request, move |reply| {
            let (latency, is_right) = (due.elapsed(), shared.books.settle_order(order, &reply));
            let is_busy = reply.refusal().is_some_and(|it| it.reason() == Reason::Busy);
            let fate = Fate::of((latency, deadline), is_right, is_busy);
            shared.recorder.note(&shared.series, rank, &shared.books.groups[rank].seat, due, fate);
            then();
        });
    }

    /// Which of its groups the load writes to next, if any.
    fn pick(&self, at_ms: u64) -> Option<usize> {
        let count = self.groups.len();
        let draw =
            |among: usize| (among as f64 * rand::random::<f64>().powf(self.load.skew)) as usize;
        let Some(Bursts { groups, length }) = self.load.bursts else { return Some(draw(count)) };
        // Seeded by the time, so that all senders agree on the burst.
        let mut burst = SmallRng::seed_from_u64(at_ms / (length.as_millis() as u64).max(1));
        burst.random_bool(2.0 / 3.0).then(|| (burst.random_range(0..count) + draw(groups)) % count)
    }
}
