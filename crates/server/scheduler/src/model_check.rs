//! The real router, mailbox, dispatcher and workers under every interleaving that loom finds with
//! a few preemptions. Lost mail or a lost wake-up leaves every thread asleep, which loom reports
//! as a deadlock; a group queued twice trips the mailbox's assertions.

use crate::{Config, Handler, Inbox, Router, WorkerRole, worker::Worker};
use loom::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};
use std::{sync::Arc, time::Instant};

type Numbers = Router<Vec<u8>, u8>;

/// Keeps what it is sent, and stops the pool once `finished` says so.
struct Collector<F> {
    router: Numbers,
    finished: F,
}

impl<F: Fn(&[u8]) -> bool + Send + 'static> Handler for Collector<F> {
    type State = Vec<u8>;
    type Message = u8;

    fn create(&mut self, _: u64) -> Vec<u8> {
        Vec::new()
    }

    fn turn(&mut self, _: u64, seen: &mut Vec<u8>, inbox: &mut Inbox<'_, u8>) -> Option<Instant> {
        seen.extend(inbox);
        if (self.finished)(seen) {
            self.router.0.dispatcher.stop();
        }
        None
    }
}

fn check(model: impl Fn() + Send + Sync + 'static) {
    let mut builder = loom::model::Builder::new();
    builder.preemption_bound = Some(3);
    builder.check(model);
}

/// Runs `send` beside two workers, until they stop.
fn run(
    first_role: WorkerRole,
    turn_messages: u32,
    finished: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
    send: impl FnOnce(&Numbers),
) -> Numbers {
    let router = Router::new(Config { turn_messages, ..Config::default() });
    let workers = [first_role, WorkerRole::General].map(|role| {
        let handler = Collector { router: router.clone(), finished: finished.clone() };
        let worker = Worker::new(router.clone(), handler);
        thread::spawn(move || worker.run(role, |_| ()))
    });
    send(&router);
    workers.into_iter().for_each(|worker| worker.join().unwrap());
    router
}

#[test]
fn mail_sent_during_a_release_is_read_once_and_in_order() {
    // A turn of one message makes the group hot, which a reserved worker must then pass on.
    for (role, turn_messages) in
        [WorkerRole::General, WorkerRole::Reserved].map(|it| [(it, 1), (it, 8)]).concat()
    {
        check(move || {
            let send = |router: &Numbers| (1..=2).for_each(|number| router.send(0, number, 1));
            let router = run(role, turn_messages, |seen| seen.len() == 2, send);
            assert_eq!(router.inspect(0, Vec::clone), Some(vec![1, 2]));
        });
    }
}

#[test]
fn a_wake_is_followed_by_a_turn_that_sees_what_came_before_it() {
    [WorkerRole::General, WorkerRole::Reserved].into_iter().for_each(check_wakes);
}

fn check_wakes(role: WorkerRole) {
    check(move || {
        let flag = Arc::new(AtomicBool::new(false));
        let raised = flag.clone();
        let wake_twice = |router: &Numbers| {
            router.wake(0);
            flag.store(true, SeqCst);
            router.wake(0);
        };
        run(role, 1, move |_| raised.load(SeqCst), wake_twice);
    });
}
