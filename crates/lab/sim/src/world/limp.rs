//! A node that works, but badly.

use crate::{
    event_queue::{MILLISECOND, Micros},
    rng::Rng,
};

/// How long TCP waits before it sends a lost packet again.
const RETRANSMISSION: Micros = 200 * MILLISECOND;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Limp {
    /// So many in a hundred of its packets must be sent again.
    Loss(u64),
    /// Each way.
    Delay(Micros),
    /// It is stopped for the first part of each period.
    Stops { length: Micros, period: Micros },
}

impl Limp {
    pub(crate) const FLAPS: Limp =
        Limp::Stops { length: 1_500 * MILLISECOND, period: 5_000 * MILLISECOND };
    pub(crate) const ALL: [Limp; 5] = [
        Limp::Loss(10),
        Limp::Delay(10 * MILLISECOND),
        Limp::Stops { length: 50 * MILLISECOND, period: 100 * MILLISECOND },
        Limp::Stops { length: 400 * MILLISECOND, period: 450 * MILLISECOND },
        Limp::FLAPS,
    ];

    /// What it adds to the journey of a packet to or from the node.
    pub(crate) fn delay(self, rng: &mut Rng) -> Micros {
        match self {
            Limp::Loss(percent) if rng.percent(percent) => RETRANSMISSION,
            Limp::Delay(delay) => delay,
            _ => 0,
        }
    }

    /// When the node runs again, if it is stopped `now`.
    pub(crate) fn stopped_until(self, now: Micros) -> Option<Micros> {
        let Limp::Stops { length, period } = self else { return None };
        (now % period < length).then(|| now - now % period + length)
    }
}
