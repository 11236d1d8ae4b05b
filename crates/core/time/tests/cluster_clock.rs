//! The cluster clock, among nodes that all exchange reports ten times a second. The first three are the voters.

use quillmark_model::{IncarnationId, Moment, NodeId};
use quillmark_time::{ClockReport, ClockTrouble, ClusterClock, WallTime};

const SECOND: i64 = 1_000_000;
const TICK: i64 = SECOND / 10;
const YEAR: i64 = 365 * 86_400 * SECOND;
const EPOCH: i64 = 1_800_000_000 * SECOND;

#[derive(Default)]
struct Node {
    clock: Option<ClusterClock>,
    error: i64,
    /// The true time at which its monotonic clock showed 0.
    origin: i64,
    is_paused: bool,
    /// Each with the true time of its arrival, and its sender.
    mail: Vec<(i64, NodeId, ClockReport)>,
}

struct Cluster {
    now: i64,
    delay: i64,
    nodes: Vec<Node>,
}

impl Cluster {
    /// Nodes that are down, and whose wall clocks have these `errors`.
    fn new(errors: &[i64]) -> Cluster {
        let nodes = errors.iter().map(|&error| Node { error, ..Node::default() }).collect();
        Cluster { now: 0, delay: 0, nodes }
    }

    fn running(errors: &[i64]) -> Cluster {
        let mut cluster = Cluster::new(errors);
        (0..errors.len()).for_each(|node| cluster.start(node));
        cluster.run(10);
        cluster
    }

    fn start(&mut self, node: usize) {
        let clock = ClusterClock::new(node as NodeId, IncarnationId(self.now as u64), Moment(0));
        (self.nodes[node].clock, self.nodes[node].origin) = (Some(clock), self.now);
    }

    fn set_all(&mut self, error: i64) {
        self.nodes.iter_mut().for_each(|it| it.error = error);
    }

    fn clocks(&self, node: usize) -> (Moment, WallTime) {
        let Node { origin, error, .. } = self.nodes[node];
        (Moment((self.now - origin) as u64), WallTime((EPOCH + self.now + error) as u64))
    }

    fn run(&mut self, seconds: i64) {
        (0..10 * seconds).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        self.now += TICK;
        for id in 0..self.nodes.len() {
            let ((moment, wall), count) = (self.clocks(id), self.nodes.len() as NodeId);
            let Node { clock: Some(clock), is_paused: false, mail, .. } = &mut self.nodes[id]
            else {
                continue;
            };
            clock.advance(moment, wall);
            for (_, from, report) in mail.extract_if(.., |it| it.0 <= self.now) {
                clock.observe(from, &report);
            }
            clock.evaluate(&[0, 1, 2]);
            let reports = Vec::from_iter((0..count).map(|to| clock.report(to)));
            for (to, report) in reports.into_iter().enumerate().filter(|it| it.0 != id) {
                self.nodes[to].mail.push((self.now + self.delay, id as NodeId, report));
            }
        }
    }

    /// By how many whole seconds the node's time of day and its write time are off.
    fn errors(&self, node: usize) -> (i64, Option<i64>) {
        let verdict = self.nodes[node].clock.as_ref().unwrap().current();
        let ((now, own), truth) = (self.clocks(node), EPOCH + self.now);
        let off = |time: WallTime| (time.0 as i64 - truth + SECOND / 2).div_euclid(SECOND);
        (off(verdict.for_deadlines(now, own)), verdict.write_time(now, own).map(off))
    }

    #[track_caller]
    fn demand_of_all(&self, errors: (i64, Option<i64>)) {
        (0..self.nodes.len()).for_each(|it| assert_eq!(self.errors(it), errors, "node {it}"));
    }

    fn trouble(&self, node: usize) -> Option<ClockTrouble> {
        self.nodes[node].clock.as_ref().unwrap().current().trouble()
    }
}

#[test]
fn most_voters_overrule_any_number_of_other_clocks() {
    let mut cluster = Cluster::running(&[YEAR, 0, 0, YEAR, YEAR, YEAR, -YEAR]);
    cluster.run(200);
    cluster.demand_of_all((0, Some(0)));
    let troubles = [0, 1, 6].map(|node| cluster.trouble(node));
    assert_eq!(troubles, [Some(ClockTrouble::Ahead), None, Some(ClockTrouble::Behind)]);
}

/// Bug 558.
#[test]
fn a_cold_start_guesses_nothing() {
    for error in [YEAR, 35 * SECOND, -32 * SECOND] {
        let mut cluster = Cluster::new(&[error, 0, 0]);
        [0, 1].into_iter().for_each(|node| cluster.start(node));
        cluster.run(100);
        assert_eq!([cluster.errors(0).1, cluster.errors(1).1], [None; 2]);
        assert_eq!(cluster.trouble(0), Some(ClockTrouble::Disputed));
        cluster.start(2);
        cluster.run(2);
        cluster.demand_of_all((0, Some(0)));
    }
}

