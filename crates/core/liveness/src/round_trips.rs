//! How long heartbeats take to one incarnation of a neighbour, and back.
//!
//! Each end notes when a heartbeat was heard by its own clock, less when it was sent by the other's.
//! The clocks' difference cancels in the sum of both directions. Every heartbeat is timed, so a node
//! that is often stopped cannot hide that by answering only the last of those that waited for it.

use quillmark_model::Moment;
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, time::Duration};

/// How many seconds are remembered.
const SECONDS: usize = 32;
const RECENT_SECONDS: usize = 10;
/// A link is as slow as it was in this many of the recent ones, so no single stall counts.
const SLOW_SECONDS: usize = 5;
/// About as many round trips as the recent seconds have, and how many of them count as often.
const RECENT_TRIPS: usize = 100;
const OFTEN: usize = 7;

/// The least and the greatest time of some heartbeats, in microseconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OneWayDelay {
    least: i64,
    most: i64,
}

/// What a link's round trips have lately been.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Timing {
    /// What even the fastest take. Distance raises this, and loss or a lack of CPU does not.
    pub(crate) base: Duration,
    /// What the slowest of a second takes, in most seconds.
    pub(crate) tail: Duration,
    /// What several of the recent ones took, in however few seconds.
    pub(crate) often: Duration,
    /// What it takes in more than one second in eight, of the recent ones or of all.
    pub(crate) spike: Duration,
    /// The most that any recent one took.
    pub(crate) peak: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct RoundTrips {
    /// The way here, of the heartbeats that the neighbour has yet to be told of.
    inbound: Option<OneWayDelay>,
    /// There and back.
    pub(crate) times: Times,
}

/// The least and the greatest of some times, in each of the last seconds that had any.
#[derive(Debug, Default)]
pub(crate) struct Times {
    seconds: VecDeque<(u64, OneWayDelay)>,
    latest: VecDeque<i64>,
}

impl OneWayDelay {
    fn with(self, other: OneWayDelay) -> OneWayDelay {
        OneWayDelay { least: self.least.min(other.least), most: self.most.max(other.most) }
    }
}

impl RoundTrips {
    /// Times a heartbeat that was `sent` by the neighbour's clock, and tells of the `outbound` ones.
    pub(crate) fn hear(&mut self, sent: Moment, outbound: Option<OneWayDelay>, now: Moment) {
        let back = now.0.wrapping_sub(sent.0) as i64;
        let inbound = OneWayDelay { least: back, most: back };
        self.inbound = Some(self.inbound.map_or(inbound, |it| it.with(inbound)));
        let Some(OneWayDelay { least, most }) = outbound else { return };
        let both = OneWayDelay { least: least.wrapping_add(back), most: most.wrapping_add(back) };
        self.times.add(both, now);
    }

    /// What the next heartbeat should tell the neighbour.
    pub(crate) fn take_inbound(&mut self) -> Option<OneWayDelay> {
        self.inbound.take()
    }
}

impl Times {
    /// Notes that this node itself may not have run for so long.
    pub(crate) fn add_stall(&mut self, stall: Duration, now: Moment) {
        self.add(OneWayDelay { least: 0, most: stall.as_micros() as i64 }, now);
    }

    fn add(&mut self, new: OneWayDelay, now: Moment) {
        let second = now.0 / 1_000_000;
        match self.seconds.back_mut() {
            Some((last, one_way_delay)) if *last == second => {
                *one_way_delay = one_way_delay.with(new)
            }
            _ => self.seconds.push_back((second, new)),
        }
        if self.seconds.len() > SECONDS {
            self.seconds.pop_front();
        }
        self.latest.truncate(RECENT_TRIPS - 1);
        self.latest.push_front(new.most);
    }

    /// The most that any took in the last second that had some.
    pub(crate) fn worst_of_late(&self) -> Duration {
        Duration::from_micros(self.seconds.back().map_or(0, |it| it.1.most.max(0)) as u64)
    }

    /// The most that was reached both in the first three of the recent seconds, and in the last three.
    fn at_both_ends(&self) -> Duration {
        let most = |skip| self.seconds.iter().rev().skip(skip).take(3).map(|it| it.1.most).max();
        Duration::from_micros(most(0).min(most(RECENT_SECONDS - 3)).unwrap_or(0).max(0) as u64)
    }

    /// `None` until enough seconds have been timed.
    pub(crate) fn timing(&self) -> Option<Timing> {
        let worst = |rank: usize, among: usize, of: fn(&OneWayDelay) -> i64| {
            let mut all: Vec<_> =
                self.seconds.iter().rev().take(among).map(|(_, it)| of(it)).collect();
            all.sort_unstable();
            Some(Duration::from_micros(all[all.len().checked_sub(rank)?].max(0) as u64))
        };
        // The seconds in which a delay begins and ends show it in their slowest trips alone.
        let base = worst(SLOW_SECONDS - 2, RECENT_SECONDS, |it| it.least)?;
        // Loss spares some seconds by chance. One fewer will do if they are too far apart for one stall.
        let one_fewer = worst(SLOW_SECONDS - 1, RECENT_SECONDS, |it| it.most)?;
        let tail = worst(SLOW_SECONDS, RECENT_SECONDS, |it| it.most)?
            .max(one_fewer.min(self.at_both_ends()));
        let spike = |among| worst(among / 8 + 1, among, |it| it.most);
        let peak = worst(1, RECENT_SECONDS, |it| it.most)?;
        let mut latest = Vec::from_iter(self.latest.iter().copied());
        let rank = latest.len().saturating_sub(OFTEN);
        let often = Duration::from_micros((*latest.select_nth_unstable(rank).1).max(0) as u64);
        Some(Timing { base, tail, often, peak, spike: spike(RECENT_SECONDS)?.max(spike(SECONDS)?) })
    }
}
