//! Finds out whether refusals help, by trying a larger window now and then.
//!
//! A long delay does not show that the node is crowded: its host or its followers may just be slow. A window that
//! is too small for that delay refuses a load that the node could carry. So, as BBR probes for bandwidth, the least
//! window is widened on trial, and stays so if that brings more answers.
//!
//! While the delay is short, a step is small and only the answers count, since a refusal is worse than a few more
//! milliseconds. While it is long, a step doubles the window, and must add less to the delay than to the answers.
//! A delay that nears clients' deadlines ends all widening, since an unknown outcome is worse than a refusal.

use std::{
    mem,
    time::{Duration, Instant},
};

/// A round lasts this long, and so many times the mean delay.
const LEAST_ROUND: Duration = Duration::from_millis(150);
const DELAYS_PER_ROUND: u32 = 2;
const MIN_SAMPLES: u32 = 100;
const LONG_DELAY: Duration = Duration::from_millis(50);
/// What a step multiplies the window by, under that delay and over it.
const SMALL_STEP: f64 = 1.5;
const LARGE_STEP: f64 = 2.0;
/// A window binds if it refuses one request in so many.
const BINDING_PART: u32 = 200;
/// A step must bring so many times the answers. For a small one it is also enough to serve half of what was refused.
const SMALL_STEP_GAIN: f64 = 1.2;
const LARGE_STEP_GAIN: f64 = 1.3;
/// A trial that fails raises the delay while it lasts, so the next waits for this many rounds.
const ROUNDS_OF_REST: u32 = 16;
const MAX_FACTOR: f64 = 16.0;
/// A widened window is halved once the node holds less than this share of it on average.
const AMPLE: f64 = 0.2;
/// While the delay changes by more than this factor between rounds, a trial would show nothing.
const STEADY: f64 = 1.5;

pub(super) struct Probing {
    /// The least window before any step, and what the steps have multiplied it by.
    usual: u64,
    factor: f64,
    /// While the mean delay is longer than this, the window is not widened.
    longest_delay: Duration,
    /// During a trial, the round before it.
    before: Option<Outcome>,
    rounds_of_rest: u32,
    pub(super) last_delay: Duration,
    round: Round,
}

struct Round {
    began: Instant,
    answered: u32,
    delays: Duration,
    refused: u32,
}

#[derive(Clone, Copy)]
struct Outcome {
    factor: f64,
    per_second: f64,
    refused_per_answer: f64,
    delay: Duration,
}

impl Round {
    fn new(began: Instant) -> Round {
        Round { began, answered: 0, delays: Duration::ZERO, refused: 0 }
    }
}

impl Outcome {
    fn is_better_than(self, before: Outcome) -> bool {
        let gain = self.per_second / before.per_second;
        match self.delay.max(before.delay) < LONG_DELAY {
            true => gain >= SMALL_STEP_GAIN.min(1.0 + before.refused_per_answer / 2.0),
            false => gain >= LARGE_STEP_GAIN && gain > self.delay.div_duration_f64(before.delay),
        }
    }
}

impl Probing {
    pub(super) fn new(usual: u64, longest_delay: Duration, now: Instant) -> Probing {
        let (before, rounds_of_rest, last_delay) = Default::default();
        let round = Round::new(now);
        Probing { usual, factor: 1.0, longest_delay, before, rounds_of_rest, last_delay, round }
    }

    pub(super) fn least_window(&self) -> u64 {
        (self.usual as f64 * self.factor) as u64
    }

    pub(super) fn observe(&mut self, delay: Duration) {
        self.round.answered = self.round.answered.saturating_add(1);
        self.round.delays += delay;
    }

    /// Notes that the window has shut out a quiet request.
    pub(super) fn note_refusal(&mut self) {
        self.round.refused = self.round.refused.saturating_add(1);
    }

    pub(super) fn advance(&mut self, now: Instant) {
        if now < self.round.began {
            self.round = Round::new(self.round.began);
        }
        let Round { began, answered, delays, refused } = self.round;
        let length = now.saturating_duration_since(began);
        if length < LEAST_ROUND {
            return;
        }
        let delay = delays.checked_div(answered).unwrap_or_default();
        if delay > self.longest_delay {
            (self.factor, self.before, self.last_delay) = (1.0, None, delay);
            self.round = Round::new(now);
            return;
        }
        if length < delay.max(self.last_delay) * DELAYS_PER_ROUND {
            return;
        }
        self.round = Round::new(now);
        let outcome = Outcome {
            factor: self.factor,
            per_second: f64::from(answered) / length.as_secs_f64(),
            refused_per_answer: f64::from(refused) / f64::from(answered.max(1)),
            delay,
        };
        let (before, last) = (self.before.take(), mem::replace(&mut self.last_delay, delay));
        let is_steady = delay.max(last) <= delay.min(last).mul_f64(STEADY);
        self.rounds_of_rest = self.rounds_of_rest.saturating_sub(1);
        // By Little's law.
        let fullness = delays.div_duration_f64(length) / self.least_window() as f64;
        let halved = (self.factor / 2.0).max(1.0);
        if refused <= answered / BINDING_PART {
            self.factor = if fullness < AMPLE { halved } else { self.factor };
        } else if answered < MIN_SAMPLES {
            self.factor = halved;
        } else if let Some(before) = before.filter(|&before| !outcome.is_better_than(before)) {
            // The window before may have been too large too, if a flood has come since it was found.
            self.rounds_of_rest = if before.factor == 1.0 { ROUNDS_OF_REST } else { 0 };
            self.factor = 1.0;
        } else if before.is_some() || self.rounds_of_rest == 0 && is_steady {
            let step = if delay < LONG_DELAY { SMALL_STEP } else { LARGE_STEP };
            self.factor = MAX_FACTOR.min(self.factor * step);
            self.before = Some(outcome);
            // Until then, the answers are to what the smaller window let in.
            self.round.began += delay;
        }
    }
}
