//! Most of a group's disks are lost, and something else goes wrong around `quillmark cluster recover`.

use super::SEEDS;
use crate::{
    disk::Disk,
    event_queue::{MILLISECOND, SECOND},
    oracle::Deposit,
    simulation::Simulation,
    world::{Absence, Event, Packet},
};
use quillmark_forced_recovery::{Obstacle, Recovery, Step};
use quillmark_model::{Body, Data, GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command};
use quillmark_runtime::snapshots::quarantine;

impl Simulation {
    pub(super) fn recover_once(&mut self) {
        assert!(self.run_recover().is_ok(), "some group has no copy left");
    }

    /// Starts the lost nodes on empty disks, and demands a cluster as good as new.
    pub(super) fn replace_and_repair(&mut self) {
        self.replace_victims(100);
        self.recover_unaided();
        self.review_accidents();
    }

    pub(super) fn answers_read(&mut self, group: GroupId, node: NodeId) -> bool {
        let read = self.begin_operation(group, None, SECOND);
        self.attempt(read, node);
        self.run_until(SECOND, |it| it.oracle.history.is_complete(read))
    }

    fn group_on(&mut self, nodes: [NodeId; 3]) -> GroupId {
        self.group_where(|found| nodes.iter().all(|node| found.contains(node)))
    }

    /// Starts node 3 on `copy`, and demands that it catches up with no help from a write.
    fn catch_up_from(&mut self, copy: Disk) {
        assert!(self.roll_back(3, copy));
        self.start(3);
        self.await_state("the copy has caught up", |it| {
            let last = |node, group| Some(it.replica(node, group)?.summary()?.last);
            it.speaks(3, 0)
                && it.scenario.all_groups().all(|group| last(3, group) == last(1, group))
        });
        self.recover_unaided();
    }

    fn order_move(&mut self, group: GroupId, from: NodeId, to: NodeId) {
        self.command_at(1, Command::Move { groups: vec![group], from, to, move_id: None });
    }
}

#[test]
fn destroyed_disks_that_return_with_a_later_map_stop_and_change_nothing() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.begin_absence(Absence::partition(&[3], simulation.nodes()));
        for edit in 0..30 {
            simulation.command_at(1, Change::PauseRebalancer(edit % 2 == 0).into());
            simulation.run_for(200 * MILLISECOND);
        }
        simulation.lose(&[1, 2]);
        simulation.declare_graves();
        let version = |it: &Simulation| Some(it.running(3)?.view.as_ref()?.map().version());
        let before = version(&simulation);
        simulation.haunt();
        assert_eq!(version(&simulation), before, "it took the map of a destroyed disk");
        simulation.recover_once();
        simulation.haunt();
        simulation.replace_and_repair();
        simulation.haunt();
        simulation.recover_unaided();
        assert!(simulation.counts.get("disasters: destroyed disks started") > 0);
    }
}

#[test]
fn a_copy_of_the_survivor_from_before_or_after_its_revival_is_silent_until_the_new_members_answer()
{
    for seed in 0..2 * SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.lose(&[1, 2]);
        simulation.declare_graves();
        simulation.run_for(SECOND);
        let before = simulation.copy_of(3);
        simulation.recover_once();
        let after = simulation.copy_of(3);
        simulation.replace_and_repair();

        simulation.begin_absence(Absence::partition(&[3], simulation.nodes()));
        assert!(simulation.roll_back(3, if seed % 2 == 0 { before } else { after }));
        simulation.run_for(10 * SECOND);
        for group in simulation.scenario.all_groups() {
            assert!(!simulation.speaks(3, group), "the copy speaks in group {group}");
        }
        assert!(!simulation.answers_read(0, 3));
        simulation.recover_unaided();
    }
}

/// A drained node looks the same to the leaders once it may speak, and its logs name none of them.
#[test]
fn a_copy_of_a_drained_survivor_catches_up_though_nothing_is_written() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.command_at(1, Change::Drain(3).into());
        simulation.run_for(5 * SECOND);
        let copy = simulation.copy_of(3);
        simulation.lose(&[1, 2]);
        simulation.recover_once();
        simulation.replace_and_repair();
        simulation.command_at(1, Change::Drain(3).into());
        simulation.run_for(10 * SECOND);

        simulation.catch_up_from(copy);
    }
}

/// Such a copy goes on believing in the first leader, so it does not even campaign.
#[test]
fn a_drained_nodes_copy_that_knows_its_leader_catches_up_too() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.command_at(1, Change::Drain(3).into());
        simulation.run_for(5 * SECOND);
        let copy = simulation.copy_of(3);
        simulation.demand_writes(0);
        simulation.run_for(5 * SECOND);
        // Its replicas stay silent while the leaders on node 1 take note of it.
        let until = simulation.event_queue.now() + 3 * SECOND;
        simulation.network.cut(2, 3, until);
        simulation.catch_up_from(copy);
    }
}

