//! The cluster clock: one wall time for all nodes, taken from a majority of the clocks of a few
//! nodes, its *voters*.
//!
//! As in TigerBeetle, the clock stays within an interval that a quorum of clocks supports. Ours
//! keeps two times, each as an offset from the node's monotonic clock. The *time of day* is for
//! deadlines, and follows the latest reading of those clocks. The *write time* is for the
//! timestamps of writes. A timestamp cannot be taken back, so the write time follows a step of the
//! clocks only after a hold-down of a minute.
//!
//! Any node that hears a majority of the voters takes readings, and raises the clock's
//! serial number. Every node follows the highest serial number that it receives.

use crate::{
    ClockReport, ClockTrouble, TimeOfDay, WallTime,
    offset::{Interval, Offset, Reading},
    peer::Peer,
};
use quillmark_model::{IncarnationId, Moment, NodeId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// How long a step of most clocks must last before the write time follows it.
pub const HOLD_DOWN: Duration = Duration::from_secs(READINGS as u64);
const READINGS: usize = 60;
const READING_INTERVAL: Duration = Duration::from_secs(1);
/// A node that has had no new serial number for this long is out of touch. Readings this far apart are not in a row.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// A node that still has no clock by then says so.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);
/// Clocks that are all set anew disagree for a moment, which is no reason to hand anything over.
const WRONG_FOR: Duration = Duration::from_secs(2);
/// How long they must agree again.
const RIGHT_FOR: Duration = Duration::from_secs(3);
/// A smaller move is not worth telling anyone.
const JITTER_MICROS: u64 = 20_000;

/// One node's share in the cluster clock.
///
/// For each event, call [`advance`](Self::advance), then [`observe`](Self::observe) if it is a
/// report, and then [`evaluate`](Self::evaluate).
#[derive(Debug)]
pub struct ClusterClock {
    node: NodeId,
    incarnation: IncarnationId,
    started_at: Moment,
    now: Moment,
    /// This machine's wall clock.
    own: Offset,
    /// When that last stepped ahead. Earlier measurements may be those of a monotonic clock that has since stood still.
    stepped_at: Moment,
    /// What it was when it was last compared with others.
    compared: Offset,
    peers: BTreeMap<NodeId, Peer>,
    time_of_day: Option<Offset>,
    /// The serial number, and the write time. A node that has these has a time of day too.
    write_time: Option<(u64, Offset)>,
    /// What the write time was before it followed a step ahead, unless it has gone back since.
    left: Option<Offset>,
    /// When the serial number last rose.
    renewed_at: Option<Moment>,
    /// The latest readings in a row, each with its moment.
    readings: VecDeque<(Moment, Interval)>,
    /// Since when the clocks have said otherwise than `current.trouble`.
    changed_at: Option<Moment>,
    current: TimeOfDay,
}

impl ClusterClock {
    /// That of a `incarnation` which begins `now`, and has no clock yet.
    pub fn new(node: NodeId, incarnation: IncarnationId, now: Moment) -> ClusterClock {
        ClusterClock {
            node,
            incarnation,
            started_at: now,
            now,
            own: Offset::default(),
            stepped_at: now,
            compared: Offset::default(),
            peers: BTreeMap::new(),
            time_of_day: None,
            write_time: None,
            left: None,
            renewed_at: None,
            readings: VecDeque::new(),
            changed_at: None,
            current: TimeOfDay::default(),
        }
    }

    /// Takes in this machine's two clocks. Returns whether the others' must be measured again.
    pub fn advance(&mut self, now: Moment, wall: WallTime) -> bool {
        let own = Offset::of(wall, now);
        let has_stepped = own.step_since(self.own).is_some();
        (self.now, self.own) = (now, own);
        if has_stepped {
            self.stepped_at = now;
            self.peers.values_mut().for_each(|peer| peer.wall = None);
        }
        has_stepped
    }

    /// What to tell the node `to`.
    pub fn report(&self, to: NodeId) -> ClockReport {
        let show = |offset: Offset| offset.at(self.now).0;
        let cluster = self.write_time.zip(self.time_of_day);
        ClockReport {
            sent: (self.incarnation, self.now.0),
            answers: self.peers.get(&to).and_then(|peer| peer.answer(self.now)),
            wall: show(self.own),
            cluster: cluster
                .map(|((serial, write_time), day)| (serial, show(day), show(write_time))),
        }
    }

    /// Takes in a report. On a higher serial number, the clock moves just far enough to fit that round trip.
    pub fn observe(&mut self, from: NodeId, report: &ClockReport) {
        let peer = self.peers.entry(from).or_default();
        let Some(trip) = peer.observe(report, (self.incarnation, self.stepped_at), self.now) else {
            return;
        };
        let Some((serial, time_of_day, write_time)) = report.cluster else { return };
        if self.write_time.is_none_or(|(own, _)| own < serial) {
            let (day, write_time) = (trip.measure(time_of_day), trip.measure(write_time));
            // No delay may make a right clock look wrong.
            let kept = self.time_of_day.filter(|_| day.admit(self.own) != self.own);
            self.set_time_of_day(day.admit(kept.unwrap_or(self.own)));
            self.renew(
                serial,
                self.write_time.map_or(write_time.choose(self.own), |it| write_time.admit(it.1)),
            );
        }
    }

    /// Takes a reading if this node hears most of the `voters`, whose wall clocks decide. Returns what time it is.
    pub fn evaluate(&mut self, voters: &[NodeId]) -> TimeOfDay {
        let (own, now) = (Interval::exactly(self.own), self.now);
        let wall_of = |node: &NodeId| match *node == self.node {
            true => Some(own),
            false => self.peers.get(node)?.recent_wall(now),
        };
        if let Some(reading) = Reading::of(voters.iter().filter_map(wall_of), voters.len()) {
            self.follow(reading);
        }
        let heard = || self.peers.values().filter_map(|peer| peer.recent_wall(now));
        let count = 1 + heard().count();
        // Deadlines cannot wait for the voters. A mistake here can be undone, so whichever clocks are heard will do.
        if count > 1 && self.is_out_of_touch() {
            let reading = Reading::of(heard().chain([own]), count).expect("all of them are heard");
            self.follow_for_deadlines(reading);
        }
        self.conclude(count > 1);
        self.current
    }

    /// Whether it has had no new serial number lately, and so should ask a voter.
    pub fn is_out_of_touch(&self) -> bool {
        self.renewed_at.is_none_or(|at| self.now - at >= STALE_AFTER)
    }

    /// What [`evaluate`](Self::evaluate) last returned.
    pub fn current(&self) -> TimeOfDay {
        self.current
    }

    fn follow(&mut self, reading: Reading) {
        let Some((serial, write_time)) = self.write_time else {
            // A cold start. There is no clock to inherit, and nothing is guessed.
            if reading.is_agreed {
                self.set_time_of_day(reading.interval.admit(self.own));
                self.renew(1, reading.interval.choose(self.own));
            }
            return;
        };
        let has_moved = self.follow_for_deadlines(reading);
        let gap = self.readings.back().map_or(STALE_AFTER, |&(at, _)| self.now - at);
        if gap >= STALE_AFTER {
            self.readings.clear();
        }
        if gap >= READING_INTERVAL {
            self.readings.push_back((self.now, reading.interval));
        } else if !has_moved {
            return;
        }
        let mut next = write_time;
        if self.readings.len() > READINGS {
            let all = self.readings.iter().map(|it| it.1);
            next = all.fold(reading.interval, Interval::hull).admit(write_time);
            self.readings.pop_front();
        }
        // Clocks that are back where they were have undone a jump. Each write until then would take ledger time ahead.
        let here = reading.interval.admit(next);
        if reading.is_agreed && self.left.is_some_and(|it| it.agrees_with(here)) {
            next = here;
        }
        self.renew(serial.saturating_add(1), next);
    }

    /// Returns whether that has moved the time of day.
    fn follow_for_deadlines(&mut self, Reading { interval, is_agreed }: Reading) -> bool {
        let old = self.time_of_day;
        let Some(from) = old.or(is_agreed.then_some(self.own)) else { return false };
        let new = interval.admit(from);
        self.set_time_of_day(new);
        unless_near(old, new) != old
    }

    fn set_time_of_day(&mut self, offset: Offset) {
        (self.time_of_day, self.compared) = (Some(offset), self.own);
    }

    fn renew(&mut self, serial: u64, write_time: Offset) {
        if let Some((_, old)) = self.write_time.filter(|it| !it.1.agrees_with(write_time)) {
            self.left = (old < write_time).then_some(old);
        }
        (self.write_time, self.renewed_at) = (Some((serial, write_time)), Some(self.now));
    }

    fn conclude(&mut self, hears_others: bool) {
        let trouble = match self.time_of_day {
            Some(agreed) if agreed.agrees_with(self.own) => None,
            Some(agreed) if agreed < self.own => Some(ClockTrouble::Ahead),
            Some(_) => Some(ClockTrouble::Behind),
            None => hears_others.then_some(ClockTrouble::Disputed),
        };
        let (now, current) = (self.now, &mut self.current);
        let hold_down = if trouble.is_some() { WRONG_FOR } else { RIGHT_FOR };
        self.changed_at = (trouble != current.trouble).then(|| self.changed_at.unwrap_or(now));
        if self.changed_at.take_if(|at| now - *at >= hold_down).is_some() {
            current.trouble = trouble;
        }
        current.agreed = self.time_of_day.and_then(|it| unless_near(current.agreed, it));
        current.write_time = self.write_time.and_then(|it| unless_near(current.write_time, it.1));
        current.compared = unless_near(current.compared, self.compared);
        current.is_overdue =
            self.write_time.is_none() && hears_others && now - self.started_at >= OVERDUE_AFTER;
    }
}

/// `new`, unless that is as good as `old`.
fn unless_near(old: Option<Offset>, new: Offset) -> Option<Offset> {
    old.filter(|old| old.0.abs_diff(new.0) <= JITTER_MICROS).or(Some(new))
}
