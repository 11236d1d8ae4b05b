mod large_failures;
mod large_reads;

use crate::{Action, Event, LastAgentPolicy, Surroundings, TransactionCoordinator, time_for_cut};
use quillmark_ledger::{Answer, Step};
use quillmark_model::{Assignment, LatestObserved, Moment, ReplicaId};
use quillmark_proto::{
    Leg, Op, Refusal, Reply, Request, Transact, op::Kind, refusal::Reason, reply::Outcome,
};

const CANCELLED: u32 = u32::MAX;
const DEADLINE: u64 = 2_000_000;

fn turn(
    coordinator: &mut TransactionCoordinator<u32>,
    events: Vec<Event<u32>>,
) -> Vec<Action<u32>> {
    turn_at(Moment(0), coordinator, events)
}

fn turn_at(
    now: Moment,
    coordinator: &mut TransactionCoordinator<u32>,
    events: Vec<Event<u32>>,
) -> Vec<Action<u32>> {
    turn_on((now, 0), coordinator, events)
}

fn turn_on(
    time: (Moment, u64),
    coordinator: &mut TransactionCoordinator<u32>,
    events: Vec<Event<u32>>,
) -> Vec<Action<u32>> {
    turn_amid(&|_| false, time, coordinator, events)
}

fn turn_amid(
    is_stopped: &dyn Fn(u64) -> bool,
    (now, unix_micros): (Moment, u64),
    coordinator: &mut TransactionCoordinator<u32>,
    events: Vec<Event<u32>>,
) -> Vec<Action<u32>> {
    let (clock, mut actions) = (&quillmark_time::LedgerClock::default(), Vec::new());
    let is_withdrawn = |&ticket: &u32| ticket == CANCELLED;
    let outside = Surroundings {
        now,
        unix_micros,
        write_time: None,
        groups: 1 << 20,
        clock,
        is_stopped,
        remnant: &|_| None,
        likely_leader: &|_| None,
        lacks_room: &|_, _| false,
        is_led: &|_| true,
        covered: &|_, _| 0,
        is_withdrawn,
    };
    coordinator.turn(events, &outside, &mut actions);
    actions
}

fn payment(ticket: u32) -> Event<u32> {
    payment_to(format!("b{ticket}"), 32 << 10, ticket)
}

fn payment_to(payee: String, bytes: usize, ticket: u32) -> Event<u32> {
    let legs = [format!("a{ticket}"), payee]
        .map(|account| Leg::new(account, [Op::put("key", vec![0; bytes])]));
    let ops = vec![
        Kind::Transact(Transact { legs: legs.into(), memo: "".into(), ..<_>::default() }).into(),
    ];
    let request_id = ticket.to_be_bytes().repeat(4).into();
    let request = Request { ops, request_id, deadline_unix_micros: DEADLINE, ..Request::default() };
    Event::Request { group: 0, request, ticket }
}

#[test]
fn a_node_refuses_payments_beyond_its_bound_and_takes_more_once_some_have_ended() {
    let (mut coordinator, mut replies, mut refused) =
        (TransactionCoordinator::new(1, LastAgentPolicy::default()), Vec::new(), Vec::new());
    for action in turn(&mut coordinator, (0..300).map(payment).collect()) {
        match action {
            Action::Submit { token, .. } | Action::Call { token, .. } => {
                replies.push(Event::Reply { token, reply: Refusal::unanswered(true, "").into() })
            }
            Action::Reply(ticket, reply) => {
                refused.push((ticket, reply.refusal().unwrap().reason()))
            }
            Action::Shut(..) | Action::Doubt(..) => panic!("nothing conflicts"),
            Action::Pay { .. } => panic!("no leg is covered"),
        }
    }
    // Each counts for 65 KiB and a little, of 16 MiB.
    assert_eq!(refused, (252..300).map(|ticket| (ticket, Reason::Busy)).collect::<Vec<_>>());
    assert_eq!(turn(&mut coordinator, replies).len(), 252);
    assert!(coordinator.is_idle());
    let actions = turn(&mut coordinator, vec![payment(299)]);
    assert!(matches!(actions[..], [Action::Call { .. }, Action::Submit { .. }]));
}

#[test]
fn payments_that_wait_for_one_group_leave_room_for_others() {
    let events =
        (0..300).map(|ticket| payment_to("silent".into(), 32 << 10, ticket)).chain([payment(300)]);
    let refused =
        turn(&mut TransactionCoordinator::new(1, LastAgentPolicy::default()), events.collect())
            .into_iter()
            .filter_map(|it| match it {
                Action::Reply(ticket, _) => Some(ticket),
                _ => None,
            });
    assert_eq!(Vec::from_iter(refused), Vec::from_iter(63..300));
}

