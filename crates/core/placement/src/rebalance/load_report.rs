//! A node's load report: the hot groups that it leads.

use quillmark_model::{GroupId, Moment};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

/// All of a node's bandwidth for hot groups.
pub(crate) const WHOLE: u32 = 1000;
/// Hot groups that take this much of it are held back by it.
const SATURATED: u32 = 900;
const SAMPLE: Duration = Duration::from_secs(1);
/// How many samples a report covers. A shorter burst moves nothing.
const WINDOW: usize = 5;
const MAX_GROUPS: usize = 256;

/// A node's hot groups over the last few seconds.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// Whether they took all their bandwidth throughout.
    pub is_saturated: bool,
    /// Those that were hot under its lead at any time.
    pub groups: Vec<HotGroup>,
}

/// One of those groups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotGroup {
    /// Which.
    pub group: GroupId,
    /// The thousandths of the bandwidth that it took, while it was hot.
    pub share: u16,
    /// Whether it was hot throughout.
    pub is_lasting: bool,
}

impl LoadReport {
    /// The groups that were hot throughout.
    pub fn lasting(&self) -> impl Iterator<Item = &HotGroup> {
        self.groups.iter().filter(|it| it.is_lasting)
    }

    /// Whether several groups hold each other back.
    pub fn is_contended(&self) -> bool {
        self.is_saturated && self.lasting().count() > 1
    }
}

/// Makes a [`LoadReport`] of the work that hot groups book.
#[derive(Debug, Default)]
pub struct HeatGauge {
    since: Option<Moment>,
    booked: BTreeMap<GroupId, Duration>,
    /// Each group's share in each, the oldest first.
    samples: VecDeque<BTreeMap<GroupId, u16>>,
}

impl HeatGauge {
    /// Takes in how long each group has booked the bandwidth for since the last call. Returns a report once a second.
    pub fn observe(&mut self, work: Vec<(GroupId, Duration)>, now: Moment) -> Option<LoadReport> {
        for (group, time) in work {
            *self.booked.entry(group).or_default() += time;
        }
        let elapsed = now - *self.since.get_or_insert(now);
        if elapsed < SAMPLE {
            return None;
        }
        self.since = Some(now);
        let share = |time: Duration| (time.div_duration_f64(elapsed) * f64::from(WHOLE)) as u16;
        let booked = mem::take(&mut self.booked).into_iter();
        self.samples.push_back(booked.map(|(group, time)| (group, share(time))).collect());
        if self.samples.len() > WINDOW {
            self.samples.pop_front();
        }
        Some(self.report())
    }

    fn report(&self) -> LoadReport {
        let mut totals: BTreeMap<GroupId, (usize, usize)> = BTreeMap::new();
        for (&group, &share) in self.samples.iter().flatten() {
            let (sum, samples) = totals.entry(group).or_default();
            (*sum, *samples) = (*sum + usize::from(share), *samples + 1);
        }
        let hot = totals.into_iter().map(|(group, (sum, samples))| HotGroup {
            group,
            share: (sum / samples) as u16,
            is_lasting: samples == WINDOW,
        });
        let mut groups: Vec<HotGroup> = hot.collect();
        groups.sort_by_key(|it| Reverse((it.is_lasting, it.share)));
        groups.truncate(MAX_GROUPS);
        let taken = self.samples.iter().map(|it| it.values().copied().map(u32::from).sum::<u32>());
        LoadReport { is_saturated: taken.filter(|&it| it >= SATURATED).count() == WINDOW, groups }
    }
}
