use super::*;

/// A node on which every request takes some time however few there are, and which has a capacity besides.
struct SlowNode {
    port: Port,
    waiting: VecDeque<(Grant, Instant)>,
}

impl SlowNode {
    fn new() -> SlowNode {
        SlowNode { port: Port::new(), waiting: VecDeque::new() }
    }

    /// Offers so many requests a millisecond on one connection. Returns the share that was refused, and the median delay.
    fn run(&mut self, seconds: u32, offered: u32, capacity: u32, millis: u32) -> (f64, Duration) {
        let (SlowNode { port, waiting }, mut refused, mut delays) = (self, 0, Vec::new());
        for _ in 0..seconds * 1_000 {
            port.now += MILLISECOND;
            for _ in 0..offered {
                match port.ask_quietly(1) {
                    Ok(grant) => waiting.push_back((grant, port.now)),
                    Err(_) => refused += 1,
                }
            }
            let is_due = |it: &mut (Grant, Instant)| port.now - it.1 >= millis * MILLISECOND;
            for (grant, admitted) in (0..capacity).map_while(|_| waiting.pop_front_if(is_due)) {
                delays.push(port.now - admitted);
                port.admission.release(grant, Some(port.now - admitted));
            }
        }
        delays.sort_unstable();
        (f64::from(refused) / f64::from(seconds * 1_000 * offered), delays[delays.len() / 2])
    }
}

#[test]
fn a_node_that_could_carry_its_load_soon_refuses_none_though_it_is_slow() {
    for (offered, millis) in [(7, 70), (7, 150), (7, 200), (20, 90)] {
        let mut node = SlowNode::new();
        node.run(10, offered, 40, millis);
        assert_eq!(node.run(10, offered, 40, millis).0, 0.0, "{offered} at {millis} ms");
    }
}

#[test]
fn a_flood_on_such_a_node_fills_it_and_waits_no_longer_than_it_must() {
    let mut node = SlowNode::new();
    node.run(6, 20, 40, 90);
    node.run(10, 40, 4, 3);
    let (refused, delay) = node.run(20, 40, 4, 3);
    assert!(refused < 0.91 && delay < 150 * MILLISECOND, "{refused}, {delay:?}");
}

#[test]
fn so_does_a_busy_node_that_is_only_a_little_slow() {
    for (offered, millis) in [(36, 13), (36, 15), (36, 20), (36, 40), (20, 30), (12, 45)] {
        let mut node = SlowNode::new();
        node.run(6, offered, 60, millis);
        assert_eq!(node.run(5, offered, 60, millis).0, 0.0, "{offered} at {millis} ms");
    }
}

#[test]
fn a_flood_on_a_quick_node_keeps_the_least_window_though_a_slow_spell_had_widened_it() {
    for offered in [44, 60, 200] {
        let mut node = SlowNode::new();
        node.run(3, 36, 60, 30);
        node.run(2, offered, 40, 3);
        let (refused, delay) = node.run(10, offered, 40, 3);
        let excess = 1.0 - 40.0 / f64::from(offered);
        assert!(refused < excess + 0.01 && delay < 13 * MILLISECOND, "{refused}, {delay:?}");
    }
}

/// The longest delay in the last 5 s of 10, on a node that its host runs for only 25 ms in every `period`.
/// It then answers 8 requests a millisecond, and reads the 10 that have come for each since it last ran.
fn longest_delay_in_fits(period: u32) -> Duration {
    let mut node = SlowNode::new();
    node.run(2, 10, 40, 3);
    let (SlowNode { port, waiting }, mut unread, mut longest) = (&mut node, 0, Duration::ZERO);
    for millisecond in 0..10_000 {
        port.now += MILLISECOND;
        unread += 10;
        if millisecond % period >= 25 {
            continue;
        }
        // The threads take turns, and the gateway's come last.
        if millisecond % period == 0 || millisecond % period >= 21 {
            let count = if millisecond % period == 0 { 1 } else { unread };
            unread -= count;
            (0..count).for_each(|_| waiting.extend(port.ask_quietly(1).map(|it| (it, port.now))));
        }
        for (grant, admitted) in waiting.drain(..waiting.len().min(8)) {
            port.admission.release(grant, Some(port.now - admitted));
            if millisecond >= 5_000 {
                longest = longest.max(port.now - admitted);
            }
        }
    }
    longest
}

#[test]
fn a_node_that_runs_in_fits_lets_in_no_more_than_it_can_answer_in_time() {
    for period in [50, 60, 80] {
        let longest = longest_delay_in_fits(period);
        assert!(longest < Duration::from_secs(1), "{longest:?} with a period of {period} ms");
    }
}

#[test]
fn the_gaps_between_a_slow_nodes_answers_do_not_pass_for_spare_room() {
    let (mut port, mut waiting) = (Port::new(), Vec::new());
    for millisecond in 1..=3_000 {
        port.now += MILLISECOND;
        waiting.extend(port.ask_quietly(1));
        if millisecond % 80 == 0 {
            waiting.drain(..).for_each(|it| _ = port.admission.release(it, Some(80 * MILLISECOND)));
        }
    }
    assert_eq!(port.admission.window(), 448);
    for _ in 0..2_000 {
        port.now += MILLISECOND;
        _ = port.ask_quietly(1);
    }
    assert_eq!(port.admission.window(), Port::new().admission.window());
}

#[test]
fn a_widened_window_closes_as_soon_as_its_delay_nears_the_deadlines() {
    let mut node = SlowNode::new();
    node.run(10, 7, 40, 200);
    assert!(node.port.admission.window() > 448);
    node.run(1, 3, 2, 400);
    assert_eq!(node.port.admission.window(), 448);
}

#[test]
fn a_slow_spell_costs_no_request_of_a_load_that_has_not_grown() {
    for (offered, millis) in [(9, 60), (9, 90), (33, 30)] {
        let mut node = SlowNode::new();
        node.run(6, offered, 60, 3);
        assert_eq!(node.run(5, offered, 60, millis).0, 0.0, "{offered} at {millis} ms");
    }
}

#[test]
fn the_room_for_the_usual_load_serves_no_flood_and_no_node_that_has_lost_its_capacity() {
    for (offered, capacity, longest) in [(60, 40, 13), (30, 8, 300)] {
        let mut node = SlowNode::new();
        node.run(6, 30, 40, 3);
        node.run(1, offered, capacity, 3);
        let delay = node.run(5, offered, capacity, 3).1;
        assert!(delay < longest * MILLISECOND, "{delay:?} with {offered} for {capacity}");
    }
}