#[test]
fn payments_beyond_a_groups_window_wait_unbegun_until_one_ends_or_their_time_is_up() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy { tasks: 0, sharers: 0 });
    let begun =
        turn(coordinator, (0..100).map(|ticket| payment_to("slow".into(), 1, ticket)).collect());
    let (64, Some(&Action::Call { token, .. })) = (begun.len(), begun.first()) else {
        panic!("{begun:?}")
    };
    let reply = Refusal::held(true).into();
    let next = turn(coordinator, vec![Event::Reply { token, reply }]);
    assert!(matches!(next[..], [Action::Reply(0, _), Action::Call { .. }]), "{next:?}");
    let refused = turn_at(Moment(1_000_000), coordinator, Vec::new());
    let is_busy = |it: &Action<u32>| matches!(it, Action::Reply(65.., it) if it.refusal().unwrap().reason() == Reason::Busy);
    assert!(refused.len() == 35 && refused.iter().all(is_busy), "{refused:?}");
}

/// The tickets that are refused, and why. Nothing else may happen.
fn refusals(actions: Vec<Action<u32>>) -> Vec<(u32, Reason)> {
    let refusal = |action| match action {
        Action::Reply(ticket, reply) => (ticket, reply.refusal().unwrap().reason()),
        other => panic!("{other:?}"),
    };
    actions.into_iter().map(refusal).collect()
}

#[test]
fn a_payment_whose_groups_are_silent_is_answered_at_its_deadline_and_only_once() {
    let last_agent = LastAgentPolicy { tasks: 0, sharers: 0 };
    for (last_agent, reason) in
        [(LastAgentPolicy::default(), Reason::OutcomeUnknown), (last_agent, Reason::Expired)]
    {
        let coordinator = &mut TransactionCoordinator::new(1, last_agent);
        let Action::Call { token, .. } = turn(coordinator, vec![payment(7)])[0] else { panic!() };
        assert_eq!(refusals(turn_on((Moment(100_000), 0), coordinator, Vec::new())), []);
        assert_eq!(
            refusals(turn_on((Moment(200_000), DEADLINE), coordinator, Vec::new())),
            [(7, reason)]
        );
        let vote = Event::Reply { token, reply: Answer::Vote(5).at(5) };
        let late = turn_on((Moment(300_000), DEADLINE), coordinator, vec![vote]);
        let steps = late.iter().map(|action| match action {
            Action::Call { request, .. } => Step::of(request).unwrap(),
            other => panic!("{other:?}"),
        });
        let is_undone = matches!(Vec::from_iter(steps)[..], [Step::Resolve(_, None)]);
        assert_eq!(is_undone, reason == Reason::Expired);
    }
}

#[test]
fn a_payment_that_waits_for_a_window_is_busy_once_it_could_not_end_in_time() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    turn(coordinator, (0..65).map(|ticket| payment_to("slow".into(), 1, ticket)).collect());
    let mut with_left =
        |now, left| refusals(turn_on((Moment(now), DEADLINE - left), coordinator, Vec::new()));
    assert_eq!(with_left(50_000, 900_000), []);
    assert_eq!(with_left(100_000, 100_000), [(64, Reason::Busy)]);
}

#[test]
fn nothing_is_begun_for_a_caller_that_has_cancelled() {
    let request =
        Request { ops: vec![Op::delete("key")], deadline_unix_micros: 99, ..<_>::default() };
    let write = Event::Request { group: 0, request, ticket: CANCELLED };
    let actions = turn(
        &mut TransactionCoordinator::new(1, LastAgentPolicy::default()),
        vec![payment(CANCELLED), write],
    );
    let [Action::Reply(_, reply), Action::Submit { caller, .. }] = &actions[..] else {
        panic!("{actions:?}")
    };
    assert_eq!(reply.refusal().unwrap().reason(), Reason::Expired);
    assert!(caller.has_left(|&ticket| ticket == CANCELLED));
}

#[test]
fn a_cut_needs_all_but_one_replica_of_every_group_and_the_latest_map() {
    let on = |nodes: &[u32]| {
        let wanted = nodes.iter().map(|&node| ReplicaId::new(node, 1)).collect();
        Assignment { wanted, leaving: <_>::default(), moving: None }
    };
    let groups = [on(&[1, 2, 3]), on(&[3, 4, 5, 6])];
    let cut = |version, silent: &[u32]| {
        let answer = |id: ReplicaId| LatestObserved {
            time: u64::from(id.node()) * 10,
            map_version: 7,
            kept_after: 0,
        };
        let answer_of = |id: ReplicaId| (!silent.contains(&id.node())).then(|| answer(id));
        let spans = [0..1, 1..2].into_iter().zip(&groups);
        time_for_cut(version, spans, answer_of, |id| [5, 6].contains(&id.node()), &<_>::default())
            .ok()
    };
    assert_eq!([cut(7, &[]), cut(7, &[1, 6])], [Some(60), Some(50)]);
    assert_eq!([cut(7, &[1, 2]), cut(7, &[4, 5]), cut(6, &[])], [None; 3]);
    assert_eq!([cut(7, &[5, 6]), cut(7, &[4, 5, 6])], [Some(40), None], "5 and 6 are destroyed");
}

