//! Two monitors, joined by a link that the test controls.

use quillmark_liveness::{DiskReport, Heartbeat, Monitor};
use quillmark_model::{Disk, DiskId, IncarnationId, LeaderEligibility, Moment, NodeId};
use std::time::Duration;

const TICK: Duration = Duration::from_millis(100);

struct Pair {
    now: Moment,
    /// Nodes 1 and 2.
    monitors: [Monitor; 2],
    /// Whether what each sends is lost.
    muted: [bool; 2],
    /// All that node 2 ever sent.
    recording: Vec<Heartbeat>,
}

fn start(node: NodeId, disk: u64, incarnation: u64, now: Moment) -> Monitor {
    let mut monitor = Monitor::new(
        Disk { node, id: DiskId(disk) },
        IncarnationId(incarnation),
        incarnation > 1,
        now,
    );
    monitor.follow_map(1, &[3 - node].into());
    monitor
}

impl Pair {
    fn connected() -> Pair {
        let now = Moment(0);
        let first = |node: u32| start(node, node.into(), 1, now);
        let mut pair =
            Pair { now, monitors: [first(1), first(2)], muted: [false; 2], recording: vec![] };
        pair.exchange();
        pair
    }

    /// Runs both until neither has more to say, without time passing.
    fn exchange(&mut self) {
        loop {
            let mut quiet = true;
            for sender in 0..2 {
                for (_, heartbeat) in self.monitors[sender].heartbeats() {
                    quiet = false;
                    self.recording.extend((sender == 1).then(|| heartbeat.clone()));
                    if !self.muted[sender] {
                        self.monitors[1 - sender].receive(sender as NodeId + 1, heartbeat);
                    }
                }
            }
            if quiet {
                return;
            }
        }
    }

    fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.now = self.now + TICK;
            self.monitors.iter_mut().for_each(|monitor| monitor.advance(self.now));
            self.exchange();
        }
    }

    fn restart_second(&mut self, incarnation: u64) {
        self.monitors[1] = start(2, 2, incarnation, self.now);
    }

    /// What `observer` thinks of the other node.
    fn opinion(&self, observer: NodeId) -> Option<LeaderEligibility> {
        let liveness_snapshot = self.monitors[observer as usize - 1].liveness_snapshot();
        Some(liveness_snapshot.get(3 - observer)?.presence?.leader_eligibility)
    }

    fn admits(&self, incarnation: u64) -> bool {
        self.monitors[0].frame_filter().admits(2, IncarnationId(incarnation))
    }
}

#[test]
fn a_one_way_cut_is_noticed_on_both_sides() {
    let mut pair = Pair::connected();
    assert_eq!([pair.opinion(1), pair.opinion(2)], [Some(LeaderEligibility::Eligible); 2]);
    pair.muted[1] = true;
    pair.run(4);
    assert!(pair.opinion(1).is_some());
    pair.run(1);
    assert_eq!([pair.opinion(1), pair.opinion(2)], [None; 2]);
    pair.muted[1] = false;
    pair.run(1);
    assert_eq!(pair.opinion(1), Some(LeaderEligibility::Settling));
    pair.run(30);
    assert_eq!(pair.opinion(1), Some(LeaderEligibility::Eligible));
}

#[test]
fn a_heartbeat_sent_before_a_reset_does_not_undo_it() {
    let mut pair = Pair::connected();
    pair.monitors[1].advance(pair.now + TICK);
    let (_, late) = pair.monitors[1].heartbeats().remove(0);
    pair.monitors[0].link_reset(2);
    pair.monitors[0].receive(2, late);
    pair.monitors[0].heartbeats();
    assert_eq!(pair.opinion(1), None);
    pair.run(2);
    assert!(pair.opinion(1).is_some());
}

