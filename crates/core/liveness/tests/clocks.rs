//! Monitors whose wall clocks the test sets, joined by links with a delay.

use quillmark_liveness::{ClockTrouble, Excused, Health, Heartbeat, Monitor, Probation};
use quillmark_model::{BootId, Disk, DiskId, Moment, NodeId};

const MILLISECOND: u64 = 1_000;
const SECOND: u64 = 1_000_000;
const EPOCH: u64 = 1_800_000_000 * SECOND;

struct Node {
    monitor: Monitor,
    /// Of its wall clock, in seconds.
    error: i64,
    /// By how many microseconds it is behind, on top of that.
    lag: u64,
    /// How long its monotonic clock has stood still.
    slept: u64,
    is_paused: bool,
    /// How long what it sends takes to arrive.
    delay: u64,
    inbox: Vec<(u64, NodeId, Heartbeat, Option<Probation>)>,
}

struct Nodes {
    now: u64,
    nodes: Vec<Node>,
}

impl Nodes {
    fn new(errors: &[i64]) -> Nodes {
        let ids = 0..errors.len() as NodeId;
        let start = |(node, &error): (NodeId, _)| {
            let mut monitor =
                Monitor::new(Disk { node, id: DiskId(1) }, BootId(1), false, Moment(0));
            monitor.follow_map(1, &ids.clone().filter(|&other| other != node).collect());
            Node { monitor, error, lag: 0, slept: 0, is_paused: false, delay: 0, inbox: Vec::new() }
        };
        let mut nodes = Nodes { now: 0, nodes: ids.clone().zip(errors).map(start).collect() };
        nodes.run(3 * SECOND);
        nodes
    }

    fn restart(&mut self, index: usize, error: i64) {
        let (node, count) = (index as NodeId, self.nodes.len() as NodeId);
        let disk = Disk { node, id: DiskId(1) };
        let mut monitor = Monitor::new(disk, BootId(self.now), false, Moment(0));
        monitor.follow_map(1, &(0..count).filter(|&other| other != node).collect());
        let node = &mut self.nodes[index];
        (node.monitor, node.error, node.slept) = (monitor, error, self.now);
    }

    fn clocks(&self, node: usize) -> (Moment, u64) {
        let Node { error, lag, slept, .. } = self.nodes[node];
        (
            Moment(self.now - slept),
            (EPOCH + self.now - lag).strict_add_signed(error * SECOND as i64),
        )
    }

    fn run(&mut self, time: u64) {
        self.run_checking(time, |_| {});
    }

    fn run_checking(&mut self, time: u64, check: impl Fn(&Nodes)) {
        for _ in 0..time / (10 * MILLISECOND) {
            self.now += 10 * MILLISECOND;
            for index in 0..self.nodes.len() {
                if !self.nodes[index].is_paused {
                    self.give_turn(index);
                }
            }
            check(self);
        }
    }

    /// Takes in one heartbeat for each peer at most, so that a backlog is judged while it lasts.
    fn give_turn(&mut self, index: usize) {
        let ((moment, wall), peers) = (self.clocks(index), self.nodes.len() - 1);
        let Node { monitor, inbox, delay, .. } = &mut self.nodes[index];
        monitor.advance(moment, wall);
        for (_, from, heartbeat, word) in inbox.extract_if(.., |it| it.0 <= self.now).take(peers) {
            word.into_iter().for_each(|it| monitor.hear_of_probation(from, it));
            monitor.receive(from, heartbeat);
        }
        let arrival = self.now + *delay;
        let (heartbeats, word) = (monitor.heartbeats(), monitor.probation());
        for (to, heartbeat) in heartbeats {
            self.nodes[to as usize].inbox.push((arrival, index as NodeId, heartbeat, word));
        }
    }

    fn troubles(&self) -> Vec<Option<ClockTrouble>> {
        self.nodes.iter().map(|it| it.monitor.time_of_day().trouble()).collect()
    }

