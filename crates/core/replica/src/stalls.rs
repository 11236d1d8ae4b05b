//! The recent delays of a node's replicas, which set a leader's progress timeout, and the reports
//! of leaders that have stalled.
//!
//! Only a replica that has already waited comes here, so the lock is on no quiet write's path.

use quillmark_model::{GroupId, METADATA_GROUP, Moment, NodeId};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

/// A leader waits at least this long for its work to get any further.
const LEAST_TIMEOUT: Duration = Duration::from_secs(5);
/// And for this many of the slowest syncs. An entry may need two on each of two nodes, and be resent.
const PATIENT_SYNCS: u32 = 10;
/// And for this many round trips. It reports a stall halfway, and an entry may take two and a resend.
const PATIENT_ROUND_TRIPS: u32 = 6;
/// And for this many times the longest wait that has lately ended by itself, as those of an overload do.
const PATIENT_WAITS: u32 = 4;
/// A node on which so many waits have ended within this time is overloaded: work is late, and does get done.
const OVERLOAD_WAITS: usize = 32;
const OVERLOAD_WINDOW: Duration = Duration::from_secs(10);
/// Some of its thousands of groups then wait far longer than the rest, as their messages are shed and resent.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// For how long a wait counts, and an operator is told of a stall.
const MEMORY: Duration = Duration::from_secs(20);
/// Thousands of groups may doubt the same links, each at its own moment.
const DOUBT_INTERVAL: Duration = Duration::from_secs(10);

/// One node's record of waits.
#[derive(Debug, Default)]
pub struct Stalls(Mutex<Record>);

#[derive(Debug, Default)]
struct Record {
    syncs: BTreeMap<NodeId, Duration>,
    round_trips: BTreeMap<NodeId, Duration>,
    link_delays: BTreeMap<NodeId, Duration>,
    /// When a wait of so many whole seconds last ended.
    waits: BTreeMap<u64, Moment>,
    /// When the latest few ended.
    endings: VecDeque<Moment>,
    copy_sent_at: BTreeMap<NodeId, Moment>,
    doubted_at: BTreeMap<NodeId, Moment>,
    doubted: Vec<NodeId>,
    has_given_way: bool,
    latest: Option<(GroupId, &'static str, Moment)>,
}

impl Stalls {
    /// Says how long recent syncs took, here and on the neighbours that are present.
    pub fn set_syncs(&self, syncs: BTreeMap<NodeId, Duration>) {
        self.lock().syncs = syncs;
    }

    pub(crate) fn sync_of(&self, node: NodeId) -> Duration {
        self.lock().syncs.get(&node).copied().unwrap_or_default()
    }

    /// Says how long the fastest heartbeats have lately taken to each neighbour, and back.
    pub fn set_round_trips(&self, round_trips: BTreeMap<NodeId, Duration>) {
        self.lock().round_trips = round_trips;
    }

    /// Says the same of the slowest of the latest.
    pub fn set_link_delays(&self, delays: BTreeMap<NodeId, Duration>) {
        self.lock().link_delays = delays;
    }

