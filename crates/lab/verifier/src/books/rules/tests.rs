//! A small record that is written out in full, and each way of making it false.

use super::record::*;
use super::work::{call, leg, pay};
use crate::check::{Promise, Promise::*, Report};

const BANK: usize = 0;
const SHOP: usize = 2;
const WALLET: usize = 3;

/// A wallet gets 100, and has 70 held until time 90. It cannot pay 40 then, but 30 are captured, and it is frozen.
fn truth() -> Ruled {
    let change = |account, op| vec![Leg { account, currency: None, ops: vec![op] }];
    let open = |account, floor| change(account, Op::Open { currency: 0, floor });
    let mut capture = pay(WALLET, SHOP, 30);
    capture[0].ops.insert(1, Op::Release { id: 50, amount: 30, keep_rest: true });
    let mut ruled = Ruled {
        accounts: vec![("ruled".into(), 0); 4],
        histories: vec![Vec::new(); 4],
        ..Ruled::default()
    };
    for (time, legs, balances) in [
        (10, open(BANK, None), &[][..]),
        (20, open(SHOP, Some(0)), &[]),
        (30, open(WALLET, Some(0)), &[]),
        (40, pay(BANK, WALLET, 100), &[-100, 100]),
        (50, vec![leg(WALLET, vec![Op::Hold { amount: 70, lifetime: 40 }])], &[]),
        (60, change(WALLET, Op::SetFloor(Some(0))), &[]),
        (70, capture, &[70, 30]),
        (80, change(WALLET, Op::SetState(State::Frozen)), &[]),
    ] {
        for (place, leg) in legs.iter().enumerate() {
            ruled.histories[leg.account].push(Line {
                time,
                token: time,
                balance: balances.get(place).copied(),
                first_account: legs[0].account,
                legs: legs
                    .iter()
                    .filter(|_| place == 0)
                    .map(|it| (it.account, it.delta()))
                    .collect(),
            });
        }
        ruled.calls.push(Call { outcomes: vec![Outcome::Done(time)], ..call(time, legs) });
    }
    let declined = Outcome::Declined { time: 55, leg: 0, op: 1, reason: "BELOW_FLOOR".into() };
    ruled.calls.push(Call { outcomes: vec![declined], ..call(55, pay(WALLET, SHOP, 40)) });
    ruled.sums.push(Sum { time: 75, prefix: "ruled".into(), sums: [(0, (0, 3))].into() });
    ruled.cuts.push((45, [(BANK, -100), (WALLET, 100)].into()));
    ruled.lookups.push((70, Some(70)));
    ruled
}

type Lie = fn(&mut Ruled);

const LIES: &[(&str, Promise, Lie)] = &[
    ("a frozen account was debited", Rules, |it| {
        it.calls[5].legs[0].ops[0] = Op::SetState(State::Frozen)
    }),
    ("a debit spent what was held", Rules, |it| {
        it.calls[5].legs[0].ops[0] = Op::SetFloor(Some(31))
    }),
    ("an expired hold was captured", Rules, |it| {
        it.calls[4].legs[0].ops[0] = Op::Hold { amount: 70, lifetime: 10 }
    }),
    ("more was captured than was held", Rules, |it| {
        it.calls[4].legs[0].ops[0] = Op::Hold { amount: 29, lifetime: 40 }
    }),
    ("one currency became another", Rules, |it| {
        it.calls[1].legs[0].ops[0] = Op::Open { currency: 1, floor: None }
    }),
    ("a debit that had funds enough was declined", Rules, |it| {
        it.calls[8].legs = pay(WALLET, SHOP, 30)
    }),
    ("a payment lacks a leg", History, |it| _ = it.histories[SHOP].pop()),
    ("a line names another payer", History, |it| it.histories[SHOP][1].first_account = BANK),
    ("a payment was not found", History, |it| it.lookups[0].1 = None),
    ("a freeze was lost", Durable, |it| _ = it.histories[WALLET].pop()),
    ("a refused payment ran", RefusalsHaveNoEffect, |it| {
        it.calls[3].outcomes = vec![Outcome::Refused]
    }),
    ("a currency did not balance", Conservation, |it| it.sums[0].sums = [(0, (30, 3))].into()),
    ("a cut has half of a payment", Backups, |it| _ = it.cuts[0].1.remove(&BANK)),
];

fn judge(ruled: &Ruled) -> Report {
    let mut report = Report::default();
    super::check(ruled, &mut report);
    report
}

#[test]
fn a_true_record_passes_and_each_lie_is_caught_under_its_own_promise() {
    assert!(judge(&truth()).passed(), "{}", judge(&truth()));
    for (name, promise, lie) in LIES {
        let mut ruled = truth();
        lie(&mut ruled);
        assert!(judge(&ruled).breaches(*promise) > 0, "{name}");
    }
}
