//! What operations make of an account, worked out without the ledger.

use bytes::Bytes;
use quillmark_proto::{Aborted, Entry, Op, OpResult, Scan, aborted::Reason, op::Kind};
use std::collections::BTreeMap;

pub(super) type Keys = BTreeMap<Bytes, Bytes>;

/// Leaves `keys` half changed if it fails.
pub(super) fn run(ops: &[Op], keys: &mut Keys) -> Result<Vec<OpResult>, Aborted> {
    let result_of = |(op, it): (u32, &Op)| {
        let current = it.key().and_then(|key| keys.get(key)).cloned();
        let fail = |reason: Reason| Aborted {
            reason: reason.into(),
            op,
            current: current.clone(),
            leg: 0,
        };
        let mut value = None;
        match it.kind.as_ref().expect("it is valid") {
            Kind::Get(_) => value = current,
            Kind::Put(put) => _ = keys.insert(put.key.clone(), put.value.clone()),
            Kind::Delete(delete) => _ = keys.remove(&delete.key),
            Kind::Expect(expect) if expect.value == current => {}
            Kind::Expect(_) => return Err(fail(Reason::Mismatch)),
            Kind::Add(add) => {
                let before = number(current.as_ref()).ok_or_else(|| fail(Reason::NotANumber))?;
                let sum = before.checked_add(add.delta).ok_or_else(|| fail(Reason::Overflow))?;
                if add.floor.is_some_and(|floor| sum < floor) {
                    return Err(fail(Reason::BelowFloor));
                }
                value = Some(sum.to_string().into());
                keys.extend(value.clone().map(|it| (add.key.clone(), it)));
            }
            Kind::Scan(it) => return Ok(scan(it, keys)),
            other => panic!("{other:?} is in a leg"),
        }
        Ok(OpResult { value, ..OpResult::default() })
    };
    (0..).zip(ops).map(result_of).collect()
}

pub(super) fn number(text: Option<&Bytes>) -> Option<i64> {
    text.map_or(Some(0), |text| str::from_utf8(text).ok()?.parse().ok())
}

pub(super) fn is_in_range(key: &[u8], scan: &Scan) -> bool {
    *key >= scan.start && (scan.end.is_empty() || *key < scan.end)
}

fn scan(scan: &Scan, keys: &Keys) -> OpResult {
    let within = keys.iter().filter(|(key, _)| is_in_range(key, scan));
    let mut entries: Vec<_> =
        within.map(|(key, it)| Entry { key: key.clone(), value: it.clone() }).collect();
    if scan.reverse {
        entries.reverse();
    }
    let limit = if scan.limit == 0 { 100 } else { scan.limit as usize };
    let more = entries.len() > limit;
    entries.truncate(limit);
    OpResult { entries, more, ..OpResult::default() }
}
