//! The requests of a small card issuer with two currencies. Money is short and holds are brief, so that many are declined.

use super::record::{Call, Leg, Op, State};
use crate::books::record::Token;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::{collections::VecDeque, ops::Range};

/// By currency. They have no floor.
const BANKS: [usize; 2] = [0, 1];
const SHOP: usize = 2;
/// By currency. The shop has the first.
const WALLETS: [Range<usize>; 2] = [3..7, 7..8];
pub(super) const ACCOUNTS: usize = 8;
const MILLISECOND: u64 = 1_000_000;
/// So many of the latest holds are released, whatever has become of them.
const RECENT_HOLDS: usize = 4;

/// What the names of a record's accounts begin with, or those of its wallets.
pub(super) fn prefix(run: u64, is_of_wallets: bool) -> String {
    format!("ruled-{run:x}-{}", if is_of_wallets { "wallet" } else { "" })
}

/// Names the accounts, one in each of the first `groups`.
pub(in crate::books) fn names(
    run: u64,
    groups: impl Iterator<Item = u64>,
    all_groups: u64,
) -> Vec<(String, u64)> {
    let name = |(account, group): (usize, u64)| {
        let prefix = prefix(run, account > SHOP);
        let mut names = (0_u64..).map(|serial| format!("{prefix}{account}-{serial}"));
        let group_of = |name: &String| {
            (u128::from(xxhash_rust::xxh3::xxh3_64(name.as_bytes())) * u128::from(all_groups)) >> 64
        };
        (names.find(|it| group_of(it) == group.into()).expect("they never end"), group)
    };
    groups.take(ACCOUNTS).enumerate().map(name).collect()
}

fn currency_of(account: usize) -> usize {
    usize::from(account == BANKS[1] || WALLETS[1].contains(&account))
}

/// Draws one call after another.
pub(in crate::books) struct Work {
    random: SmallRng,
    /// Each with its account and its amount.
    holds: VecDeque<(Token, usize, i64)>,
}

impl Work {
    pub(in crate::books) fn new(seed: u64) -> Work {
        Work { random: SmallRng::seed_from_u64(!seed), holds: VecDeque::new() }
    }

    pub(super) fn open(&mut self, account: usize) -> Call {
        let floor = (!BANKS.contains(&account)).then_some(0);
        self.change(account, Op::Open { currency: currency_of(account), floor })
    }

    pub(super) fn change(&mut self, account: usize, op: Op) -> Call {
        call(self.random.random(), vec![Leg { account, currency: None, ops: vec![op] }])
    }

    pub(super) fn next(&mut self) -> Call {
        let (token, amount) = (self.random.random(), self.random.random_range(1..100));
        let [wallet, abroad] = WALLETS.map(|it| self.random.random_range(it));
        let legs = match self.random.random_range(0..100) {
            0..14 => pay(BANKS[0], wallet, 2 * amount),
            14..38 => pay(wallet, SHOP, amount),
            38..44 => pay(SHOP, if self.random.random() { wallet } else { BANKS[0] }, 3 * amount),
            44..50 => [pay(wallet, BANKS[0], amount), pay(BANKS[1], abroad, 2 * amount)].concat(),
            50..66 => {
                self.holds.truncate(RECENT_HOLDS - 1);
                self.holds.push_front((token, wallet, amount));
                let lifetime = MILLISECOND << self.random.random_range(2..12);
                vec![leg(wallet, vec![Op::Hold { amount, lifetime }])]
            }
            66..86 if !self.holds.is_empty() => self.release(),
            // Neither may ever run: one names the wrong currency for its payee, and the other names none.
            86..88 => Vec::from_iter(
                pay(wallet, abroad, amount).into_iter().map(|it| Leg { currency: Some(0), ..it }),
            ),
            88..90 => vec![Leg { currency: None, ..leg(wallet, vec![Op::Add(amount)]) }],
            90..93 => {
                let floor = self.random.random_range(-100..50);
                return self.change(wallet, Op::SetFloor(Some(floor)));
            }
            _ => {
                let states = [
                    State::NoDebits,
                    State::Frozen,
                    State::Open,
                    State::Open,
                    State::Open,
                    State::Open,
                ];
                let state = *states.choose(&mut self.random).expect("there are some");
                let account = self.random.random_range(SHOP..WALLETS[0].end);
                return self.change(account, Op::SetState(state));
            }
        };
        call(token, legs)
    }

    /// A void, or a capture of a part, of all, or of too much.
    fn release(&mut self) -> Vec<Leg> {
        let (id, wallet, held) = self.holds[self.random.random_range(0..self.holds.len())];
        if self.random.random_ratio(1, 6) {
            return vec![leg(wallet, vec![Op::Release { id, amount: 0, keep_rest: false }])];
        }
        let amount = self.random.random_range(1..=held + 5);
        let mut legs = pay(wallet, SHOP, amount);
        legs[0].ops.insert(1, Op::Release { id, amount, keep_rest: self.random.random() });
        legs
    }
}

pub(super) fn call(token: Token, legs: Vec<Leg>) -> Call {
    Call { token, legs, sent: 0, outcomes: Vec::new() }
}

pub(super) fn leg(account: usize, ops: Vec<Op>) -> Leg {
    Leg { account, currency: Some(currency_of(account)), ops }
}

pub(super) fn pay(payer: usize, payee: usize, amount: i64) -> Vec<Leg> {
    vec![leg(payer, vec![Op::Key, Op::Add(-amount)]), leg(payee, vec![Op::Add(amount)])]
}
