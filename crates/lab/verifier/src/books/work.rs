//! The requests of a small payments business. Balances stay near their floors, so that many abort.

use super::record::{Call, Key, Leg, Op, Token};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom, seq::SliceRandom};
use std::ops::Range;

/// It has a share of most payments.
const FEES: usize = 0;
const MERCHANTS: Range<usize> = 1..4;
const WALLETS: Range<usize> = 4..ACCOUNTS;
/// These wallets also pay each other, and so lock keys in opposite orders.
const RIVALS: Range<usize> = 4..7;
pub(super) const ACCOUNTS: usize = 48;

/// Draws one call after another.
pub(super) struct Work {
    random: SmallRng,
    /// The latest purchase's token, wallet, merchant and amount.
    bought: (Token, usize, usize, i64),
}

impl Work {
    pub(super) fn new(seed: u64) -> Work {
        Work {
            random: SmallRng::seed_from_u64(seed),
            bought: (0, WALLETS.start, MERCHANTS.start, 1),
        }
    }

    /// Money from outside. An account's first must be a `Transact`, so that it keeps all its history.
    pub(super) fn deposit(&mut self, account: usize, amount: i64, is_transact: bool) -> Call {
        call(self.random.random(), is_transact, vec![post(account, amount, [])])
    }

    pub(super) fn next(&mut self) -> Call {
        let token = self.random.random();
        let (is_transact, legs) = match self.random.random_range(0..100) {
            0..55 => (true, self.purchase(token)),
            55..67 => (true, self.payout()),
            67..77 => (true, self.exchange()),
            77..85 => (true, self.repeat_or_refund()),
            85..89 => (true, self.read(3)),
            89..95 => (false, self.read(1)),
            95..98 => {
                let account = self.random.random_range(0..ACCOUNTS);
                (false, vec![post(account, self.random.random_range(-50..50), [])])
            }
            _ => {
                let halt = (Key::Halted, Op::Set(self.random.random_ratio(1, 5).then_some(1)));
                (false, vec![Leg { account: self.random.random_range(MERCHANTS), ops: vec![halt] }])
            }
        };
        call(token, is_transact, legs)
    }

    fn purchase(&mut self, token: Token) -> Vec<Leg> {
        let [wallet, merchant] = [WALLETS, MERCHANTS].map(|it| self.random.random_range(it));
        let (amount, fee) = (self.random.random_range(1..100), self.random.random_range(0..5));
        self.bought = (token, wallet, merchant, amount);
        let guard = [Op::Expect(None), Op::Set(Some(amount))].map(|op| (Key::Paid(token), op));
        let is_open = self.random.random_bool(0.5).then_some((Key::Halted, Op::Expect(None)));
        let mut legs = vec![post(wallet, -amount - fee, guard), post(merchant, amount, is_open)];
        legs.extend((fee > 0).then(|| post(FEES, fee, [])));
        legs
    }

    /// A busy account pays up to 15 wallets, and any of them may come first.
    fn payout(&mut self) -> Vec<Leg> {
        let payer = self.random.random_range(FEES..MERCHANTS.end);
        let count =
            if self.random.random_ratio(1, 8) { 15 } else { self.random.random_range(1..6) };
        let amount = self.random.random_range(1..if payer == FEES { 20 } else { 200 });
        let wallets = WALLETS.choose_multiple(&mut self.random, count);
        let mut legs: Vec<_> = wallets.into_iter().map(|it| post(it, amount, [])).collect();
        legs.push(post(payer, -amount * count as i64, []));
        legs.shuffle(&mut self.random);
        legs
    }

    /// Both legs write a key, and a third may only set a condition.
    fn exchange(&mut self) -> Vec<Leg> {
        let mut rivals: Vec<_> = RIVALS.collect();
        rivals.shuffle(&mut self.random);
        let amount = self.random.random_range(1..100);
        let lock = match self.random.random() {
            true => (Key::Paid(0), Op::Set(Some(amount))),
            false => (Key::Balance, Op::Add { delta: 0, floor: None }),
        };
        let mut legs = vec![post(rivals[0], -amount, [lock]), post(rivals[1], amount, [lock])];
        if self.random.random_ratio(1, 3) {
            let condition =
                Leg { account: MERCHANTS.start, ops: vec![(Key::Halted, Op::Expect(None))] };
            legs.insert(self.random.random_range(0..3), condition);
        }
        legs
    }

    /// Either races the purchase itself, and others like it.
    fn repeat_or_refund(&mut self) -> Vec<Leg> {
        let (token, wallet, merchant, amount) = self.bought;
        let (before, after, amount) = match self.random.random() {
            true => (None, Some(amount), amount),
            false => (Some(amount), None, -amount),
        };
        let guard = [Op::Expect(before), Op::Set(after)].map(|op| (Key::Paid(token), op));
        vec![post(wallet, -amount, guard), post(merchant, amount, [])]
    }

    fn read(&mut self, accounts: usize) -> Vec<Leg> {
        let among = if self.random.random() { RIVALS.end } else { ACCOUNTS };
        let op = if self.random.random() { Op::Get } else { Op::Scan };
        let leg = |account| Leg { account, ops: vec![(Key::Balance, op), (Key::Halted, op)] };
        (0..among).choose_multiple(&mut self.random, accounts).into_iter().map(leg).collect()
    }
}

fn call(token: Token, is_transact: bool, legs: Vec<Leg>) -> Call {
    Call { token, is_transact, legs, deadline: 0, attempts: Vec::new() }
}

/// Runs `first`, and then changes both currencies. A debit has a floor of 0.
pub(super) fn post(account: usize, delta: i64, first: impl IntoIterator<Item = (Key, Op)>) -> Leg {
    let funds = (Key::Funds, Op::Add { delta: 3 * delta, floor: None });
    let balance = (Key::Balance, Op::Add { delta, floor: (delta < 0).then_some(0) });
    Leg { account, ops: first.into_iter().chain([funds, balance]).collect() }
}
