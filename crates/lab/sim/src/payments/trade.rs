//! What the clients of a seed with payments ask for.
//!
//! Money is what the keys `balance` and `held` hold. It only ever moves, so it always sums to zero.

use crate::{
    oracle::{KEYS, MONEY},
    rng::Rng,
};
use bytes::Bytes;
use quillmark_proto::{Leg, Op, Statement, Transact, op::Kind};
use quillmark_transactions::{LastAgentPolicy, standing::Policy};
use std::time::Duration;

const BALANCE: &str = MONEY[0];
const HELD: &str = MONEY[1];

/// What a seed fixes of its payments.
#[derive(Debug, Clone)]
pub(crate) struct Trade {
    /// The first is the hot one.
    pub(crate) accounts: Vec<Bytes>,
    /// Some seeds keep to a few, which makes the rare orders of those likelier.
    sorts: Vec<Sort>,
    /// The chance in a hundred that a step or its reply is lost, and that a copy comes late.
    pub(crate) mishaps: u64,
    /// The chance in a hundred that a node's ledger time gets far ahead, as after a clock that was.
    pub(crate) leaps: u64,
    /// How many times as long as it should a node waits for a step's reply. No timer bears on safety.
    pub(crate) stretch: u64,
    pub(crate) last_agent: LastAgentPolicy,
    /// Present if nodes pay under standing prepares.
    pub(crate) standing: Option<Policy>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sort {
    Payment,
    /// A payment to one or both of the first two accounts.
    Sale,
    /// A plain read of the first account's balance.
    Takings,
    /// Sets money aside, or captures it.
    Hold,
    /// Any writes and conditions on the keys that are not money.
    Conditional,
    /// Posts that come near the ends of the range.
    Huge,
    PlainWrite,
    PlainRead,
    /// Of several accounts.
    Read,
    /// Reads all the money.
    TrialBalance,
    Statement,
    /// Asks for the time, and then for every account's statement as of that.
    Cut,
    /// Concerns accounts with rules, or their holds.
    Ruled,
}

impl Trade {
    pub(crate) fn draw(rng: &mut Rng) -> Trade {
        use Sort::*;
        let all =
            [Hold, Conditional, Huge, PlainWrite, PlainRead, Read, TrialBalance, Statement, Cut];
        let share = rng.pick(&[25, 50, 100]);
        let mut sorts: Vec<_> = all.into_iter().filter(|_| rng.percent(share)).collect();
        sorts.extend(vec![Payment; 1 + sorts.len() / 2]);
        let salt = rng.within(0..100);
        let accounts = (0..rng.within(2..9)).map(|it| format!("w{it}.{salt}").into()).collect();
        Trade {
            accounts,
            sorts,
            mishaps: rng.pick(&[0, 0, 3, 20]),
            stretch: rng.pick(&[1, 1, 10]),
            leaps: rng.pick(&[0, 5, 50]),
            last_agent: LastAgentPolicy::default(),
            standing: None,
        }
    }

    /// Clients here pay a thousand times less often than real ones, so any account counts as busy.
    pub(crate) fn add_standing_prepares(&mut self, rng: &mut Rng) {
        let mut millis = |choices: &[u64]| Duration::from_millis(rng.pick(choices));
        self.standing = Some(Policy {
            busy_credits: 1,
            period: millis(&[500, 1_500, 1_500]),
            interval: millis(&[40, 40, 150, 300]),
            patience: millis(&[60, 150, 600]),
            has_neighbour: rng.percent(70),
        });
        self.sorts.extend(vec![Sort::Sale; rng.pick(&[1, 2, 6]) * self.sorts.len() / 2 + 1]);
        self.sorts.extend(vec![Sort::Takings; rng.pick(&[0, 1, 3]) * self.sorts.len() / 8]);
        self.leaps = self.leaps.min(rng.pick(&[0, 5, 5, 50]));
    }

    /// The other sorts go on, as the requests of callers that know nothing of rules.
    pub(crate) fn add_rules(&mut self) {
        self.sorts.extend(vec![Sort::Ruled; 5 * self.sorts.len()]);
        self.leaps = self.leaps.min(5);
    }

    pub(crate) fn has_rules(&self) -> bool {
        self.sorts.contains(&Sort::Ruled)
    }

    pub(crate) fn any_sort(&self, rng: &mut Rng) -> Sort {
        rng.pick(&self.sorts)
    }

