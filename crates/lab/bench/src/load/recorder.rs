//! Counts what became of each request, by series and by the slot of its intended send.
//!
//! Each sender counts apart, so that none waits for another that has lost its core.

use crate::{
    histogram::Histogram,
    plan::{Relation, Seat},
    record::Slot,
    scenario::QUIET,
    timeline::Timeline,
};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// The quiet load's series, by what the stressed node is to their groups.
pub(crate) const STRESSED: &str = "quiet/stressed";
pub(crate) const STAYING: &str = "quiet/stressed/staying";
const MOVING: &str = "quiet/stressed/moving";
pub(crate) const FOLLOWED: &str = "quiet/followed";
pub(crate) const STRANGE: &str = "quiet/elsewhere";

/// A load on at most this many groups has a series for each.
const FEW_GROUPS: usize = 16;
/// How many of each leader's longest gaps are kept.
const GAPS_KEPT: usize = 8;

type Series = Arc<Mutex<Vec<Slot>>>;
/// How late one sender's requests have left.
pub(super) type Lag = Arc<Mutex<Histogram>>;

pub(crate) struct Recorder {
    pub timeline: Timeline,
    /// Each sender's part of each.
    series: Mutex<BTreeMap<String, Vec<Series>>>,
    lags: Mutex<Vec<Lag>>,
    gaps: BTreeMap<u32, Gaps>,
}

/// Where one sender's requests are counted.
pub(super) enum SeriesChoice {
    ByRelation([Series; 4]),
    ByGroup(Vec<Series>),
    Together(Series),
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Fate {
    Served(Duration),
    Busy,
    Failed,
}

impl Fate {
    pub(super) fn of(
        (latency, deadline): (Duration, Duration),
        is_right: bool,
        is_busy: bool,
    ) -> Fate {
        match (latency <= deadline, is_right, is_busy) {
            (true, true, _) => Fate::Served(latency),
            (true, _, true) => Fate::Busy,
            _ => Fate::Failed,
        }
    }
}

struct Gaps {
    last_success_ms: AtomicU64,
    longest: Mutex<Vec<Range<u64>>>,
}

impl Recorder {
    pub(crate) fn new(timeline: Timeline, leaders: &[u32], warm_up_ms: u64) -> Recorder {
        let gaps = || Gaps { last_success_ms: warm_up_ms.into(), longest: Mutex::default() };
        let gaps = leaders.iter().map(|&leader| (leader, gaps())).collect();
        Recorder { timeline, series: Mutex::default(), lags: Mutex::default(), gaps }
    }

    pub(super) fn series_for(&self, load: &str, sender: usize, groups: usize) -> SeriesChoice {
        let series = |name: String| {
            self.series.lock().entry(name).or_default().push_mut(Series::default()).clone()
        };
        if load == QUIET {
            SeriesChoice::ByRelation(
                [STAYING, MOVING, FOLLOWED, STRANGE].map(|name| series(name.into())),
            )
        } else if groups <= FEW_GROUPS {
            SeriesChoice::ByGroup(
                (0..groups).map(|n| series(format!("{load}/group-{n}"))).collect(),
            )
        } else {
            SeriesChoice::Together(series(format!("{load}/sender-{sender}")))
        }
    }

    pub(super) fn new_lag(&self) -> Lag {
        self.lags.lock().push_mut(Lag::default()).clone()
    }

    pub(super) fn note(
        &self,
        to: &SeriesChoice,
        rank: usize,
        seat: &Seat,
        due: Instant,
        fate: Fate,
    ) {
        let series = match to {
            SeriesChoice::ByRelation([staying, moving, followed, strange]) => {
                // A group that has moved away would hide its first leader's silence.
                if let Fate::Served(latency) = fate
                    && !seat.moves
                {
                    let at_ms = self.timeline.ms(due + latency);
                    self.gaps[&seat.leader].close(at_ms);
                }
                match seat.relation {
                    Relation::Leader if seat.moves => moving,
                    Relation::Leader => staying,
                    Relation::Follower => followed,
                    Relation::Stranger => strange,
                }
            }
            SeriesChoice::ByGroup(series) => &series[rank],
            SeriesChoice::Together(series) => series,
        };
        let index = (self.timeline.ms(due) / self.timeline.slot_ms) as usize;
        let mut slots = series.lock();
        if slots.len() <= index {
            slots.resize_with(index + 1, Slot::default);
        }
        match fate {
            Fate::Served(latency) => slots[index].served.record(latency.as_micros() as u64),
            Fate::Busy => slots[index].busy += 1,
            Fate::Failed => slots[index].failed += 1,
        }
    }

    /// Counts the time since each leader's last success as a gap, now that the load ends.
    pub(super) fn close_gaps(&self) {
        let now_ms = self.timeline.now_ms();
        self.gaps.values().for_each(|gaps| gaps.close(now_ms));
    }

    /// The sum so far of the series whose names pass `wanted`.
    pub(crate) fn sum(&self, wanted: impl Fn(&str) -> bool, span: &Range<u64>) -> Slot {
        let index = |ms: u64| (ms / self.timeline.slot_ms) as usize;
        let all = self.series.lock();
        let parts = all.iter().filter(|(name, _)| wanted(name)).flat_map(|(_, parts)| parts).map(
            |series| Slot::sum(series.lock().iter().take(index(span.end)).skip(index(span.start))),
        );
        Slot::sum(&parts.collect::<Vec<_>>())
    }

    pub(crate) fn series(&self) -> BTreeMap<String, Vec<Slot>> {
        let whole = |parts: &[Series]| {
            let mut slots = Vec::new();
            parts.iter().for_each(|part| Slot::merge_each(&mut slots, &part.lock()));
            slots
        };
        self.series.lock().iter().map(|(name, parts)| (name.clone(), whole(parts))).collect()
    }

    pub(crate) fn lag(&self) -> Histogram {
        let mut all = Histogram::default();
        self.lags.lock().iter().for_each(|lag| all.merge(&lag.lock()));
        all
    }

    pub(crate) fn gaps(&self) -> BTreeMap<u32, Vec<Range<u64>>> {
        self.gaps.iter().map(|(&leader, gaps)| (leader, gaps.longest.lock().clone())).collect()
    }
}

impl Gaps {
    fn close(&self, at_ms: u64) {
        let later = |last| (at_ms > last).then_some(at_ms);
        if let Ok(last) = self.last_success_ms.try_update(Relaxed, Relaxed, later) {
            let mut longest = self.longest.lock();
            longest.push(last..at_ms);
            longest.sort_by_key(|gap| Reverse(gap.end - gap.start));
            longest.truncate(GAPS_KEPT);
        }
    }
}
