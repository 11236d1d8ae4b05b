//! A node's lanes, and how many of them are open.
//!
//! Each round has a fixed cost in packets and system calls, so one lane serves a light load more cheaply than
//! two. A lane that rests little may still serve well, since its rounds then grow and share that cost. So what opens
//! another is the *wait*: how long a packet that arrives at a random moment waits for a round under way to end.
//! What a lane waits for a core does not count, since another lane would only add to that.
//!
//! Only an open lane is given client connections, or mail from other threads. Any lane follows the groups whose
//! leaders' messages come on its links.

use super::{crowding::shortage, port::Port};
use crate::Node;
use parking_lot::Mutex;
use quillmark_telemetry::{Counter, Gauge, Telemetry};
use quillmark_transport::MAX_LANES;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// How often the load is judged.
const INTERVAL: Duration = Duration::from_millis(40);
/// Another lane opens once the wait at any is longer than this, in two intervals in a row.
const OPEN_AT: Duration = Duration::from_micros(240);
/// One closes if the others could have taken its work at a mean wait of under this, for a whole [`CLOSE_AFTER`].
const CLOSE_AT: Duration = Duration::from_micros(200);
const CLOSE_AFTER: Duration = Duration::from_millis(480);
/// A lane with even less of a core than this is still judged as if it had so much, so that overload opens others.
const LEAST_PART_OF_CORE: f64 = 0.5;
/// Whatever arrives during a longer round counts as if it had met one of this length, so that a stall weighs little.
const LONGEST_ROUND: Duration = Duration::from_micros(1500);
/// How often the cores are counted.
const RECOUNT: Duration = Duration::from_secs(1);

/// How many of so many `workers` are lanes. The others run hot groups, and mail that can wait.
pub(crate) fn lanes_among(workers: usize) -> usize {
    (workers / 2).clamp(1, MAX_LANES)
}

pub(crate) struct Lanes {
    ports: Box<[Port]>,
    pub(crate) of_gateway: Arc<quillmark_gateway::Lanes>,
    /// How many the machine has room for.
    most: AtomicUsize,
    /// How crowded a lane was at the last judgement, in hundredths.
    crowding: AtomicUsize,
    opener: Mutex<Opener>,
    open: Gauge,
    rounds: Counter,
}

impl Lanes {
    pub(crate) fn new(runtimes: &[Handle], least: usize, telemetry: &Telemetry) -> Lanes {
        let open = telemetry.gauge("lanes_open", "Workers that the load has opened to clients");
        open.set(1);
        Lanes {
            ports: runtimes.iter().map(|_| Port::default()).collect(),
            of_gateway: Arc::new(quillmark_gateway::Lanes::new(runtimes.iter().cloned())),
            most: 1.into(),
            crowding: 0.into(),
            opener: Mutex::new(Opener::new(least.clamp(1, runtimes.len()), Instant::now())),
            open,
            rounds: telemetry
                .counter("lane_rounds_total", "Times that a lane has read, run and written"),
        }
    }

    pub(crate) fn port(&self, lane: usize) -> &Port {
        &self.ports[lane]
    }

    /// How short of cores the lanes have lately been, from 0 to 1.
    pub(crate) fn shortage_of_cores(&self) -> f64 {
        shortage(self.crowding.load(Relaxed) as f64 / 100.0)
    }

    /// Lets half of the process's cores have a lane, however they change. Its thread must be free to run on all of them.
    pub(crate) async fn follow_cores(&self) -> ! {
        loop {
            let cores = thread::available_parallelism().map_or(1, usize::from);
            self.most.store(cores.div_ceil(2).min(self.ports.len()), Relaxed);
            tokio::time::sleep(RECOUNT).await;
        }
    }

    /// Counts a round of `lane`, and opens or closes lanes if that is due.
    pub(super) fn note_round(
        &self,
        node: &Node,
        lane: usize,
        round: Range<Instant>,
        crowding: f64,
    ) {
        let (length, now) = (round.end - round.start, round.end);
        self.rounds.add(1);
        self.of_gateway.note_round(lane, round);
        self.ports[lane].squared_rounds.fetch_add(square(length, crowding), Relaxed);
        let Some(mut opener) = self.opener.try_lock().filter(|it| it.is_due(now)) else { return };
        let squares = self.ports.iter().map(|port| port.squared_rounds.swap(0, Relaxed));
        let wait = mean_wait(squares.fold(0, u64::max), now - opener.judged);
        let open = opener.judge(wait, self.most.load(Relaxed), now);
        node.replicas.set_open_lanes(open);
        self.of_gateway.set_open(open);
        self.open.set(open as u64);
        self.crowding.store((crowding * 100.0) as usize, Relaxed);
    }
}

/// What a round adds to [`Port::squared_rounds`].
fn square(length: Duration, crowding: f64) -> u64 {
    let own = length.min(LONGEST_ROUND).mul_f64((1.0 - crowding).max(LEAST_PART_OF_CORE));
    (length.as_micros() * own.as_micros()) as u64
}

/// Renewal theory's mean residual time, for a lane whose rounds came to `squares` in this `time`.
fn mean_wait(squares: u64, time: Duration) -> Duration {
    Duration::from_micros(squares / 2 / time.as_micros() as u64)
}

