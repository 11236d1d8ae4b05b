//! Checks the books after a run: every account's balance and history must be exactly those of its payments.
//!
//! Each payment sums to zero, so then no money has been made or lost.

use super::{BALANCE, Books, Order, number, purse::fingerprint};
use crate::{
    ledger::audit::{READERS, Reader, Trouble},
    record::Checks,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_proto::{Op, Statement, op::Kind};
use std::{collections::HashSet, mem};

impl Books {
    pub(in crate::ledger) async fn audit_payments(&self, reader: &Reader<'_>) {
        let doubts = mem::take(&mut *self.payments.doubts.lock());
        self.checks.lock().unknown_outcomes += doubts.len() as u64;
        let resolved = stream::iter(doubts).map(|it| self.resolve(it, reader));
        let made = match resolved.buffer_unordered(READERS).try_collect::<Vec<_>>().await {
            Ok(made) => made.into_iter().flatten().collect(),
            Err(trouble) => return self.note_reading("a payment of unknown outcome", Err(trouble)),
        };
        let read_back = async |account: usize| {
            let name = format!("account {:?}", self.payments.accounts[account].0.bytes());
            self.note_reading(name, self.read_back(account, &made, reader).await);
        };
        stream::iter(0..self.payments.accounts.len()).for_each_concurrent(READERS, read_back).await;
    }

    /// Returns the id of a payment of unknown outcome, if its first account shows that it was made.
    async fn resolve(&self, order: Order, reader: &Reader<'_>) -> Result<Option<Bytes>, Trouble> {
        let request = self.payments.request(order.posts[0].account, Op::get(order.key()));
        let was_made = reader.read(request).await?.value.is_some();
        for post in &order.posts {
            self.payments.purse(post.account).lock().sure.add(post.delta, was_made.into());
        }
        self.checks.lock().unknown_resolved += 1;
        Ok(was_made.then_some(order.id))
    }

    /// No answer has told the times of the payments that were `made_unseen`.
    async fn read_back(
        &self,
        account: usize,
        made_unseen: &HashSet<Bytes>,
        reader: &Reader<'_>,
    ) -> Result<Checks, Trouble> {
        let read = async |op| reader.read(self.payments.request(account, op)).await;
        let (mut after, mut changes, mut running, mut fingerprints) = (Some(0), 0, 0, 0_u64);
        while let Some(from) = after {
            let asked = Statement { after: from, limit: 1_000, ..Statement::default() };
            let page = read(Kind::Statement(asked).into()).await?.statement.unwrap_or_default();
            for change in &page.changes {
                let post = change.keys.iter().find(|it| it.key == BALANCE);
                let delta = post.and_then(|it| it.delta).unwrap_or(0);
                (changes, running) = (changes + 1, running + delta);
                if running < 0 || number(post.and_then(|it| it.value.as_ref()))? != running {
                    return Err(format!("the running balance is not {running}: {change:?}").into());
                }
                if !made_unseen.contains(&change.request_id) {
                    let own = fingerprint(&change.request_id, change.time, delta);
                    fingerprints = fingerprints.wrapping_add(own);
                }
            }
            after = page.changes.last().filter(|_| page.more).map(|it| it.time);
        }
        let balance = number(read(Op::get(BALANCE)).await?.value.as_ref())?;
        let purse = *self.payments.purse(account).lock();
        if balance != purse.sure.balance() {
            return Err(
                format!("the final balance {balance} is not {}", purse.sure.balance()).into()
            );
        }
        if (running, fingerprints) != (balance, purse.fingerprints) {
            return Err(String::from("its statement is not that of its payments").into());
        }
        Ok(Checks { accounts_read_back: 1, entries_read_back: changes, ..Checks::default() })
    }
}
