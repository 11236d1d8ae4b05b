//! The time by which the ids of commands age.
//!
//! It goes on from the time of the map's latest command, by a monotonic clock. So it may fall behind
//! when nodes restart, which only keeps ids for longer, but no jump of a wall clock can cut an hour short.

use crate::{CommandId, Map, map::RecentCommand};
use quillmark_model::{MapVersion, Moment};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How far a node's reckoning may be ahead of a new command's time, as it is while that commits.
const MAX_LEAD: Duration = Duration::from_secs(1);

/// One node's reckoning of that time.
#[derive(Debug, Default)]
pub struct CommandClock {
    seen: Arc<BTreeMap<CommandId, RecentCommand>>,
    /// That of the latest command.
    version: Option<MapVersion>,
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
        let Some(latest) = self.seen.values().max_by_key(|it| it.version) else { return };
        if self.version.replace(latest.version) != Some(latest.version) {
            // A node that has restarted may have given it a time that is hours behind this one's.
            // To go on by this one's would make that command old at once.
            let own = self.read(now).unwrap_or_default();
            self.anchor = Some((own.clamp(latest.time, latest.time + MAX_LEAD), now));
        }
    }

    /// `None` before the first command, which may have any time.
    pub fn read(&self, now: Moment) -> Option<Duration> {
        self.anchor.map(|(time, at)| time.saturating_add(now - at))
    }
}
