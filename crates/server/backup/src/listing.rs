//! The names of all accounts, a page at a time.

use crate::{
    Reader, block,
    walk::{Step, Walk},
};
use anyhow::Result;
use bytes::Bytes;
use quillmark_proto::{ReadGroupsRequest, account_hash, piece::Kind};
use std::{
    ops::Range,
    time::{Duration, Instant},
};

const GROUPS_AT_ONCE: u64 = 512;
/// A page ends after about this long, even if it has found nothing.
const PAGE_TIME: Duration = Duration::from_millis(500);

/// Up to `limit` accounts from `first_hash` on, and the hash that the next page starts at.
/// Accounts of equal hash share a page, even beyond the limit.
pub async fn list_accounts(
    reader: &Reader,
    first_hash: u64,
    limit: usize,
) -> Result<(Vec<Bytes>, Option<u64>)> {
    list_accounts_until(reader, first_hash, limit, Instant::now() + PAGE_TIME).await
}

/// Like [`list_accounts`], for a page whose time is up at `end`.
pub async fn list_accounts_until(
    reader: &Reader,
    first_hash: u64,
    limit: usize,
    end: Instant,
) -> Result<(Vec<Bytes>, Option<u64>)> {
    let mut accounts = Vec::<Bytes>::new();
    let mut next = reader.group_at(first_hash);
    for batch in batches(next..reader.groups(), end) {
        next = batch.end;
        let groups = reader.barriers(batch).await?;
        let request = ReadGroupsRequest { groups, first_hash, names_only: true, ..<_>::default() };
        let (mut walk, mut settled) = (Walk::new(reader, request, None), accounts.len());
        while let Some(step) = walk.next().await? {
            match step {
                Step::Piece(_, Kind::Block(names)) => {
                    for block::Record { account, .. } in block::decode(&names.data)? {
                        let hash = account_hash(&account);
                        let is_new = accounts.last().is_some_and(|last| account_hash(last) < hash);
                        if accounts.len() >= limit && is_new {
                            return Ok((accounts, Some(hash)));
                        }
                        accounts.push(account);
                    }
                }
                Step::Piece(..) => settled = accounts.len(),
                Step::Restart(_) => accounts.truncate(settled),
            }
        }
    }
    Ok((accounts, reader.first_hash(next)))
}

/// Until the page's time is up, but at least one. Without it the next page would start at the
/// beginning of this one's first group, and repeat accounts.
fn batches(groups: Range<u64>, until: Instant) -> impl Iterator<Item = Range<u64>> {
    let Range { start: first, end } = groups;
    let starts = groups.step_by(GROUPS_AT_ONCE as usize);
    let starts = starts.take_while(move |&start| start == first || Instant::now() < until);
    starts.map(move |start| start..(start + GROUPS_AT_ONCE).min(end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_whose_time_was_up_before_it_began_still_gets_somewhere() {
        let mut batches = batches(7..2_000, Instant::now());
        assert_eq!((batches.next(), batches.next()), (Some(7..519), None));
    }
}