    /// By how many whole seconds the time that `node` goes by is wrong.
    fn error_of(&self, node: usize) -> i64 {
        let (moment, wall) = self.clocks(node);
        let time = self.nodes[node].monitor.time_of_day().unix_micros(moment, wall);
        (time as i64 - (EPOCH + self.now) as i64) / SECOND as i64
    }

    /// The same for the time that it dates writes by, if it does.
    fn date_error_of(&self, node: usize) -> Option<i64> {
        let ((moment, wall), time) = (self.clocks(node), self.nodes[node].monitor.time_of_day());
        let steady = time.steady_unix_micros(moment, time.unix_micros(moment, wall));
        time.has_present().then(|| (steady as i64 - (EPOCH + self.now) as i64) / SECOND as i64)
    }

    /// The same for the time that it takes a majority to agree on.
    fn agreed_error_of(&self, node: usize) -> Option<i64> {
        let time =
            self.nodes[node].monitor.time_of_day().agreed_unix_micros(self.clocks(node).0)?;
        Some((time as i64 - (EPOCH + self.now) as i64) / SECOND as i64)
    }
}

#[test]
fn a_time_is_agreed_only_while_a_majority_is_heard_to_agree() {
    let is_never_wrong = |it: &Nodes| assert_eq!(it.agreed_error_of(0).unwrap_or(0), 0);
    let mut nodes = Nodes::new(&[0, 0, 0]);
    assert_eq!(nodes.agreed_error_of(0), Some(0));
    nodes.nodes[0].error = 86_400;
    is_never_wrong(&nodes);
    nodes.run_checking(3 * SECOND, is_never_wrong);
    assert_eq!(nodes.agreed_error_of(0), Some(0));

    for silent in [2, 1] {
        nodes.nodes[silent].is_paused = true;
        nodes.run_checking(70 * SECOND, is_never_wrong);
        assert_eq!(nodes.agreed_error_of(0), None);
    }

    nodes.restart(0, 86_400);
    nodes.restart(1, 0);
    nodes.nodes[1].is_paused = false;
    nodes.run_checking(70 * SECOND, |it| assert_eq!(it.agreed_error_of(0), None));
    nodes.nodes[0].error = 0;
    nodes.run_checking(3 * SECOND, is_never_wrong);
    assert_eq!(nodes.agreed_error_of(0), Some(0));
}

#[test]
fn right_clocks_agree_over_slow_links() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.nodes.iter_mut().for_each(|it| it.delay = 300 * MILLISECOND);
    (0..3).for_each(|node| nodes.restart(node, 0));
    nodes.run(6 * SECOND);
    assert_eq!(nodes.agreed_error_of(0), Some(0));
}

#[test]
fn a_minority_goes_by_the_other_clocks_until_its_own_are_set() {
    let mut nodes = Nodes::new(&[-30, 86_400, 0, 0, 0]);
    assert_eq!(
        nodes.troubles()[..3],
        [Some(ClockTrouble::Behind), Some(ClockTrouble::Ahead), None]
    );
    let health = nodes.nodes[2].monitor.liveness_snapshot().get(0).unwrap().health;
    assert_eq!(health, Health::WrongClock);
    nodes.nodes.iter_mut().for_each(|it| it.error = 0);
    nodes.run_checking(4 * SECOND, |it| assert!((0..5).all(|node| it.error_of(node) == 0)));
    assert_eq!(nodes.troubles(), [None; 5]);
}

#[test]
fn a_clock_that_goes_back_is_not_followed_even_for_a_moment() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.nodes[0].error = -30;
    assert_eq!(nodes.error_of(0), 0);
    nodes.run_checking(3 * SECOND, |it| assert_eq!(it.error_of(0), 0));
}

