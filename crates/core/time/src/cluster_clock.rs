//! The cluster's one clock: a serial number, and two offsets from each node's monotonic clock.
//!
//! The *time of day* judges deadlines, and follows the latest reading of the metadata group's wall clocks.
//! The *present* dates writes. That cannot be undone, so it moves only once a minute of readings has left it behind.
//! Any node that hears most of the members takes readings, and raises the serial number. Every node follows the highest that it hears.

use crate::{
    ClockReport, ClockTrouble, TimeOfDay, WallTime,
    offset::{Interval, Offset, Reading},
    peer::Peer,
};
use quillmark_model::{BootId, Moment, NodeId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// How long a step of most clocks must last before the present follows it.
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
/// For each event, call [`advance`](Self::advance), then [`hear`](Self::hear) if it is a report, and then [`judge`](Self::judge).
#[derive(Debug)]
pub struct ClusterClock {
    node: NodeId,
    boot: BootId,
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
    /// The serial number, and the present. A node that has these has a time of day too.
    present: Option<(u64, Offset)>,
    /// What the present was before it followed a step ahead, unless it has gone back since.
    left: Option<Offset>,
    /// When the serial number last rose.
    renewed_at: Option<Moment>,
    /// The latest readings in a row, each with its moment.
    readings: VecDeque<(Moment, Interval)>,
    /// Since when the clocks have said otherwise than `verdict.trouble`.
    changed_at: Option<Moment>,
    verdict: TimeOfDay,
}

impl ClusterClock {
    /// That of a `boot` which begins `now`, and has no clock yet.
    pub fn new(node: NodeId, boot: BootId, now: Moment) -> ClusterClock {
        ClusterClock {
            node,
            boot,
            started_at: now,
            now,
            own: Offset::default(),
            stepped_at: now,
            compared: Offset::default(),
            peers: BTreeMap::new(),
            time_of_day: None,
            present: None,
            left: None,
            renewed_at: None,
            readings: VecDeque::new(),
            changed_at: None,
            verdict: TimeOfDay::default(),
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
        let cluster = self.present.zip(self.time_of_day);
        ClockReport {
            sent: (self.boot, self.now.0),
            answers: self.peers.get(&to).and_then(|peer| peer.answer(self.now)),
            wall: show(self.own),
            cluster: cluster.map(|((serial, present), day)| (serial, show(day), show(present))),
        }
    }

    /// Takes in a report. On a higher serial number, the clock moves just far enough to fit that round trip.
    pub fn hear(&mut self, from: NodeId, report: &ClockReport) {
        let peer = self.peers.entry(from).or_default();
        let Some(trip) = peer.hear(report, (self.boot, self.stepped_at), self.now) else { return };
        let Some((serial, time_of_day, present)) = report.cluster else { return };
        if self.present.is_none_or(|(own, _)| own < serial) {
            let (day, present) = (trip.measure(time_of_day), trip.measure(present));
            // No delay may make a right clock look wrong.
            let kept = self.time_of_day.filter(|_| day.admit(self.own) != self.own);
            self.set_time_of_day(day.admit(kept.unwrap_or(self.own)));
            self.renew(
                serial,
                self.present.map_or(present.choose(self.own), |it| present.admit(it.1)),
            );
        }
    }

    /// Takes a reading if this node hears most of the `voters`, whose wall clocks decide. Returns what time it is.
    pub fn judge(&mut self, voters: &[NodeId]) -> TimeOfDay {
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
        self.verdict
    }

    /// Whether it has had no new serial number lately, and so should ask a voter.
    pub fn is_out_of_touch(&self) -> bool {
        self.renewed_at.is_none_or(|at| self.now - at >= STALE_AFTER)
    }

    /// What [`judge`](Self::judge) last returned.
    pub fn verdict(&self) -> TimeOfDay {
        self.verdict
    }

    fn follow(&mut self, reading: Reading) {
        let Some((serial, present)) = self.present else {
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
        let mut next = present;
        if self.readings.len() > READINGS {
            let all = self.readings.iter().map(|it| it.1);
            next = all.fold(reading.interval, Interval::hull).admit(present);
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

    fn renew(&mut self, serial: u64, present: Offset) {
        if let Some((_, old)) = self.present.filter(|it| !it.1.agrees_with(present)) {
            self.left = (old < present).then_some(old);
        }
        (self.present, self.renewed_at) = (Some((serial, present)), Some(self.now));
    }

    fn conclude(&mut self, hears_others: bool) {
        let trouble = match self.time_of_day {
            Some(agreed) if agreed.agrees_with(self.own) => None,
            Some(agreed) if agreed < self.own => Some(ClockTrouble::Ahead),
            Some(_) => Some(ClockTrouble::Behind),
            None => hears_others.then_some(ClockTrouble::Disputed),
        };
        let (now, verdict) = (self.now, &mut self.verdict);
        let patience = if trouble.is_some() { WRONG_FOR } else { RIGHT_FOR };
        self.changed_at = (trouble != verdict.trouble).then(|| self.changed_at.unwrap_or(now));
        if self.changed_at.take_if(|at| now - *at >= patience).is_some() {
            verdict.trouble = trouble;
        }
        verdict.agreed = self.time_of_day.and_then(|it| unless_near(verdict.agreed, it));
        verdict.present = self.present.and_then(|it| unless_near(verdict.present, it.1));
        verdict.compared = unless_near(verdict.compared, self.compared);
        verdict.is_overdue =
            self.present.is_none() && hears_others && now - self.started_at >= OVERDUE_AFTER;
    }
}

/// `new`, unless that is as good as `old`.
fn unless_near(old: Option<Offset>, new: Offset) -> Option<Offset> {
    old.filter(|old| old.0.abs_diff(new.0) <= JITTER_MICROS).or(Some(new))
}
