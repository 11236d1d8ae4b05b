//! How much a link may read or write before the other tasks of its thread have a turn.
//!
//! A fixed amount would cap the link's rate at that much for each of its lane's rounds, and rounds grow with the
//! load. An overloaded node would then take on new requests, while it fell ever further behind its peers. So a turn
//! grows with the time for which the others have kept the thread.

use std::time::{Duration, Instant};
use tokio::task::yield_now;

/// For each [`PAUSE`] that the link has waited, and at least.
const BYTES: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(1);
const MAX_BYTES: usize = 4 << 20;

pub(crate) struct Turn {
    bytes_left: usize,
}

impl Turn {
    /// The turn that follows a wait of this length.
    pub(crate) fn after(wait: Duration) -> Turn {
        let bytes = (BYTES as f64 * wait.div_duration_f64(PAUSE)) as usize;
        Turn { bytes_left: bytes.clamp(BYTES, MAX_BYTES) }
    }

    /// Counts bytes, and yields if they end the turn.
    pub(crate) async fn spend(&mut self, bytes: usize) {
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
        if self.bytes_left == 0 {
            let ended = Instant::now();
            yield_now().await;
            *self = Turn::after(ended.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_keeps_its_rate_beside_long_rounds_and_its_turn_stays_bounded() {
        let kib = |micros| Turn::after(Duration::from_micros(micros)).bytes_left >> 10;
        assert_eq!([0, 450, 4_000, 1_000_000].map(kib), [256, 256, 1_024, 4_096]);
    }
}