/// Only the metadata group lifts fences, and none of its replicas is left.
#[test]
fn a_fenced_survivor_can_be_read_though_the_metadata_group_is_beyond_help() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 30);
        simulation.demand_writes(0);
        let cut = Absence::partition(&[5], simulation.nodes());
        simulation.begin_absence(cut.clone());
        simulation.await_state("node 5 is fenced", |it| it.has_mark(1, 5));
        let keepers = simulation.nodes_of(METADATA_GROUP);
        let is_lost = |node: &NodeId| keepers.contains(node);
        let group = simulation.group_where(|nodes| {
            nodes.contains(&5) && nodes.iter().filter(|it| is_lost(it)).count() == 2
        });
        simulation.lose(&keepers);
        simulation.end_absence(&cut);
        assert!(simulation.run_recover().is_err(), "the metadata group has a copy");
        simulation.run_for(5 * SECOND);
        assert!(simulation.answers_read(group, 5), "its last copy is shut out for ever");
    }
}

/// The map is current, but does not say that the newcomers have votes, since that report is lost.
#[test]
fn a_copy_of_the_survivor_waits_for_newcomers_that_only_it_has_promoted() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| nodes.contains(&6) && nodes.contains(&7));
        let survivor = simulation.nodes_of(group).into_iter().min().expect("there are three");
        simulation.withhold(group, |it| matches!(it.body, Body::AppendAccepted { .. }));
        simulation.lose(&[6, 7]);
        simulation.recover_once();
        let copy = simulation.copy_of(survivor);
        simulation
            .await_state("both are replaced", |it| it.nodes_of(group).iter().all(|&it| it < 6));
        simulation.run_for(20 * SECOND);
        simulation.network.filters.clear();
        simulation.nodes().for_each(|node| simulation.stop_before(group, node, |it| it.sealed));
        let joins = |it: &Simulation| {
            it.oracle
                .memberships(group)
                .iter()
                .any(|it| it.voters.len() == 3 && it.voters.iter().all(|id| id.node() < 6))
        };
        simulation.await_state("the newcomers are promoted", joins);
        simulation.run_for(100 * MILLISECOND);

        let newcomers: Vec<_> =
            simulation.nodes_of(group).into_iter().filter(|&it| it != survivor).collect();
        let links = newcomers.iter().flat_map(|&it| [(it, survivor), (survivor, it)]);
        simulation.begin_absence(Absence::Cut(links.collect()));
        simulation
            .network
            .filters
            .push(Box::new(|_, _, it| super::detours::is_relayed_question(it)));
        simulation.accidents.retain(|_| false);
        assert!(simulation.roll_back(survivor, copy));
        for _ in 0..100 {
            simulation.run_for(20 * MILLISECOND);
            assert!(!simulation.speaks(survivor, group), "it has asked nobody");
        }
        simulation.recover_unaided();
    }
}

#[test]
fn recover_waits_for_a_node_whose_map_is_old() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 6, 120);
        let group = simulation.group_on([4, 5, 6]);
        simulation.begin_absence(Absence::partition(&[6], simulation.nodes()));
        simulation.order_move(group, 4, 3);
        simulation.run_for(25 * SECOND);
        assert!(
            simulation.nodes_of(group).contains(&3) && simulation.takes_write(group, 0, SECOND)
        );
        simulation.lose(&[4, 5]);
        simulation.run_for(3 * SECOND);
        simulation.declare_graves();
        let mut recovery = Recovery::default();
        for _ in 0..10 {
            simulation.run_for(SECOND);
            let step = simulation.take_step(&mut recovery);
            assert!(matches!(step, Step::Wait(Obstacle::Behind(_))), "{step:?}");
        }
        simulation.recover_once();
        simulation.replace_and_repair();
    }
}

/// By its old map the survivor has a majority with a member that has since been dropped.
#[test]
fn recover_goes_by_the_later_map_of_a_node_that_was_away_when_it_began() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 60);
        let group = simulation.group_on([3, 4, 5]);
        simulation.begin_absence(Absence::partition(&[3], simulation.nodes()));
        simulation.order_move(group, 4, 2);
        simulation.run_for(25 * SECOND);
        assert!(simulation.latest_map().replica_on(group, 4).is_none());
        let away = [1, 4].map(Absence::Down);
        away.iter().for_each(|it| simulation.begin_absence(it.clone()));
        simulation.lose(&[2, 5]);
        simulation.declare_graves();
        let mut recovery = Recovery::default();
        assert!(matches!(simulation.take_step(&mut recovery), Step::Wait(Obstacle::Away(_))));
        away.iter().for_each(|it| simulation.end_absence(it));
        for _ in 0..10 {
            simulation.run_for(SECOND);
            simulation.declare_graves();
            let step = simulation.take_step(&mut recovery);
            assert!(matches!(step, Step::Wait(_)), "{step:?}");
        }
        simulation.recover_once();
        simulation.replace_and_repair();
    }
}

