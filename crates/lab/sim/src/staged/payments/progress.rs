//! Every kind of request succeeds while its groups serve, however slow their disks and links are.

use super::{GROUPS, market, on, transfer};
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    payments::whole,
    simulation::Simulation,
    staged::side_by_side,
    world::{Absence, Caller},
};
use bytes::Bytes;
use quillmark_model::{GroupId, NodeId};
use quillmark_proto::{Leg, Op, Statement, group_of, op::Kind};

/// What a sync takes, and a journey between nodes, in ms.
const PACES: [(Micros, Micros); 4] = [(5, 0), (50, 0), (600, 0), (5, 30)];

/// Gives `run` a market of each pace, in which only `slow` nodes have slow disks, and about what a commit in another node's group takes there.
fn at_each_pace(slow: &[NodeId], run: impl Fn(&mut Simulation, Micros) + Sync) {
    side_by_side(0..PACES.len() as u64, |seed| at_pace(seed, PACES[seed as usize], slow, &run));
}

fn at_pace(
    seed: u64,
    (sync, journey): (Micros, Micros),
    slow: &[NodeId],
    run: impl Fn(&mut Simulation, Micros),
) {
    let mut simulation = market(seed);
    simulation.slow_down(slow.iter().copied(), sync * MILLISECOND);
    simulation.network.delay = journey * MILLISECOND;
    // A disk that suddenly slows down is at first taken to have stalled.
    for turn in 0..300 {
        simulation.order(on(turn % GROUPS, post(0)), 5 * SECOND, 0);
        simulation.run_for(100 * MILLISECOND);
    }
    simulation.run_for(5 * SECOND);
    run(&mut simulation, 2 * (sync + 2 * journey + 1) * MILLISECOND);
    simulation.slow_down(1..=5, 0);
    simulation.network.delay = 0;
    simulation.demand_balanced_books();
}

/// A leg for another account of `group`.
fn beside(group: GroupId, op: Op) -> Leg {
    let mut names = (0..).map(|number| Bytes::from(format!("b{number}")));
    Leg::new(names.find(|name| group_of(name, GROUPS) == group).unwrap(), [op])
}

fn post(amount: i64) -> Op {
    Op::add("balance", amount, None)
}

fn read_of_all() -> Leg {
    whole((0..GROUPS).map(|group| on(group, Op::get("balance"))).collect(), "")
}

impl Simulation {
    /// Sends a request once, to its leader, with nearly the longest deadline.
    fn ask_patiently(&mut self, leg: Leg) -> usize {
        let number = self.begin_order(leg, 55 * SECOND);
        self.send_to_leader(number);
        number
    }

    fn was_refused(&self, number: usize) -> bool {
        let is_its = |it: &Caller| matches!(it, Caller::Client(its, _) if *its == number);
        self.oracle.books.reply(number).is_none() && !self.payments.tickets.values().any(is_its)
    }

    fn send_to_leader(&mut self, number: usize) {
        let group = group_of(&self.oracle.books.request(number).account, GROUPS);
        let leads = |&node: &NodeId| {
            self.status(node, group).is_some_and(|it| it.role == quillmark_replica::Role::Leader)
        };
        let node = self.nodes().find(leads).unwrap_or(self.nodes_of(group)[0]);
        self.deliver_payment(number, 0, node);
    }

    /// The oracle for progress: `request` succeeds at its first sending, within 40 of its `commit`s, while `load` goes on.
    /// So does all that load, if it is resent. One that `may_give_way` to earlier deadlines is resent too. Returns the longest that any of the load took.
    #[track_caller]
    fn demand_progress(
        &mut self,
        (request, may_give_way): (&Leg, bool),
        commit: Micros,
        load: impl Fn(u64) -> Leg,
    ) -> Micros {
        const TURNS: u64 = 4;
        let (mut number, mut open, mut longest) = (None, Vec::new(), 0);
        for turn in 0.. {
            if turn == 5 * TURNS {
                number = Some(self.ask_patiently(request.clone()));
            }
            if let Some(number) = number.filter(|&it| may_give_way && self.was_refused(it)) {
                self.send_to_leader(number);
            }
            if number.is_none_or(|it| self.oracle.books.reply(it).is_none()) {
                assert!(turn < 45 * TURNS, "with commits of {commit} µs, {request:?} starves");
                open.push((self.ask_patiently(load(turn)), turn));
            }
            for &(number, _) in &open {
                if self.was_refused(number) {
                    self.send_to_leader(number);
                }
            }
            self.run_for(commit / TURNS);
            let Some(&(_, oldest)) = open.first() else { break };
            longest = longest.max(turn + 1 - oldest);
            assert!(longest < 40 * TURNS, "with commits of {commit} µs, {request:?} stops others");
            open.retain(|it| self.oracle.books.reply(it.0).is_none());
        }
        self.run_for(SECOND.max(10 * commit));
        longest * commit / TURNS
    }

    /// Stops two nodes. Returns a group that so has no majority, and those that have one.
    fn stop_a_group(&mut self) -> (GroupId, Vec<GroupId>) {
        let alive = self.nodes_of(0);
        let dead: Vec<_> = self.nodes().filter(|it| !alive.contains(it)).collect();
        let (stopped, sound): (Vec<_>, _) =
            (0..GROUPS).partition(|&group| dead.iter().all(|it| self.nodes_of(group).contains(it)));
        dead.into_iter().for_each(|node| self.begin_absence(Absence::Down(node)));
        self.run_for(3 * SECOND);
        sound.iter().for_each(|&group| _ = self.order(on(group, post(0)), 5 * SECOND, 0));
        self.run_for(3 * SECOND);
        (stopped[0], sound)
    }
}

