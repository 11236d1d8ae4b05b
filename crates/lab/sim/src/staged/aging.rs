//! What one node believes, or lacks, costs no history. The oracle judges every loss by the true time.

use super::payments::{GROUPS, on};
use crate::{
    aging::HOLD,
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::Absence,
};
use quillmark_ledger::HistoryBounds;
use quillmark_model::METADATA_GROUP;
use quillmark_placement::Change;
use quillmark_proto::Op;
use quillmark_runtime::time::far_lead;
use std::time::Duration;

const DAY: Micros = 86_400 * SECOND;

/// Every group has one plain change.
fn written() -> Simulation {
    let mut simulation = Simulation::calm_with(0, 3, GROUPS, |it| it.ages_history = true);
    (simulation.oracle.history.has_only_probes, simulation.storm_until) = (true, Micros::MAX);
    simulation.write_everywhere();
    simulation
}

impl Simulation {
    fn write_everywhere(&mut self) {
        for group in 0..GROUPS {
            let mut write = on(group, Op::add("count", 1, None));
            // A change that only makes keys would not expire by age.
            write.ops.push(Op::delete("scratch"));
            let number = self.begin_order(write, 10 * SECOND);
            let is_written = self.nodes_of(group).into_iter().cycle().take(200).any(|node| {
                self.deliver_payment(number, 0, node);
                self.run_for(30 * MILLISECOND);
                self.oracle.books.reply(number).is_some()
            });
            assert!(is_written, "group {group} takes no write");
        }
    }

    fn keep_for(&mut self, time: Micros) {
        let time = Duration::from_micros(time);
        self.command_at(1, Change::KeepHistory(time).into());
        self.await_state("it is set", |it| it.latest_map().retention().keep_for() == time);
    }

    #[track_caller]
    fn demand_expiry_within(&mut self, timeout: Micros) {
        let is_bare = |it: HistoryBounds| it.kept_after == it.last_change;
        let are_gone = |it: &Simulation| {
            it.nodes().all(|node| {
                it.extents_on(node).filter(|&it| is_bare(it)).count() == GROUPS as usize
            })
        };
        assert!(self.run_until(timeout, are_gone), "changes outstay their time");
        self.run_for(SECOND);
    }

    /// Node 3 stays down, and node 2 comes back with its clock wrong by `error`.
    fn start_two_after(&mut self, length: Micros, error: i64) {
        self.nodes().for_each(|node| self.begin_absence(Absence::Down(node)));
        self.run_for(length);
        self.machine(2).clock_error = error;
        [1, 2].into_iter().for_each(|node| self.end_absence(&Absence::Down(node)));
        self.run_for(5 * SECOND);
        self.trust_disks();
    }
}

#[test]
fn a_clock_that_starts_far_ahead_expires_nothing() {
    let mut simulation = written();
    simulation.start_two_after(SECOND, 3 * DAY as i64);
    simulation.run_for(HOLD + 30 * SECOND);
    simulation.end_absence(&Absence::Down(3));
    simulation.keep_for(SECOND);
    simulation.demand_expiry_within(40 * SECOND);
}

#[test]
fn changes_that_clocks_have_dated_too_early_are_kept_for_their_full_time() {
    for is_set_while_down in [false, true] {
        let mut simulation = written();
        simulation.keep_for(HOLD + 40 * SECOND);
        simulation.nodes().for_each(|node| simulation.halt(node));
        simulation.run_for(40 * SECOND);
        // They go on from where they stopped.
        simulation.set_all_clocks(-39 * SECOND as i64);
        simulation.nodes().for_each(|node| simulation.start(node));
        simulation.run_for(7 * SECOND);
        simulation.write_everywhere();
        simulation.set_all_clocks(0);
        if is_set_while_down {
            simulation.restart_all_but(&[]);
        }
        simulation.demand_expiry_within(80 * SECOND);
    }
}

#[test]
fn so_are_those_of_the_minute_after_all_clocks_are_set_right_though_all_nodes_restart() {
    for restart_after in [None, Some(5), Some(65)] {
        let mut simulation = written();
        simulation.keep_for(300 * SECOND);
        simulation.set_right_after_an_hour(-3_600 * SECOND as i64);
        simulation.write_everywhere();
        if let Some(seconds) = restart_after {
            simulation.run_for(seconds * SECOND);
            simulation.restart_all_but(&[]);
        }
        simulation.demand_expiry_within(700 * SECOND);
    }
}

