//! How many calls to keep open at one node. Free of I/O and clocks.
//!
//! This is congestion control, by delay and by `BUSY`. A call that waits here costs the cluster nothing, and can
//! always be refused. One that waits in a socket or a node takes memory, and may end with an unknown outcome.

use std::time::Duration;
use tokio::time::Instant;

/// Before anything is known, and after a second in which the limit held nothing back.
const INITIAL: u32 = 128;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);
/// The limit is reviewed once an interval has lasted this long and a round trip, and has so many answers.
const INTERVAL: Duration = Duration::from_millis(20);
const LEAST_ANSWERS: u32 = 8;
/// For so long after it has fallen, it rises only slowly.
const CAUTION: Duration = Duration::from_millis(200);
/// The least step by which the latency of an empty node is taken to have grown.
const RISE: Duration = Duration::from_millis(5);
/// It falls if more than one answer in so many is `BUSY`.
const TOLERATED_BUSY: u32 = 8;

/// What the limit aims for.
#[derive(Clone, Copy)]
pub(crate) enum Aim {
    /// While every call can be served in time, only deadlines need guarding.
    Throughput,
    /// Once calls must be refused anyway, a longer queue serves no more of them.
    Latency,
}

impl Aim {
    /// The limit falls no further.
    fn least(self) -> u32 {
        [64, 8][self as usize]
    }

    /// How much longer than on an empty node a call may take.
    fn queueing(self) -> Duration {
        Duration::from_millis([200, 40][self as usize])
    }
}

pub(crate) struct Limit {
    size: u32,
    open: u32,
    /// For each aim, the mean latency when no more than its least were open, or any lower one since.
    unloaded: Option<[Duration; 2]>,
    /// A moving average.
    latency: Duration,
    /// Until the limit first falls, it doubles in each round trip.
    is_starting: bool,
    /// Answers to what was sent before this say nothing of the present size.
    lowered_at: Instant,
    reached_at: Instant,
    was_slow: bool,
    interval: Interval,
}

struct Interval {
    began: Instant,
    most_open: u32,
    served: u32,
    latencies: Duration,
    busy: u32,
}

impl Interval {
    fn new(began: Instant, most_open: u32) -> Interval {
        Interval { began, most_open, served: 0, latencies: Duration::ZERO, busy: 0 }
    }
}

impl Limit {
    pub(crate) fn new(now: Instant) -> Limit {
        Limit {
            size: INITIAL,
            open: 0,
            unloaded: None,
            latency: Duration::ZERO,
            is_starting: true,
            lowered_at: now,
            reached_at: now,
            was_slow: false,
            interval: Interval::new(now, 0),
        }
    }

    pub(crate) fn has_room(&self) -> bool {
        self.open < self.size
    }

    pub(crate) fn open(&mut self, now: Instant) {
        if now - self.reached_at >= FORGOTTEN_AFTER {
            self.size = INITIAL.max(self.open * 2);
            (self.reached_at, self.is_starting) = (now, true);
        }
        self.open += 1;
        self.interval.most_open = self.interval.most_open.max(self.open);
        if !self.has_room() {
            self.reached_at = now;
        }
    }

    /// How long calls have lately taken.
    pub(crate) fn latency(&self) -> Duration {
        self.latency
    }

    pub(crate) fn close(&mut self) {
        self.open -= 1;
    }

    /// Notes that a copy has been served, or refused as `BUSY`.
    pub(crate) fn observe(&mut self, sent_at: Instant, is_busy: bool, aim: Aim, now: Instant) {
        if !self.has_room() {
            self.reached_at = now;
        }
        if !is_busy {
            let latency = now - sent_at;
            self.latency = (self.latency * 15 + latency) / 16;
            // The first answer may have waited behind other clients' floods, so the stricter aim cannot trust it.
            let first = [latency, latency.min(Aim::Latency.queueing())];
            let unloaded = self.unloaded.get_or_insert(first)[aim as usize];
            let is_prompt = latency <= unloaded + Aim::Latency.queueing().max(unloaded / 2);
            self.size += u32::from(self.is_starting && is_prompt && self.open * 2 > self.size);
        }
        if sent_at < self.lowered_at {
            return;
        }
        let it = &mut self.interval;
        match is_busy {
            true => it.busy += 1,
            false => (it.served, it.latencies) = (it.served + 1, it.latencies + (now - sent_at)),
        }
        // Refusals come back at once, so a limit that is a little too high would bring a great many in an interval.
        let is_urgent = it.busy > it.served && it.busy * TOLERATED_BUSY > self.size;
        let is_over = now - it.began >= INTERVAL.max(self.latency);
        if (is_urgent || is_over) && it.served + it.busy >= LEAST_ANSWERS {
            self.review(aim, now);
        }
    }