#[test]
fn clocks_that_jump_together_are_followed_without_an_alarm() {
    let mut nodes = Nodes::new(&[7, 7, 7]);
    for error in [86_400, -86_400, 0] {
        for node in 0..3 {
            nodes.nodes[node].error = error;
            nodes.run_checking(SECOND / 2, |it| assert_eq!(it.troubles(), [None; 3]));
        }
        nodes.run_checking(3 * SECOND, |it| assert_eq!(it.troubles(), [None; 3]));
        assert!((0..3).all(|node| nodes.error_of(node) == error));
    }
}

#[test]
fn the_time_of_entries_follows_a_step_ahead_only_once_it_has_lasted() {
    let steady_error = |nodes: &Nodes| {
        let ((moment, wall), time) = (nodes.clocks(0), nodes.nodes[0].monitor.time_of_day());
        let steady = time.steady_unix_micros(moment, time.unix_micros(moment, wall));
        (steady as i64 - (EPOCH + nodes.now) as i64) / SECOND as i64
    };
    let mut nodes = Nodes::new(&[0, 0, 0]);
    for (error, seconds) in [(300, 59), (0, 1), (500, 59)] {
        nodes.nodes.iter_mut().for_each(|it| it.error = error);
        assert_eq!(steady_error(&nodes), 0);
        nodes.run_checking(seconds * SECOND, |it| assert_eq!(steady_error(it), 0));
    }
    nodes.run(2 * SECOND);
    assert_eq!(steady_error(&nodes), 500);
    nodes.nodes.iter_mut().for_each(|it| it.error = 0);
    nodes.run(3 * SECOND);
    assert_eq!(steady_error(&nodes), 0);
}

#[test]
fn no_delay_or_pause_makes_a_right_clock_look_wrong() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    let is_right = |it: &Nodes| {
        assert_eq!(it.troubles(), [None; 3]);
        assert!((0..3).all(|node| it.error_of(node) == 0));
    };
    for delay in [300 * MILLISECOND, 3 * SECOND, 8 * SECOND, 0] {
        nodes.nodes[1..].iter_mut().for_each(|it| it.delay = delay);
        nodes.run_checking(20 * SECOND, is_right);
        for is_paused in [true, false] {
            nodes.nodes[0].is_paused = is_paused;
            nodes.run_checking(20 * SECOND, is_right);
        }
    }
}

#[test]
fn a_machine_that_wakes_is_not_set_back_by_what_it_knew_before_or_finds_queued() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.nodes[0].is_paused = true;
    nodes.run(60 * SECOND);
    (nodes.nodes[0].is_paused, nodes.nodes[0].slept) = (false, 60 * SECOND);
    nodes.run_checking(20 * SECOND, |it| assert_eq!(it.error_of(0), 0));
}

#[test]
fn of_two_clocks_the_one_that_did_not_jump_is_believed() {
    for error in [-30, 30] {
        let mut nodes = Nodes::new(&[0, 0]);
        nodes.nodes[0].error = error;
        nodes.run(3 * SECOND);
        assert_eq!([nodes.error_of(0), nodes.error_of(1)], [0, 0]);
        assert!(matches!(nodes.troubles()[..], [Some(_), None]));
    }
}

#[test]
fn a_clock_that_is_believed_for_keeping_its_time_may_drift_against_the_monotonic_one() {
    let mut nodes = Nodes::new(&[0, 0]);
    nodes.nodes[0].error = -30;
    // By 500 parts in a million, and by two seconds in all.
    for _ in 0..4_000 {
        nodes.nodes[0].slept += SECOND / 2_000;
        nodes.run(SECOND);
        assert_eq!(nodes.error_of(0), 0);
    }
}

#[test]
fn clocks_that_have_never_agreed_are_reported_and_their_nodes_go_on_leading() {
    let nodes = Nodes::new(&[0, 30]);
    assert_eq!(nodes.troubles(), [Some(ClockTrouble::Disputed); 2]);
    let snapshot = nodes.nodes[0].monitor.liveness_snapshot();
    assert!(snapshot.iter().all(|it| it.health == Health::Healthy));
}

