//! Exempts the groups with the lowest request rates from load shedding, whatever their connection.
//!
//! No fixed rate tells: a flood over 10,000 groups brings each a few dozen requests a second. So
//! requests are counted by their group's heat, and the light ones are the coolest that together
//! come to three quarters of what the node answers.

use super::weight::LEAST_CHARGE;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(20);
/// The intervals that the average covers.
const MEMORY: u64 = 32;
/// Two for each doubling of heat. Hotter groups are all in the last.
const CLASSES: usize = 16;

pub(super) struct LowRateExemption {
    since: Instant,
    /// Requests since then by class, refused ones included.
    asked: [u64; CLASSES],
    answered: u64,
    /// In an interval, on average. A stall must not make everyone look heavy.
    usually_answered: u64,
    /// How many classes are light, judged by the interval before.
    light_classes: usize,
}

impl LowRateExemption {
    pub(super) fn new(since: Instant) -> LowRateExemption {
        LowRateExemption {
            since,
            asked: [0; CLASSES],
            answered: 0,
            usually_answered: 0,
            light_classes: 0,
        }
    }

    pub(super) fn advance(&mut self, now: Instant) {
        if now - self.since >= INTERVAL {
            let usually_answered = (self.usually_answered * (MEMORY - 1) + self.answered) / MEMORY;
            let (mut asked, capacity) = (0, usually_answered.max(self.answered));
            let fitting = self.asked[..CLASSES - 1].iter().take_while(|&&count| {
                asked += count;
                asked * 4 <= capacity * 3
            });
            *self = LowRateExemption {
                light_classes: fitting.count(),
                usually_answered,
                ..LowRateExemption::new(now)
            };
        }
    }

    /// Counts a request to a group of this heat, and says whether that group is light.
    pub(super) fn add(&mut self, heat: f32) -> bool {
        let requests = 1.0 + heat / LEAST_CHARGE as f32;
        let class = (((requests * requests) as u64).ilog2() as usize).min(CLASSES - 1);
        self.asked[class] += 1;
        class < self.light_classes
    }

    pub(super) fn note_answer(&mut self) {
        self.answered += 1;
    }
}
