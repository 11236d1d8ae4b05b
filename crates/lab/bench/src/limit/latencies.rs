//! What the probe's clients measure.

use crate::record::Slot;
use std::time::Duration;

/// A client's first second does not count.
pub(super) const WARM_UP: Duration = Duration::from_secs(1);

/// What one client saw, second by second.
#[derive(Debug, Default)]
pub struct Latencies(Vec<Slot>);

impl Latencies {
    pub(crate) fn total(&self) -> Slot {
        Slot::sum(&self.0)
    }

    /// Each second's p99 in milliseconds. An unanswered write is infinitely slow.
    pub fn p99_by_second(&self) -> impl Iterator<Item = f64> {
        self.0.iter().map(|second| second.quantile_ms(0.99).unwrap_or_default())
    }

    pub(super) fn second(&mut self, since_start: Duration) -> Option<&mut Slot> {
        let index = since_start.checked_sub(WARM_UP)?.as_secs() as usize;
        if self.0.len() <= index {
            self.0.resize(index + 1, Slot::default());
        }
        self.0.get_mut(index)
    }
}

impl std::fmt::Display for Latencies {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let total = self.total();
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|it| total.quantile_ms(it).unwrap_or_default());
        let worst = self.p99_by_second().fold(0.0, f64::max);
        let (answered, missed) = (total.served.count(), total.missed());
        write!(
            out,
            "p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2}, worst second's p99 {worst:.2} ms"
        )?;
        write!(out, "; {answered} writes answered, {missed} not")
    }
}
