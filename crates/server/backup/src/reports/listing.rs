//! The names of all accounts, a page at a time.
//!
//! A [survey] gives those of the groups that are small or empty.
//!
//! Proving a larger copy would read every key, so two copies give just their names. They are not as of one
//! moment, so a name that only one has shows no damage. An ordinary read then decides, and that has
//! been checked by a second copy itself. Only a group that has no second copy to ask is proved.

use crate::{
    Reader, block,
    compat::unadopted::next_confirmed,
    reader::{
        range_reader::{RangeReader, Step},
        survey::survey,
    },
};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use quillmark_client::{Error, Op, Page};
use quillmark_proto::{Cut, ReadGroupsRequest, WantedGroup, account_hash};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

/// Of those that a survey has skipped.
const GROUPS_AT_ONCE: usize = 512;
/// A page begins with few groups, since each may have many accounts. It goes on with as many as it seems to need.
const SURVEYED_AT_ONCE: RangeInclusive<u64> = 8..=64 << 10;
const SURVEY_GROWTH: u64 = 8;
/// A listing can do without a survey, and so without a time.
const TIME_PATIENCE: Duration = Duration::from_millis(500);
const READS_AT_ONCE: usize = 16;
/// Copies that differ about one name so often in a row are left to the leader.
const COMPARISONS: u32 = 8;
/// A page ends after about this long, even if it has found nothing.
pub(crate) const PAGE_TIME: Duration = Duration::from_millis(500);

/// Up to `limit` accounts with a `prefix` from `first_hash` on, and the hash that the next page starts at.
/// Accounts of equal hash share a page, even beyond the limit. No other account's hash ends a page.
pub async fn list_accounts(
    reader: &Reader,
    prefix: &Bytes,
    first_hash: u64,
    limit: usize,
) -> Result<(Vec<Bytes>, Option<u64>)> {
    list_accounts_until(reader, prefix, first_hash, limit, Instant::now() + PAGE_TIME).await
}

/// Like [`list_accounts`], for a page whose time is up at `end`.
pub async fn list_accounts_until(
    reader: &Reader,
    prefix: &Bytes,
    first_hash: u64,
    limit: usize,
    end: Instant,
) -> Result<(Vec<Bytes>, Option<u64>)> {
    let Names { found, horizon, abandoned, .. } =
        page(reader, prefix, first_hash, limit, end).await?;
    if let Some(group) = abandoned.first() {
        bail!("no copy of group {group} could be proved, so its accounts are not known");
    }
    Ok((found.into_iter().map(|(_, name)| name).collect(), horizon))
}

/// The accounts in a range of hashes.
#[derive(Default)]
pub(crate) struct Names {
    /// With their hashes.
    pub(crate) found: BTreeSet<(u64, Bytes)>,
    /// Where the range ends, unless it goes on to the end of its groups.
    pub(crate) horizon: Option<u64>,
    /// The groups whose names may be missing.
    abandoned: Vec<u64>,
    /// By group, the node that gave them.
    sources: BTreeMap<u64, u32>,
}

impl Names {
    fn end_at(&mut self, horizon: Option<u64>) {
        self.horizon = self.horizon.into_iter().chain(horizon).min();
        if let Some(horizon) = self.horizon {
            self.found.split_off(&(horizon, Bytes::new()));
        }
    }

    fn keep_first(&mut self, limit: usize) {
        if self.found.len() > limit {
            let last = self.found.iter().nth(limit - 1).map(|it| it.0);
            let mut later = self.found.iter().skip(limit).map(|it| it.0);
            self.end_at(later.find(|&hash| Some(hash) > last));
        }
    }
}

pub(crate) async fn page(
    reader: &Reader,
    prefix: &Bytes,
    first_hash: u64,
    limit: usize,
    end: Instant,
) -> Result<Names> {
    let now = tokio::time::timeout(TIME_PATIENCE, reader.client.now()).await;
    let cut = now.ok().and_then(Result::ok).map(|it| Cut {
        time: it.time,
        account_prefix: prefix.clone(),
        ..Cut::default()
    });
    let (mut page, first) = (Names::default(), reader.group_at(first_hash));
    let mut next = first;
    // A page that is late still takes so many. With none, the next would start at the beginning of this one's first group, and repeat accounts.
    let least = first + GROUPS_AT_ONCE as u64;
    while next < reader.groups() {
        let wanted = limit.saturating_sub(page.found.len()).max(1);
        let until = match Instant::now() < end {
            true => next + batch_size(next - first, page.found.len(), wanted),
            false if next < least => least,
            false => break,
        };
        let batch = next..until.min(reader.groups());
        let (findings, mut skipped) = match &cut {
            Some(cut) => {
                survey(reader, cut, batch.clone()).map(|it| (it.findings, it.skipped)).await
            }
            None => (Vec::new(), batch.clone().collect()),
        };
        next = skipped.get(GROUPS_AT_ONCE).copied().unwrap_or(batch.end);
        let names = findings.into_iter().filter(|it| it.group < next).flat_map(|it| it.names);
        page.found.extend(names.map(|it| (account_hash(&it), it)).filter(|it| it.0 >= first_hash));
        page.keep_first(limit);
        skipped
            .retain(|&it| it < next && page.horizon.is_none_or(|end| it <= reader.group_at(end)));
        let lister = Lister { reader, prefix, first_hash, limit: wanted };
        let mut more = lister.compare(&reader.barriers(skipped).await?).await?;
        page.found.append(&mut more.found);
        page.abandoned.append(&mut more.abandoned);
        page.end_at(more.horizon);
        page.keep_first(limit);
        if page.horizon.is_some() {
            return Ok(page);
        }
    }
    Ok(Names { horizon: reader.first_hash(next), ..page })
}

