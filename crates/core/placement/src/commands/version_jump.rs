//! How the map goes on once the metadata group has lost its majority: its version jumps.
//!
//! The lost members may have made edits that no survivor has seen. If the recovered group simply
//! counted on, there would be two maps of each of those versions, and two replicas of each of those
//! ids. So the survivors' map first takes a version far beyond them, which the API calls a *leap*.
//! Any node that holds one of the lost versions is then behind.

use crate::{Conditions, DiskState, MIN_VOTERS, Map, Span, map::edit::MapEdit};
use quillmark_model::{Assignment, Disk, LEAP, MapVersion, Replicas};
use std::time::Duration;

/// A clock that is later than this, the year 2109, is wrong, and must not use up the versions.
const LATEST_MILLIS: MapVersion = 1 << 42;

impl Map {
    /// This map under a far later version, with these disks `destroyed`. The wall time, `now`, keeps
    /// two leaps from one map apart. There is none if the versions have run out.
    ///
    /// If it `is_last`, no metadata group will follow to let a fenced node in. Every node runs and has
    /// this map, so it lets them in itself, or their copies could never be read.
    pub fn leap(&self, destroyed: &[Disk], is_last: bool, now: Duration) -> Option<Map> {
        let millis = now.as_millis().min(LATEST_MILLIS.into()) as MapVersion;
        let version = (self.version + LEAP + millis % LEAP).max(millis);
        let conditions = Conditions { now, ..Conditions::default() };
        let mut map_edit = MapEdit::new(self, &conditions);
        map_edit.map.version = version;
        map_edit.map.validate_version().ok()?;

        // A log may know of a later move than this map does, and would never go back to an earlier one.
        let renewed = |span: &Span| {
            let mut span = span.clone();
            span.assignment.moving = Some(version);
            span
        };
        map_edit.overwrite(self.moving_spans().map(renewed).collect());
        map_edit.map.metadata.moving = Some(version);
        map_edit.map.rebalancer.note_leap();
        for disk in destroyed {
            map_edit.destroy(disk.node, disk.id).ok()?;
        }
        if is_last {
            map_edit.do_without_metadata();
        }
        Some(map_edit.map.with_head_summed_after(self))
    }
}

impl MapEdit<'_> {
    fn do_without_metadata(&mut self) {
        let map = &self.map;
        let is_fenced = |&(disk, state): &(Disk, DiskState)| {
            matches!(state, DiskState::Fenced(_)) && map.nodes[&disk.node].disk() == disk.id
        };
        let fenced: Vec<_> = map.inactive_disks().filter(is_fenced).collect();

        // Its living members will never get a copy, and must not be taken for members that could answer.
        let state = |id| map.state_of(map.disk_of(id)?);
        let mut lost: Replicas =
            map.metadata.replicas().filter(|&id| state(id) == Some(DiskState::Destroyed)).collect();
        lost.sort_unstable();
        lost.truncate(MIN_VOTERS);
        let gone = Assignment { wanted: lost, leaving: Replicas::new(), moving: None };
        if map.validate_metadata(&gone).is_ok() {
            self.map.metadata = gone;
        }
        for (disk, _) in fenced {
            self.edit_node(disk.node, |record| {
                record.states.remove(&disk.id);
            });
        }
    }
}
