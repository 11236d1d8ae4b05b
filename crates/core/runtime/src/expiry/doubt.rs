//! Changes that may be younger than their dates say. They age by the clock that dated them, and not by the one that is agreed on later.

use super::aged;
use crate::Io;
use bytes::{Buf, Bytes};
use quillmark_control::{Event, MAX_SKEW, View};
use quillmark_model::{CEILING_LEAD, FAR_AHEAD, Moment};
use std::{collections::BTreeMap, mem, time::Duration};

const KEY: &str = "doubtful-dates";
/// A smaller change is not worth a sync.
const PRECISION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Doubt {
    state: State,
    /// What the next boot would begin with.
    stored: State,
    /// Ledger time at the last tick.
    ledger_time: u64,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum State {
    #[default]
    None,
    /// The earliest that those dates would put the start of this node.
    Open { origin: Duration },
    /// When most clocks agreed again, and how far those dates were then behind.
    Ended { at: Duration, lag: Duration },
}

impl Doubt {
    pub(super) fn recover(values: &BTreeMap<String, Bytes>) -> Doubt {
        let mut value = values.get(KEY).cloned().unwrap_or_default();
        let mut next = || value.try_get_u64_le().ok().map(Duration::from_micros);
        let state = match (next(), next()) {
            (Some(at), Some(lag)) => State::Ended { at, lag },
            (Some(origin), None) => State::Open { origin },
            (None, _) => State::None,
        };
        Doubt { state, stored: state, ledger_time: 0 }
    }

    /// Holds those changes for as long as they may be too young to expire.
    pub(super) fn tick(&mut self, io: &impl Io, view: &View) {
        let (now, retention) = (io.now(), view.map().retention());
        let uptime = now - Moment(0);
        let agreed = view.time_of_day().agreed_unix_micros(now).map(Duration::from_micros);
        let doubted = self.doubtful_date(io, view).map(|it| it.saturating_sub(uptime));
        self.state = match (self.state, doubted, agreed) {
            (State::None, Some(origin), _) => State::Open { origin },
            (State::Open { origin }, Some(new), _) => State::Open { origin: origin.min(new) },
            (State::Ended { lag, .. }, Some(new), _) => {
                State::Open { origin: new.saturating_sub(lag) }
            }
            (State::Open { origin }, None, Some(at)) => {
                State::Ended { at, lag: at.saturating_sub(origin + uptime) }
            }
            (State::Ended { at, .. }, None, Some(time))
                if time.saturating_sub(at) > retention.keep_for() =>
            {
                State::None
            }
            // The step has come back. Clocks that are far behind ledger time may yet return without a probation.
            (State::Ended { at, lag }, None, Some(time))
                if time + PRECISION < at
                    && Duration::from_nanos(self.ledger_time) <= time + FAR_AHEAD =>
            {
                State::Ended { at: time, lag: lag.saturating_sub(at - time) }
            }
            (state, None, _) => state,
        };
        self.store(io, uptime);
        let time = match self.state {
            State::None => return,
            // Dates that are ahead are safe until the clocks pass them.
            State::Open { origin } if agreed.is_some_and(|it| it + MAX_SKEW < origin + uptime) => {
                return;
            }
            State::Open { origin } => origin + uptime,
            State::Ended { at, lag } => agreed.unwrap_or(at).saturating_sub(lag),
        };
        io.budget().holds.renew(aged(time, view).max(retention.expired_through), now);
    }

    /// What writes are dated at present, if a step ahead is on probation, the clocks are behind ledger time, or they differ and no majority agrees.
    fn doubtful_date(&mut self, io: &impl Io, view: &View) -> Option<Duration> {
        let (now, time_of_day) = (io.now(), view.time_of_day());
        let time = io.budget().clock.horizon().time;
        let has_moved = (1..time).contains(&mem::replace(&mut self.ledger_time, time));
        let shown = time_of_day.unix_micros(now, io.unix_micros());
        let steady = time_of_day.steady_unix_micros(now, shown);
        if time_of_day.has_present() && steady < shown {
            return Some(Duration::from_micros(steady));
        }
        // Ledger time then stands still, and the clocks may be set right without a probation.
        let lead = Duration::from_nanos(time).saturating_sub(Duration::from_micros(steady));
        let is_behind = time_of_day.has_present() && lead > MAX_SKEW + CEILING_LEAD;
        let is_disputed =
            time_of_day.trouble().is_some() && time_of_day.agreed_unix_micros(now).is_none();
        (is_behind || has_moved && is_disputed).then_some(Duration::from_nanos(time))
    }

    fn store(&mut self, io: &impl Io, uptime: Duration) {
        let state = match self.state {
            State::Open { origin } => State::Open { origin: origin + uptime },
            other => other,
        };
        let is_stored = match (self.stored, state) {
            // An earlier one only holds more.
            (State::Open { origin: old }, State::Open { origin }) => old < origin + PRECISION,
            (old, new) => old == new,
        };
        if !is_stored {
            let times = match state {
                State::None => vec![],
                State::Open { origin } => vec![origin],
                State::Ended { at, lag } => vec![at, lag],
            };
            let bytes = times.iter().flat_map(|it| (it.as_micros() as u64).to_le_bytes());
            io.tell(Event::Remember(KEY, bytes.collect()));
            self.stored = state;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_values_of_cluster_version_10_can_be_read() {
        let sample = Bytes::from_static(b"\x07\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0");
        let read = |length| {
            Doubt::recover(&[("doubtful-dates".into(), sample.slice(..length))].into()).state
        };
        let [at, lag] = [7, 2].map(Duration::from_micros);
        let states = [State::None, State::Open { origin: at }, State::Ended { at, lag }];
        assert_eq!([0, 8, 16].map(read), states);
    }
}