#[test]
fn a_node_that_starts_while_another_is_down_goes_by_the_one_that_has_kept_its_time() {
    for error in [-30, 30] {
        let mut nodes = Nodes::new(&[0, 0, 0]);
        nodes.nodes[2].is_paused = true;
        nodes.run(3 * SECOND);
        nodes.restart(0, error);
        nodes.run(3 * SECOND);
        assert_eq!([nodes.error_of(0), nodes.error_of(1)], [0, 0]);

        // A clock that is overruled convinces nobody.
        nodes.restart(1, 0);
        nodes.run_checking(3 * SECOND, |it| assert_eq!([it.error_of(0), it.error_of(1)], [0, 0]));
    }
}

/// Lags node 1 by `first` while others hear it, and by `second` once it is alone. Then node 0 starts.
fn start_beside_a_clock_that_stepped(first: u64, second: u64, error: i64) -> Nodes {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.nodes[1].lag = first * MILLISECOND;
    nodes.run(3 * SECOND);
    (nodes.nodes[0].is_paused, nodes.nodes[2].is_paused) = (true, true);
    nodes.run(3 * SECOND);
    nodes.nodes[1].lag = second * MILLISECOND;
    nodes.restart(0, error);
    nodes.nodes[0].is_paused = false;
    nodes
}

#[test]
fn a_node_that_starts_does_not_take_up_a_clock_that_left_the_others_in_two_small_steps() {
    let mut nodes = start_beside_a_clock_that_stepped(800, 1_600, 0);
    nodes.run_checking(5 * SECOND, |it| assert_eq!(it.error_of(0), 0));
}

#[test]
fn a_node_that_starts_takes_up_a_clock_that_stepped_but_is_still_near_the_others() {
    let mut nodes = start_beside_a_clock_that_stepped(300, 800, -30);
    nodes.run(3 * SECOND);
    assert_eq!(nodes.error_of(0), 0);
}

/// Node 0 starts only once that clock has been alone for so many seconds.
#[test]
fn a_clock_that_left_the_others_is_not_taken_up_however_long_it_was_alone() {
    for (second, seconds) in [(1_100, 130), (1_800, 1_000)] {
        let mut nodes = start_beside_a_clock_that_stepped(900, second, 0);
        nodes.nodes[0].is_paused = true;
        nodes.run(seconds * SECOND);
        nodes.nodes[0].inbox.clear();
        nodes.restart(0, 0);
        nodes.nodes[0].is_paused = false;
        nodes.run_checking(5 * SECOND, |it| assert_eq!(it.error_of(0), 0));
    }
}

#[test]
fn a_clock_that_left_the_others_is_not_taken_up_however_long_it_was_disputed() {
    let mut nodes = start_beside_a_clock_that_stepped(900, 1_100, 0);
    nodes.run_checking(300 * SECOND, |it| assert_eq!(it.error_of(0), 0));
}

#[test]
fn a_node_does_not_follow_its_own_clock_through_small_steps_that_are_far_apart() {
    let mut nodes = Nodes::new(&[0, 0]);
    for _ in 0..4 {
        nodes.nodes[0].lag += 900 * MILLISECOND;
        nodes.run(1_000 * SECOND);
    }
    assert_eq!([nodes.error_of(0), nodes.error_of(1)], [0, 0]);
    assert_eq!(nodes.troubles(), [Some(ClockTrouble::Behind), None]);
}

#[test]
fn a_node_that_was_alone_has_saved_up_no_allowance_for_a_neighbours_steps() {
    let mut nodes = Nodes::new(&[0, 0]);
    nodes.nodes[1].is_paused = true;
    nodes.run(1_000 * SECOND);
    nodes.nodes[1].inbox.clear();
    nodes.nodes[1].is_paused = false;
    nodes.nodes[0].error = 30;
    for _ in 0..2 {
        nodes.nodes[1].lag += 900 * MILLISECOND;
        nodes.run_checking(5 * SECOND, |it| assert!(it.error_of(0) >= 0));
    }
    assert_eq!(nodes.troubles()[0], Some(ClockTrouble::Disputed));
}

