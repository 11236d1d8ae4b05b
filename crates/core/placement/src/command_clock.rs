//! The time by which the ids of commands age.
//!
//! It goes on from the time of the map's latest command, by a monotonic clock. So it may fall behind
//! when nodes restart, which only keeps ids for longer, but no jump of a wall clock can cut an hour short.

use crate::{CommandId, Map, map::RecentCommand};
use quillmark_model::Moment;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// One node's reckoning of that time.
#[derive(Debug, Default)]
pub struct CommandClock {
    seen: Arc<BTreeMap<CommandId, RecentCommand>>,
    /// The time was no earlier than this at that moment.
    anchor: Option<(Duration, Moment)>,
}

impl CommandClock {
    /// Takes in a map, which is best done as soon as it is known.
    pub fn observe(&mut self, map: &Map, now: Moment) {
        if Arc::ptr_eq(&self.seen, &map.recent_commands) {
            return;
        }
        self.seen = map.recent_commands.clone();
        let latest = self.seen.values().max_by_key(|it| it.version).map(|it| it.time);
        self.anchor = latest.max(self.read(now)).map(|time| (time, now));
    }

    /// `None` before the first command, which may have any time.
    pub fn read(&self, now: Moment) -> Option<Duration> {
        self.anchor.map(|(time, at)| time.saturating_add(now - at))
    }
}
