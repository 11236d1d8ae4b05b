//! Adds up what several nodes have seen of the hottest groups.

use crate::HotSpot;
use std::{cmp::Reverse, collections::BTreeMap};

impl HotSpot {
    /// One for each group, the hottest first, with the node that has seen most of it.
    ///
    /// A request that is forwarded or redirected counts on two nodes, so the busiest speaks for its group.
    /// Further legs come by the leaders of many other groups, so those are added up.
    pub fn ranked<'a, N>(reports: impl IntoIterator<Item = (N, &'a HotSpot)>) -> Vec<(N, HotSpot)> {
        let (mut reports, mut groups) = (Vec::from_iter(reports), BTreeMap::new());
        reports.sort_by_key(|(_, it)| Reverse(it.requests_per_second));
        for (node, seen) in reports {
            let blank = HotSpot { group: seen.group, ..HotSpot::default() };
            let (_, sum) = groups.entry(seen.group).or_insert((node, blank));
            let own = sum.own_per_second().max(seen.own_per_second());
            sum.legs_per_second += seen.legs_per_second;
            sum.requests_per_second = own + sum.legs_per_second;
            if sum.account.is_empty() {
                sum.account = seen.account.clone();
            }
        }
        let mut ranked = Vec::from_iter(groups.into_values());
        ranked.sort_by_key(|(_, it)| Reverse(it.requests_per_second));
        ranked
    }

    fn own_per_second(&self) -> u64 {
        self.requests_per_second.saturating_sub(self.legs_per_second)
    }
}