    fn review(&mut self, aim: Aim, now: Instant) {
        let Interval { most_open, served, latencies, busy, .. } = self.interval;
        self.interval = Interval::new(now, self.open);
        let latency = latencies.checked_div(served);
        if let (Some(latency), Some(unloaded)) = (latency, &mut self.unloaded) {
            // An interval that follows a fall has only the calls that were quick enough to end in it.
            let latency = latency.max(self.latency);
            for (aim, it) in [Aim::Throughput, Aim::Latency].into_iter().zip(unloaded) {
                // It rises by steps, since the delay may be that of other clients, which are giving way too.
                let may_rise = most_open <= aim.least();
                *it = latency.min(if may_rise { *it * 5 / 4 + RISE } else { *it });
            }
        }
        let latency = latency.unwrap_or_default();
        let unloaded = self.unloaded.unwrap_or_default()[aim as usize];
        let allowed = aim.queueing().max(unloaded / 4);
        let (queueing, was_slow) = (latency.saturating_sub(unloaded), self.was_slow);
        self.was_slow = queueing > allowed;
        let is_standing = was_slow || matches!(aim, Aim::Latency);
        let kept = if busy * TOLERATED_BUSY > served + busy {
            0.8
        } else if queueing <= allowed {
            // Nor must such an interval raise the limit, or it would never get low enough to learn an empty node's latency.
            if most_open >= self.size && self.latency <= unloaded + allowed {
                let is_far_off = queueing < allowed / 4 && now - self.lowered_at >= CAUTION;
                self.size += 1 + self.size / if is_far_off { 2 } else { 8 };
            }
            return;
        } else if is_standing {
            (unloaded + allowed).div_duration_f64(latency).clamp(0.2, 0.9)
        } else {
            return; // One stall makes one interval slow.
        };
        self.size = aim.least().max((f64::from(self.size.min(most_open)) * kept) as u32);
        (self.lowered_at, self.reached_at, self.is_starting) = (now, now, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// A node that serves `rate` calls a millisecond, each after at least `millis`, and refuses what it has no `room` for.
    /// Returns how many it served and refused in the last 5 s of 15, and their median latency.
    fn flood(
        clients: usize,
        rate: usize,
        millis: impl Fn(u32) -> u32,
        room: usize,
    ) -> (usize, usize, Duration) {
        let mut now = Instant::now();
        let mut limits = Vec::from_iter((0..clients).map(|_| Limit::new(now)));
        let (mut queue, mut latencies, mut refused) = (VecDeque::new(), Vec::new(), 0);
        for tick in 0..15_000 {
            if tick == 10_000 {
                (latencies, refused) = (Vec::new(), 0);
            }
            let mut turned_away = Vec::new();
            for client in (0..clients).map(|it| (it + tick as usize) % clients) {
                while limits[client].has_room() {
                    limits[client].open(now);
                    match queue.len() < room {
                        true => queue.push_back((client, now)),
                        false => turned_away.push((client, now)),
                    }
                }
            }
            now += MILLISECOND;
            refused += turned_away.len();
            let least = millis(tick) * MILLISECOND;
            let served = (0..rate).map_while(|_| queue.pop_front_if(|it| now - it.1 >= least));
            let answers = served.map(|it| (it, false));
            for ((client, sent_at), is_busy) in
                answers.chain(turned_away.into_iter().map(|it| (it, true)))
            {
                limits[client].close();
                limits[client].observe(sent_at, is_busy, Aim::Latency, now);
                latencies.extend((!is_busy).then(|| now - sent_at));
            }
        }
        latencies.sort();
        (latencies.len(), refused, latencies[latencies.len() / 2])
    }

    #[test]
    fn floods_keep_a_node_full_and_its_queue_short() {
        for (clients, rate, room) in
            [(1, 20, usize::MAX), (1, 20, 448), (12, 20, 448), (12, 20, 2_000), (8, 1, 8_000)]
        {
            let outcome @ (served, refused, median) = flood(clients, rate, |_| 3, room);
            assert!(
                served >= 4_750 * rate && refused < served / 2,
                "{clients}, {room}: {outcome:?}"
            );
            // On the slow node, the least limits alone make a queue of 64 ms.
            let most = if rate == 1 { 300 } else { 100 };
            assert!(median <= most * MILLISECOND, "{clients}, {room}: {outcome:?}");
        }
    }

    #[test]
    fn a_node_that_has_become_slow_without_being_full_is_filled_again() {
        let (served, ..) = flood(1, 20, |tick| if tick < 1_000 { 3 } else { 100 }, usize::MAX);
        assert!(served >= 85_000, "{served}");
    }

    /// How many calls a node without any queue serves in 5 s, each after `millis` of its number and the time.
    fn served_without_queue(millis: impl Fn(u64, u64) -> u64) -> usize {
        let began = Instant::now();
        let (mut limit, mut open, mut calls, mut served) = (Limit::new(began), Vec::new(), 0, 0);
        for tick in 0..15_000 {
            let now = began + tick as u32 * MILLISECOND;
            for (sent_at, _) in Vec::from_iter(open.extract_if(.., |(_, due)| *due <= tick)) {
                limit.close();
                limit.observe(sent_at, false, Aim::Latency, now);
                served += usize::from(tick >= 10_000);
            }
            // It is offered one a millisecond.
            if limit.has_room() {
                limit.open(now);
                calls += 1;
                open.push((now, tick + millis(calls, tick)));
            }
        }
        served
    }

    #[test]
    fn latencies_that_vary_for_other_reasons_are_not_taken_for_a_queue() {
        let draw = |key: u64, bound| {
            (key.wrapping_mul(key + 7).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 33) % bound
        };
        let by_distance =
            served_without_queue(|call, _| [30, 60, 120, 240][draw(call, 4) as usize]);
        let by_spells = served_without_queue(|_, tick| 60 + draw(tick / 300, 100));
        assert!(by_distance >= 4_500 && by_spells >= 3_500, "{by_distance}, {by_spells}");
    }
}
