//! How long the slow groups have lately taken to vote.

use quillmark_model::{GroupId, Moment};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A vote that takes less leaves no record.
const PROMPT: Duration = Duration::from_millis(100);
/// All are forgotten this often, which bounds them. That costs a slow group's next payment an attempt.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct VoteLatencies {
    slow: FxHashMap<GroupId, Duration>,
    forget_at: Moment,
}

impl VoteLatencies {
    pub(crate) fn note(&mut self, group: GroupId, took: Duration, now: Moment) {
        if now >= self.forget_at {
            (self.slow, self.forget_at) = (FxHashMap::default(), now + MEMORY);
        }
        _ = if took < PROMPT { self.slow.remove(&group) } else { self.slow.insert(group, took) };
    }

    pub(crate) fn of(&self, group: GroupId) -> Duration {
        self.slow.get(&group).copied().unwrap_or_default()
    }
}
