//! Watermarks that are far ahead of every clock, beside failures that could make a group forget them.

use super::payments::{market, on, transfer};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_feed::Question;
use quillmark_ledger::Step;
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::Command;
use quillmark_proto::{FollowRequest, Op};
use quillmark_replica::Role;
use std::{cell::Cell, rc::Rc};

const FAR_AHEAD: u64 = u64::MAX / 2;

impl Simulation {
    fn follow_at(&mut self, node: NodeId, group: Option<GroupId>) {
        let share = group.map(|it| FollowRequest::for_share(it, self.scenario.groups));
        self.add_consumer(share.unwrap_or_default(), Some(node));
        self.await_watermark(1);
    }

    #[track_caller]
    fn await_watermark(&mut self, time: u64) {
        assert!(
            self.run_until(10 * SECOND, |it| it.consumers[0].watermark >= time),
            "the watermark stands still"
        );
    }

    fn keep_polls_from(&mut self, nodes: Vec<NodeId>) {
        self.network.filters.push(Box::new(move |_, to, packet| {
            nodes.contains(&to)
                && matches!(packet, Packet::Question(_, it) if matches!(**it, Question::Poll(_)))
        }));
    }

    /// Has the leader of group 0 and its first follower close a time that no other node hears of. Returns its nodes.
    fn close_far_ahead(&mut self) -> [NodeId; 3] {
        let nodes @ [leader, _, ignorant] = self.nodes_of(0).try_into().unwrap();
        self.keep_polls_from(vec![ignorant]);
        self.withhold(METADATA_GROUP, |it| matches!(it.body, quillmark_model::Body::Append { .. }));
        self.push_ledger_time(leader, FAR_AHEAD);
        self.follow_at(leader, Some(0));
        self.await_watermark(FAR_AHEAD);
        self.consumers.clear();
        self.run_for(SECOND);
        nodes
    }

    /// Returns its time.
    fn write_at(&mut self, node: NodeId) -> u64 {
        let number = self.begin_order(on(0, Op::add("count", 1, None)), 30 * SECOND);
        let time = (0..250).find_map(|_| {
            self.deliver_payment(number, 0, node);
            self.run_for(100 * MILLISECOND);
            self.oracle.books.reply(number).map(|reply| reply.time)
        });
        time.expect("that node takes no write")
    }

    fn history_rpcs(&self) -> [u64; 2] {
        ["feed: reads of history", "feed: entries asked for"].map(|name| self.counts.get(name))
    }
}

#[test]
fn a_consumer_that_keeps_up_costs_no_read_and_no_entry_and_lags_under_a_second() {
    let mut simulation = market(0);
    simulation.follow_at(1, None);
    simulation.run_for(3 * SECOND);
    let before = simulation.history_rpcs();
    for turn in 0..100 {
        let payment = simulation.ask(transfer(1 + turn % 9, 0, 1, None));
        simulation.outcome_within(20 * MILLISECOND, payment);
        let lag =
            simulation.oracle.books.some_time(1).saturating_sub(simulation.consumers[0].watermark);
        assert!(lag < SECOND * 1_000, "{lag} ns");
        simulation.run_for(turn % 3 * 50 * MILLISECOND);
    }
    simulation.run_for(30 * SECOND);
    assert_eq!(simulation.history_rpcs(), before);
    simulation.demand_balanced_books();
}

#[test]
fn a_leader_that_never_heard_a_closing_learns_of_it_from_its_votes() {
    let mut simulation = market(0);
    let [leader, witness, ignorant] = simulation.close_far_ahead();
    simulation.network.filters.push(Box::new(move |from, _, packet| {
        use quillmark_model::Body::{Append, RequestVote};
        from == witness && matches!(packet, Packet::Message(_, it) if matches!(it.body, Append { .. } | RequestVote { .. }))
    }));
    // Heartbeats carry ledger time too, and would hide a vote that did not.
    let voted_at = Rc::new(Cell::new(0));
    let seen = voted_at.clone();
    simulation.network.filters.push(Box::new(move |from, _, packet| {
        if let Packet::Message(_, it) = packet
            && let quillmark_model::Body::Vote { granted: true, time, .. } = it.body
            && from == witness
        {
            seen.set(time);
        }
        false
    }));
    simulation.begin_absence(Absence::Down(leader));
    assert!(simulation.write_at(ignorant) > FAR_AHEAD);
    assert!(voted_at.get() >= FAR_AHEAD);
    simulation.check_books();
}

