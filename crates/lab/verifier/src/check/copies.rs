//! Once the load has ended, every copy of a group holds just what its leader answered.

use super::{Promise::CopiesAgree, REPLICAS, Report, history::Groups};
use crate::record::{Audit, Event, GroupCopy};
use std::collections::HashMap;

pub(super) fn check(groups: &Groups, events: &[Event], report: &mut Report) {
    let mut copies: HashMap<u64, Vec<&GroupCopy>> = HashMap::new();
    for event in events {
        if let Event::Copy(copy) = event {
            copies.entry(copy.group).or_default().push(copy);
        }
    }
    for (group, histories) in groups {
        let copies = copies.remove(group).unwrap_or_default();
        report.require(CopiesAgree, copies.len() >= REPLICAS, || {
            format!("group {group} has {} copies", copies.len())
        });
        let answers: Vec<&Audit> = histories.iter().filter_map(|history| history.audit).collect();
        for GroupCopy { node, audits, .. } in copies {
            let agrees = audits.as_ref().is_ok_and(|it| it.iter().eq(answers.iter().copied()));
            report.require(CopiesAgree, agrees, || match audits {
                Ok(_) => format!("node {node}'s copy of group {group} is not what was answered"),
                Err(why) => format!("node {node}'s copy of group {group} was not read: {why}"),
            });
        }
    }
}
