//! A record, sorted by group and account.

use crate::record::{Audit, Call, Event};
use std::collections::BTreeMap;

/// All that the record holds about one account.
#[derive(Default)]
pub(super) struct History<'a> {
    pub(super) account: usize,
    pub(super) first_version: u64,
    pub(super) calls: Vec<&'a Call>,
    pub(super) audit: Option<&'a Audit>,
}

pub(super) type Groups<'a> = BTreeMap<u64, Vec<History<'a>>>;

pub(super) fn by_group(events: &[Event]) -> Groups<'_> {
    let mut accounts: BTreeMap<usize, (u64, History)> = BTreeMap::new();
    for event in events {
        match event {
            &Event::Account { account, group, version, .. } => {
                let (its_group, history) = accounts.entry(account).or_default();
                (*its_group, history.account, history.first_version) = (group, account, version);
            }
            Event::Call(call) => accounts.entry(call.account).or_default().1.calls.push(call),
            Event::Audit(audit) => accounts.entry(audit.account).or_default().1.audit = Some(audit),
            _ => {}
        }
    }
    let mut groups = Groups::new();
    for (group, history) in accounts.into_values() {
        groups.entry(group).or_default().push(history);
    }
    groups
}