#[test]
fn a_node_that_hears_most_voters_starts_the_clock_though_they_do_not_hear_each_other() {
    let mut cluster = Cluster::new(&[0, 0, 0, YEAR]);
    [0, 2, 3].into_iter().for_each(|node| cluster.start(node));
    for _ in 0..20 {
        cluster.tick();
        cluster.nodes[2].mail.retain(|it| it.1 != 0);
    }
    assert_eq!([0, 2, 3].map(|node| cluster.errors(node)), [(0, Some(0)); 3]);
}

/// Bug 556.
#[test]
fn a_voter_that_is_not_heard_still_counts() {
    let mut cluster = Cluster::running(&[0, 0, 0, 0]);
    (cluster.nodes[1].clock, cluster.nodes[2].clock) = (None, None);
    cluster.set_all(YEAR);
    cluster.run(200);
    assert_eq!([cluster.errors(0).1, cluster.errors(3).1], [Some(0); 2]);
}

#[test]
fn deadlines_follow_a_step_of_all_clocks_at_once_and_dates_after_a_minute() {
    for step in [100, -100] {
        let mut cluster = Cluster::running(&[0; 4]);
        cluster.run(100);
        cluster.set_all(step * SECOND);
        cluster.run(1);
        cluster.demand_of_all((step, Some(0)));
        cluster.run(58);
        cluster.demand_of_all((step, Some(0)));
        cluster.run(5);
        cluster.demand_of_all((step, Some(step)));
    }
}

/// Bug 554.
#[test]
fn a_short_jump_moves_no_date_however_soon_after_a_start_it_comes() {
    let mut cluster = Cluster::running(&[0, 0, 50 * SECOND]);
    for _ in 0..5 {
        cluster.set_all(40 * SECOND);
        cluster.run(55);
        cluster.set_all(0);
        cluster.run(2);
        cluster.demand_of_all((0, Some(0)));
    }
}

#[test]
fn readings_are_not_in_a_row_if_a_node_was_away_between_them() {
    let mut cluster = Cluster::running(&[0; 3]);
    for _ in 0..3 {
        cluster.set_all(YEAR);
        cluster.run(1);
        cluster.nodes[0].is_paused = false;
        cluster.run(40);
        cluster.nodes[0].is_paused = true;
        cluster.set_all(0);
        cluster.run(10);
        assert_eq!(cluster.errors(1), (0, Some(0)));
    }
}

#[test]
fn nodes_that_restart_in_turn_during_a_jump_inherit_the_clock() {
    let mut cluster = Cluster::running(&[0; 3]);
    cluster.set_all(YEAR);
    for node in 0..3 {
        cluster.run(3);
        cluster.start(node);
    }
    cluster.run(3);
    cluster.demand_of_all((YEAR / SECOND, Some(0)));
}

#[test]
fn without_the_voters_no_write_is_dated_but_one_wrong_clock_judges_no_deadline() {
    let mut cluster = Cluster::new(&[0, 0, 0, -YEAR, 0]);
    [0, 3, 4].into_iter().for_each(|node| cluster.start(node));
    cluster.run(10);
    assert_eq!([0, 3, 4].map(|node| cluster.errors(node)), [(0, None); 3]);
}

#[test]
fn nodes_behind_slow_links_get_a_clock_and_no_right_one_is_called_wrong() {
    let mut cluster = Cluster::new(&[0, 0, 0, 0, YEAR]);
    cluster.delay = 3 * SECOND;
    (0..5).for_each(|node| cluster.start(node));
    cluster.run(200);
    assert!((0..4).all(|it| cluster.errors(it) == (0, Some(0)) && cluster.trouble(it).is_none()));
    assert_eq!(cluster.errors(4), (3, Some(-3)));
}

#[test]
fn a_first_clock_is_not_taken_from_reports_that_have_waited_out_a_pause() {
    let mut cluster = Cluster::running(&[0, 0, 0, -YEAR]);
    cluster.start(3);
    cluster.tick();
    cluster.nodes[3].is_paused = true;
    cluster.run(30);
    cluster.nodes[3].is_paused = false;
    for _ in 0..20 {
        cluster.tick();
        assert!(cluster.errors(3).1.is_none_or(|it| it == 0));
    }
    assert_eq!(cluster.errors(3), (0, Some(0)));
}

#[test]
fn a_machine_whose_monotonic_clock_stood_still_judges_deadlines_rightly_from_the_moment_it_wakes() {
    for node in [0, 3] {
        let mut cluster = Cluster::running(&[0; 4]);
        cluster.nodes[node].is_paused = true;
        cluster.run(30);
        cluster.nodes[node].origin += 30 * SECOND;
        cluster.nodes[node].is_paused = false;
        for _ in 0..20 {
            assert_eq!(cluster.errors(node).0, 0);
            cluster.tick();
        }
        cluster.demand_of_all((0, Some(0)));
    }
}
