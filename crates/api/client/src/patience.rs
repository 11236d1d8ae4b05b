//! How much longer than usual a node is awaited, because the way to it is slow. Free of I/O.
//!
//! Only whole replies can be seen, so a slow link looks like a silent node. But copies sent round it
//! crowd it further, and a new connection begins again from nothing. So patience grows with the
//! waits that large messages explain, and with each probe that times out. It soon lapses otherwise.
//!
//! A probe times out in a cut too. So once the node replies again, only probes keep that gain: they
//! decide when a connection is closed, and hold up no failover.

use std::{mem, time::Duration};
use tokio::time::Instant;

/// A wait is put down to its bytes only as far as they would take at this rate.
const SLOW_BYTES_PER_SECOND: f64 = 64_000.0;
/// The next wait may be this many times the last.
const MARGIN: u32 = 3;
const LONGEST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Patience {
    slack: Duration,
    lapses_at: Option<Instant>,
    /// Since when a reply has been awaited, and how many bytes may have to arrive before it.
    wait: Option<(Instant, usize)>,
    /// Whether the slack comes of a probe that timed out, and no reply has come since.
    is_a_guess: bool,
    /// What that left to the next probes, and until when a wait must begin to get it.
    for_probes: Option<(Duration, Instant)>,
}

impl Patience {
    /// What stands in for a limit that suits a fast link, while a reply is awaited.
    pub(crate) fn stretch(&self, usual: Duration) -> Duration {
        if self.wait.is_some() { usual.max(self.slack) } else { usual }
    }

    /// The same for a probe, which goes behind those bytes.
    pub(crate) fn for_probe(&self, usual: Duration) -> Duration {
        let Some((since, bytes)) = self.wait else { return usual };
        let least = self.for_probes.filter(|&(_, until)| since < until);
        self.stretch(usual + time_for(bytes)).max(least.map_or(usual, |(least, _)| least))
    }

    pub(crate) fn note_waiting(&mut self, bytes: usize, now: Instant) {
        if self.wait.is_none() && self.lapses_at.is_some_and(|at| at <= now) {
            self.slack = Duration::ZERO;
        }
        self.wait.get_or_insert((now, bytes));
    }

    pub(crate) fn note_replies(&mut self, bytes: impl FnOnce() -> usize, now: Instant) {
        if mem::take(&mut self.is_a_guess) {
            self.slack = Duration::ZERO;
        }
        let Some((since, sent)) = self.wait.take() else { return };
        let needed = (now - since).min(time_for(sent + bytes())) * MARGIN;
        self.slack = needed.max(self.slack * 7 / 8).min(LONGEST);
        if needed * 4 >= self.slack {
            self.lapses_at = Some(now + self.slack);
        }
    }

    /// Nothing is awaited any more, though no reply has come.
    pub(crate) fn end_wait(&mut self) {
        self.wait = None;
    }

    /// A probe had this long, and that was not enough. Each such try wastes all that it carried.
    pub(crate) fn back_off(&mut self, limit: Duration, now: Instant) {
        self.slack = (limit * 4).min(LONGEST);
        let until = now + self.slack / 2;
        (self.lapses_at, self.for_probes) = (Some(until), Some((self.slack, until)));
        self.is_a_guess = true;
    }
}

fn time_for(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_millis(250);
    const SECOND: Duration = Duration::from_secs(1);

    /// After a wait of a second for that many bytes, which ends `now`.
    fn after_wait(bytes: usize, now: Instant) -> Patience {
        let mut patience = Patience::default();
        patience.note_waiting(bytes, now - SECOND);
        patience.note_replies(|| 0, now);
        patience.note_waiting(0, now);
        patience
    }

    #[test]
    fn only_a_wait_that_its_bytes_explain_delays_the_next_failover() {
        let now = Instant::now();
        assert_eq!(after_wait(2_000, now).stretch(USUAL), USUAL);
        assert_eq!(after_wait(200_000, now).stretch(USUAL), 3 * SECOND);
    }

    #[test]
    fn a_cut_does_not_delay_the_next_failover_once_the_node_has_replied() {
        for is_seen_waiting in [false, true] {
            let (now, mut patience) = (Instant::now(), Patience::default());
            patience.back_off(SECOND, now);
            if is_seen_waiting {
                patience.note_waiting(100, now);
            }
            patience.note_replies(|| 100, now);
            patience.note_waiting(100, now + SECOND);
            assert_eq!(patience.stretch(USUAL), USUAL);
            // A large reply may be what the probe had waited behind, and is still to come.
            assert_eq!(patience.for_probe(SECOND), 4 * SECOND);

            patience.end_wait();
            patience.note_waiting(0, now + 2 * SECOND);
            assert_eq!(patience.for_probe(SECOND), SECOND);
        }
    }

    #[test]
    fn it_ends_with_prompt_replies_or_with_time() {
        let now = Instant::now();
        let mut patience = after_wait(200_000, now);
        for _ in 0..20 {
            patience.note_replies(|| 0, now);
            patience.note_waiting(200_000, now);
        }
        assert_eq!(patience.stretch(USUAL), USUAL);

        patience.back_off(SECOND, now);
        assert_eq!(patience.stretch(USUAL), 4 * SECOND);
        patience.end_wait();
        patience.note_waiting(0, now + 2 * SECOND);
        assert_eq!(patience.stretch(USUAL), USUAL);
    }
}
