//! Holds a history against the promises, one group at a time.
//!
//! - `requests` judges each request alone, and boils its attempts down to events.
//! - `audit` compares the final listing with what clients were told.
//! - `versions` and `values` check the order that the nodes claim. That takes no search.
//! - `search` looks for a valid order itself, trusting no version, where that is affordable. `sightings`
//!   spares it the orders that cannot be valid.
//! - `extracts` judges the exports and backups that were confirmed.

mod audit;
mod extracts;
mod requests;
mod search;
mod sightings;
mod terms;
#[cfg(test)]
mod tests;
mod values;
mod versions;

pub(crate) use terms::Setting;

use crate::{
    Findings, Violation,
    account::{ACCOUNTS_PER_GROUP, Account},
    history::{Extract, History, Record, SHARDS},
};
use anyhow::Result;
use terms::Verdict;

/// Each holds a whole shard in memory.
const THREADS: u64 = 4;

pub(crate) fn check_history(history: &History, setting: &Setting) -> Result<Findings> {
    let check_share = |first: u64| -> Result<Findings> {
        let mut findings = Findings::default();
        for shard in (first..SHARDS).step_by(THREADS as usize) {
            let mut records = history.read(shard)?;
            records.sort_unstable_by_key(|record| (record.account.group, record.number));
            let extracts = history.read_extracts(shard)?;
            for group in records.chunk_by(|one, next| one.account.group == next.account.group) {
                check_group(group, &extracts, setting, &mut findings);
            }
        }
        Ok(findings)
    };
    std::thread::scope(|scope| {
        let shares: Vec<_> =
            (0..THREADS).map(|first| scope.spawn(move || check_share(first))).collect();
        let mut findings = Findings::default();
        for share in shares {
            findings.merge(share.join().expect("a check panicked")?);
        }
        Ok(findings)
    })
}

fn check_group(
    records: &[Record],
    extracts: &[Extract],
    setting: &Setting,
    findings: &mut Findings,
) {
    let verdict = &mut Verdict { group: records[0].account.group, findings };
    let mut events = Vec::new();
    for record in records {
        requests::check(record, setting, &mut events, verdict);
    }
    events.sort_by_key(|event| (event.version_found(), event.wrote()));
    versions::check_real_time(&events, verdict);
    versions::check_deadlines(&events, setting, verdict);

    let Some(unanswered) = audit::check(records, setting, verdict) else {
        return verdict.report(Violation::GroupUnavailable, "it could not be written and listed");
    };
    verdict.count("groups recovered and listed", 1);
    let payments = setting.payments.get(&verdict.group).into_iter().flatten().copied();
    let unreported = unanswered.iter().map(|write| write.sent).chain(payments).collect();
    let gaps = versions::check_sequence(&events, unreported, verdict);
    for slot in 0..ACCOUNTS_PER_GROUP {
        let events: Vec<_> = events.iter().filter(|it| it.call.slot == slot).copied().collect();
        let unanswered: Vec<_> = unanswered.iter().filter(|it| it.slot == slot).copied().collect();
        values::check(&events, &unanswered, &gaps, setting, verdict);
        search::check(&events, &unanswered, verdict);
        let account = Account { group: verdict.group, slot };
        for extract in extracts.iter().filter(|it| it.account == account) {
            extracts::check(extract, &events, &unanswered, verdict);
        }
    }
}
