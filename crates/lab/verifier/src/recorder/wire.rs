//! Turns the record's work into the API's operations, and replies back into outcomes.

use crate::api::{self, op::Kind, refusal::Reason, reply};
use crate::record::{Audit, Lookup, Outcome, State, Token, Work, digest, entry_value};
use std::str::FromStr;

/// Where the operation that may overdraw stands in a posting.
const BALANCE_OP: u32 = 2;

pub(super) fn operations(work: Work) -> Vec<api::Op> {
    let get = |key: &str| Kind::Get(api::Get { key: key.into() });
    let put = |key: &str, value| Kind::Put(api::Put { key: key.into(), value });
    let add = |key: &str, delta, floor| Kind::Add(api::Add { key: key.into(), delta, floor });
    let kinds: Vec<Kind> = match work {
        Work::Read { entry, by: Lookup::Scans { reverse } } => {
            let scan = |start: String, end: String| {
                Kind::Scan(api::Scan { start: start.into(), end: end.into(), limit: 0, reverse })
            };
            let entry =
                entry.map(|token| scan(format!("posting/{token}/"), format!("posting/{token}/r")));
            [scan(String::new(), "posting".into())].into_iter().chain(entry).collect()
        }
        Work::Read { entry, by: Lookup::Gets } => [get("count"), get("last"), get("balance")]
            .into_iter()
            .chain(entry.map(|token| get(&format!("posting/{token}/entry"))))
            .collect(),
        Work::Post(posting) => [
            add("count", 1, None),
            get("last"),
            add("balance", posting.delta, Some(0)),
            put("last", posting.token.to_string().into()),
            add(&format!("posting/{}/runs", posting.token), 1, None),
            put(
                &format!("posting/{}/entry", posting.token),
                entry_value(posting.token, posting.size),
            ),
        ]
        .into_iter()
        .chain(posting.deletes.map(|token| {
            Kind::Delete(api::Delete { key: format!("posting/{token}/entry").into() })
        }))
        .collect(),
    };
    kinds.into_iter().map(|kind| api::Op { kind: Some(kind) }).collect()
}

pub(super) fn outcome(work: Work, reply: Option<api::Reply>) -> Outcome {
    let Some(reply) = reply else { return Outcome::Unknown };
    decode(work, &reply)
        .unwrap_or_else(|| Outcome::Malformed(format!("{reply:?}").chars().take(400).collect()))
}

fn decode(work: Work, reply: &api::Reply) -> Option<Outcome> {
    let (version, is_posting) = (reply.version, matches!(work, Work::Post(_)));
    match reply.outcome.as_ref()? {
        reply::Outcome::Done(done) => {
            if let Work::Read { entry, by: Lookup::Scans { reverse } } = work {
                return decode_scans(version, &done.results, entry, reverse);
            }
            let [count, last, balance, rest @ ..] = &done.results[..] else { return None };
            let state = State {
                count: optional(&count.value)?.unwrap_or(0),
                last: optional(&last.value)?,
                balance: optional(&balance.value)?.unwrap_or(0),
            };
            let entry = rest.first().filter(|_| !is_posting).and_then(|r| r.value.as_deref());
            Some(Outcome::Done { version, state, entry: entry.map(digest) })
        }
        reply::Outcome::Aborted(aborted) => {
            let is_overdraft = aborted.reason() == api::aborted::Reason::BelowFloor;
            let balance = optional(&aborted.current)?.unwrap_or(0);
            (is_posting && is_overdraft && aborted.op == BALANCE_OP)
                .then_some(Outcome::Overdrawn { version, balance })
        }
        reply::Outcome::Refusal(refusal) => match refusal.reason() {
            Reason::OutcomeUnknown => is_posting.then_some(Outcome::Unknown),
            reason @ (Reason::Busy | Reason::Expired | Reason::NotLeader) => {
                Some(Outcome::Refused(reason.as_str_name().into()))
            }
            _ => None,
        },
    }
}

/// A scan may stop early, and then tells too little.
fn decode_scans(
    version: u64,
    pages: &[api::OpResult],
    wanted: Option<Token>,
    reverse: bool,
) -> Option<Outcome> {
    let mut audit = Audit::default();
    for page in pages {
        let is_ordered =
            page.entries.is_sorted_by(|a, b| a.key != b.key && (a.key > b.key) == reverse);
        is_ordered.then_some(())?;
        page.entries.iter().try_for_each(|entry| audit_entry(&mut audit, entry))?;
    }
    if pages.iter().any(|page| page.more && !page.entries.is_empty()) {
        return Some(Outcome::Unknown);
    }
    let is_in_range =
        audit.runs.is_empty() && audit.entries.iter().all(|entry| Some(entry.0) == wanted);
    let entry = audit.entries.first().map(|entry| entry.1);
    is_in_range.then_some(Outcome::Done { version, state: audit.state, entry })
}

/// Adds one scanned key to the audit, unless no posting could have written it.
pub(super) fn audit_entry(audit: &mut Audit, entry: &api::Entry) -> Option<()> {
    match str::from_utf8(&entry.key).ok()?.split('/').collect::<Vec<_>>()[..] {
        ["count"] => audit.state.count = number(&entry.value)?,
        ["last"] => audit.state.last = Some(number(&entry.value)?),
        ["balance"] => audit.state.balance = number(&entry.value)?,
        ["posting", token, "runs"] => audit.runs.push((token.parse().ok()?, number(&entry.value)?)),
        ["posting", token, "entry"] => {
            audit.entries.push((token.parse().ok()?, digest(&entry.value)))
        }
        _ => return None,
    }
    Some(())
}

fn number<T: FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// The outer `None` is for a value that is there and is no number.
fn optional<T: FromStr>(value: &Option<Vec<u8>>) -> Option<Option<T>> {
    value.as_deref().map_or(Some(None), |text| number(text).map(Some))
}