/// The edit that ends the move is in the survivors' logs of the metadata group, but not in their maps.
#[test]
fn an_edit_that_no_survivor_has_seen_does_not_drop_a_revived_copy() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        let group = simulation.group_on([1, 2, 4]);
        simulation.order_move(group, 4, 3);
        simulation.await_state("the move is sealed", |it| {
            it.oracle.memberships(group).first().is_some_and(|it| it.epoch > 1)
        });
        let is_news = |from, to, packet: &Packet| {
            from <= 3 && to > 3 && matches!(packet, Packet::ControlMessage(_))
        };
        simulation.network.filters.push(Box::new(is_news));
        simulation
            .await_state("the map drops it", |it| it.latest_map().replica_on(group, 4).is_none());
        simulation.lose(&[1, 2, 3]);
        // The groups that were on just those three nodes need a backup.
        let _ = simulation.run_recover();
        simulation.run_for(10 * SECOND);
        assert!(simulation.answers_read(group, 4), "its last copy is gone");
    }
}

/// Both survivors hold a joint membership that neither knows to be committed.
#[test]
fn one_recover_revives_a_group_that_loses_its_majority_only_by_its_next_election() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 4);
        let group = simulation.group_on([1, 2, 3]);
        let leader = simulation.nodes_of(group)[0];
        simulation.order_move(group, 1, 4);
        let has_joint = |it: &Simulation, node| {
            it.latest_membership(node, group).is_some_and(|it| !it.outgoing.is_empty())
        };
        simulation.await_state("the leader proposes it", |it| has_joint(it, leader));
        simulation.withhold(group, |it| matches!(it.body, Body::AppendAccepted { .. }));
        simulation.run_for(50 * MILLISECOND);
        assert!(has_joint(&simulation, 1) && has_joint(&simulation, 3));
        simulation.lose(&[2, 4]);
        [1, 3].into_iter().for_each(|node| simulation.crash(node));
        simulation.network.filters.clear();
        simulation.withhold(group, |it| matches!(it.body, Body::RequestVote { .. }));
        simulation.run_for(100 * MILLISECOND);
        simulation.declare_graves();
        let mut recovery = Recovery::default();
        for _ in 0..30 {
            let step = simulation.take_step(&mut recovery);
            assert!(!matches!(step, Step::Done { .. }), "it did not wait for the election");
            simulation.run_for(200 * MILLISECOND);
        }
        simulation.network.filters.clear();
        simulation.recover_once();
        simulation.replace_and_repair();
    }
}

/// The learner knows of no commit that the laggard lacks. The oracle fails the loss of what it holds.
#[test]
fn a_learner_that_alone_holds_the_last_write_is_not_passed_over() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| nodes[0] > 5 && !nodes.contains(&1));
        let [leader, holder, laggard] = simulation.nodes_of(group)[..] else { unreachable!() };
        simulation.withhold(group, move |it| it.from.node() == holder);
        simulation.stop_before(group, laggard, |it| !it.outgoing.is_empty());
        simulation.order_move(group, laggard, 1);
        simulation.await_state("the learner has the joint membership", |it| {
            it.latest_membership(1, group).is_some_and(|it| !it.outgoing.is_empty())
        });
        let write = simulation.begin_write(group, leader);
        simulation.run_for(20 * MILLISECOND);
        simulation.network.filters.clear();
        simulation.withhold(group, move |it| [1, laggard].contains(&it.to.node()));
        // Nothing later may be committed while the write awaits its second state hash.
        simulation.stop_before(group, holder, |it| {
            it.outgoing.is_empty() && it.voters.iter().any(|id| id.node() == 1)
        });
        simulation.await_state("it is acknowledged", |it| it.oracle.history.is_complete(write));
        simulation.lose(&[leader, holder]);
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
        simulation.recover_once();
        simulation.replace_and_repair();
        assert_eq!(simulation.counts.get("recover: groups that lost committed entries"), 0);
    }
}

