//! The requests of each kind of load on the accounts that pay one another.

use super::{BALANCE, Books, FEES, FUNDS, Order, Post};
use crate::scenario::{Load, Sends};
use bytes::Bytes;
use quillmark_proto::{Op, Request, Statement, op::Kind};

const FEE: i64 = 3;
const LARGEST_PRICE: i64 = 10_000;
/// What the fee account pays out at once. It has no funds but its fees.
const PAYOUT: i64 = 5_000;
/// The part of the payments that ask for more than a wallet has, and must abort.
const UNCOVERED_SHARE: f64 = 0.002;
/// A payment that is split has from two merchants up to this many.
const MOST_PAYEES: usize = 4;

impl Books {
    /// A request of that `load`. `place` is from 0 to 1, and says which wallet takes part.
    pub(crate) fn order(&self, load: &Load, place: f64) -> (Request, Order) {
        let first = self.payments.first_wallet;
        let count = self.payments.accounts.len() - first;
        let rank = (place * count as f64) as usize;
        let wallet = first + rank;
        let merchant = || {
            let place = rand::random::<f64>().powf(load.merchant_skew);
            FEES + 1 + (place * (first - FEES - 1) as f64) as usize
        };
        let price = || match rand::random_bool(UNCOVERED_SHARE) {
            true => 2 * FUNDS,
            false => rand::random_range(1..=LARGEST_PRICE),
        };
        match load.sends {
            Sends::Payments => {
                let is_split = rand::random_bool(load.split_share);
                let payees = if is_split { rand::random_range(2..=MOST_PAYEES) } else { 1 };
                let mut posts: Vec<_> = (0..payees).map(|_| (merchant(), price())).collect();
                posts.sort_unstable();
                posts.dedup_by_key(|(merchant, _)| *merchant);
                posts.push((FEES, FEE));
                posts.insert(0, (wallet, -posts.iter().map(|(_, price)| price).sum::<i64>()));
                self.transact(&posts)
            }
            Sends::Transfers => {
                let (payee, price) = ((rank + rand::random_range(1..count)) % count, price());
                self.transact(&[(wallet, -price), (first + payee, price)])
            }
            Sends::Payouts => self.transact(&[(wallet, PAYOUT), (FEES, -PAYOUT)]),
            Sends::Refunds => {
                let price = price();
                self.transact(&[(merchant(), -price), (wallet, price)])
            }
            Sends::Settlements => {
                let merchant = merchant();
                let takings = self.payments.purse(merchant).lock().sure.balance().max(1);
                self.transact(&[(merchant, -takings), (wallet, takings)])
            }
            Sends::FeeBalances => self.read(FEES, Op::get(BALANCE)),
            Sends::FeeStatements => self.read(FEES, latest_changes()),
            Sends::MerchantBalances => self.read(merchant(), Op::get(BALANCE)),
            Sends::MerchantStatements => self.read(merchant(), latest_changes()),
            Sends::WalletStatements => self.read(wallet, latest_changes()),
            other => unreachable!("{other:?} has no part in payments"),
        }
    }

    fn read(&self, account: usize, op: Op) -> (Request, Order) {
        let post = Post { account, delta: 0, known: self.payments.purse(account).lock().sure };
        (self.payments.request(account, op), Order { id: Bytes::new(), posts: vec![post] })
    }
}

/// The balance and the last ten changes.
fn latest_changes() -> Op {
    let keys = vec![BALANCE.into()];
    Kind::Statement(Statement { limit: 10, reverse: true, keys, ..Statement::default() }).into()
}