/// How many groups to take next, if so many are `done` and have given the names that were `found`.
fn batch_size(done: u64, found: usize, wanted: usize) -> u64 {
    let likely = done.saturating_mul(wanted as u64 + 1) / (found as u64).max(1);
    let size = (likely + likely / 4).min(done * SURVEY_GROWTH);
    size.clamp(*SURVEYED_AT_ONCE.start(), *SURVEYED_AT_ONCE.end())
}

struct Lister<'a> {
    reader: &'a Reader,
    prefix: &'a [u8],
    first_hash: u64,
    limit: usize,
}

impl Lister<'_> {
    async fn compare(&self, groups: &[WantedGroup]) -> Result<Names> {
        let [mut first, second] = self.read_twice(groups).await?;
        let odd = Vec::from_iter(first.found.symmetric_difference(&second.found).cloned());
        let reads = stream::iter(odd).map(|it| self.look_up(it)).buffered(READS_AT_ONCE);
        for (account, exists) in reads.try_collect::<Vec<_>>().await? {
            _ = if exists { first.found.insert(account) } else { first.found.remove(&account) };
        }
        Ok(first)
    }

    /// The names by two copies of each group, up to one horizon.
    async fn read_twice(&self, groups: &[WantedGroup]) -> Result<[Names; 2]> {
        let mut first = self.gather(self.range_reader(groups, |_| true, false), false).await?;
        let others = self.range_reader(groups, |it| first.sources.contains_key(it), false);
        let mut second = self.gather(others.besides(first.sources.clone()).hasty(), false).await?;
        let lone = self.range_reader(groups, |it| second.abandoned.contains(it), true);
        let mut proved = self.gather(lone, true).await?;
        second.found.append(&mut proved.found);
        first.abandoned.append(&mut proved.abandoned);
        first.end_at(second.horizon);
        first.end_at(proved.horizon);
        second.end_at(first.horizon);
        Ok([first, second])
    }

    fn range_reader(
        &self,
        groups: &[WantedGroup],
        wants: impl Fn(&u64) -> bool,
        proves_names: bool,
    ) -> RangeReader<'_> {
        let groups = groups.iter().copied().filter(|it| wants(&it.group)).collect();
        let (first_hash, names_only) = (self.first_hash, true);
        let request =
            ReadGroupsRequest { groups, first_hash, names_only, proves_names, ..<_>::default() };
        RangeReader::new(self.reader, request, None)
    }

    /// Stops at the limit, or if it `proves`, at the end of the group in which that is reached.
    async fn gather(&self, mut range_reader: RangeReader<'_>, proves: bool) -> Result<Names> {
        let (mut all, mut under_way) = (Names::default(), Names::default());
        while all.horizon.is_none()
            && let Some(step) = next_confirmed(&mut range_reader).await?
        {
            let source = match step {
                Step::Block(block) => {
                    let (group, node) = range_reader.source().expect("it is under way");
                    let names = block::decode(&block.data)?.into_iter();
                    let names = names.filter(|it| it.account.starts_with(self.prefix));
                    let names = names.map(|it| (account_hash(&it.account), it.account));
                    // A damaged name may have any hash, and must not move the horizon past a group.
                    under_way.found.extend(names.filter(|it| self.reader.group_at(it.0) == group));
                    under_way.keep_first(self.limit.saturating_sub(all.found.len()).max(1));
                    (under_way.horizon.is_some() && !proves).then_some((group, node))
                }
                Step::End(ended) => Some((ended.wanted.group, ended.node)),
                step => {
                    if let Step::Abandoned(group) = step {
                        all.abandoned.push(group);
                    }
                    under_way = Names::default();
                    None
                }
            };
            if let Some((group, node)) = source {
                all.sources.insert(group, node);
                all.found.extend(std::mem::take(&mut under_way.found));
                all.end_at(under_way.horizon.take());
                all.keep_first(self.limit);
            }
        }
        Ok(all)
    }

    /// Whether the account holds a key.
    async fn look_up(&self, account: (u64, Bytes)) -> Result<((u64, Bytes), bool)> {
        let (group, read) = (self.reader.group_at(account.0), self.ask_leader(&account.1));
        let exists = self.reader.or_as_node(group, read, self.ask_copies(group, &account)).await?;
        Ok((account, exists))
    }

    /// That needs no leader's client port. After a new barrier both have the write that only one had,
    /// so they differ only by a later one, or by damage.
    async fn ask_copies(&self, group: u64, account: &(u64, Bytes)) -> Option<bool> {
        let lister = Lister { first_hash: account.0, limit: 1, ..*self };
        for _ in 0..COMPARISONS {
            let barrier = self.reader.barrier(group).await.ok()?;
            let names =
                lister.read_twice(&[barrier]).await.ok().filter(|it| it[0].abandoned.is_empty())?;
            let [one, other] = names.map(|it| it.found.contains(account));
            if one == other {
                return Some(one);
            }
        }
        None
    }

    async fn ask_leader(&self, account: &Bytes) -> Result<bool> {
        let exists = match self.reader.execute(account.clone(), &[Op::scan("", "", 1)]).await {
            // No account can have that name.
            Err(Error::Invalid(_)) => false,
            read => {
                let results = read.context("cannot tell whether an account exists")?.results;
                results.into_iter().any(|it| !Page::from(it).entries.is_empty())
            }
        };
        Ok(exists)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_over_empty_groups_and_stay_small_over_full_ones() {
        assert_eq!([0, 8, 1 << 20].map(|done| batch_size(done, 0, 1_000)), [8, 64, 64 << 10]);
        assert_eq!([batch_size(8, 900, 100), batch_size(1_000, 500, 499)], [8, 1_250]);
    }
}
