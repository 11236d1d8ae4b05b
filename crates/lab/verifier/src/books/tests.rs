//! A small record that is written out in full, and each way of making it false.

use super::lies::{LIES, Lie};
use super::{check, record::Feed, record::*, work::post};
use crate::check::{Promise, Promise::*, Report};

/// Two accounts open with 100. At time 20, account 0 pays 30 and 10 to account 1, in that order by
/// their ids but the other by real time. A third payment overdraws it, and a fourth is never answered.
fn truth() -> Books {
    let pay = |amount: i64| vec![post(0, -amount, []), post(1, amount, [])];
    let done = |time| Outcome::Done { time, legs: Vec::new() };
    let told = |time, values: &[i64]| Outcome::Done {
        time,
        legs: vec![(time, values.iter().copied().map(Some).collect())],
    };
    let get = vec![Leg { account: 1, ops: vec![(Key::Balance, Op::Get)] }];
    let calls = [
        (true, vec![post(0, 100, [])], 100, done(10)),
        (true, vec![post(1, 100, [])], 100, done(10)),
        (true, pay(30), 300, done(20)),
        (true, pay(10), 200, done(20)),
        (true, pay(61), 400, Outcome::Aborted { time: 20, leg: 0, op: 1, current: Some(60) }),
        (false, get, 500, told(20, &[140])),
        (true, pay(5), 600, Outcome::Unknown),
        (false, vec![post(0, 1, [])], 700, told(40, &[168, 56])),
        (false, vec![post(1, 1, [])], 700, told(40, &[438, 146])),
    ];
    let calls = (0..).zip(calls).map(|(token, (is_transact, legs, sent, outcome))| {
        let attempts = vec![Attempt { node: 1, sent, received: sent + 50, outcome }];
        Call { token, is_transact, legs, deadline: 1000, attempts }
    });
    let closing = vec![
        history(
            0,
            &[
                (10, 0, 100, 100),
                (20, 2, -30, 70),
                (20, 3, -10, 60),
                (30, 6, -5, 55),
                (40, 7, 1, 56),
            ],
        ),
        history(
            1,
            &[
                (10, 1, 100, 100),
                (20, 2, 30, 130),
                (20, 3, 10, 140),
                (30, 6, 5, 145),
                (40, 8, 1, 146),
            ],
        ),
    ];
    let contents = |balance: i64| {
        let mut contents = Contents::default();
        contents.replace(Key::Balance, None, Some(balance));
        contents.replace(Key::Funds, None, Some(3 * balance));
        contents
    };
    let shown = [Shown::Sum(600), Shown::Accounts(vec![contents(60), contents(140)])];
    let changes = closing
        .iter()
        .flat_map(|page| page.changes.iter().map(|it| (page.asked.account, it.clone())));
    let batch = Batch { changes: changes.collect(), watermark: 40 };
    Books {
        feed: Feed { after: 0, batches: vec![batch; 2] },
        accounts: vec![("a".into(), 0), ("b".into(), 1)],
        calls: calls.collect(),
        pages: closing.clone(),
        restored: Some((40, closing.clone())),
        closing,
        cuts: shown.map(|shows| Cut { from: 500, to: 650, time: 25, shows }).into(),
        ..Books::default()
    }
}

/// Each line has a time, a token, a delta and the balance.
fn history(account: usize, lines: &[(u64, Token, i64, i64)]) -> Page {
    let change = |&(time, token, delta, balance): &(u64, Token, i64, i64)| Change {
        time,
        token,
        accounts: if (2..7).contains(&token) { 2 } else { 1 },
        has_memo: token < 7,
        keys: [(Key::Balance, 1), (Key::Funds, 3)]
            .map(|(key, rate)| (key, Some(rate * balance), Some(rate * delta)))
            .into(),
    };
    let asked = Question { account, limit: 1000, ..Question::default() };
    let values = [1, 3].map(|rate| lines.last().map(|line| rate * line.3));
    Page {
        asked,
        sent: 800,
        through: 40,
        changes: lines.iter().map(change).collect(),
        values,
        ..Page::default()
    }
}

