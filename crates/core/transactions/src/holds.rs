//! The history that running backups and other cuts still need.

use quillmark_model::Moment;
use std::sync::Mutex;

/// A hold that is not renewed lasts for one to two of these.
const PERIOD_MICROS: u64 = 60_000_000;

/// All expiry stops at the earliest time that is held. It is not stored, and no cut rests
/// on it: one that finds its history gone fails.
#[derive(Debug, Default)]
pub struct Holds(Mutex<[Option<Hold>; 2]>);

/// The earliest time that was held during one period.
#[derive(Debug, Clone, Copy)]
struct Hold {
    period: u64,
    after: u64,
}

impl Holds {
    /// Keeps every change with a time beyond `after`, for at least another minute.
    pub fn renew(&self, after: u64, now: Moment) {
        let (period, mut holds) = (now.0 / PERIOD_MICROS, self.0.lock().expect("nothing panics"));
        let hold = &mut holds[period as usize % 2];
        let earlier = hold.filter(|it| it.period == period);
        *hold = Some(Hold { period, after: earlier.map_or(after, |it| it.after.min(after)) });
    }

    /// The time beyond which no change should expire, if any is held.
    pub fn earliest(&self, now: Moment) -> Option<u64> {
        let holds = self.0.lock().expect("nothing panics").into_iter().flatten();
        holds.filter(|it| it.period + 1 >= now.0 / PERIOD_MICROS).map(|it| it.after).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_lapses_though_a_later_one_is_renewed() {
        let (holds, at) = (Holds::default(), |seconds: u64| Moment(seconds * 1_000_000));
        holds.renew(5, at(59));
        let earliest = [59, 100, 119, 120].map(|second| {
            holds.renew(9, at(second));
            holds.earliest(at(second))
        });
        assert_eq!(earliest, [5, 5, 5, 9].map(Some));
        assert_eq!(holds.earliest(at(240)), None);
    }
}