    /// An account and its operations. `times` are some that clients have been told.
    pub(crate) fn request(&self, sort: Sort, times: [u64; 2], rng: &mut Rng) -> Leg {
        let accounts = self.some_accounts(rng);
        let (first, amount) = (accounts[0].clone(), rng.within(1..10) as i64);
        let each = |ops: &mut dyn FnMut() -> Vec<Op>| -> Vec<Leg> {
            accounts.iter().map(|it| Leg::new(it.clone(), ops())).collect()
        };
        let mut legs = match sort {
            Sort::Payment => {
                let mut legs = each(&mut || vec![Op::add(BALANCE, amount, None)]);
                let (total, floor) = (amount * (legs.len() as i64 - 1), any_floor(rng));
                let payer = rng.pick(&[0, 0, legs.len() - 1]);
                legs[payer].ops = vec![Op::add(BALANCE, -total, floor)];
                legs
            }
            Sort::Sale => {
                let payees =
                    self.accounts[..rng.pick(&[1, 1, 2])].iter().filter(|&it| *it != first);
                let credit = |it: &Bytes| Leg::new(it.clone(), [Op::add(BALANCE, amount, None)]);
                let mut legs = Vec::from_iter(payees.map(credit));
                let floor = any_floor(rng).filter(|_| rng.percent(20));
                let debit = Op::add(BALANCE, -amount * legs.len() as i64, floor);
                legs.insert(0, Leg::new(first, [debit]));
                // With a floor, the second account must vote.
                if let Some(leg) = legs.get_mut(2).filter(|_| rng.percent(50)) {
                    leg.ops = vec![Op::add(BALANCE, amount, Some(-1_000))];
                }
                legs
            }
            Sort::Hold if accounts.len() < 2 || rng.percent(40) => {
                let moves = [Op::add(BALANCE, -5, any_floor(rng)), Op::add(HELD, 5, None)];
                return Leg::new(
                    first,
                    [[Op::expect_missing("hold"), Op::put("hold", "5")], moves].concat(),
                );
            }
            Sort::Hold => vec![
                Leg::new(
                    first,
                    [Op::expect("hold", "5"), Op::delete("hold"), Op::add(HELD, -5, Some(0))],
                ),
                Leg::new(accounts[1].clone(), [Op::add(BALANCE, 5, None)]),
            ],
            Sort::Conditional => each(&mut || (0..rng.within(1..4)).map(|_| any_op(rng)).collect()),
            Sort::Huge => each(&mut || vec![Op::add("count", rng.pick(&[3, -3]) << 60, None)]),
            Sort::PlainWrite => {
                let touches = [Op::add(BALANCE, 0, any_floor(rng)), Op::add("count", amount, None)];
                let mut ops = vec![any_read(rng), any_op(rng), rng.pick(&touches)];
                return Leg::new(first, ops.split_off(rng.pick(&[0, 1, 2, 2])));
            }
            Sort::PlainRead => return Leg::new(first, [any_read(rng), any_read(rng)]),
            Sort::Takings => return Leg::new(self.accounts[0].clone(), [Op::get(BALANCE)]),
            Sort::Read => return whole(each(&mut || vec![any_read(rng)]), ""),
            Sort::TrialBalance => {
                let leg = |account: &Bytes| Leg::new(account.clone(), MONEY.map(Op::get));
                return whole(self.accounts.iter().map(leg).collect(), "");
            }
            Sort::Ruled => unreachable!("it needs the books"),
            Sort::Statement | Sort::Cut => return Leg::new(first, [any_statement(times, rng)]),
        };
        if !legs.iter().any(Leg::writes) {
            legs[0].ops.push(Op::put("note", "0"));
        }
        whole(legs, rng.pick(&["", "rent"]))
    }

    /// One to four, all different. The last is often the hot one.
    fn some_accounts(&self, rng: &mut Rng) -> Vec<Bytes> {
        let mut drawn: Vec<_> =
            (0..rng.pick(&[1, 2, 2, 3])).map(|_| rng.pick(&self.accounts)).collect();
        drawn.extend(rng.percent(70).then(|| self.accounts[0].clone()));
        let firsts = drawn.iter().enumerate().filter(|(place, it)| !drawn[..*place].contains(it));
        firsts.map(|(_, it)| it.clone()).collect()
    }
}

pub(crate) fn whole(legs: Vec<Leg>, memo: &'static str) -> Leg {
    let account = legs[0].account.clone();
    Leg::new(
        account,
        [Kind::Transact(Transact { legs, memo: memo.into(), ..<_>::default() }).into()],
    )
}

fn any_floor(rng: &mut Rng) -> Option<i64> {
    rng.pick(&[None, Some(0), Some(0), Some(-10), Some(-10), Some(-20)])
}

fn any_op(rng: &mut Rng) -> Op {
    let key = rng.pick(&["count", "note"]);
    // A long value makes a failed condition's reply exceed its allowance.
    let value = match rng.within(0..20) {
        0 => "x".repeat(1_500),
        number => (number % 2).to_string(),
    };
    match rng.within(0..8) {
        0 | 1 => Op::put(key, value),
        2 | 3 => Op::delete(key),
        4 => Op::expect(key, value),
        5 => Op::expect_missing(key),
        _ => Op::add(key, rng.pick(&[1, -1]), any_floor(rng)),
    }
}

fn any_read(rng: &mut Rng) -> Op {
    let (start, end) = (rng.pick(&["", "", "count", "hold"]), rng.pick(&["", "", "held", "note"]));
    match rng.within(0..6) {
        0 => Op::scan(start, end, rng.pick(&[0, 1, 2])),
        1 => Op::scan_reverse(start, end, rng.pick(&[0, 1, 2])),
        2 | 3 => Op::get(BALANCE),
        _ => Op::get(rng.pick(&KEYS)),
    }
}

fn any_statement([one, other]: [u64; 2], rng: &mut Rng) -> Op {
    let mut statement = Statement {
        after: rng.pick(&[0, one.min(other)]),
        through: rng.pick(&[0, 0, one.max(other)]),
        limit: rng.pick(&[0, 1, 3, 50]),
        reverse: rng.percent(50),
        keys: KEYS.into_iter().rev().filter(|_| rng.percent(60)).map(Bytes::from).collect(),
        ..Statement::default()
    };
    // It takes no draw of its own, so that every seed keeps its course.
    if let Some(key) = statement.keys.first().filter(|it| *it != BALANCE && one % 3 == 0) {
        (statement.keys, statement.of_key) = (vec![key.clone()], true);
    }
    Kind::Statement(statement).into()
}
