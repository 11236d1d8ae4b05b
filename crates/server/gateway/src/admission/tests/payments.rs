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