#[test]
fn a_closing_outlasts_a_crash_of_every_node() {
    let mut simulation = market(0);
    let [leader, ..] = simulation.close_far_ahead();
    simulation.nodes().for_each(|node| simulation.crash(node));
    simulation.network.filters.clear();
    assert!(simulation.write_at(leader) > FAR_AHEAD);
    simulation.demand_balanced_books();
}

#[test]
fn a_new_voter_learns_of_a_closing_from_the_change_of_membership() {
    let mut simulation = market(0);
    let nodes @ [_, witness, _] = simulation.close_far_ahead();
    let newcomer = simulation.nodes().find(|it| !nodes.contains(it)).unwrap();
    simulation.network.filters.clear();
    simulation.command_at(
        newcomer,
        Command::Move { groups: vec![0], from: witness, to: newcomer, move_id: None },
    );
    let time_there = |it: &Simulation| {
        let head = quillmark_model::Data::applied(&it.running(newcomer)?.data, 0)?;
        head.membership.sealed.then(|| quillmark_ledger::Head::of(&head).unwrap().time)
    };
    simulation.await_state("it votes", |it| time_there(it).is_some());
    assert!(time_there(&simulation) > Some(FAR_AHEAD));
    simulation.demand_balanced_books();
}

#[test]
fn a_deposed_leader_closes_nothing() {
    let mut simulation = market(0);
    let [leader, successor, _] = simulation.nodes_of(0)[..] else { unreachable!() };
    simulation.follow_at(leader, Some(0));
    simulation.keep_polls_from(vec![successor]);
    simulation.network.filters.push(Box::new(
        |_, _, it| matches!(it, Packet::Question(_, it) if !matches!(**it, Question::Poll(_))),
    ));
    simulation.withhold(0, move |it| it.to.node() == leader);
    simulation.network.filters.push(Box::new(move |_, to, packet| {
        to == leader && matches!(packet, Packet::Spooled(..) | Packet::Snapshot(_))
    }));
    simulation.begin_absence(Absence::Paused(leader));
    let time = simulation.write_at(successor);
    simulation.end_absence(&Absence::Paused(leader));
    simulation.run_for(SECOND);
    assert_eq!(simulation.status(leader, 0).unwrap().role, Role::Leader);
    simulation.run_for(5 * SECOND);
    assert!(simulation.consumers[0].watermark < time);
    simulation.check_books();
}

#[test]
fn a_node_that_cannot_be_polled_has_its_groups_followed_by_entries() {
    let mut simulation = market(0);
    let leader = simulation.nodes_of(0)[0];
    simulation.follow_at(leader % 5 + 1, None);
    simulation.keep_polls_from(vec![leader]);
    let time = simulation.write_at(leader);
    simulation.await_watermark(time);
    assert!(simulation.history_rpcs()[1] > 0);
    simulation.demand_balanced_books();
}

#[test]
fn an_undecided_payment_holds_back_the_watermark_and_no_other_groups_changes() {
    let mut simulation = market(0);
    simulation.follow_at(1, None);
    simulation.run_for(3 * SECOND);
    simulation.withhold_steps(|_, step| matches!(step, Step::Decide(..)));
    let payment = simulation.ask(transfer(1, 2, 7, None));
    simulation.outcome_within(20 * MILLISECOND, payment);
    let (time, changes) =
        (simulation.oracle.books.some_time(1), simulation.counts.get("feed: changes"));
    simulation.write_at(simulation.nodes_of(0)[0]);
    simulation.run_for(10 * SECOND);
    assert!(simulation.consumers[0].watermark < time);
    assert_eq!(simulation.counts.get("feed: changes"), changes + 1);
    simulation.demand_balanced_books();
}
