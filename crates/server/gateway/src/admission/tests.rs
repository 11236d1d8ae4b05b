mod payments;
mod slow_nodes;

use super::{weight::LEAST_CHARGE, *};
use crate::requests::outline::Outline;
use prost::Message;
use quillmark_proto::{Op, Request};
use std::collections::VecDeque;

const SMALL: u32 = LEAST_CHARGE as u32;
const MILLISECOND: Duration = Duration::from_millis(1);

struct Port {
    admission: Admission,
    now: Instant,
    last_group: u64,
}

impl Port {
    fn new() -> Port {
        let now = Instant::now();
        Port { admission: Admission::new(Credits::default(), now), now, last_group: 1_000 }
    }

    fn ask(&mut self, connection: u64, group: u64, charge: u32) -> Result<Grant, Busy> {
        let weight = Weight { charge };
        let applicant = Applicant { connection, group, account: &group.to_be_bytes(), weight };
        self.admission.admit(applicant, Legs::default(), self.now).map_err(|refused| refused.limit)
    }

    /// Pays `merchant` from a group that has never been asked for.
    fn pay(&mut self, connection: u64, merchant: u64) -> Result<Grant, Busy> {
        self.pay_all(connection, &[merchant])
    }

    fn pay_all(&mut self, connection: u64, payees: &[u64]) -> Result<Grant, Busy> {
        self.last_group += 1;
        let weight = Weight { charge: SMALL };
        let applicant = Applicant { connection, group: self.last_group, account: b"payer", weight };
        let mut legs = Legs::default();
        payees
            .iter()
            .for_each(|&it| self.admission.count_leg(&mut legs, it, b"merchant", self.now));
        self.admission.admit(applicant, legs, self.now).map_err(|refused| refused.limit)
    }

    /// Asks for a group that has never been asked for.
    fn ask_quietly(&mut self, connection: u64) -> Result<Grant, Busy> {
        self.last_group += 1;
        self.ask(connection, self.last_group, SMALL)
    }
}

/// A node that answers 40 requests a millisecond, in order.
#[derive(Default)]
struct Server(VecDeque<(Grant, Instant)>);

impl Server {
    fn offer(&mut self, verdict: Result<Grant, Busy>, now: Instant) -> bool {
        verdict.map(|grant| self.0.push_back((grant, now))).is_ok()
    }

    /// Runs for a millisecond, and returns the delays of what it answered.
    fn run(&mut self, port: &mut Port) -> Vec<Duration> {
        port.now += MILLISECOND;
        let answer = |(grant, admitted): (Grant, Instant)| {
            port.admission.release(grant, Some(port.now - admitted));
            port.now - admitted
        };
        self.0.drain(..self.0.len().min(40)).map(answer).collect()
    }
}

fn weigh(ops: Vec<Op>) -> Weight {
    let request = Request { account: "a".into(), ops, ..Request::default() };
    Outline::of(&request.encode_to_vec()).unwrap().weight()
}

#[test]
fn reads_and_scans_are_charged_for_their_replies() {
    assert_eq!(weigh(vec![Op::put("k", "v")]).charge, SMALL);
    assert_eq!(weigh(vec![Op::get("k"), Op::scan("", "", 0)]).charge, 14 + (17 << 10));
}

#[test]
fn a_full_group_refuses_only_itself_until_credits_return() {
    let mut port = Port::new();
    let mut grants: Vec<_> = (0..3_000).filter_map(|_| port.ask(1, 7, SMALL).ok()).collect();
    assert_eq!(grants.len(), 2_048);
    assert!(!grants[0].hot && grants[2_047].hot);
    assert_eq!(port.ask(1, 7, SMALL).unwrap_err(), Busy::Group);
    assert!(!port.ask_quietly(1).unwrap().hot);

    port.admission.release(grants.pop().unwrap(), None);
    assert!(port.ask(1, 7, SMALL).is_ok());
}