/// These need a record whose every time is known.
const FINER_LIES: &[(&str, Promise, Lie)] = &[
    ("a debit passed its floor", Replay, |books| {
        books.calls[3].legs[0]
            .ops
            .last_mut()
            .map(|it| it.1 = Op::Add { delta: -10, floor: Some(61) })
    }),
    ("a payment ran though its condition failed", Replay, |books| {
        books.calls[6].legs.last_mut().map(|leg| leg.ops.push((Key::Halted, Op::Expect(Some(1)))))
    }),
    ("contention aborted a debit that had funds enough", Replay, |books| {
        books.calls[4].legs.first_mut().map(|leg| *leg = post(0, -60, []))
    }),
    ("an add returned a wrong sum", Replay, |books| {
        let Outcome::Done { legs, .. } = &mut books.calls[7].attempts[0].outcome else {
            return None;
        };
        legs[0].1[1].as_mut().map(|sum| *sum += 5)
    }),
    ("an aborted payment ran", RefusalsHaveNoEffect, |books| {
        let aborted = books.calls[4].attempts[0].outcome.clone();
        books.calls[6].attempts.first_mut().map(|it| it.outcome = aborted)
    }),
    ("a write and a post to one key have one time", Conflicts, |books| {
        let check = (Key::Balance, Op::Expect(Some(60)));
        books.calls[3].legs.first_mut().map(|leg| leg.ops.push(check))
    }),
    (
        "a read is true of its time, which is before an acknowledged payment",
        Serializable,
        |books| {
            let stale = Outcome::Done { time: 10, legs: vec![(10, vec![Some(100)])] };
            books.calls[5].attempts.first_mut().map(|it| it.outcome = stale)
        },
    ),
    ("a read of two accounts saw half of a payment", Serializable, |books| {
        let call = &mut books.calls[5];
        call.legs.push(Leg { account: 0, ..call.legs[0].clone() });
        let torn =
            Outcome::Done { time: 30, legs: vec![(20, vec![Some(140)]), (30, vec![Some(55)])] };
        call.attempts.first_mut().map(|it| (it.received, it.outcome) = (690, torn))
    }),
    ("a payment's legs have different times", History, |books| {
        books.closing[0].changes.get_mut(3).map(|change| change.time += 1)
    }),
    ("a page ends between changes of one time", History, |books| {
        books.pages[0].more = true;
        books.pages.first_mut().map(|page| page.changes.truncate(2))
    }),
    ("a statement ends before an acknowledged write", History, |books| {
        let page = &mut books.pages[0];
        (page.through, page.values) = (30, [Some(55), Some(165)]);
        page.changes.pop().map(drop)
    }),
    ("an account has lost its first change", History, |books| {
        books.pages[0].after = 10;
        books.pages.first_mut().map(|page| drop(page.changes.remove(0)))
    }),
    ("a restored cluster has a write from after its backup", Backups, |books| {
        books.restored.as_mut().map(|restored| restored.0 = 35)
    }),
    ("an account's history could not be read", Service, |books| books.closing.pop().map(drop)),
];

fn judge(books: &Books) -> Report {
    let mut report = Report::default();
    check(books, &mut report);
    report
}

#[test]
fn a_true_record_passes_though_its_posts_are_out_of_real_time_order() {
    let report = judge(&truth());
    assert!(report.passed(), "{report}");
}

#[test]
fn each_lie_is_caught_under_its_own_promise() {
    for (name, promise, lie) in LIES.iter().chain(FINER_LIES) {
        let mut books = truth();
        assert_eq!(lie(&mut books), Some(()), "{name}");
        assert!(judge(&books).breaches(*promise) > 0, "{name}");
    }
}
