//! A backup beside a hot account, and its restore into a whole cluster.

use super::{GROUPS, account_in, market};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{EPOCH, Waiter},
};
use quillmark_placement::Change;
use quillmark_proto::{Op, Reply, Request, group_of, reply::Outcome};
use std::sync::mpsc;

impl Simulation {
    /// Sends a request that the books know nothing of, until it is done.
    fn insist(&mut self, request: Request) -> Reply {
        let group = group_of(&request.account, GROUPS);
        for _ in 0..100 {
            let ((sender, replies), node) = (mpsc::channel(), self.guess_leader(group));
            let deadline_unix_micros = EPOCH + self.event_queue.now() + SECOND;
            let request = Request { deadline_unix_micros, ..request.clone() };
            let waiter = Waiter::Local(Box::new(move |reply| _ = sender.send(reply)));
            if self.is_awake(node) {
                self.wire(node, |io| quillmark_runtime::submit(io, [(group, request, waiter)]));
            }
            self.run_for(100 * MILLISECOND);
            if let Ok(reply @ Reply { outcome: Some(Outcome::Done(_)), .. }) = replies.try_recv() {
                return reply;
            }
        }
        panic!("{request:?} is never done");
    }
}

#[test]
fn a_backup_beside_a_hot_account_restores_to_zero_and_now_is_later_though_a_node_dies() {
    let mut old = market(0);
    old.push_ledger_time(1, 2_000 * EPOCH);
    old.pay_hot_account(50 * MILLISECOND);
    let time = old.ask_for_time(&[1, 2, 3, 4, 5]).unwrap();
    let backup = old.begin_backup(time);
    old.pay_hot_account(100 * MILLISECOND);
    assert!(old.run_until(30 * SECOND, |it| it.oracle.books.backup_lacks(backup).1.is_empty()));

    let (mut new, mut latest) = (Simulation::founded_with(1, 5, GROUPS, |_| {}), 0);
    new.oracle.history.has_only_probes = true;
    new.oracle.ledger_time.note_push(time, EPOCH);
    new.run_for(10 * SECOND);
    let token = new.command_at(1, Change::BeginRestore(0, 0).into());
    assert!(new.run_until(10 * SECOND, |it| it.accepted.contains(&token)));
    for (place, load) in
        old.oracle.books.loads_of_backup(backup, &mut new.rng).into_iter().enumerate()
    {
        if place == 10 {
            new.crash(2);
        }
        latest = latest.max(new.insist(load).time);
    }
    assert!(latest > time && new.ask_for_time(&[1, 3, 4, 5]) >= Some(latest));
    let balance = |group| {
        let read =
            Request { account: account_in(group), ops: vec![Op::get("balance")], ..<_>::default() };
        let Some(Outcome::Done(done)) = new.insist(read).outcome else { unreachable!() };
        str::from_utf8(done.results[0].value.as_ref().unwrap()).unwrap().parse().unwrap()
    };
    let balances: Vec<i64> = (0..GROUPS).map(balance).collect();
    assert!(balances[0] > 50 && balances.iter().sum::<i64>() == 0, "{balances:?}");
    old.demand_balanced_books();
}
