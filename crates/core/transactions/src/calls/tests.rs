mod ring;

use super::*;

const TIMEOUT: Moment = Moment(1_200_000);

/// Node 9, which holds nothing and knows of no node that is down.
struct Stranger;

impl Routes for Stranger {
    fn own_node(&self) -> NodeId {
        9
    }

    fn holders(&self, _: GroupId) -> impl Iterator<Item = NodeId> {
        1..=3
    }

    fn relays(&self) -> impl Iterator<Item = NodeId> {
        1..=5
    }

    fn is_down(&self, _: NodeId) -> bool {
        false
    }

    fn observers(&self, _: NodeId) -> impl Iterator<Item = NodeId> {
        std::iter::empty()
    }
}

enum Fate {
    Done,
    Hint(NodeId),
    Lost,
    Silence,
}

/// Runs one call to its end. Returns when each copy went where, in ms, and whether it was done.
fn run(
    calls: &mut Calls<()>,
    from_ms: u64,
    fate: impl Fn(&Dispatch) -> Fate,
) -> (Vec<(u64, NodeId)>, bool) {
    let (mut sent, start) = (Vec::new(), Moment(from_ms * 1_000));
    calls.begin((7, Request::default(), ()), (Moment(start.0 + TIMEOUT.0), true), &Stranger, start);
    let mut now = start;
    loop {
        while let Some(copy) = calls.dispatches.pop() {
            sent.push((now.0 / 1_000 - from_ms, copy.to));
            let mut hear =
                |reply| calls.hear(copy.to, Reply { tag: copy.step.tag, ..reply }, &Stranger, now);
            match fate(&copy) {
                Fate::Done => hear(Reply::default()),
                Fate::Hint(leader) => hear(Refusal::not_leader(leader).into()),
                Fate::Lost => calls.lose(copy.to, &Stranger, now),
                Fate::Silence => {}
            }
        }
        let Some(next) = calls.timer() else { break };
        now = next;
        calls.tick(&Stranger, now);
    }
    let [((), reply)] = &std::mem::take(&mut calls.replies)[..] else { panic!("not one reply") };
    (sent, reply.refusal().is_none())
}

#[test]
fn a_dead_leader_is_passed_over_at_once_and_later_steps_go_straight_to_its_successor() {
    let fate = |copy: &Dispatch| match copy.to {
        1 => Fate::Lost,
        2 => Fate::Done,
        _ => Fate::Hint(2),
    };
    let calls = &mut Calls::default();
    assert_eq!(run(calls, 0, fate), (vec![(0, 1), (0, 3), (0, 2)], true));
    assert_eq!(run(calls, 1, fate), (vec![(0, 2)], true));
}

#[test]
fn a_leader_that_only_others_reach_gets_its_steps_by_a_relay() {
    let fate = |copy: &Dispatch| match copy.to {
        1 => Fate::Silence,
        _ if copy.is_relayed => Fate::Done,
        _ => Fate::Hint(1),
    };
    let calls = &mut Calls::default();
    assert_eq!(run(calls, 0, fate), (vec![(0, 1), (150, 3), (150, 2)], true));
    assert_eq!(run(calls, 151, fate), (vec![(0, 2)], true));
}

#[test]
fn a_group_whose_nodes_are_out_of_reach_gets_its_steps_by_any_node_that_reaches_it() {
    for (third, relay) in [(true, 4), (true, 5), (false, 4), (false, 5)] {
        let fate = |copy: &Dispatch| match copy.to {
            3 if third => Fate::Hint(0),
            1..=3 => Fate::Lost,
            node if node == relay && copy.is_relayed => Fate::Done,
            _ => Fate::Hint(0),
        };
        let (sent, is_done) = run(&mut Calls::default(), 0, fate);
        assert!(is_done, "{sent:?}");
    }
}

#[test]
fn a_relay_waits_for_a_slow_leader_that_it_reaches_and_for_no_other() {
    for is_in_reach in [false, true] {
        let mut calls = Calls::default();
        if is_in_reach {
            calls.hear(1, Reply::default(), &Stranger, Moment(0));
        }
        calls.begin((7, Request::default(), ()), (Moment(500_000), false), &Stranger, Moment(0));
        calls.tick(&Stranger, TIMEOUT);
        assert_eq!(calls.replies.is_empty(), is_in_reach);
    }
}

#[test]
fn a_call_to_a_group_without_a_leader_backs_off_and_ends_in_time() {
    for fate in [
        |_: &Dispatch| Fate::Lost,
        |_: &Dispatch| Fate::Hint(0),
        |it: &Dispatch| Fate::Hint(it.to % 3 + 1),
    ] {
        let (sent, is_done) = run(&mut Calls::default(), 0, fate);
        assert!(!is_done && (10..=20).contains(&sent.len()), "{sent:?}");
    }
}

#[test]
fn a_step_is_not_repeated_while_its_node_answers_others() {
    let mut calls = Calls::default();
    calls.begin((7, Request::default(), ()), (TIMEOUT, true), &Stranger, Moment(0));
    while let Some(now) = calls.timer() {
        calls.hear(1, Reply::default(), &Stranger, now);
        calls.tick(&Stranger, now);
    }
    assert_eq!(calls.dispatches.len(), 1);
    assert_eq!(calls.replies[0].1.refusal().unwrap().reason(), Reason::OutcomeUnknown);
}

/// The same, but that its link to node 1 loses packets.
struct BesideBadLink;

impl Routes for BesideBadLink {
    fn own_node(&self) -> NodeId {
        9
    }

    fn holders(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        group as NodeId..=3
    }

    fn relays(&self) -> impl Iterator<Item = NodeId> {
        1..=5
    }

    fn is_down(&self, _: NodeId) -> bool {
        false
    }

    fn is_late(&self, node: NodeId) -> bool {
        node == 1
    }

    fn observers(&self, _: NodeId) -> impl Iterator<Item = NodeId> {
        [9, 4].into_iter()
    }
}

#[test]
fn a_step_goes_round_a_link_that_loses_packets_unless_it_is_relayed_already() {
    for (leader, may_relay, way) in
        [(1, true, (4, true)), (1, false, (1, false)), (2, true, (2, false))]
    {
        let mut calls = Calls::default();
        calls.begin(
            (leader, Request::default(), ()),
            (TIMEOUT, may_relay),
            &BesideBadLink,
            Moment(0),
        );
        assert_eq!(Vec::from_iter(calls.dispatches.iter().map(|it| (it.to, it.is_relayed))), [way]);
    }
}