#[test]
fn so_are_those_that_were_made_while_all_clocks_were_behind_ledger_time() {
    for is_set_while_down in [false, true] {
        let mut simulation = written();
        simulation.keep_for(100 * SECOND);
        simulation.nodes().for_each(|node| simulation.halt(node));
        simulation.run_for(3_600 * SECOND);
        simulation.set_all_clocks(-(DAY as i64));
        simulation.nodes().for_each(|node| simulation.start(node));
        simulation.run_for(10 * SECOND);
        simulation.write_everywhere();
        simulation.set_all_clocks(0);
        if is_set_while_down {
            simulation.nodes().for_each(|node| simulation.halt(node));
            simulation.nodes().for_each(|node| simulation.start(node));
        }
        simulation.demand_expiry_within(300 * SECOND);
    }
}

#[test]
fn they_are_even_if_the_clocks_fell_back_while_the_nodes_ran() {
    for seconds in [40, 100] {
        let mut simulation = written();
        simulation.keep_for(30 * SECOND);
        simulation.set_all_clocks(-(DAY as i64));
        simulation.run_for(seconds * SECOND);
        simulation.write_everywhere();
        simulation.set_all_clocks(0);
        simulation.demand_expiry_within(300 * SECOND);
    }
}

/// The jump lasts long enough to be followed, but nothing is dated by it. The writes come `pause` after it.
fn expire_after_an_idle_jump(pause: Micros) {
    let mut simulation = written();
    simulation.set_all_clocks(DAY as i64 / 2);
    simulation.run_for(66 * SECOND);
    simulation.set_all_clocks(0);
    simulation.run_for(pause);
    simulation.keep_for(20 * SECOND);
    simulation.write_everywhere();
    simulation.demand_expiry_within(2 * HOLD + 60 * SECOND);
}

#[test]
fn changes_expire_after_all_clocks_of_an_idle_cluster_have_jumped_ahead_and_returned() {
    expire_after_an_idle_jump(70 * SECOND);
}

/// Bug 750.
#[test]
fn they_do_so_if_they_are_made_just_after_the_return() {
    expire_after_an_idle_jump(5 * SECOND);
}

fn expire_after_a_jump_with_marks(length: Micros, pause: Micros) {
    let mut simulation = written();
    simulation.keep_for(20 * SECOND);
    simulation.demand_expiry_within(HOLD + 60 * SECOND);
    simulation.set_all_clocks(DAY as i64 / 2);
    simulation.run_for(length);
    simulation.set_all_clocks(0);
    simulation.run_for(pause);
    simulation.write_everywhere();
    simulation.demand_expiry_within(2 * HOLD + 60 * SECOND);
}

#[test]
fn they_do_so_after_a_short_jump_during_which_marks_were_made() {
    expire_after_a_jump_with_marks(55 * SECOND, 5 * SECOND);
}

/// Bug 751.
#[test]
fn they_do_so_even_if_a_round_of_expiry_went_by_the_jump() {
    expire_after_a_jump_with_marks(HOLD + 120 * SECOND, 5 * SECOND);
}

/// Bug 751: a mark took ledger time along, though no client had called.
#[test]
fn they_do_so_if_they_are_made_a_minute_after_such_a_jump() {
    expire_after_a_jump_with_marks(HOLD + 120 * SECOND, 70 * SECOND);
}

/// Bug 751 again, for all else that a cluster does by itself.
#[test]
fn neither_expiry_nor_an_edit_of_the_map_takes_ledger_time_along_with_a_jump() {
    let mut simulation = written();
    simulation.set_all_clocks(DAY as i64 / 2);
    simulation.run_for(70 * SECOND);
    simulation.keep_for(20 * SECOND);
    simulation.demand_expiry_within(HOLD + 60 * SECOND);
    simulation.set_all_clocks(0);
    simulation.run_for(5 * SECOND);
    for node in simulation.nodes() {
        assert_eq!(simulation.wire(node, |io| far_lead(io)), None);
    }
}

#[test]
fn nor_do_the_elections_after_a_restart_of_all_nodes() {
    let mut simulation = written();
    simulation.nodes().for_each(|node| simulation.halt(node));
    simulation.set_all_clocks(DAY as i64 / 2);
    simulation.nodes().for_each(|node| simulation.start(node));
    simulation.run_for(10 * SECOND);
    for node in simulation.nodes() {
        let time = simulation.process(node).budget.clock.latest_observed().time;
        assert!(simulation.leads_any(node) || node > 1, "there have been no elections");
        assert!(
            time / 1_000 < crate::world::EPOCH + DAY / 4,
            "node {node} has followed the clocks"
        );
    }
}

