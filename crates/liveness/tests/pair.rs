//! Two monitors, joined by a link that the test controls.

use quillmark_liveness::{DiskReport, Heartbeat, History, Monitor, Rollback};
use quillmark_model::{BootId, DiskId, Moment, NodeId, Stamp, Willingness};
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

fn start(node: NodeId, history: History, syncs: u64, now: Moment) -> Monitor {
    let mut monitor = Monitor::new(node, history, [], syncs, now);
    let other = 3 - node;
    monitor.follow_map(1, &[(other, Some(DiskId(other.into())))].into());
    monitor
}

fn stamp(boot: u64, syncs: u64) -> Stamp {
    Stamp { boot: BootId(boot), syncs }
}

impl Pair {
    fn connected() -> Pair {
        let now = Moment(0);
        let first = |node: u32| start(node, History::new(DiskId(node.into()), BootId(1)), 0, now);
        let mut pair =
            Pair { now, monitors: [first(1), first(2)], muted: [false; 2], recording: vec![] };
        pair.exchange().unwrap();
        pair
    }

    /// Runs both until neither has more to say, without time passing.
    fn exchange(&mut self) -> Result<(), Rollback> {
        loop {
            let mut quiet = true;
            for sender in 0..2 {
                for (_, heartbeat) in self.monitors[sender].heartbeats() {
                    quiet = false;
                    self.recording.extend((sender == 1).then(|| heartbeat.clone()));
                    if !self.muted[sender] {
                        self.monitors[1 - sender].receive(sender as NodeId + 1, heartbeat)?;
                    }
                }
                if self.monitors[sender].begin_store() {
                    quiet = false;
                    self.monitors[sender].gate().take_changed();
                    self.monitors[sender].finish_store();
                }
            }
            if quiet {
                return Ok(());
            }
        }
    }

    fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.now = self.now + TICK;
            self.monitors.iter_mut().for_each(|monitor| monitor.advance(self.now));
            self.exchange().unwrap();
        }
    }

    /// Restarts node 2 on a disk that remembers `syncs`.
    fn restart(&mut self, boot: u64, syncs: u64) {
        let mut history = self.monitors[1].history().clone();
        history.restart(BootId(boot), syncs);
        self.monitors[1] = start(2, history, syncs, self.now);
    }

    /// What `observer` thinks of the other node.
    fn opinion(&self, observer: NodeId) -> Option<Willingness> {
        let outlook = self.monitors[observer as usize - 1].outlook();
        Some(outlook.get(3 - observer)?.presence?.willingness)
    }

    fn admits(&self, stamp: Stamp) -> bool {
        self.monitors[0].gate().admit(2, stamp)
    }
}

#[test]
fn a_one_way_cut_is_noticed_on_both_sides() {
    let mut pair = Pair::connected();
    assert_eq!([pair.opinion(1), pair.opinion(2)], [Some(Willingness::Willing); 2]);
    pair.muted[1] = true;
    pair.run(4);
    assert!(pair.opinion(1).is_some());
    pair.run(1);
    assert_eq!([pair.opinion(1), pair.opinion(2)], [None; 2]);
    pair.muted[1] = false;
    pair.run(1);
    assert_eq!(pair.opinion(1), Some(Willingness::Settling));
    pair.run(30);
    assert_eq!(pair.opinion(1), Some(Willingness::Willing));
}

#[test]
fn a_heartbeat_sent_before_a_reset_does_not_undo_it() {
    let mut pair = Pair::connected();
    pair.monitors[1].advance(pair.now + TICK);
    let (_, late) = pair.monitors[1].heartbeats().remove(0);
    pair.monitors[0].link_reset(2);
    pair.monitors[0].receive(2, late).unwrap();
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
    pair.monitors[0].receive(2, pair.recording.remove(0)).unwrap();
    pair.monitors[0].heartbeats();
    assert!(pair.opinion(1).is_some());
}

#[test]
fn a_stalled_log_counts_as_absence() {
    let mut pair = Pair::connected();
    let stalled = DiskReport { oldest_unsynced: Duration::from_secs(1), ..DiskReport::default() };
    pair.monitors[1].observe_disk(stalled);
    pair.exchange().unwrap();
    assert_eq!(pair.opinion(1), None);
}

#[test]
fn a_disk_that_lost_a_witnessed_sync_is_caught_and_never_admitted() {
    let mut pair = Pair::connected();
    assert!(pair.admits(stamp(1, 8)));
    pair.restart(2, 7);
    assert_eq!(pair.exchange(), Err(Rollback::LostSyncs { witnessed: 8, remembered: 7 }));
    assert!(pair.monitors[1].vouches().is_empty());
    assert!(!pair.admits(stamp(1, 9)) && !pair.admits(stamp(2, 7)));
}

#[test]
fn heartbeats_of_a_dead_boot_neither_admit_it_nor_wedge_the_live_one() {
    let mut pair = Pair::connected();
    for boot in 2..12 {
        pair.restart(boot, 0);
        pair.exchange().unwrap();
    }
    for old in pair.recording.clone() {
        pair.monitors[0].receive(2, old).unwrap();
        pair.exchange().unwrap();
        assert!((1..11).all(|boot| !pair.admits(stamp(boot, 0))));
        pair.run(1);
        assert!(pair.admits(stamp(11, 0)) && pair.opinion(1).is_some());
    }
}

#[test]
fn a_disk_that_the_map_does_not_name_vouches_but_is_not_admitted() {
    let mut pair = Pair::connected();
    pair.monitors[1] = start(2, History::new(DiskId(9), BootId(2)), 0, pair.now);
    pair.run(3);
    assert!(pair.monitors[1].vouches().contains_key(&1));
    assert!(!pair.admits(stamp(2, 0)));
    pair.monitors[0].follow_map(2, &[(2, Some(DiskId(9)))].into());
    pair.exchange().unwrap();
    assert!(pair.admits(stamp(2, 0)));
}

#[test]
fn a_vouch_does_not_wait_for_a_map_that_was_lost_with_its_disk() {
    let mut pair = Pair::connected();
    let disk = pair.monitors[1].history().disk();
    pair.monitors[0].follow_map(9, &[(2, Some(disk))].into());
    pair.restart(2, 0);
    pair.run(3);
    assert_eq!(pair.monitors[1].vouches()[&1], 9);
    pair.monitors[0] = start(1, History::new(DiskId(9), BootId(7)), 0, pair.now);
    pair.run(3);
    assert_eq!(pair.monitors[1].vouches()[&1], 1);
}