/// Reads 15 keys in each of 16 accounts.
fn wide_read(ticket: u32) -> Event<u32> {
    let gets = Vec::from_iter((0..15).map(|key| Op::get(key.to_string())));
    let legs = Vec::from_iter((0..16).map(|it| Leg::new(format!("a{it}"), gets.clone())));
    let ops = vec![Op::transact(legs, "")];
    let request = Request { ops, deadline_unix_micros: DEADLINE, ..Request::default() };
    Event::Request { group: 0, request, ticket }
}

#[test]
fn reads_that_could_find_much_take_turns_and_one_that_cannot_fit_is_invalid_after_one_pass() {
    use quillmark_proto::{LegResult, OpResult, Reply};
    let value = OpResult { value: Some(vec![0; 64 << 10].into()), ..OpResult::default() };
    let legs = vec![LegResult { results: vec![value; 15], time: 1 }];
    let found = Reply::done(OpResult { legs, ..OpResult::default() }, 1);
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    let mut actions = turn(coordinator, (0..3).map(wide_read).collect());
    for ticket in 0..3 {
        assert_eq!(actions.len(), 16, "only one pass may be under way");
        let replies = actions.iter().map(|action| match action {
            &Action::Call { token, .. } => Event::Reply { token, reply: found.clone() },
            other => panic!("{other:?}"),
        });
        actions = turn(coordinator, replies.collect());
        assert_eq!(refusals(vec![actions.remove(0)]), [(ticket, Reason::Invalid)]);
    }
    assert!(coordinator.is_idle());
}

#[test]
fn reads_that_wait_for_late_groups_give_up_their_turns_and_are_bounded_too() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    turn(coordinator, (0..2).map(wide_read).collect());
    assert_eq!(turn_at(Moment(500_000), coordinator, Vec::new()).len(), 16);
    assert_eq!(refusals(turn_at(Moment(1_000_000), coordinator, Vec::new())), [(1, Reason::Busy)]);
}

#[test]
fn a_read_gives_up_and_opens_its_gates_if_a_group_goes_on_changing_though_writes_are_held_back() {
    use quillmark_proto::{OpResult, Reply};
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    let mut actions = turn(coordinator, vec![wide_read(0)]);
    for version in 1..=10 {
        let replies = actions.iter().filter_map(|action| {
            let &Action::Call { token, .. } = action else { return None };
            let reply = Reply { version, ..Reply::done(OpResult::default(), version) };
            Some(Event::Reply { token, reply })
        });
        actions = turn_at(Moment(version * 100_000), coordinator, replies.collect());
    }
    let releases = |it: &Action<u32>| matches!(it, Action::Call { request, .. } if matches!(Step::of(request), Some(Step::Release(_))));
    let (released, rest): (Vec<_>, _) = actions.into_iter().partition(releases);
    assert_eq!((released.len(), refusals(rest)), (16, vec![(0, Reason::Busy)]));
}

#[test]
fn reads_that_need_a_stopped_group_do_not_queue_ahead_of_others() {
    let (coordinator, reads) =
        (&mut TransactionCoordinator::new(1, LastAgentPolicy::default()), (0..3).map(wide_read));
    let mut actions = turn_amid(&|_| true, (Moment(0), 0), coordinator, reads.collect());
    actions.retain(|it| !matches!(it, Action::Call { .. }));
    assert_eq!(refusals(actions), [(1, Reason::Busy), (2, Reason::Busy)]);
}

#[test]
fn a_request_that_an_intent_holds_until_its_deadline_is_busy() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    let request = Request { ops: vec![Op::get("key")], deadline_unix_micros: 99, ..<_>::default() };
    let held = Event::Held { group: 0, request, ticket: 7 };
    let [Action::Submit { token, .. }] = turn(coordinator, vec![held])[..] else { panic!() };
    let reply = Refusal::new(Reason::Expired, "").into();
    let answered = turn_on((Moment(99), 99), coordinator, vec![Event::Reply { token, reply }]);
    assert_eq!(refusals(answered), [(7, Reason::Busy)]);
}

#[test]
fn a_late_failure_answers_a_payment_but_a_retraction_alone_does_not() {
    for is_late in [true, false] {
        let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
        let [Action::Call { token: away, .. }, Action::Submit { token, .. }] =
            turn(coordinator, vec![payment(7)])[..]
        else {
            panic!()
        };
        turn(coordinator, vec![Event::Reply { token, reply: Answer::Vote(5).at(5) }]);
        let now = Moment(600_000);
        let [Action::Call { token, .. }] = turn_at(now, coordinator, Vec::new())[..] else {
            panic!()
        };
        let ended = || Event::Reply { token, reply: Answer::Ended.at(6) };
        let failure = Reply { outcome: Some(Outcome::Aborted(<_>::default())), ..<_>::default() };
        turn_at(now, coordinator, vec![Event::Reply { token: away, reply: failure }, ended()]);
        if is_late {
            let answered = turn_on((Moment(DEADLINE), DEADLINE), coordinator, Vec::new());
            assert_eq!(refusals(answered), [(7, Reason::OutcomeUnknown)]);
        } else {
            let [Action::Reply(7, reply)] = &turn_at(now, coordinator, vec![ended()])[..] else {
                panic!()
            };
            assert!(matches!(reply.outcome, Some(Outcome::Aborted(_))));
        }
    }
}
