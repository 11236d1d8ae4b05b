use super::*;

#[test]
fn a_flood_of_payments_from_quiet_payers_to_hot_merchants_costs_no_quiet_write() {
    let (mut port, mut server) = (Port::new(), Server::default());
    for millisecond in 0..2_000 {
        let payments = if millisecond < 500 { 1 } else { 10 };
        for turn in 0..10 {
            (0..payments).for_each(|it| _ = server.offer(port.pay(1, it % 5), port.now));
            let quiet =
                if turn == 0 { port.pay(1, u64::MAX - millisecond) } else { port.ask_quietly(1) };
            assert!(server.offer(quiet, port.now), "one was refused after {millisecond} ms");
        }
        let answered = server.run(&mut port).len();
        assert!(millisecond < 500 || answered == 40, "the node ran out of work");
    }
}

#[test]
fn a_flood_of_payments_gives_way_to_bursts_of_quiet_writes() {
    let (mut port, mut server, mut due) = (Port::new(), Server::default(), 0);
    for millisecond in 0..3_000 {
        (0..40).for_each(|it| _ = server.offer(port.pay(2 + it % 4, it % 5), port.now));
        due += 20;
        // Twice a second the quiet writes are held up on their way, and then arrive together.
        if millisecond % 500 < 450 {
            for _ in 0..std::mem::take(&mut due) {
                let is_in = server.offer(port.ask_quietly(1), port.now);
                assert!(is_in, "one was refused after {millisecond} ms");
            }
        }
        assert_eq!(server.run(&mut port).len(), 40, "the node ran out of work");
    }
}

#[test]
fn a_flood_over_quiet_groups_is_shed_beside_payments_too() {
    let (mut port, mut server) = (Port::new(), Server::default());
    for millisecond in 0..5_000 {
        (0..40).for_each(|it| _ = server.offer(port.pay(2, it % 5), port.now));
        let writes = if millisecond < 1_000 { 10 } else { 200 };
        (0..writes).for_each(|_| _ = server.offer(port.ask_quietly(1), port.now));
        let longest = server.run(&mut port).into_iter().max().unwrap();
        assert!(millisecond < 1_500 || longest < 20 * MILLISECOND, "{longest:?} at {millisecond}");
    }
}

#[test]
fn a_flood_of_payments_alone_keeps_a_short_queue_and_leaves_the_window_of_writes_open() {
    let (mut port, mut waiting) = (Port::new(), VecDeque::new());
    let (widest, mut delays) = (port.admission.window(), Vec::new());
    for millisecond in 0..10_000 {
        port.now += MILLISECOND;
        for payment in 0..50 {
            waiting.extend(port.pay(payment % 4, payment % 5).map(|grant| (grant, port.now)));
        }
        for _ in 0..10 {
            let (grant, admitted) = waiting.pop_front().expect("the node ran out of work");
            port.admission.observe_payment(port.now - admitted);
            port.admission.release(grant, None);
            delays.extend((millisecond >= 2_000).then(|| port.now - admitted));
        }
    }
    delays.sort_unstable();
    assert!(delays[delays.len() / 2] < 100 * MILLISECOND, "{:?}", delays[delays.len() / 2]);
    assert_eq!(port.admission.window(), widest);
}

/// Every payment has a leg in one fee account. The node serves six a millisecond, and a surge's last.
/// Like the pacing of payments, it refuses those once 200 ms of them wait.
#[test]
fn a_surge_of_payments_is_refused_and_the_others_are_not() {
    const FEES: u64 = 999;
    // Its connections and its merchants. The usual payments come on connection 0, and a fifth go to merchant 0.
    for (connections, merchants) in [(1..5, 1), (1..5, 5), (1..1_000, 1), (0..1, 1)] {
        let (mut port, mut queues) = (Port::new(), [VecDeque::new(), VecDeque::new()]);
        let (mut surge, mut refused) = (connections.clone().cycle(), [0, 0]);
        // A usual payment can be told from the surge by its merchant, or by a connection that holds far less.
        let is_alike = connections.start == 0 || connections.end > 100;
        for millisecond in 0..4_000 {
            port.now += MILLISECOND;
            let usual = [0, 1].map(|it| 2 * millisecond + it).map(|it| match it % 5 {
                0 if !is_alike => (0, 0),
                _ => (0, 10 + it % 900),
            });
            let sale = (0..20).map(|it| (surge.next().unwrap(), it % merchants));
            let sale = sale.filter(|_| millisecond >= 500).map(|it| (it, 1));
            for ((connection, merchant), kind) in sale.chain(usual.map(|it| (it, 0))) {
                match port.pay_all(connection, &[merchant, FEES]) {
                    Ok(it) if it.is_surging && queues[1].len() >= 1_200 => {
                        port.admission.release(it, None);
                        refused[kind] += u32::from(millisecond >= 2_000);
                    }
                    Ok(it) => queues[usize::from(it.is_surging)].push_back((it, port.now)),
                    Err(_) => refused[kind] += u32::from(millisecond >= 2_000),
                }
            }
            for _ in 0..6 {
                let next = queues.iter_mut().find_map(VecDeque::pop_front);
                let Some((grant, admitted)) = next else { break };
                port.admission.observe_payment(port.now - admitted);
                port.admission.release(grant, None);
            }
        }
        let is_right = refused[0] == 0 && (25_000..35_000).contains(&refused[1]);
        assert!(is_right, "{refused:?} with {connections:?} and {merchants} merchants");
    }
}
