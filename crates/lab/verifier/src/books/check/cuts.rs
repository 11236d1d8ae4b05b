//! At any one time the accounts hold just the money that was deposited, and a cut holds just the writes up to its time.

use super::{fates::Write, replay::Replay};
use crate::books::record::{Books, Cut, Key, MONEY, Op, Shown};
use crate::check::{Promise::Backups, Promise::Conservation, Report};
use std::collections::BTreeMap;

/// The money that had come from outside by each time, in each currency. No payment counts.
struct Supply(Vec<(u64, [i64; 2])>);

impl Supply {
    fn new(writes: &[Write]) -> Supply {
        let (mut steps, mut sums) = (Vec::new(), [0; 2]);
        for write in writes {
            let [leg] = &write.call.legs[..] else { continue };
            for &(key, op) in &leg.ops {
                if let Op::Add { delta, .. } = op {
                    sums[usize::from(key == Key::Funds)] += delta;
                }
            }
            steps.push((write.time, sums));
        }
        Supply(steps)
    }

    fn require(&self, key: Key, time: u64, sum: i64, report: &mut Report) {
        let step = self.0[..self.0.partition_point(|it| it.0 <= time)].last();
        let supply = step.map_or(0, |it| it.1[usize::from(key == Key::Funds)]);
        report.require(Conservation, sum == supply, || {
            format!("{key:?} adds up to {sum} at {time}, where {supply} had been deposited")
        });
    }
}

pub(super) fn check(books: &Books, writes: &[Write], replay: &Replay, report: &mut Report) {
    let supply = Supply::new(writes);
    let mut by_time = BTreeMap::<_, BTreeMap<_, _>>::new();
    for page in books.pages.iter().chain(&books.closing) {
        by_time.entry(page.through).or_default().insert(page.asked.account, page.values);
    }
    for (&time, accounts) in by_time.iter().filter(|it| it.1.len() == books.accounts.len()) {
        report.count("trial balances by statements", 1);
        for (place, key) in MONEY.into_iter().enumerate() {
            supply.require(key, time, accounts.values().flat_map(|it| it[place]).sum(), report);
        }
    }
    for cut @ &Cut { time, .. } in &books.cuts {
        check_time(cut, writes, report);
        let sum = match &cut.shows {
            Shown::Sum(sum) => {
                report.count("trial balances by the command", 1);
                *sum
            }
            Shown::Accounts(accounts) => {
                for (account, (shown, past)) in accounts.iter().zip(&replay.accounts).enumerate() {
                    let truth = past.contents_at(time);
                    report.require(Backups, *shown == truth, || {
                        format!("the cut at {time} has {shown:?} in account {account}, and not {truth:?}")
                    });
                }
                accounts.iter().map(|it| it.funds).sum()
            }
        };
        supply.require(Key::Funds, time, sum, report);
    }
}

fn check_time(&Cut { from, to, time, .. }: &Cut, writes: &[Write], report: &mut Report) {
    let misplaced = writes.iter().find(|write| match write.time <= time {
        true => write.call.first_sent() > to,
        false => write.call.acknowledged().is_some_and(|at| at < from),
    });
    report.require(Backups, misplaced.is_none(), || {
        format!(
            "the cut at {time}, made from {from} to {to}, is on the wrong side of {misplaced:?}"
        )
    });
}
