//! Detects moves that make no progress, for the placement driver.
//!
//! A node makes progress while its moves end or its data grows. The reason for a lack of progress
//! does not matter.

use crate::metadata::absences::REPORT_LIFE;
use quillmark_model::{MapVersion, Moment, NodeId};
use quillmark_placement::{Conditions, Map};
use std::{collections::BTreeMap, mem, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(10);
/// A move takes about 15 syncs in a row, so it is given this many of the slowest besides.
const TIMEOUT_SYNCS: u32 = 40;
/// A node whose data has grown by this much may be taking a large copy.
const GROWTH_BYTES: u64 = 16 << 20;

#[derive(Debug, Default)]
pub(crate) struct MoveProgress {
    /// The last progress of each node that has replicas on their way to it.
    targets: BTreeMap<NodeId, Progress>,
    /// The metadata group's move, and when it was first seen.
    metadata: Option<(MapVersion, Moment)>,
    /// How many nodes were down, and links cut, at the last look.
    faults: usize,
    looked_at: Moment,
}

#[derive(Debug, Clone, Copy)]
struct Progress {
    arriving: u64,
    data_bytes: Option<u64>,
    at: Moment,
}

impl MoveProgress {
    /// Adds to `conditions` which moves are stuck. `sync` is how long the slowest disk in sight takes.
    pub(crate) fn judge(
        &mut self,
        map: &Map,
        conditions: &mut Conditions,
        sync: Duration,
        now: Moment,
    ) {
        let faults = conditions.down.len() + conditions.cut_links.len();
        // A fault that has just ended may have been the cause.
        if faults < self.faults || now - self.looked_at > REPORT_LIFE + sync * TIMEOUT_SYNCS {
            *self = MoveProgress::default();
        }
        (self.faults, self.looked_at) = (faults, now);
        let earlier = mem::take(&mut self.targets);
        for (node, load) in map.loads().into_iter().filter(|(_, load)| load.arriving > 0) {
            let data_bytes = conditions.spaces.get(&node).map(|space| space.data_bytes);
            let current = Progress { arriving: load.arriving, data_bytes, at: now };
            let last = earlier.get(&node).copied().filter(|last| {
                last.arriving == load.arriving
                    && data_bytes <= last.data_bytes.map(|it| it.saturating_add(GROWTH_BYTES))
            });
            self.targets.insert(node, last.unwrap_or(current));
        }
        let known = |epoch| self.metadata.filter(|it| it.0 == epoch).unwrap_or((epoch, now));
        self.metadata = map.metadata().moving.map(known);

        let is_stuck = |since: Moment| now - since >= TIMEOUT + sync * TIMEOUT_SYNCS;
        let stuck = self.targets.iter().filter(|(_, progress)| is_stuck(progress.at));
        conditions.stuck = stuck.map(|(&node, _)| node).collect();
        conditions.is_metadata_stuck = self.metadata.is_some_and(|(_, since)| is_stuck(since));
    }
}