#[test]
fn a_clock_that_steps_while_its_node_is_cut_off_expires_nothing() {
    let mut simulation = written();
    let cuts = [1, 2].map(|node| Absence::partition(&[node], simulation.nodes()));
    cuts.iter().for_each(|cut| simulation.begin_absence(cut.clone()));
    simulation.run_for(3 * SECOND);
    simulation.machine(3).clock_error = 3 * DAY as i64;
    simulation.run_for(60 * SECOND + 300 * MILLISECOND);
    cuts.iter().for_each(|cut| simulation.end_absence(cut));
    simulation.run_for(10 * SECOND);
    simulation.keep_for(SECOND);
    simulation.demand_expiry_within(10 * SECOND);
}

#[test]
fn a_full_disk_expires_nothing_until_the_setting_is_shortened() {
    let mut simulation = written();
    simulation.machine(3).disk_bytes = Some(0);
    simulation.run_for(20 * SECOND);
    simulation.keep_for(SECOND);
    simulation.demand_expiry_within(10 * SECOND);
}

#[test]
fn nothing_expires_while_no_node_can_tell_that_its_setting_is_the_latest() {
    let mut simulation = written();
    simulation.keep_for(20 * SECOND);
    simulation.run_for(SECOND);
    simulation.withhold(METADATA_GROUP, |_| true);
    simulation.run_for(40 * SECOND);
    assert!(
        simulation.nodes().all(|node| simulation.extents_on(node).all(|it| it.kept_after == 0))
    );
    simulation.network.filters.clear();
    // Only the time in which that group has a leader counts.
    simulation.demand_expiry_within((20 + 20) * SECOND);
}

/// The marks already say that the changes are old, and only a hold that runs out keeps them.
#[test]
fn nor_does_it_if_the_changes_were_old_before_the_map_fell_silent() {
    let mut simulation = written();
    simulation.keep_for(SECOND);
    for _ in 0..20 {
        assert!(simulation.hold_history(1, 0));
        simulation.run_for(SECOND);
    }
    simulation.withhold(METADATA_GROUP, |_| true);
    simulation.run_for(40 * SECOND);
    assert!(
        simulation.nodes().all(|node| simulation.extents_on(node).all(|it| it.kept_after == 0))
    );
    simulation.network.filters.clear();
    simulation.demand_expiry_within(20 * SECOND);
}

#[test]
fn a_hold_binds_a_node_that_it_did_not_reach_and_outlasts_restarts() {
    for restarted in [&[][..], &[2], &[1, 2]] {
        let mut simulation = written();
        let soon = simulation.event_queue.now() + 1;
        simulation.network.cut(1, 3, soon);
        assert!(simulation.hold_history(1, 0));
        simulation.keep_for(SECOND);
        for &node in restarted {
            simulation.halt(node);
            simulation.start(node);
        }
        simulation.demand_expiry_within(2 * HOLD + 10 * SECOND);
    }
}

#[test]
fn a_hold_that_reaches_no_majority_fails() {
    let mut simulation = written();
    simulation.begin_absence(Absence::partition(&[1], simulation.nodes()));
    assert!(!simulation.hold_history(1, 0));
}

#[test]
fn nothing_expires_early_though_all_nodes_start_with_clocks_that_are_days_ahead() {
    let mut simulation = written();
    simulation.keep_for(300 * SECOND);
    simulation.run_for(30 * SECOND);
    simulation.nodes().for_each(|node| simulation.halt(node));
    simulation.set_all_clocks(3 * DAY as i64);
    simulation.nodes().for_each(|node| simulation.start(node));
    simulation.run_for(240 * SECOND);
    assert!(simulation.extents_on(1).all(|it| it.kept_after == 0), "changes have expired early");
    simulation.demand_expiry_within(200 * SECOND);
}

#[test]
fn nor_does_it_if_they_step_ahead_for_good_and_the_leader_of_the_metadata_group_changes() {
    let mut simulation = written();
    simulation.keep_for(300 * SECOND);
    simulation.set_all_clocks(3 * DAY as i64);
    for node in [1, 2, 3, 1] {
        simulation.begin_absence(Absence::Paused(node));
        simulation.run_for(30 * SECOND);
        simulation.end_absence(&Absence::Paused(node));
        simulation.run_for(40 * SECOND);
    }
    assert!(simulation.extents_on(1).all(|it| it.kept_after == 0), "changes have expired early");
    simulation.demand_expiry_within(200 * SECOND);
}