fn demand_every_kind_of_request(simulation: &mut Simulation, commit: Micros) {
    let statement = Statement { limit: 5, keys: vec!["balance".into()], ..Statement::default() };
    let [note, check] = [on(1, Op::put("note", "1")), on(0, Op::expect("balance", "0"))];
    for (kind, request) in [
        ("payment", transfer(1, 0, 1, None)),
        ("get", on(0, Op::get("balance"))),
        ("scan", on(0, Op::scan("", "", 0))),
        ("add", on(0, post(0))),
        ("statement", on(0, Kind::Statement(statement).into())),
        ("overdraft", transfer(0, 1, 1_000_000, Some(0))),
        ("condition", whole(vec![note, check], "")),
        ("read of all", read_of_all()),
    ] {
        let payment = |turn| transfer(1 + turn % (GROUPS - 1), 0, 1, None);
        let may_give_way = ["overdraft", "condition"].contains(&kind);
        let longest = simulation.demand_progress((&request, may_give_way), commit, payment);
        println!("commits of {commit} µs: beside a {kind}, a payment takes up to {longest} µs");
    }
}

#[test]
fn every_kind_of_request_to_a_hot_account_succeeds_at_any_pace() {
    at_each_pace(&[1, 2, 3, 4, 5], demand_every_kind_of_request);
}

/// Bug 761. Some request starved in each of these seeds.
#[test]
fn it_does_so_with_other_seeds_on_the_slowest_disks() {
    side_by_side([1, 15, 16, 19, 22, 27].into_iter(), |seed| {
        at_pace(seed, (600, 0), &[1, 2, 3, 4, 5], demand_every_kind_of_request);
    });
}

#[test]
fn every_kind_of_request_to_a_hot_account_succeeds_though_only_some_groups_are_slow() {
    for slow in [[1, 2], [4, 5]] {
        at_each_pace(&slow, demand_every_kind_of_request);
    }
}

#[test]
fn a_read_of_idle_accounts_succeeds_and_holds_up_no_write_to_others_in_their_groups() {
    at_each_pace(&[1, 2, 3, 4, 5], |simulation, commit| {
        simulation.demand_progress((&read_of_all(), false), commit, |turn| {
            let [payer, payee] = [turn, turn + 3].map(|it| it % GROUPS);
            match turn % 3 {
                0 => beside(payer, Op::put("note", "1")),
                _ => whole(vec![beside(payer, post(-1)), beside(payee, post(1))], ""),
            }
        });
        assert_eq!(simulation.counts.get("payments: gates shut for a reader"), 0);
    });
}

#[test]
fn payments_to_a_stopped_group_hold_up_none_that_share_a_payer_or_a_fee_account() {
    let mut simulation = market(0);
    let (stopped, sound) = simulation.stop_a_group();
    let pay =
        |shop| whole(vec![on(sound[0], post(-2)), on(shop, post(1)), on(sound[1], post(1))], "");
    let mut payments = Vec::new();
    for _ in 0..100 {
        (0..4).for_each(|_| _ = simulation.ask_patiently(pay(stopped)));
        payments.push(simulation.ask_patiently(pay(sound[2])));
        simulation.run_for(30 * MILLISECOND);
    }
    payments.into_iter().for_each(|it| _ = simulation.outcome_within(2 * SECOND, it));
    simulation.demand_balanced_books();
}

#[test]
fn reads_that_wait_for_a_transaction_which_cannot_end_do_not_keep_payments_from_the_account() {
    let mut simulation = market(0);
    let alive = simulation.nodes_of(0);
    let home = simulation.group_where(|it| it.iter().filter(|it| alive.contains(it)).count() == 1);
    simulation.withhold_steps(|_, step| matches!(step, quillmark_ledger::Step::Decide(..)));
    simulation.ask(transfer(home, 0, 7, None));
    simulation.run_for(20 * MILLISECOND);
    let (_, sound) = simulation.stop_a_group();
    simulation.network.filters.clear();
    for _ in 0..30 {
        let read = simulation.ask_patiently(on(0, Op::get("balance")));
        let payment = simulation.ask_patiently(transfer(sound[1], 0, 1, None));
        simulation.run_for(150 * MILLISECOND);
        simulation.outcome_within(0, payment);
        assert!(simulation.oracle.books.reply(read).is_none(), "nothing is undecided");
    }
    simulation.demand_balanced_books();
}

#[test]
fn a_transaction_that_comes_by_a_follower_meets_no_intent_of_its_own() {
    at_each_pace(&[1, 2, 3, 4, 5], |simulation, commit| {
        for &follower in &simulation.nodes_of(0)[1..] {
            let legs = (0..GROUPS).map(|group| on(group, Op::put("note", "1")));
            let number = simulation.begin_order(whole(legs.collect(), ""), 55 * SECOND);
            simulation.deliver_payment(number, 0, follower);
            assert!(simulation.run_until(commit, |it| it.was_refused(number)));
            simulation.send_to_leader(number);
            simulation.outcome_within(10 * commit, number);
            simulation.run_for(10 * commit);
        }
        let counts = simulation.check_books();
        assert_eq!(counts.get("steps: held") + counts.get("steps: outranked"), 0);
    });
}
