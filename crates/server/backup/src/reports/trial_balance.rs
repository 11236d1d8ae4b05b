//! The sum of one key over all accounts, for each currency.
//!
//! The nodes add their groups up in a [survey](crate::reader::survey). Only the groups that it
//! skips are cut, and send records.

use crate::{
    Reader,
    block::Record,
    error::Final,
    reader::{cut, survey::survey},
};
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use quillmark_ledger::Totals;
use quillmark_proto::{
    Cut, Refusal,
    refusal::Reason,
    rules::{BALANCE, RULES},
};

/// Each group takes a few dozen bytes while it is surveyed, so they are taken in rounds.
const GROUPS_AT_ONCE: usize = 1 << 20;

/// Adds up `key` as of `time`, over the accounts with a prefix. It fails if an account holds anything but a number there.
/// With a `currency`, it looks only at the accounts whose rules have that.
pub async fn trial_balance(
    reader: &Reader,
    key: Bytes,
    account_prefix: Bytes,
    currency: Option<&str>,
    time: u64,
) -> Result<Totals> {
    let (cut, mut totals) = (cut_of(key, account_prefix, time), Totals::default());
    for groups in reader.all_groups().chunks(GROUPS_AT_ONCE) {
        add_groups(reader, &cut, currency.is_some(), groups.into(), &mut totals).await?;
    }
    totals.0.retain(|code, _| currency.is_none_or(|wanted| wanted == code));
    Ok(totals)
}

pub(crate) fn cut_of(key: Bytes, account_prefix: Bytes, time: u64) -> Cut {
    Cut {
        time,
        history_after: None,
        with_rules: key == BALANCE,
        only_key: Some(key),
        account_prefix,
    }
}

/// Adds the accounts of some groups to `totals`. If it `needs_rules`, it may leave out those that have none.
pub(crate) async fn add_groups(
    reader: &Reader,
    cut: &Cut,
    needs_rules: bool,
    groups: Vec<u64>,
    totals: &mut Totals,
) -> Result<()> {
    let surveyed = survey(reader, cut, groups).await;
    surveyed.restore_edits.into_iter().try_for_each(|it| reader.check_restore_edits(it))?;
    for finding in surveyed.findings {
        totals.merge(&finding.sums).context("a node has given a sum that is no number")?;
    }
    let add = |group: &mut Counter, records: Vec<Record>| {
        records.into_iter().for_each(|it| group.take(it, cut.with_rules));
    };
    let end = |mut group: Counter, _| {
        group.count_last(None);
        if let Some(Record { account, key, .. }) = group.odd {
            let (account, key) = (account.escape_ascii(), key.escape_ascii());
            let why = format!("the key `{key}` of the account `{account}` does not hold a number");
            return Err(anyhow!(Final(Refusal::new(Reason::Invalid, why))));
        }
        totals.merge(&group.totals.to_sums()).context("a sum is no number")
    };
    let begin = || Counter { needs_rules, ..Counter::default() };
    cut::gather(reader, (cut.clone(), surveyed.skipped), begin, add, end).await
}

/// Adds up the records of one group's cut, in which an account's rules follow its balance.
#[derive(Default)]
struct Counter {
    needs_rules: bool,
    totals: Totals,
    /// Its account's rules may be yet to come.
    last: Option<Record>,
    /// One that is no number.
    odd: Option<Record>,
}

impl Counter {
    fn take(&mut self, record: Record, with_rules: bool) {
        if with_rules && record.key == RULES {
            let is_its = self.last.as_ref().is_some_and(|it| it.account == record.account);
            self.count_last(is_its.then_some(&record.value));
        } else {
            self.count_last(None);
            self.last = Some(record);
        }
    }

    fn count_last(&mut self, rules: Option<&[u8]>) {
        let last = self.last.take().filter(|_| rules.is_some() || !self.needs_rules);
        let uncounted = last.filter(|it| self.totals.count(&it.value, rules).is_none());
        self.odd = self.odd.take().or(uncounted);
    }
}