/// The queued heartbeats bound that clock so roughly that its old time and its new one both fit.
#[test]
fn a_node_that_was_paused_does_not_take_up_the_time_that_a_neighbour_had_before_it_was_set() {
    let mut nodes = Nodes::new(&[0, -4, 0, 0]);
    // Node 0 hears only the wrong clock, so it has no time to keep to.
    nodes.restart(0, 0);
    nodes.nodes[0].monitor.follow_map(2, &[1].into());
    nodes.run(SECOND);
    assert!(nodes.nodes[0].monitor.time_of_day().is_doubtful());
    nodes.nodes[0].is_paused = true;
    nodes.run(SECOND / 5);
    nodes.nodes[1].error = 0;
    nodes.run(20 * SECOND);
    nodes.nodes[0].is_paused = false;
    nodes.run_checking(10 * SECOND, |it| assert_eq!(it.error_of(0), 0));
}

#[test]
fn a_clock_that_is_far_off_is_overruled_over_slow_links_too() {
    for error in [-30, 30, 0] {
        let mut nodes = Nodes::new(&[0, 0, 0]);
        nodes.nodes.iter_mut().for_each(|it| it.delay = 300 * MILLISECOND);
        nodes.restart(0, error);
        nodes.run(6 * SECOND);
        assert!((0..3).all(|node| nodes.error_of(node) == 0));
        let troubled: Vec<_> = nodes.troubles().iter().map(Option::is_some).collect();
        assert_eq!(troubled, [error != 0, false, false]);
    }
}

#[test]
fn two_clocks_that_are_wrong_alike_do_not_outvote_three_over_slow_links() {
    for error in [-30, 30] {
        let mut nodes = Nodes::new(&[0; 5]);
        nodes.nodes.iter_mut().for_each(|it| it.delay = 300 * MILLISECOND);
        (0..5).for_each(|node| nodes.restart(node, if node < 2 { error } else { 0 }));
        nodes.run(6 * SECOND);
        assert_eq!([0, 1, 2, 3, 4].map(|node| nodes.error_of(node)), [0; 5]);
    }
}

#[test]
fn right_clocks_stay_right_through_any_mix_of_delays_pauses_sleep_and_restarts() {
    for seed in 1..=60_u64 {
        let mut state = seed;
        let mut draw = |below: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % below
        };
        let count = 2 + draw(4) as usize;
        let mut nodes = Nodes::new(&vec![0; count]);
        for _ in 0..60 {
            let (index, time) = (draw(count as u64) as usize, draw(300) * 10 * MILLISECOND);
            let fault = draw(5);
            match fault {
                0 => nodes.nodes[index].delay = draw(4) * time,
                1 => nodes.nodes[index].delay = 0,
                2 => nodes.restart(index, 0),
                _ => nodes.nodes[index].is_paused = true,
            }
            nodes.run_checking(time, |it| {
                assert!(it.troubles().iter().all(Option::is_none), "seed {seed}");
                assert!((0..count).all(|node| it.error_of(node) == 0), "seed {seed}");
            });
            nodes.nodes[index].is_paused = false;
            nodes.nodes[index].slept += if fault == 3 { time } else { 0 };
        }
    }
}

/// It loses one when it is fenced, and with that its seat in the metadata group.
#[test]
fn a_time_that_two_of_five_agreed_on_is_not_followed_once_a_node_has_fewer_neighbours() {
    let mut nodes = Nodes::new(&[0; 5]);
    let is_not_ahead = |it: &Nodes| {
        let ((moment, wall), time) = (it.clocks(0), it.nodes[0].monitor.time_of_day());
        assert!(time.steady_unix_micros(moment, wall) < EPOCH + it.now + SECOND);
    };
    nodes.nodes[2..].iter_mut().for_each(|it| it.is_paused = true);
    (0..2).for_each(|node| nodes.restart(node, 86_400));
    nodes.run_checking(3 * SECOND, is_not_ahead);
    nodes.nodes[0].monitor.follow_map(2, &[2, 3, 4].into());
    for node in 2..5 {
        nodes.nodes[node].inbox.clear();
        nodes.nodes[node].is_paused = false;
        nodes.run_checking(SECOND, is_not_ahead);
    }
    assert_eq!(nodes.agreed_error_of(0), Some(0));
}