/// The oracle fails any write that is committed on one disk.
#[test]
fn a_revived_group_takes_no_write_alone_even_in_its_first_turn_after_a_restart() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 1);
        simulation.lose(&[1, 2]);
        for _ in 0..2 {
            simulation.crash(3);
            for delay in (0..3 * SECOND).step_by(200) {
                let deposit = Deposit { amount: 1, padding: 0, has_id: false };
                let write = simulation.begin_operation(0, Some(deposit), 10 * SECOND);
                simulation.event_queue.after(delay, Event::Attempt(write, 3));
            }
            simulation.run_for(100 * MILLISECOND);
            simulation.recover_once();
            assert!(simulation.answers_read(0, 3));
        }
    }
}

/// Here the metadata group survives, so the survivor can date writes, and nothing else keeps it from proposing them.
#[test]
fn nor_does_it_take_those_that_were_waiting_when_it_was_revived() {
    for (place, restarts) in (0..3).flat_map(|place| [(place, false), (place, true)]) {
        let mut simulation = Simulation::calm(0, 7, 35);
        let metadata = simulation.nodes_of(METADATA_GROUP);
        let group =
            simulation.group_where(|it| it.iter().filter(|it| metadata.contains(it)).count() <= 1);
        let mut lost = simulation.nodes_of(group);
        let survivor = lost.remove(place);
        simulation.withhold(group, |_| true);
        simulation.lose(&lost);
        for _ in 0..2 {
            if restarts {
                simulation.crash(survivor);
            }
            for delay in (0..5 * SECOND).step_by(200) {
                let deposit = Deposit { amount: 1, padding: 0, has_id: false };
                let write = simulation.begin_operation(group, Some(deposit), 10 * SECOND);
                simulation.event_queue.after(delay, Event::Attempt(write, survivor));
            }
            simulation.run_for(100 * MILLISECOND);
            simulation.recover_once();
            assert!(simulation.answers_read(group, survivor));
        }
    }
}

/// The original is the only voter that it knows of, so no member could tell it of its clone.
#[test]
fn a_survivor_answers_no_read_once_its_clone_has_gone_on() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| nodes.contains(&6) && nodes.contains(&7));
        let survivor = simulation.nodes_of(group).into_iter().min().expect("there are three");
        simulation.withhold(group, |it| matches!(it.body, Body::AppendAccepted { .. }));
        simulation.lose(&[6, 7]);
        simulation.recover_once();
        simulation.run_for(5 * SECOND);
        assert!(simulation.answers_read(group, survivor));

        simulation.accidents.retain(|_| false);
        let copy = simulation.copy_of(survivor);
        assert!(simulation.start_twin(survivor, copy));
        simulation.network.filters.clear();
        assert!(simulation.takes_write(group, 0, 30 * SECOND));
        simulation.begin_absence(Absence::partition(&[survivor], simulation.nodes()));
        simulation.run_for(SECOND);
        simulation.swap_twins();
        assert!(!simulation.answers_read(group, survivor));
        simulation.delete_twin();
        simulation.replace_and_repair();
    }
}

/// Only the copy is condemned. Its log is sound, and alone holds the last write.
#[test]
fn recover_names_a_condemned_survivor_though_a_sound_one_has_a_shorter_log() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| nodes[0] > 5 && !nodes.contains(&1));
        let [leader, holder, leaver] = simulation.nodes_of(group)[..] else { unreachable!() };
        assert!(simulation.takes_write(group, 0, SECOND));
        simulation.withhold(group, |it| {
            it.from.node() == 1 && matches!(it.body, Body::AppendAccepted { .. })
        });
        simulation.order_move(group, leaver, 1);
        simulation.await_state("the learner has a copy", |it| {
            it.running(1).is_some_and(|it| it.data.applied(group).is_some())
        });
        simulation.starve(group, 1);
        assert!(simulation.takes_write(group, 0, SECOND));
        simulation.run_for(if seed % 2 == 0 { SECOND } else { 20 * SECOND });
        let applied = simulation.process(holder).data.applied(group).unwrap();
        simulation.process(holder).data.quarantine(group, applied.copy);
        simulation.lose(&[leader, leaver]);
        simulation.wire(holder, |io| quarantine(io, group, applied.replica));
        simulation.run_for(SECOND);
        simulation.network.filters.clear();
        simulation.recover_once();
        let mut recovery = Recovery::default();
        let condemned = (0..100).find_map(|_| match simulation.take_step(&mut recovery) {
            Step::Done { condemned, .. } => Some(condemned),
            _ => None,
        });
        let condemned = condemned.expect("the command ends");
        assert_eq!(condemned.get(&group), Some(&holder), "seed {seed}");
        assert_eq!(simulation.counts.get("recover: groups that lost committed entries"), 0);
    }
}
