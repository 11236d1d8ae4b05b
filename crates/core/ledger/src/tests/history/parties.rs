//! Who a change names, and finding one by a key that it wrote.

use super::*;
use crate::{Payment, PrepareId};
use quillmark_proto::{Change, ChangedLeg};

fn current() -> Group {
    let mut group = keeping();
    (group.header.is_second, group.header.is_third) = (true, true);
    group
}

fn post(account: &'static str, delta: i64) -> Leg {
    Leg::new(account, [Op::add("balance", delta, None)])
}

/// The legs of `own` are in this group, and any others are credits under standing prepares.
fn pay(id: u128, legs: Vec<Leg>, own: u16) -> Request {
    let prepares = (0..legs.len()).filter(|it| own >> it & 1 == 0).map(|_| PrepareId(7)).collect();
    let accounts = legs.iter().filter(|it| it.writes()).count() as u32;
    let transact = Transact { legs, memo: "".into(), caller: "till".into() }.into();
    let work = Work { attempt: attempt(id), deadline: 9, transact, own, accounts };
    let step = match own {
        u16::MAX => Step::Run(work),
        _ => Step::Pay(Payment { work, prepares, expiry: u64::MAX, conclusion: None }),
    };
    step.to_request("shop".into())
}

impl Group {
    fn last_change(&mut self, account: &'static str) -> Change {
        told(self.ask(account, Statement { limit: 1, reverse: true, ..<_>::default() }))
            .changes
            .remove(0)
    }
}

#[test]
fn the_first_account_lists_every_leg_that_writes_and_the_others_name_it() {
    let legs = vec![
        Leg::new("shop", [Op::add("balance", -9, None), Op::add("balance", 2, None)]),
        post("far", 5).in_currency("EUR"),
        Leg::new("guard", [Op::expect_missing("halted")]),
        post("near", 2),
        Leg::new("points", [Op::add("points", 3, None)]),
        Leg::new("reset", [Op::add("balance", 1, None), Op::delete("balance")]),
    ];
    let listed = [
        ("shop", "", Some(-7)),
        ("far", "EUR", Some(5)),
        ("near", "", Some(2)),
        ("points", "", None),
        ("reset", "", None),
    ];
    let listed = listed.map(|(account, currency, delta)| ChangedLeg {
        account: account.into(),
        currency: currency.into(),
        delta,
    });
    for is_deferred in [false, true] {
        let mut group = current();
        let vote = is_deferred.then(|| group.apply(1, vec![prepare(9, post("other", 1))])[0].time);
        group.apply(1, vec![pay(1, legs.clone(), 0b10_1101)]);
        group.apply(1, vec![resolve(9, vote.map(|vote| Counted { time: vote, vote }))]);
        let [first, other] = ["shop", "near"].map(|it| group.last_change(it));
        assert_eq!(
            (first.first_account, first.caller, first.legs),
            ("shop".into(), "till".into(), listed.to_vec())
        );
        assert_eq!(
            (other.first_account, other.caller, other.legs),
            ("shop".into(), "till".into(), Vec::new())
        );
        assert!(!is_deferred || group.last_change("other").first_account == "payer");
        assert_eq!(group.prove(), Proof::Sound);
    }
}

#[test]
fn an_entry_of_an_earlier_release_names_nobody_and_a_plain_write_only_its_caller() {
    let mut group = keeping();
    group.apply(1, vec![pay(1, vec![post("shop", -1), post("near", 1)], u16::MAX)]);
    let old = group.last_change("shop");
    assert!(old.first_account.is_empty() && old.caller.is_empty() && old.legs.is_empty());
    group.apply(
        1,
        vec![Request {
            account: "shop".into(),
            caller: "till".into(),
            ..request([Op::put("a", "b")])
        }],
    );
    let plain = group.last_change("shop");
    assert!(plain.first_account.is_empty() && plain.caller == "till" && plain.legs.is_empty());
}

#[test]
fn the_changes_of_one_key_come_in_pages_that_miss_none() {
    let (mut group, mut times) = (current(), Vec::new());
    for id in 0..100 {
        let key = if id % 2 == 0 { "payment/1" } else { "payment/10" };
        let time = group
            .apply(1, vec![pay(id, vec![Leg::new("shop", [Op::put(key, "")])], u16::MAX)])[0]
            .time;
        times.extend((id % 2 == 0).then_some(time));
    }
    let (mut found, mut more) = (Vec::new(), true);
    while more {
        let (after, keys) = (found.last().copied().unwrap_or(0), vec!["payment/1".into()]);
        let page =
            told(group.ask(
                "shop",
                Statement { after, keys, of_key: true, limit: 1000, ..<_>::default() },
            ));
        found.extend(page.changes.iter().map(|it| it.time));
        more = page.more;
    }
    assert_eq!(found, times);
}