#[test]
fn a_late_word_of_a_probation_dates_no_write_early() {
    for error_afterwards in [0, 500] {
        let mut nodes = Nodes::new(&[0, 0, 0]);
        nodes.nodes.iter_mut().for_each(|it| it.error = 500);
        nodes.run(SECOND);
        nodes.restart(0, 500);
        nodes.nodes[0].is_paused = true;
        nodes.run(SECOND);
        nodes.nodes.iter_mut().for_each(|it| it.error = error_afterwards);
        nodes.run(20 * SECOND);
        nodes.nodes[0].is_paused = false;
        nodes.run_checking(10 * SECOND, |it| assert_eq!(it.date_error_of(0).unwrap_or(0), 0));
        assert_eq!(nodes.date_error_of(0), Some(0));
    }
}

#[test]
fn a_machine_that_wakes_takes_up_the_present_of_the_others_without_a_probation() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.nodes[0].is_paused = true;
    nodes.run(600 * SECOND);
    nodes.nodes[0].inbox.clear();
    (nodes.nodes[0].is_paused, nodes.nodes[0].slept) = (false, 600 * SECOND);
    nodes.run(SECOND);
    assert_eq!(nodes.date_error_of(0), Some(0));
}

#[test]
fn a_node_without_a_present_gives_way_to_one_with_a_wrong_clock_until_that_tells_its_own() {
    let mut nodes = Nodes::new(&[0, 600, 0]);
    nodes.nodes[2].is_paused = true;
    nodes.restart(0, 0);
    for _ in 0..800 {
        nodes.nodes[0].inbox.iter_mut().for_each(|it| it.3 = None);
        nodes.nodes[0].monitor.excuse_clocks(Default::default);
        nodes.run(10 * MILLISECOND);
    }
    let gives_way = |it: &Nodes| {
        it.nodes[0].monitor.liveness_snapshot().get(1).unwrap().presence.unwrap().is_better_reached
    };
    assert_eq!((nodes.date_error_of(0), gives_way(&nodes)), (None, true));
    nodes.run(SECOND);
    assert_eq!((nodes.date_error_of(0), gives_way(&nodes)), (Some(0), false));
}

#[test]
fn a_node_that_starts_gets_a_present_though_its_neighbours_keep_to_two_different_ones() {
    let mut nodes = Nodes::new(&[-50, -50, -50]);
    nodes.nodes.iter_mut().for_each(|it| it.error = -20);
    nodes.nodes[0].delay = 20 * MILLISECOND;
    nodes.run(SECOND);
    nodes.restart(1, -20);
    for step in 0..400 {
        nodes.nodes.iter_mut().filter(|_| step == 200).for_each(|it| it.error = 0);
        nodes.nodes[1].inbox.iter_mut().for_each(|it| it.3 = None);
        nodes.run(10 * MILLISECOND);
    }
    nodes.restart(2, 0);
    nodes.nodes[1].delay = 50 * MILLISECOND;
    assert_eq!([0, 1].map(|node| nodes.date_error_of(node)), [Some(-50), Some(-20)]);
    for step in 0..600 {
        nodes.nodes[1].inbox.iter_mut().for_each(|it| it.3 = None);
        nodes.run(10 * MILLISECOND);
        assert!(step < 200 || nodes.date_error_of(2).is_some());
    }
}

