//! An operator who gives `quillmark audit --repair` after a revival.

use crate::{event_queue::SECOND, oracle::Audited, simulation::Simulation};
use quillmark_forced_recovery::{Gap, Repair};
use quillmark_ledger::OwedLeg;
use quillmark_proto::group_of;

/// Each leg is sent to every node in each round, so most are sent more than once.
const ROUNDS: usize = 20;

impl Simulation {
    /// Demands that the books then balance, unless history has expired or a missing leg is stored nowhere.
    pub(crate) fn repair_books(&mut self) {
        let (Some(trade), groups) = (&self.scenario.trade, self.scenario.groups) else { return };
        let accounts = trade.accounts.clone();
        for _ in 0..ROUNDS {
            let Some(Audited { after, incomplete, money }) = self.oracle.audit(&accounts, groups)
            else {
                self.run_for(SECOND);
                continue;
            };
            let repairs = Vec::from_iter(incomplete.iter().map(|it| Repair::of(it, after)));
            // The key `count` is no money, and may have ceased to hold a number that an amount fits.
            let moves_money = |it: &Repair| {
                it.changes
                    .iter()
                    .any(|it| it.keys.iter().all(|it| it.key != "count" && it.key != "note"))
            };
            if !repairs.iter().any(moves_money) {
                let is_unknown =
                    |it: &Repair| it.gap == Some(Gap::UnknownLeg) && it.changes.is_empty();
                assert!(
                    money == 0 || after > 0,
                    "after a repair money sums to {money}: {incomplete:?}"
                );
                self.counts.add(
                    "recover: transactions with a leg that is stored nowhere",
                    repairs.iter().filter(|it| is_unknown(it)).count() as u64,
                );
                return self.counts.add(
                    "recover: books balanced by a repair",
                    u64::from(money == 0 && !incomplete.is_empty()),
                );
            }
            for Repair { changes, is_reversal, .. } in repairs {
                let name = if is_reversal {
                    "recover: legs to reverse"
                } else {
                    "recover: legs to complete"
                };
                self.counts.add(name, changes.len() as u64);
                for change in changes {
                    let group = group_of(&change.account, groups);
                    let step = OwedLeg::of_change(change).expect("it is valid").into_step();
                    for node in self.nodes() {
                        self.submit_for_operator(node, group, &step);
                    }
                }
            }
            self.run_for(SECOND);
        }
        panic!("the books cannot be repaired");
    }
}
