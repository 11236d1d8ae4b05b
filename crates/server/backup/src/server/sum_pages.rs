//! `Accounts.Sum`: a trial balance in calls that each end within any client's timeout.
//!
//! The node keeps nothing between calls. The page token has how far it has got, and the sums so far.

use crate::{
    Reader,
    error::Final,
    reports::{
        listing::PAGE_TIME,
        trial_balance::{add_groups, cut_of},
    },
};
use anyhow::{Context, Result, anyhow};
use prost::Message;
use quillmark_ledger::Totals;
use quillmark_proto::{
    CurrencySum, Refusal, SumReply, SumRequest,
    limits::{NAME_BYTES, check_time},
    refusal::Reason,
    rules::BALANCE,
};
use std::time::Instant;

/// Groups are taken in runs of so many. Neighbours mostly have one leader, so the runs are taken out of order.
const RUN_GROUPS: u64 = 32;
/// It is a prime beyond any number of runs, so stepping by it comes to each of them once.
const STRIDE: u128 = 2_654_435_761;
const MAX_RUNS_AT_ONCE: u64 = 4096;

#[derive(Message)]
struct Token {
    #[prost(fixed64, tag = "1")]
    time: u64,
    #[prost(uint64, tag = "2")]
    runs_done: u64,
    /// It follows how long the last ones took, since a group may be empty or full.
    #[prost(uint64, tag = "3")]
    runs_at_once: u64,
    #[prost(uint32, optional, tag = "4")]
    restore_edits: Option<u32>,
    #[prost(message, repeated, tag = "5")]
    sums: Vec<CurrencySum>,
}

/// Works for about [`PAGE_TIME`]. The `reader` must have read no other cut.
pub(crate) async fn page(reader: &Reader, request: SumRequest) -> Result<SumReply> {
    let end = Instant::now() + PAGE_TIME;
    let SumRequest { key, prefix, time, page_token } = request;
    let mut totals = Totals::default();
    let token = Token::decode(page_token).ok().filter(|it| totals.merge(&it.sums).is_some());
    let mut token = token.ok_or_else(|| invalid("that is not a page token"))?;
    if key.len().max(prefix.len()) > NAME_BYTES {
        return Err(invalid(format!("a key or a prefix must be at most {NAME_BYTES} bytes")));
    }
    if token.time == 0 {
        token.time = time_for(reader, time).await?;
    }
    let cut = cut_of(if key.is_empty() { BALANCE.into() } else { key }, prefix, token.time);
    *reader.restore_edits.lock() = token.restore_edits.filter(|it| it % 2 == 0);
    let runs = reader.groups().div_ceil(RUN_GROUPS);
    while token.runs_done < runs {
        let (began, at_once) = (Instant::now(), token.runs_at_once.clamp(2, MAX_RUNS_AT_ONCE));
        let next = (token.runs_done + at_once).min(runs);
        let groups = (token.runs_done..next).flat_map(|place| groups_of(place, reader.groups()));
        add_groups(reader, &cut, false, groups.collect(), &mut totals).await?;
        token.runs_done = next;
        token.runs_at_once = match began.elapsed() {
            took if took < PAGE_TIME / 4 => at_once * 4,
            took if took < 2 * PAGE_TIME => at_once * 3 / 2,
            _ => at_once / 2,
        };
        if Instant::now() >= end && next < runs {
            (token.sums, token.restore_edits) = (totals.to_sums(), *reader.restore_edits.lock());
            let next_page_token = token.encode_to_vec().into();
            return Ok(SumReply { time: token.time, sums: Vec::new(), next_page_token });
        }
    }
    Ok(SumReply { time: token.time, sums: totals.to_sums(), ..SumReply::default() })
}

/// It holds no history back, since no caller but an admin may delay an expiry.
async fn time_for(reader: &Reader, wanted: u64) -> Result<u64> {
    check_time(wanted).map_err(|why| invalid(why.to_string()))?;
    let now = reader.client.now().await.context("there is no time for a cut")?.time;
    if wanted > now {
        return Err(invalid(format!("that time is yet to come: the ledger's is {now}")));
    }
    Ok(if wanted == 0 { now } else { wanted })
}

/// Those of the run that has this place in the order.
fn groups_of(place: u64, groups: u64) -> std::ops::Range<u64> {
    let run = (u128::from(place) * STRIDE % u128::from(groups.div_ceil(RUN_GROUPS))) as u64;
    run * RUN_GROUPS..((run + 1) * RUN_GROUPS).min(groups)
}

fn invalid(why: impl Into<String>) -> anyhow::Error {
    anyhow!(Final(Refusal::new(Reason::Invalid, why.into())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_runs_have_every_group_once() {
        for groups in (1..200).chain([240_000, 400_001_u64]) {
            let runs = 0..groups.div_ceil(RUN_GROUPS);
            let mut all = Vec::from_iter(runs.flat_map(|place| groups_of(place, groups)));
            all.sort_unstable();
            assert!(all.into_iter().eq(0..groups), "{groups}");
        }
    }
}