#[test]
fn only_a_hot_group_that_gets_through_its_credits_very_fast_may_hold_more() {
    let most_held = |per_millisecond| {
        let (mut port, mut held) = (Port::new(), VecDeque::new());
        for _ in 0..200 {
            port.now += MILLISECOND;
            for grant in held.drain(..held.len().min(per_millisecond)) {
                port.admission.release(grant, Some(MILLISECOND));
            }
            held.extend(std::iter::from_fn(|| port.ask(1, 7, SMALL).ok()));
        }
        assert!(port.ask_quietly(1).is_ok());
        held.len()
    };
    assert_eq!([0, 100, 300, 1_000].map(most_held), [2_048, 2_048, 4_096, 4_096]);
}

#[test]
fn connections_that_follow_their_windows_share_a_group_and_are_not_refused() {
    let (mut port, mut server) = (Port::new(), Server::default());
    // One floods, one joins it later, and one only ever has a single request out.
    let (mut windows, mut held) = ([1, 1, 1], [0, 0, 0]);
    for millisecond in 0..2_000 {
        for connection in (0..3).filter(|&connection| connection != 1 || millisecond >= 1_000) {
            let wanted = if connection == 2 { 1 } else { windows[connection].max(200) };
            while held[connection] < wanted {
                assert!(server.offer(port.ask(connection as u64, 7, SMALL), port.now));
                held[connection] += 1;
            }
        }
        port.now += MILLISECOND;
        for (grant, _) in server.0.drain(..40) {
            let connection = grant.connection as usize;
            held[connection] -= 1;
            if let Some(window) = port.admission.release(grant, None) {
                windows[connection] = window.requests;
            }
        }
        if millisecond == 999 {
            assert!(held[0] > 1_700, "a light connection wastes none of the group: {held:?}");
        }
    }
    assert!(held[0].abs_diff(held[1]) < 200 && held[0] + held[1] > 1_700, "{held:?}");
}

#[test]
fn light_groups_are_served_on_the_connections_that_carry_a_flood() {
    for flood_per_millisecond in [80, 200] {
        let (mut port, mut server, mut refused) = (Port::new(), Server::default(), 0);
        for millisecond in 0..3_000 {
            for request in 0..flood_per_millisecond {
                let group = (1 << 40) + (millisecond * flood_per_millisecond + request) % 2_000;
                server.offer(port.ask(request % 4, group, SMALL), port.now);
            }
            for request in 0..7 {
                refused += u32::from(!server.offer(port.ask_quietly(request % 4), port.now));
            }
            if (2_000..2_150).contains(&millisecond) {
                port.now += MILLISECOND; // The disk stalls.
            } else {
                assert_eq!(server.run(&mut port).len(), 40, "the node ran out of work");
            }
        }
        assert!(refused < 100, "{refused} of 21,000");
    }
}

#[test]
fn a_group_may_always_have_one_request() {
    let mut port = Port::new();
    let grant = port.ask(1, 7, 4 << 20).unwrap();
    assert_eq!(port.ask(1, 7, SMALL).unwrap_err(), Busy::Group);
    port.admission.release(grant, None);
    assert!(port.ask(1, 7, 4 << 20).is_ok());
}

#[test]
fn hot_groups_share_evenly_and_leave_room_for_quiet_ones() {
    let (mut port, mut server) = (Port::new(), Server::default());
    port.admission.credits.hot_bytes = 16 * 128 * u64::from(SMALL);
    for _ in 0..500 {
        for group in 0..16 {
            for _ in 0..10 + group * 5 {
                server.offer(port.ask(1, group, SMALL), port.now);
            }
        }
        server.run(&mut port);
    }
    for group in 0..16 {
        let held = server.0.iter().filter(|(grant, _)| grant.group == group).count();
        assert!((88..=128).contains(&held), "group {group} holds {held}");
    }
    assert!((0..1_000).all(|_| port.ask_quietly(1).is_ok()));
}