    pub(crate) fn link_delay_to(&self, node: NodeId) -> Duration {
        self.lock().link_delays.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn round_trip_to(&self, node: NodeId) -> Duration {
        self.lock().round_trips.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn longest_round_trip(&self) -> Duration {
        self.lock().round_trips.values().copied().max().unwrap_or_default()
    }

    /// How long work that needs `nodes` may get no further, before slowness no longer explains it.
    pub(crate) fn time_limit(&self, nodes: impl Iterator<Item = NodeId>, now: Moment) -> Duration {
        let for_node = |node| {
            (self.sync_of(node) * PATIENT_SYNCS).max(self.round_trip_to(node) * PATIENT_ROUND_TRIPS)
        };
        let slowest = nodes.map(for_node).max().unwrap_or_default();
        let least = if self.is_overloaded(now) { OVERLOAD_TIMEOUT } else { LEAST_TIMEOUT };
        least.max(slowest).max(self.lock().recent_wait(now) * PATIENT_WAITS)
    }

    pub(crate) fn is_overloaded(&self, now: Moment) -> bool {
        let endings = &self.lock().endings;
        endings.len() == OVERLOAD_WAITS && now - endings[0] < OVERLOAD_WINDOW
    }

    /// Notes that some work has gone on after all.
    pub(crate) fn note_wait(&self, wait: Duration, now: Moment) {
        let mut record = self.lock();
        if record.endings.len() == OVERLOAD_WAITS {
            record.endings.pop_front();
        }
        record.endings.push_back(now);
        record.waits.retain(|&seconds, &mut at| is_recent(seconds, at, now));
        record.waits.insert(wait.as_secs_f64().ceil() as u64, now);
    }

    /// Notes that a part of some snapshot has left for `node`.
    pub fn note_copy_sent(&self, node: NodeId, now: Moment) {
        self.lock().copy_sent_at.insert(node, now);
    }

    pub(crate) fn copy_sent_at(&self, node: NodeId) -> Option<Moment> {
        self.lock().copy_sent_at.get(&node).copied()
    }

    /// Notes that `node` is present, and does not answer.
    pub(crate) fn doubt_links_to(&self, node: NodeId, now: Moment) {
        let mut record = self.lock();
        if record.doubted_at.get(&node).is_none_or(|&at| now - at >= DOUBT_INTERVAL) {
            record.doubted_at.insert(node, now);
            record.doubted.push(node);
        }
    }

    /// The nodes whose side links should be dialed afresh, since no heartbeat proves those.
    pub fn take_doubted(&self) -> Vec<NodeId> {
        mem::take(&mut self.lock().doubted)
    }

    pub(crate) fn note_stall(&self, group: GroupId, why: &'static str, now: Moment) {
        self.lock().latest = Some((group, why, now));
    }

    pub(crate) fn note_stepping_down(&self) {
        self.lock().has_given_way = true;
    }

    /// Whether a leader here has stepped down since the last call.
    pub fn take_giving_way(&self) -> bool {
        mem::take(&mut self.lock().has_given_way)
    }

    /// What an operator is told of the latest stall, if that is recent.
    pub fn complaint(&self, now: Moment) -> Option<String> {
        let (group, why, _) = self.lock().latest.filter(|it| now - it.2 < MEMORY)?;
        Some(match group {
            METADATA_GROUP => format!("the metadata group made no progress under it: {why}"),
            _ => format!("group {group} made no progress under it: {why}"),
        })
    }

    fn lock(&self) -> MutexGuard<'_, Record> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Record {
    fn recent_wait(&self, now: Moment) -> Duration {
        let longest = self.waits.iter().rfind(|&(&seconds, &at)| is_recent(seconds, at, now));
        Duration::from_secs(longest.map_or(0, |(&seconds, _)| seconds))
    }
}

fn is_recent(seconds_waited: u64, ended_at: Moment, now: Moment) -> bool {
    now - ended_at < MEMORY + Duration::from_secs(seconds_waited)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_short_waits_that_end_show_an_overload_until_they_stop() {
        let stalls = Stalls::default();
        let time_limit = |micros| stalls.time_limit(std::iter::empty(), Moment(micros)).as_secs();
        (0..3).for_each(|_| stalls.note_wait(Duration::from_millis(300), Moment(0)));
        assert_eq!(time_limit(0), 5);
        (0..100).for_each(|_| stalls.note_wait(Duration::from_millis(300), Moment(0)));
        assert_eq!([9_000_000, 11_000_000].map(time_limit), [30, 5]);
    }

    #[test]
    fn patience_goes_by_the_longest_recent_wait_however_many_shorter_ones_follow() {
        let (stalls, at) = (Stalls::default(), |second: u64| Moment(second * 1_000_000));
        for (second, wait) in [(0, 4), (10, 3), (11, 2), (12, 1)] {
            stalls.note_wait(Duration::from_secs(wait), at(second));
        }
        let time_limit = |second| stalls.time_limit(std::iter::empty(), at(second)).as_secs();
        assert_eq!([13, 30, 60].map(time_limit), [16, 12, 5]);
    }
}
