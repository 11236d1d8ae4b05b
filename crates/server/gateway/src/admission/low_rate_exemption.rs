//! Exempts the groups with the lowest request rates from load shedding, whatever their connection.
//!
//! No fixed rate tells: a flood over 10,000 groups brings each a few dozen requests a second. So
//! requests are counted by their group's heat, and the light ones are the coolest that together
//! come to three quarters of what the node answers.
//!
//! That judgement rests on one interval, and on a node that runs in fits it is often wrong. So a token bucket
//! bounds the exemptions, and answers fill it. Whatever is judged light, a full node lets in less than it answers.

use super::weight::LEAST_CHARGE;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(20);
/// The intervals that the average covers.
const MEMORY: u64 = 32;
/// Two for each doubling of heat. Hotter groups are all in the last.
const CLASSES: usize = 16;
/// An answer earns three quarters of an exemption.
const TOKENS_PER_ANSWER: u64 = 3;
const TOKENS_PER_EXEMPTION: u64 = 4;
/// The bucket holds exemptions for so many intervals' answers, and at least this many.
const SAVED_INTERVALS: u64 = 8;
const LEAST_SAVED: u64 = 256;

pub(super) struct LowRateExemption {
    since: Instant,
    /// Requests since then by class, refused ones included.
    asked: [u64; CLASSES],
    answered: u64,
    /// In an interval, on average. A stall must not make everyone look heavy.
    usually_answered: u64,
    /// How many classes are light, judged by the interval before.
    light_classes: usize,
    tokens: u64,
}

impl LowRateExemption {
    pub(super) fn new(since: Instant) -> LowRateExemption {
        LowRateExemption {
            since,
            asked: [0; CLASSES],
            answered: 0,
            usually_answered: 0,
            light_classes: 0,
            tokens: LEAST_SAVED * TOKENS_PER_EXEMPTION,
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
            let most_saved = LEAST_SAVED.max(usually_answered * SAVED_INTERVALS);
            *self = LowRateExemption {
                light_classes: fitting.count(),
                usually_answered,
                tokens: self.tokens.min(most_saved * TOKENS_PER_EXEMPTION),
                ..LowRateExemption::new(now)
            };
        }
    }

    /// Counts a request to a group of this heat, and says whether it may be exempted.
    pub(super) fn add(&mut self, heat: f32) -> bool {
        let requests = 1.0 + heat / LEAST_CHARGE as f32;
        let class = (((requests * requests) as u64).ilog2() as usize).min(CLASSES - 1);
        self.asked[class] += 1;
        class < self.light_classes && self.tokens >= TOKENS_PER_EXEMPTION
    }

    /// Notes that a request was let in only by its exemption.
    pub(super) fn spend(&mut self) {
        self.tokens -= TOKENS_PER_EXEMPTION;
    }

    pub(super) fn note_answer(&mut self) {
        self.answered += 1;
        self.tokens += TOKENS_PER_ANSWER;
    }
}