#[test]
fn a_paused_node_does_not_suspect_its_peers_on_waking() {
    let mut pair = Pair::connected();
    for _ in 0..50 {
        pair.now = pair.now + TICK;
        pair.monitors[1].advance(pair.now);
        pair.recording = pair.monitors[1].heartbeats().into_iter().map(|sent| sent.1).collect();
    }
    assert_eq!(pair.opinion(2), None);
    pair.monitors[0].advance(pair.now);
    pair.monitors[0].receive(2, pair.recording.remove(0));
    pair.monitors[0].heartbeats();
    assert!(pair.opinion(1).is_some());
}

#[test]
fn a_stalled_log_counts_as_absence() {
    let mut pair = Pair::connected();
    let stalled = DiskReport { oldest_unsynced: Duration::from_secs(1), ..DiskReport::default() };
    pair.monitors[1].observe_disk(stalled);
    pair.exchange();
    assert_eq!(pair.opinion(1), None);
}

#[test]
fn an_earlier_boot_is_shut_out_before_a_later_one_is_answered() {
    let mut pair = Pair::connected();
    assert!(pair.admits(1));
    pair.restart_second(2);
    pair.muted[0] = true;
    pair.exchange();
    assert!(!pair.admits(1) && !pair.admits(2));
    assert_eq!(pair.monitors[0].disk_in(2, IncarnationId(2)), None);
    pair.muted[0] = false;
    pair.run(1);
    assert!(!pair.admits(1) && pair.admits(2));
    assert!(pair.monitors[0].disk_in(2, IncarnationId(2)).is_some());
}

#[test]
fn heartbeats_of_a_dead_boot_neither_admit_it_nor_wedge_the_live_one() {
    let mut pair = Pair::connected();
    for incarnation in 2..12 {
        pair.restart_second(incarnation);
        pair.exchange();
    }
    for old in pair.recording.clone() {
        pair.monitors[0].receive(2, old);
        pair.exchange();
        assert!((1..11).all(|incarnation| !pair.admits(incarnation)));
        pair.run(1);
        assert!(pair.admits(11) && pair.opinion(1).is_some());
    }
}

#[test]
fn an_empty_disk_is_not_taken_for_the_one_before_it() {
    let mut pair = Pair::connected();
    pair.monitors[1] = start(2, 9, 2, pair.now);
    pair.run(3);
    let is_present = |id| pair.monitors[0].is_present(Disk { node: 2, id: DiskId(id) });
    assert_eq!([2, 9].map(is_present), [false, true]);
}

#[test]
fn a_disk_is_not_slow_beside_one_that_has_yet_to_be_timed() {
    let mut pair = Pair::connected();
    let slow = DiskReport { recent_sync: Duration::from_millis(1100), ..DiskReport::default() };
    for _ in 0..100 {
        pair.monitors[0].observe_disk(slow);
        pair.run(1);
    }
    assert_eq!(pair.opinion(2), Some(LeaderEligibility::Eligible));
}

#[test]
fn a_disk_does_not_stay_slow_beside_an_idle_one_that_has_become_as_slow() {
    let mut pair = Pair::connected();
    // What each last measured. Only a probe measures again.
    let mut measured = [50, 1].map(Duration::from_millis);
    let mut run = |pair: &mut Pair, ticks, second_millis| {
        let mut probes = 0;
        for _ in 0..ticks {
            if pair.monitors[1].take_probe() {
                (measured[1], probes) = (Duration::from_millis(second_millis), probes + 1);
            }
            for (monitor, recent_sync) in pair.monitors.iter_mut().zip(measured) {
                monitor.observe_disk(DiskReport { recent_sync, ..DiskReport::default() });
            }
            pair.run(1);
        }
        probes
    };
    run(&mut pair, 300, 1);
    assert_eq!(pair.opinion(2), Some(LeaderEligibility::Unwilling));
    run(&mut pair, 300, 50);
    assert_eq!(pair.opinion(2), Some(LeaderEligibility::Eligible));
    assert_eq!(run(&mut pair, 100, 50), 0, "an idle node stays idle");
}