/// Decides how many lanes are open. It opens soon and closes slowly, since each change moves connections.
struct Opener {
    least: usize,
    open: usize,
    judged: Instant,
    /// Whether the wait was too long in the last interval, and no lane was opened for that.
    was_long: bool,
    /// Since when the waits have been gathered for closing a lane.
    gathered_since: Instant,
    /// Their sum, with each weighed by the part of [`CLOSE_AFTER`] that it lasted.
    gathered: Duration,
}

impl Opener {
    fn new(least: usize, now: Instant) -> Opener {
        Opener {
            least,
            open: least,
            judged: now,
            was_long: false,
            gathered_since: now,
            gathered: Duration::ZERO,
        }
    }

    fn is_due(&self, now: Instant) -> bool {
        now >= self.judged + INTERVAL
    }

    /// Takes in the longest `wait` at any lane since it last judged. Returns how many are open.
    fn judge(&mut self, wait: Duration, most: usize, now: Instant) -> usize {
        let is_long = wait > OPEN_AT;
        let opening = usize::from(is_long && self.was_long);
        self.gathered += wait.mul_f64((now - self.judged).div_duration_f64(CLOSE_AFTER));
        let periods = (now - self.gathered_since).div_duration_f64(CLOSE_AFTER);
        let tolerated = CLOSE_AT.mul_f64(periods * (1.0 - 1.0 / self.open as f64));
        let closing = if self.gathered < tolerated { periods as usize } else { 0 };
        if periods >= 1.0 || opening > 0 {
            (self.gathered_since, self.gathered) = (now, Duration::ZERO);
        }
        self.open = (self.open + opening).saturating_sub(closing).min(most).max(self.least);
        (self.judged, self.was_long) = (now, is_long && opening == 0);
        self.open
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Duration = OPEN_AT.saturating_mul(2);
    const TO_CLOSE: u128 = CLOSE_AFTER.as_micros().div_ceil(INTERVAL.as_micros());

    /// How many lanes are open after so many intervals with this `wait`.
    fn open_after(opener: &mut Opener, intervals: u128, wait: Duration, most: usize) -> usize {
        let judge = |_| opener.judge(wait, most, opener.judged + INTERVAL);
        (0..intervals).map(judge).fold(0, |_, open| open)
    }

    #[test]
    fn lanes_open_for_a_wait_that_lasts_and_close_only_after_a_steady_calm() {
        let opener = &mut Opener::new(1, Instant::now());
        for _ in 0..5 {
            assert_eq!(open_after(opener, 1, LONG, 4), 1);
            assert_eq!(open_after(opener, 1, OPEN_AT, 4), 1);
        }
        assert_eq!([(); 4].map(|()| open_after(opener, 2, LONG, 4)), [2, 3, 4, 4]);
        assert_eq!(open_after(opener, 5 * TO_CLOSE, CLOSE_AT, 4), 4);
        assert_eq!(open_after(opener, TO_CLOSE - 1, Duration::ZERO, 4), 4);
        assert_eq!([(); 4].map(|()| open_after(opener, TO_CLOSE, Duration::ZERO, 4)), [3, 2, 1, 1]);
    }

    #[test]
    fn a_lane_closes_if_the_others_have_room_for_its_work_and_a_stall_does_not_keep_it_open() {
        let opener = &mut Opener::new(1, Instant::now());
        assert_eq!(open_after(opener, 6, LONG, 4), 4);
        let wait = |percent| CLOSE_AT * percent / 100;
        assert_eq!([70, 60].map(|it| open_after(opener, 5 * TO_CLOSE, wait(it), 4)), [3, 2]);
        assert_eq!(open_after(opener, 1, LONG, 4), 2);
        assert_eq!(open_after(opener, TO_CLOSE - 1, wait(30), 4), 1);
    }

    #[test]
    fn rounds_that_are_long_only_for_want_of_a_core_open_no_lane() {
        let length = Duration::from_micros(700);
        let waits = [0.0, 0.4].map(|crowding| mean_wait(square(length, crowding), length));
        assert!(waits[0] > OPEN_AT && waits[1] < OPEN_AT);
    }

    #[test]
    fn a_lane_that_never_rests_is_too_slow_however_long_its_rounds_are_but_one_stall_is_not() {
        for length in [1, 2, 5, 40, 1_000].map(Duration::from_millis) {
            assert!(mean_wait(100 * square(length, 0.9), 100 * length) > OPEN_AT);
        }
        assert!(mean_wait(square(Duration::from_millis(5), 0.0), INTERVAL) < CLOSE_AT / 2);
    }

    #[test]
    fn lanes_follow_the_cores_as_they_come_and_go() {
        let opener = &mut Opener::new(1, Instant::now());
        assert_eq!([1, 4, 2].map(|most| open_after(opener, 10, LONG, most)), [1, 4, 2]);
    }

    #[test]
    fn an_operators_floor_holds_whatever_the_load_and_the_cores() {
        let opener = &mut Opener::new(3, Instant::now());
        assert_eq!([1, 4].map(|most| open_after(opener, 100, Duration::ZERO, most)), [3, 3]);
    }

    #[test]
    fn the_first_round_after_a_silence_closes_them() {
        let opener = &mut Opener::new(1, Instant::now());
        assert_eq!(open_after(opener, 10, LONG, 4), 4);
        assert_eq!(opener.judge(Duration::ZERO, 4, opener.judged + 3 * CLOSE_AFTER), 1);
    }
}
