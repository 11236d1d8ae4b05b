//! Payments whose every answer is checked, against the accounts' statements.

use super::{Cluster, GROUPS, account_in, until};
use crate::transactions::{balances, post, transact};
use bytes::Bytes;
use futures::{TryStreamExt, future::join_all};
use quillmark_client::{Client, Period};
use quillmark_proto::{aborted::Reason, reply::Outcome};
use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
};

const ACCOUNTS: usize = 16;
/// The account that takes part in every payment.
const FEES: usize = ACCOUNTS - 1;
const FUNDS: i64 = 100;

/// Fifteen payers, who each pay one of the others and a fee, again and again. No balance may fall
/// below zero, and no payment may be refused or end in doubt.
pub(crate) struct Payments {
    client: Client,
    accounts: Vec<String>,
    /// Whether credits have no floor, so that they can go under standing prepares.
    is_sale: bool,
    /// For each account, the time and the amount of each acknowledged payment, by its id.
    acknowledged: RefCell<[HashMap<Bytes, (u64, i64)>; ACCOUNTS]>,
}

impl Payments {
    /// Makes payments before, during and after `work`. Each must have run once, or not at all.
    pub(crate) async fn around(cluster: &mut Cluster, work: impl AsyncFnOnce(&mut Cluster, &Self)) {
        Payments::run(false, cluster, work).await;
    }

    /// The same, but that all pay only the account of fees, many times at once. It now and then pays them back.
    pub(crate) async fn sale(cluster: &mut Cluster, work: impl AsyncFnOnce(&mut Cluster, &Self)) {
        Payments::run(true, cluster, work).await;
    }

    async fn run(
        is_sale: bool,
        cluster: &mut Cluster,
        work: impl AsyncFnOnce(&mut Cluster, &Self),
    ) {
        let account = |place| account_in(place * GROUPS / ACCOUNTS as u64, "account");
        let payments = Payments {
            client: cluster.client.clone(),
            accounts: (0..ACCOUNTS as u64).map(account).collect(),
            is_sale,
            acknowledged: RefCell::default(),
        };
        payments.make(&Vec::from_iter((0..ACCOUNTS).map(|place| (place, FUNDS)))).await;
        let is_over = Cell::new(false);
        let pay = async |payer: usize| {
            // The sign changes after an abort too, or an empty account of fees would stop them all.
            for fee in [1, -1].into_iter().cycle().skip(payer).take_while(|_| !is_over.get()) {
                let payee = (payer + rand::random_range(1..FEES)) % FEES;
                let price = rand::random_range(1..40);
                match is_sale {
                    false => {
                        payments.make(&[(payer, -price - fee), (payee, price), (FEES, fee)]).await
                    }
                    true if price == 1 => payments.make(&[(payer, 40), (FEES, -40)]).await,
                    true => payments.make(&[(payer, -1), (FEES, 1)]).await,
                }
            }
        };
        let payers = (0..FEES).cycle().take(FEES * if is_sale { 6 } else { 1 });
        tokio::join!(join_all(payers.map(pay)), async {
            payments.advance().await;
            work(cluster, &payments).await;
            payments.advance().await;
            is_over.set(true);
        });
        payments.check_books(cluster).await;
    }

    /// Waits until a hundred more have been made.
    pub(crate) async fn advance(&self) {
        let before = self.count();
        until("payments go on", async || self.count() > before + 100).await;
    }

    /// A read of all accounts at one instant must find all the money.
    pub(crate) async fn assert_conserved(&self, cluster: &Cluster) {
        let found = balances(cluster, &self.accounts).await;
        assert_eq!(found.iter().sum::<i64>(), FUNDS * ACCOUNTS as i64, "{found:?}");
    }

    fn count(&self) -> usize {
        self.acknowledged.borrow()[FEES].len()
    }

    async fn make(&self, posts: &[(usize, i64)]) {
        let leg = |&(place, delta): &(usize, i64)| {
            post(&self.accounts[place], delta, Some(0).filter(|_| delta < 0 || !self.is_sale))
        };
        let request = transact(Vec::from_iter(posts.iter().map(leg)));
        let id = request.request_id.clone();
        let reply = self.client.request(request).await;
        match reply.outcome {
            Some(Outcome::Done(_)) => {
                for &(place, delta) in posts {
                    self.acknowledged.borrow_mut()[place].insert(id.clone(), (reply.time, delta));
                }
            }
            Some(Outcome::Aborted(abort)) => {
                let left = number(&abort.current) + posts[abort.leg as usize].1;
                assert!(abort.reason() == Reason::BelowFloor && left < 0, "{posts:?}: {abort:?}");
            }
            other => panic!("{other:?}"),
        }
    }

    /// Each statement must hold just the payments that were acknowledged, at the times that were given.
    async fn check_books(self, cluster: &Cluster) {
        let found = balances(cluster, &self.accounts).await;
        let books = self.accounts.iter().zip(self.acknowledged.into_inner()).zip(found);
        join_all(books.map(async |((account, mut acknowledged), found)| {
            let mut lines = self.client.statement(account.clone(), Period::default());
            let mut balance = 0;
            while let Some(line) = lines.try_next().await.unwrap() {
                let delta = line.keys[0].delta.unwrap();
                let told = acknowledged.remove(&line.request_id);
                assert_eq!(told, Some((line.time, delta)), "{line:?}");
                balance += delta;
                assert!(balance >= 0 && balance == number(&line.keys[0].value), "{line:?}");
            }
            assert!(acknowledged.is_empty(), "{account} lacks {acknowledged:?}");
            assert_eq!(found, balance, "{account}");
        }))
        .await;
    }
}

fn number(value: &Option<Bytes>) -> i64 {
    str::from_utf8(value.as_ref().unwrap()).unwrap().parse().unwrap()
}
