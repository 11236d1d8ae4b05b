//! The scheduler on real threads.

use quillmark_scheduler::{Config, Handler, Inbox, Lane, MailPriority, Pool, Router};
use std::{
    sync::{Arc, Barrier, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

/// A handler made of a closure, over groups that remember one number.
#[derive(Clone)]
struct Turns<F>(F);

impl<F> Handler for Turns<F>
where
    F: FnMut(u64, &mut u64, &mut Inbox<'_, u64>) -> Option<Instant> + Send + 'static,
{
    type State = u64;
    type Message = u64;

    fn create(&mut self, _: u64) -> u64 {
        0
    }

    fn turn(&mut self, key: u64, state: &mut u64, inbox: &mut Inbox<'_, u64>) -> Option<Instant> {
        self.0(key, state, inbox)
    }
}

fn start<F>(router: &Router<u64, u64>, workers: usize, turn: F) -> Pool
where
    F: FnMut(u64, &mut u64, &mut Inbox<'_, u64>) -> Option<Instant> + Clone + Send + 'static,
{
    Pool::start(router, "test", workers, |_| Turns(turn.clone()))
}

fn take<T>(receiver: &mpsc::Receiver<T>, count: usize) -> Vec<T> {
    (0..count).map(|_| receiver.recv_timeout(Duration::from_secs(30)).unwrap()).collect()
}

#[test]
fn every_message_arrives_once_and_in_order() {
    const EACH: u64 = 2_000;
    let router = Router::new(Config::default());
    let (finished, done) = mpsc::channel();
    let pool = start(&router, 8, move |key, next, inbox| {
        for message in inbox {
            assert_eq!(message, *next);
            *next += 1;
            if *next == EACH {
                finished.send(key).unwrap();
            }
        }
        None
    });
    thread::scope(|scope| {
        for keys in [0..1, 1..10, 10..100, 100..400] {
            scope.spawn(|| {
                let keys = Vec::from_iter(keys);
                (0..EACH).for_each(|n| keys.iter().for_each(|&key| router.send(key, n, 100)));
            });
        }
    });
    take(&done, 400);
    assert_eq!(router.inspect(7, |next| *next), Some(EACH));
    assert_eq!(router.inspect(400, |next| *next), None);
    assert!(pool.busy().total() > Duration::ZERO);
}

#[test]
fn turns_are_bounded_and_a_group_with_mail_left_yields_to_quiet_ones() {
    let config = Config { turn_messages: 4, turn_cost: 100, ..Config::default() };
    let router = Router::new(config);
    (0..6).for_each(|n| router.send(1, n, 1));
    (0..3).for_each(|n| router.send(2, n, 60));
    let (report, turns) = mpsc::channel();
    let sender = router.clone();
    let _pool = start(&router, 1, move |key, _, inbox| {
        if key == 2 && !inbox.hot() {
            sender.wake(3);
        }
        report.send((key, inbox.hot(), inbox.count())).unwrap();
        None
    });
    let expected = [(1, false, 4), (2, false, 2), (3, false, 0), (2, true, 1), (1, true, 2)];
    assert_eq!(take(&turns, 5), expected);
}

#[test]
fn five_hot_groups_run_on_five_workers_at_once() {
    let router = Router::new(Config { turn_messages: 1, ..Config::default() });
    (0..10).for_each(|n| router.send(n % 5, n, 1));
    let together = Arc::new(Barrier::new(5));
    let (met, meetings) = mpsc::channel();
    let _pool = start(&router, 8, move |key, _, inbox| {
        if inbox.next().is_some() && inbox.hot() {
            together.wait();
            met.send(key).unwrap();
        }
        None
    });
    take(&meetings, 5);
}

#[test]
fn a_full_mailbox_refuses_only_what_may_be_refused() {
    let router = Router::<(), u8>::new(Config { mailbox_cost: 10, ..Config::default() });
    assert_eq!(router.delivery().try_send(1, 1, 11, MailPriority::Prompt), Ok(()));
    assert_eq!(router.delivery().try_send(1, 2, 1, MailPriority::Prompt), Err(2));
    assert_eq!(router.delivery().try_send(2, 3, 1, MailPriority::Prompt), Ok(()));
}

#[test]
fn a_timer_fires_once_and_never_early_and_a_cancelled_one_never() {
    let router = Router::new(Config { turn_messages: 1, ..Config::default() });
    let (report, fired) = mpsc::channel();
    let began = Instant::now();
    // Each message is a time to wake at, in milliseconds, or 0 to cancel.
    for (key, millis) in [(1, 20), (1, 0), (2, 60_000), (2, 30), (3, 10), (3, 50)] {
        router.send(key, millis, 1);
    }
    let _pool = start(&router, 1, move |key, millis, inbox| {
        let due = |millis| began + Duration::from_millis(millis);
        match inbox.next() {
            Some(message) => *millis = message,
            None => report.send((key, Instant::now() >= due(std::mem::take(millis)))).unwrap(),
        }
        (*millis > 0).then(|| due(*millis))
    });
    let mut first = take(&fired, 2);
    first.sort();
    assert_eq!(first, [(2, true), (3, true)]);
    router.send(4, 60, 1);
    assert_eq!(take(&fired, 1), [(4, true)]);
}

#[test]
fn mail_that_can_wait_is_read_without_any_other() {
    let (router, (report, read)) = (Router::new(Config::default()), mpsc::channel());
    let _pool = start(&router, 2, move |_, _, inbox| {
        inbox.for_each(|message| report.send(message).unwrap());
        None
    });
    for (message, priority) in (0..).zip([
        MailPriority::Lazy,
        MailPriority::Unhurried,
        MailPriority::Lazy,
        MailPriority::Lazy,
    ]) {
        router.delivery().send(1, message, 1, priority);
        assert_eq!(take(&read, 1), [message]);
    }
}

#[test]
fn a_lane_is_rung_for_quiet_groups_and_leaves_the_rest_to_other_workers() {
    for workers in [1, 2] {
        let router = Router::new(Config { turn_messages: 1, ..Config::default() });
        let ((ring, rung), (report, turns)) = (mpsc::channel(), mpsc::channel());
        let caller = thread::current().id();
        let turn = move |_: u64, _: &mut u64, inbox: &mut Inbox<'_, u64>| {
            report.send((inbox.next(), thread::current().id() == caller)).unwrap();
            None
        };
        let (handler, ring) = (|_| Turns(turn.clone()), move |_| ring.send(()).unwrap());
        let (_pool, mut lanes) =
            Pool::start_with_lanes(&router, "test", (workers, 1), handler, ring);
        let lane = &mut lanes[0];
        router.send(0, 0, 1);
        take(&rung, 1);
        lane.run_batch();
        assert_eq!(take(&turns, 1), [(Some(0), true)]);

        let mut delivery = router.delivery();
        (1..=2).for_each(|number| delivery.send(1, number, 1, MailPriority::Prompt));
        drop(delivery);
        while lane.has_work() {
            lane.run_batch();
        }
        assert_eq!(take(&turns, 2)[1], (Some(2), workers == 1));
    }
}

#[test]
fn a_reserved_worker_stays_free_for_quiet_groups_however_many_are_hot() {
    let router = Router::new(Config { turn_messages: 1, reserved_workers: 1, ..Config::default() });
    let ((report, turns), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let released = Arc::new(Mutex::new(released));
    // A group is hot from its second message on, and then holds its worker until the end.
    let _pool = start(&router, 3, move |key, _, inbox| {
        if inbox.next() != Some(0) {
            _ = report.send(key);
        }
        if inbox.hot() {
            _ = released.lock().unwrap().recv();
        }
        None
    });
    let _dropped_before_the_pool = release;
    let mut delivery = router.delivery();
    for key in 1..=5 {
        (0..2).for_each(|number| delivery.send(key, number, 1, MailPriority::Prompt));
    }
    drop(delivery);
    take(&turns, 2);
    router.send(0, 1, 1);
    assert_eq!(take(&turns, 1), [0]);
}

/// A turn could get it first, and may then wait for the disk while the lane or the log waits for that turn.
#[test]
fn a_borrower_does_not_wait_for_a_state_that_is_in_use() {
    let router = Router::new(Config::default());
    let _pool = start(&router, 1, |_, _, _| None);
    router.wake(1);
    let mut was_lent = false;
    while !was_lent {
        router.with_idle(1, |_| {
            let (other, (returned, done)) = (router.clone(), mpsc::channel());
            thread::spawn(move || {
                other.with_idle(1, |_| ());
                returned.send(())
            });
            take(&done, 1);
            was_lent = true;
        });
        thread::yield_now();
    }
}

/// Two lanes and no other worker. Each turn reports its group and how much mail that had.
fn start_lanes(
    router: &Router<u64, u64>,
    report: mpsc::Sender<(u64, usize)>,
) -> (Pool, Vec<Lane<impl Handler + use<>>>) {
    let turn = move |key: u64, _: &mut u64, inbox: &mut Inbox<'_, u64>| {
        report.send((key, inbox.count())).unwrap();
        None
    };
    Pool::start_with_lanes(router, "test", (2, 2), |_| Turns(turn.clone()), |_| ())
}

#[test]
fn a_second_lane_keeps_a_batch_of_what_it_delivers_and_shares_the_rest() {
    let (router, (report, turns)) =
        (Router::new(Config { lane_batch: 2, ..Config::default() }), mpsc::channel());
    let (_pool, mut lanes) = start_lanes(&router, report);
    router.send(0, 0, 1);
    lanes[1].adopt_thread();
    (1..=3).for_each(|key| router.send(key, 0, 1));
    for (lane, keys) in [(1, [1, 2]), (0, [0, 3])] {
        lanes[lane].run_batch();
        assert_eq!(Vec::from_iter(turns.try_iter()), keys.map(|key| (key, 1)));
        assert!(!lanes[lane].has_work());
    }
}

#[test]
fn a_group_stays_with_its_lane_while_it_has_a_timer_or_a_pin() {
    let router = Router::new(Config::default());
    let wait_if_told = |_: u64, _: &mut u64, inbox: &mut Inbox<'_, u64>| {
        (inbox.last() == Some(1)).then(|| Instant::now() + Duration::from_secs(3600))
    };
    let (_pool, mut lanes) =
        Pool::start_with_lanes(&router, "test", (2, 2), |_| Turns(wait_if_told), |_| ());
    let mut lane_that_runs = |message, sender: usize| {
        lanes[sender].adopt_thread();
        router.send(7, message, 1);
        let lane = lanes.iter().position(Lane::has_work).unwrap();
        lanes[lane].run_batch();
        assert_eq!(router.lane_of(7), lane);
        lane
    };
    assert_eq!([(1, 1), (0, 0), (0, 0)].map(|it| lane_that_runs(it.0, it.1)), [1, 1, 0]);
    assert_eq!([router.pin(7), router.pin(7)], [0, 0]);
    for expected in [0, 1] {
        assert_eq!(lane_that_runs(0, 1), 0);
        router.unpin(7);
        assert_eq!(lane_that_runs(0, 1), expected);
    }
}

#[test]
fn mail_from_other_threads_is_spread_over_the_lanes_that_are_open() {
    let (router, (report, turns)) =
        (Router::new(Config { lane_batch: 100, ..Config::default() }), mpsc::channel());
    let (_pool, mut lanes) = start_lanes(&router, report);
    for (open, expected) in [(1, [100, 0]), (2, [50, 50]), (1, [100, 0])] {
        router.set_open_lanes(open);
        (0..100).for_each(|key| router.send(key, 0, 1));
        for (lane, expected) in lanes.iter_mut().zip(expected) {
            lane.run_batch();
            assert!(turns.try_iter().count().abs_diff(expected) <= 1);
        }
    }
}

#[test]
fn what_a_second_lane_delivers_to_a_pool_without_lanes_is_read_at_once() {
    let (polled, other) = (Router::new(Config::default()), Router::new(Config::default()));
    let (report, turns) = mpsc::channel();
    let (_polled, lanes) = start_lanes(&polled, report.clone());
    let _other = start(&other, 1, move |key, _, inbox| {
        report.send((key, inbox.count())).unwrap();
        None
    });
    lanes[1].adopt_thread();
    for priority in [MailPriority::Prompt, MailPriority::Deferred] {
        other.delivery().send(7, 0, 1, priority);
        assert_eq!(take(&turns, 1), [(7, 1)]);
    }
}

#[test]
fn deferred_mail_waits_for_spare_time_or_prompt_mail_or_its_limit() {
    for (max_deferral, in_batch) in [(Duration::from_secs(60), 1), (Duration::ZERO, 2)] {
        let (router, (report, turns)) =
            (Router::new(Config { max_deferral, ..Config::default() }), mpsc::channel());
        let (_pool, mut lanes) = start_lanes(&router, report);
        (1..=2).for_each(|key| router.delivery().send(key, 0, 1, MailPriority::Deferred));
        assert!(lanes[0].has_work() && !lanes[1].has_work());
        router.send(2, 0, 1);
        let expected = [(2, 2), (1, 1)];
        lanes[0].run_batch();
        assert_eq!(Vec::from_iter(turns.try_iter()), expected[..in_batch]);
        lanes[0].run_deferred(4);
        assert_eq!(Vec::from_iter(turns.try_iter()), expected[in_batch..]);
        assert!(!lanes[0].has_work());
    }
}

#[test]
fn the_first_lane_runs_the_groups_that_a_starved_worker_has_left_waiting() {
    let router = Router::new(Config { lane_batch: 1, ..Config::default() });
    let ((report, turns), stuck) = (mpsc::channel(), Arc::new(Barrier::new(2)));
    let gate = stuck.clone();
    let turn = move |key: u64, _: &mut u64, inbox: &mut Inbox<'_, u64>| {
        report.send((key, inbox.count())).unwrap();
        (0..2).filter(|_| key == 0).for_each(|_| _ = gate.wait());
        None
    };
    let (_pool, mut lanes) =
        Pool::start_with_lanes(&router, "test", (2, 1), |_| Turns(turn.clone()), |_| ());
    // The lane has room for one group, so the other worker gets the next, and sticks there.
    [1, 0].into_iter().for_each(|key| router.send(key, 0, 1));
    stuck.wait();
    router.send(2, 0, 1);
    router.delivery().send(3, 0, 1, MailPriority::Unhurried);
    let (mut keys, began) = (Vec::new(), Instant::now());
    while keys.len() < 4 && began.elapsed() < Duration::from_secs(30) {
        lanes[0].run_batch();
        keys.extend(turns.try_iter().map(|(key, _)| key));
        thread::yield_now();
    }
    stuck.wait();
    keys.sort_unstable();
    assert_eq!(keys, [0, 1, 2, 3]);
}