#[test]
fn the_node_is_bounded_in_requests_and_bytes() {
    let mut port = Port::new();
    assert_eq!(
        (0..10_000).filter(|&connection| port.ask_quietly(connection).is_ok()).count(),
        8_192
    );

    let mut port = Port::new();
    for group in 0..10_000 {
        port.now += MILLISECOND;
        _ = port.ask(group, group, 200 << 10);
    }
    assert!((63 << 20..=64 << 20).contains(&port.admission.bytes()));
}

#[test]
fn requests_stuck_in_leaderless_groups_do_not_shut_out_the_rest() {
    let mut port = Port::new();
    for _ in 0..5_000 {
        port.now += MILLISECOND;
        assert!((0..5).all(|_| port.ask_quietly(1).is_ok()));
    }
}

#[test]
fn overload_sheds_heavy_users_keeps_delay_low_and_ends() {
    let (mut port, mut server) = (Port::new(), Server::default());
    for millisecond in 0..3_000 {
        let mut hot_admitted = 0;
        for request in 0..200 {
            server.offer(port.ask_quietly(request % 4), port.now);
            hot_admitted += u32::from(server.offer(port.ask(5, 7, SMALL), port.now));
        }
        assert!(server.offer(port.ask_quietly(9), port.now), "a light user was refused");
        let delays = server.run(&mut port);
        assert_eq!(delays.len(), 40, "the node ran out of work");
        if millisecond > 1_000 {
            assert!(hot_admitted <= 1);
            assert!(delays.iter().all(|&delay| delay <= 15 * MILLISECOND), "{delays:?}");
        }
    }
    for _ in 0..1_000 {
        server.run(&mut port);
        assert!(server.offer(port.ask_quietly(9), port.now));
    }
    assert_eq!(port.admission.window(), Port::new().admission.window());
}

#[test]
fn a_node_that_is_slow_but_not_crowded_refuses_nothing() {
    let (mut port, mut waiting) = (Port::new(), VecDeque::new());
    for _ in 0..2_000 {
        port.now += MILLISECOND;
        waiting.extend((0..7).map(|_| port.ask_quietly(1).unwrap()));
        for grant in waiting.drain(..waiting.len().saturating_sub(7 * 40)) {
            port.admission.release(grant, Some(40 * MILLISECOND));
        }
    }
}

#[test]
fn hot_groups_stand_out_from_any_number_of_quiet_ones_and_then_cool() {
    let (mut port, mut server) = (Port::new(), Server::default());
    for _ in 0..3_000 {
        for group in [3, 3, 3, 4] {
            server.offer(port.ask(1, group, SMALL), port.now);
        }
        for _ in 0..30 {
            let grant = port.ask_quietly(1).unwrap();
            assert!(!grant.hot);
            server.offer(Ok(grant), port.now);
        }
        server.run(&mut port);
    }
    let hottest = port.admission.hottest(5, port.now);
    let found = hottest.iter().map(|spot| (spot.group, (spot.requests_per_second + 50) / 100));
    assert_eq!(Vec::from_iter(found), [(3, 30), (4, 10)]);
    assert_eq!(hottest[0].account[..], 3u64.to_be_bytes());

    port.now += Duration::from_secs(2);
    assert!(!port.ask(1, 3, SMALL).unwrap().hot);
}

#[test]
fn an_account_that_is_hot_only_by_its_legs_is_named_with_those_of_all_nodes() {
    let (mut port, mut server) = (Port::new(), Server::default());
    for _ in 0..3_000 {
        server.offer(port.pay(1, 3), port.now);
        server.run(&mut port);
    }
    let [spot] = &port.admission.hottest(5, port.now)[..] else { panic!("it is not named") };
    let [(_, sum)] = &HotSpot::ranked([(1, spot), (2, spot)])[..] else { panic!() };
    assert_eq!((&sum.account[..], (sum.requests_per_second + 50) / 100), (&b"merchant"[..], 20));
}
