//! The accounts that pay one another: what is sent to them, and the check of every answer.

mod audit;
mod orders;
mod purse;

use super::{BALANCE, Books, contents::Name};
use crate::{plan::Plan, target::Target};
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use purse::{Purse, Sums};
use quillmark_proto::{Leg, Op, Reply, Request, aborted, refusal::Reason, reply::Outcome};

/// The accounts are numbered: the fee account, the merchants, and then the wallets.
const FEES: usize = 0;
/// No wallet spends that in a run.
const FUNDS: i64 = 1 << 40;
const FUNDINGS_IN_FLIGHT: usize = 1_024;

#[derive(Default)]
pub(crate) struct Payments {
    accounts: Vec<(Name, Mutex<Purse>)>,
    /// The wallets share the first groups of the books, one to each.
    first_wallet: usize,
    doubts: Mutex<Vec<Order>>,
}

/// What must be remembered about a request to check its answer.
pub(crate) struct Order {
    /// Empty in a read, whose only post adds nothing.
    id: Bytes,
    posts: Vec<Post>,
}

struct Post {
    account: usize,
    delta: i64,
    known: Sums,
}

impl Payments {
    pub(crate) fn open(plan: &Plan, groups: u64) -> Payments {
        let wallets = plan.seats[..plan.wallets].iter().map(|seat| seat.group);
        let wanted: Vec<_> = plan.payees.iter().copied().chain(wallets).map(|it| (it, 1)).collect();
        let accounts = Name::find(&wanted, groups).into_iter().map(|it| (it[0], Mutex::default()));
        Payments { accounts: accounts.collect(), first_wallet: plan.payees.len(), ..<_>::default() }
    }

    /// What all the wallets were given at the start.
    pub(super) fn funds(&self) -> i128 {
        (self.accounts.len() - self.first_wallet) as i128 * i128::from(FUNDS)
    }

    fn request(&self, account: usize, op: Op) -> Request {
        Request { account: self.accounts[account].0.bytes(), ops: vec![op], ..Request::default() }
    }

    fn purse(&self, account: usize) -> &Mutex<Purse> {
        &self.accounts[account].1
    }

    fn check(&self, order: Order, Reply { outcome, time, .. }: &Reply) -> Result<bool, String> {
        let purses = || order.posts.iter().map(|it| (self.purse(it.account).lock(), it.delta));
        let rule_out = || purses().for_each(|(mut purse, delta)| purse.rule_out(delta));
        let check =
            |post: &Post, balance| self.purse(post.account).lock().check(post.known, balance);
        match outcome {
            Some(Outcome::Done(done)) if order.id.is_empty() => {
                let result = done.results.first().ok_or("a result is missing")?;
                let stated = result.statement.iter().flat_map(|it| &it.values).map(|it| &it.value);
                check(&order.posts[0], number(stated.chain(&result.value).next())?)?;
            }
            Some(Outcome::Done(_)) => {
                purses().for_each(|(mut purse, delta)| purse.acknowledge(&order.id, *time, delta));
            }
            Some(Outcome::Aborted(it)) if it.reason() == aborted::Reason::BelowFloor => {
                rule_out();
                let balance = number(it.current.as_ref())?;
                let short = order.posts.get(it.leg as usize).filter(|it| balance + it.delta < 0);
                check(short.ok_or_else(|| format!("{it:?}, though it was covered"))?, balance)?;
            }
            Some(Outcome::Refusal(refusal)) => {
                match refusal.reason() {
                    Reason::Busy | Reason::Expired | Reason::NotLeader => rule_out(),
                    Reason::OutcomeUnknown if !order.id.is_empty() => {
                        self.doubts.lock().push(order)
                    }
                    _ => return Err(format!("{refusal:?}")),
                }
                return Ok(false);
            }
            other => return Err(format!("{other:?}")),
        }
        Ok(true)
    }
}

impl Books {
    /// Gives every wallet its funds.
    pub(super) async fn fund_wallets(&self, target: &Target) -> Result<()> {
        let fund = async |wallet| {
            let (request, order) = self.transact(&[(wallet, FUNDS)]);
            // It keeps its id, since a funding of unknown outcome could otherwise count twice.
            let mut reply = target.ask(request.clone()).await;
            while reply.refusal().is_some() {
                tokio::time::sleep(super::preload::RETRY_PAUSE).await;
                reply = target.ask(request.clone()).await;
            }
            ensure!(self.settle_order(order, &reply), "a wrong answer: {reply:?}");
            Ok(())
        };
        let wallets = stream::iter(self.payments.first_wallet..self.payments.accounts.len());
        wallets.map(Ok).try_for_each_concurrent(FUNDINGS_IN_FLIGHT, fund).await
    }

    /// Checks an answer, and says whether the request was carried out correctly.
    pub(crate) fn settle_order(&self, order: Order, reply: &Reply) -> bool {
        let name = self.payments.accounts[order.posts[0].account].0;
        let (verdict, mut checks) = (self.payments.check(order, reply), self.checks.lock());
        checks.answers += u64::from(verdict == Ok(true));
        verdict.unwrap_or_else(|reason| {
            checks.note_wrong(format!("account {:?}: {reason}", name.bytes()));
            false
        })
    }

    /// As the clients' `transfer` does, it keeps an idempotency key in its first account.
    fn transact(&self, posts: &[(usize, i64)]) -> (Request, Order) {
        let (payments, id) = (&self.payments, Bytes::copy_from_slice(&rand::random::<[u8; 16]>()));
        let (mut legs, mut order) = (Vec::new(), Order { id, posts: Vec::new() });
        for &(account, delta) in posts {
            let mut purse = payments.purse(account).lock();
            purse.send(delta);
            order.posts.push(Post { account, delta, known: purse.sure });
            drop(purse);
            if let Some(wallet) = account.checked_sub(payments.first_wallet) {
                self.groups[wallet].tally.lock().issue_other();
            }
            let add = Op::add(BALANCE, delta, (delta < 0).then_some(0));
            legs.push(Leg::new(payments.accounts[account].0.bytes(), [add]));
        }
        let (key, terms) = (order.key(), Bytes::from(format!("{posts:?}")));
        legs[0].ops.splice(..0, [Op::expect_missing(key.clone()), Op::put(key, terms)]);
        let memo = format!("order {:016x}", rand::random::<u64>());
        let request = payments.request(posts[0].0, Op::transact(legs, memo));
        (Request { request_id: order.id.clone(), ..request }, order)
    }
}

impl Order {
    fn key(&self) -> Bytes {
        let id = self.id[..].try_into().map_or(0, u128::from_le_bytes);
        format!("transfer/{id:032x}").into()
    }
}

/// A balance that is missing is 0, as it is to `Add`.
fn number(text: Option<&Bytes>) -> Result<i64, String> {
    let Some(text) = text else { return Ok(0) };
    let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    number.ok_or_else(|| format!("the balance is {text:?}"))
}