#[test]
fn it_keeps_its_own_if_theirs_is_far_behind_the_ledger_time_that_it_has_heard() {
    let mut nodes = Nodes::new(&[-500, -500, -500]);
    nodes.nodes.iter_mut().for_each(|it| it.error = 0);
    nodes.run(SECOND);
    nodes.restart(2, 0);
    nodes.nodes[2].monitor.hear_of_ledger_time(1_000 * EPOCH);
    nodes.run(2 * SECOND);
    nodes.run_checking(5 * SECOND, |it| assert_eq!(it.date_error_of(2), Some(0)));
}

impl Nodes {
    /// Sets all clocks, and demands for so many seconds that no node which runs dates a write over `most` seconds late.
    fn hold_all_at(&mut self, error: i64, seconds: u64, most: i64) {
        self.nodes.iter_mut().for_each(|it| it.error = error);
        self.run_checking(seconds * SECOND, |it| {
            for node in (0..it.nodes.len()).filter(|&node| !it.nodes[node].is_paused) {
                assert!(it.date_error_of(node) <= Some(most), "node {node} at {}", it.now);
            }
        });
    }
}

#[test]
fn a_pause_over_the_end_of_a_short_jump_does_not_pass_its_probation() {
    for (jump, pause) in [(6, 56), (58, 3)] {
        let mut nodes = Nodes::new(&[0, 0, 0]);
        nodes.hold_all_at(86_400, jump, 0);
        nodes.nodes[0].is_paused = true;
        nodes.hold_all_at(0, pause, 0);
        nodes.nodes[0].inbox.clear();
        nodes.nodes[0].is_paused = false;
        nodes.hold_all_at(0, 3, 0);
        nodes.hold_all_at(86_400, 10, 0);
    }
}

#[test]
fn two_short_jumps_are_not_one_to_a_node_that_heard_no_clock_between_them() {
    for paused in [0..1, 1..3] {
        let mut nodes = Nodes::new(&[0, 0, 0]);
        nodes.hold_all_at(86_400, 30, 0);
        nodes.nodes[paused].iter_mut().for_each(|it| it.is_paused = true);
        nodes.hold_all_at(5, 20, 0);
        for node in &mut nodes.nodes {
            node.inbox.clear();
            node.is_paused = false;
        }
        nodes.hold_all_at(86_400, 59, 0);
        nodes.run(3 * SECOND);
        assert_eq!(nodes.date_error_of(0), Some(86_400));
    }
}

#[test]
fn a_second_jump_does_not_inherit_the_probation_of_one_that_nearly_returned() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    for (error, seconds) in [(86_400, 3), (3, 52), (86_400, 10), (3, 61)] {
        nodes.hold_all_at(error, seconds, 3);
    }
    assert_eq!(nodes.date_error_of(0), Some(3));
}

#[test]
fn nodes_that_start_during_a_jump_take_the_word_of_one_that_was_left_alone() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.hold_all_at(86_400, 3, 0);
    nodes.nodes[1..].iter_mut().for_each(|it| it.is_paused = true);
    nodes.hold_all_at(86_400, 20, 0);
    for node in 1..3 {
        nodes.restart(node, 86_400);
        nodes.nodes[node].inbox.clear();
        nodes.nodes[node].is_paused = false;
        nodes.hold_all_at(86_400, 10, 0);
        assert_eq!(nodes.date_error_of(node), Some(0));
    }
}

