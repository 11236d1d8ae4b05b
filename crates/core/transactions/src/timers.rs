//! When groups are to be looked at.

use quillmark_model::{GroupId, Moment};
use std::collections::BTreeSet;

/// None is ever cancelled, so a group may be looked at for nothing.
#[derive(Default)]
pub(crate) struct Timers(BTreeSet<(Moment, GroupId)>);

impl Timers {
    pub(crate) fn set(&mut self, group: GroupId, at: Moment) {
        self.0.insert((at, group));
    }

    pub(crate) fn next(&self) -> Option<Moment> {
        self.0.first().map(|&(at, _)| at)
    }

    pub(crate) fn take_due(&mut self, now: Moment) -> Option<GroupId> {
        self.next().filter(|&at| at <= now)?;
        self.0.pop_first().map(|(_, group)| group)
    }
}
