//! Finds the transactions that have lost a leg, which only `cluster recover` can cause.

use crate::{Reader, block::Record, reader::cut};
use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use quillmark_client::Period;
use quillmark_ledger::Audit;
use quillmark_proto::{Change, Cut};
use std::collections::BTreeMap;

/// So many unmatched transactions take about 400 MB. Beyond that the history is read again, for a later span.
const CAPACITY: usize = 2_000_000;
/// The same for one group, of which several are read at once.
const GROUP_CAPACITY: usize = CAPACITY / 4;

/// What an audit has found.
pub struct Audited {
    /// No transaction up to this time was judged. It is later than was asked for if their history has expired.
    pub after: u64,
    /// The changes that are left of each transaction that lacks any, oldest first.
    pub incomplete: Vec<Vec<Change>>,
}

/// Matches up the changes of all transactions with times in `(after, through]`.
pub async fn audit(reader: &Reader, mut after: u64, through: u64) -> Result<Audited> {
    let (mut reached, mut found) = (after, BTreeMap::new());
    while reached < through {
        let audit = audit_span(reader, reached, through).await?;
        let (start, end) = audit.span();
        after = if start > reached { start } else { after };
        reached = start.max(end);
        audit.finish(&mut found);
    }
    let mut incomplete = Vec::new();
    for (id, remains) in found {
        let mut changes = Vec::new();
        for (account, time) in remains.changes {
            let period = Period { after: Some(time - 1), through: Some(time), reverse: false };
            let at_that_time =
                reader.client.statement(account, period).try_collect::<Vec<_>>().await;
            let at_that_time =
                at_that_time.context("a transaction lacks a leg, and cannot be read")?;
            changes.extend(at_that_time.into_iter().filter(|it| it.request_id == id[..]));
        }
        incomplete.push(changes);
    }
    incomplete.sort_by_key(|changes| changes.iter().map(|it| it.time).min());
    Ok(Audited { after, incomplete })
}

async fn audit_span(reader: &Reader, after: u64, time: u64) -> Result<Audit> {
    let cut = Cut { time, history_after: Some(after), only_key: Some("".into()), ..Cut::default() };
    let begin = || (Audit::new(after, time, GROUP_CAPACITY), true);
    let add = |(group, is_understood): &mut (Audit, bool), records: Vec<Record>| {
        *is_understood &= records.iter().all(|it| group.add(&it.account, &it.value).is_some());
    };
    let mut all = Audit::new(after, time, CAPACITY);
    let end = |(group, is_understood): (Audit, bool), _| {
        ensure!(is_understood, "a record of history is of no known form");
        all.merge(group);
        Ok(())
    };
    cut::gather(reader, (cut, reader.all_groups()), begin, add, end).await?;
    Ok(all)
}