#[test]
fn a_clock_that_is_heard_late_settles_what_the_first_present_left_open() {
    for wrong in [-50, 50] {
        let mut nodes = Nodes::new(&[0, 0, 0]);
        nodes.nodes[2].is_paused = true;
        nodes.nodes.iter_mut().for_each(|it| it.inbox.clear());
        nodes.restart(0, wrong);
        nodes.restart(1, 0);
        for _ in 0..100 {
            nodes.nodes.iter_mut().for_each(|it| it.monitor.excuse_clocks(Default::default));
            nodes.run(100 * MILLISECOND);
        }
        assert!(nodes.date_error_of(1).is_some());
        nodes.restart(2, 0);
        nodes.nodes[2].inbox.clear();
        nodes.nodes[2].is_paused = false;
        nodes.run(SECOND);
        nodes.run_checking(5 * SECOND, |it| {
            assert_eq!([0, 1].map(|node| it.date_error_of(node)), [Some(0); 2]);
            // The others' last word of their old present holds it up.
            assert_eq!(it.date_error_of(2).unwrap_or(0), 0);
        });
        nodes.run_checking(70 * SECOND, |it| {
            assert_eq!([0, 1, 2].map(|node| it.date_error_of(node)), [Some(0); 3]);
        });
    }
}

#[test]
fn the_excuse_of_a_clock_that_has_returned_does_not_pass_to_the_next_that_falls_silent() {
    let mut nodes = Nodes::new(&[0; 4]);
    nodes.nodes[2..].iter_mut().for_each(|it| it.error = -600);
    nodes.run(SECOND);
    nodes.nodes[3].is_paused = true;
    nodes.run(7 * SECOND);
    nodes.nodes[0].monitor.excuse_clocks(|| Excused { shut_out: 1, all_at_first: true });
    nodes.nodes[3].inbox.clear();
    (nodes.nodes[1].is_paused, nodes.nodes[3].is_paused) = (true, false);
    nodes.run_checking(SECOND, |it| assert_eq!(it.date_error_of(0), Some(0)));
}

/// One of these delays has the clock return in the very turn in which the other is given up.
#[test]
#[should_panic(expected = "assertion `left == right` failed:")]
fn nor_does_it_pass_if_both_happen_at_once() {
    for turns in 0..100 {
        let mut nodes = Nodes::new(&[0; 4]);
        nodes.nodes[2..].iter_mut().for_each(|it| it.error = -600);
        nodes.run(SECOND);
        nodes.nodes[3].is_paused = true;
        nodes.run(7 * SECOND);
        nodes.nodes[0].monitor.excuse_clocks(|| Excused { shut_out: 1, all_at_first: true });
        nodes.nodes[1].is_paused = true;
        nodes.run(turns * 10 * MILLISECOND);
        nodes.nodes[3].inbox.clear();
        nodes.nodes[3].is_paused = false;
        nodes.run_checking(SECOND, |it| assert_eq!(it.date_error_of(0), Some(0), "{turns} turns"));
    }
}

#[test]
#[should_panic(expected = "it follows a short jump")]
fn a_short_jump_moves_no_present_within_what_the_first_clocks_left_open() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.nodes[2].is_paused = true;
    nodes.nodes.iter_mut().for_each(|it| it.inbox.clear());
    nodes.restart(0, 50);
    nodes.restart(1, 0);
    for _ in 0..100 {
        nodes.nodes.iter_mut().for_each(|it| it.monitor.excuse_clocks(Default::default));
        nodes.run(100 * MILLISECOND);
    }
    assert_eq!(nodes.date_error_of(1), Some(0));
    nodes.nodes.iter_mut().for_each(|it| it.error += 600);
    nodes.run_checking(5 * SECOND, |it| {
        assert!(it.date_error_of(1) <= Some(0), "it follows a short jump");
    });
}

#[test]
#[should_panic(expected = "it takes two jumps for one")]
fn two_short_jumps_are_not_one_to_a_node_that_missed_a_few_seconds_between_them() {
    let mut nodes = Nodes::new(&[0, 0, 0]);
    nodes.hold_all_at(86_400, 40, 0);
    nodes.nodes[0].is_paused = true;
    nodes.hold_all_at(0, 3, 0);
    nodes.hold_all_at(86_400, 1, 0);
    nodes.nodes[0].inbox.clear();
    nodes.nodes[0].is_paused = false;
    nodes.run_checking(40 * SECOND, |it| {
        assert!(it.date_error_of(0) <= Some(0), "it takes two jumps for one");
    });
}
