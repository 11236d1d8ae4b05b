//! What the analyst has found: the latest slow requests, and counts of all.

use crate::{
    Cause, Class, Stage,
    explain::{Part, Parts},
    time::Micros,
    trace::Slow,
};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_proto::{ListSlowRequest, SlowPart, SlowRequest};
use std::{
    cmp::Reverse,
    collections::VecDeque,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// How many slow requests of each class are kept. Each takes about 300 bytes.
const KEPT: [usize; Class::ALL.len()] = [4_096, 8_192, 256];
const USUAL_LIMIT: u32 = 100;
const MAX_LIMIT: u32 = 1_000;

type ByCause = [AtomicU64; Cause::ALL.len()];

/// The recorder's results. Counts are since the process began.
#[derive(Default)]
pub struct Findings {
    latest: Mutex<[VecDeque<Explained>; Class::ALL.len()]>,
    requests: [[ByCause; Stage::ALL.len()]; Class::ALL.len()],
    stalled_micros: [ByCause; Stage::ALL.len()],
    /// In the order of [`Findings::BESIDE`].
    sync_micros: [AtomicU64; Findings::BESIDE.len()],
}

struct Explained {
    node: u32,
    unix_micros: u64,
    slow: Slow,
    parts: Parts,
}

impl Findings {
    /// What else the node may have asked of its disk around a slow sync. The first that applies is taken.
    pub const BESIDE: [&str; 3] = ["discards", "bulk_writes", "nothing"];

    /// The slow requests that are `wanted`, the latest first.
    pub fn list(&self, wanted: &ListSlowRequest) -> Vec<SlowRequest> {
        let is_wanted = |Explained { slow: Slow { trace, .. }, .. }: &&Explained| {
            let has_group = |group| trace.group == group || trace.other_groups.contains(&group);
            let has_id = trace.request_id.is_some_and(|id| wanted.request_id == id[..]);
            (wanted.request_id.is_empty() || has_id)
                && wanted.group.is_none_or(has_group)
                && (!wanted.only_payments || trace.class() == Class::Payment)
        };
        let limit = if wanted.limit == 0 { USUAL_LIMIT } else { wanted.limit.min(MAX_LIMIT) };
        let latest = self.latest.lock();
        let mut found = Vec::from_iter(latest.iter().flatten().filter(is_wanted));
        found.sort_by_key(|it| Reverse(it.slow.times.ended));
        found.into_iter().take(limit as usize).map(Explained::describe).collect()
    }

    /// How many requests of a `class` were slow mainly in this `stage`, for this `cause`.
    pub fn slow_requests(&self, class: Class, stage: Stage, cause: Cause) -> u64 {
        self.requests[class as usize][stage as usize][cause as usize].load(Relaxed)
    }

    /// How long the threads of a `stage` were stalled for this `cause`.
    pub fn stalled_micros(&self, stage: Stage, cause: Cause) -> u64 {
        self.stalled_micros[stage as usize][cause as usize].load(Relaxed)
    }

    /// How long the disk stalled the log, beside what this index of [`Findings::BESIDE`] names.
    pub fn slow_sync_micros(&self, beside: usize) -> u64 {
        self.sync_micros[beside].load(Relaxed)
    }

    pub(crate) fn count_stall(&self, stage: Stage, cause: Cause, micros: Micros) {
        self.stalled_micros[stage as usize][cause as usize].fetch_add(micros as u64, Relaxed);
    }

    pub(crate) fn count_slow_sync(&self, [written, discarded]: [u64; 2], micros: Micros) {
        let beside = [discarded, written].iter().take_while(|&&bytes| bytes == 0).count();
        self.sync_micros[beside].fetch_add(micros as u64, Relaxed);
    }

    pub(crate) fn add(&self, node: u32, unix_micros: u64, slow: Slow, parts: Parts) {
        let (class, (stage, cause)) = (slow.trace.class() as usize, parts.verdict());
        self.requests[class][stage as usize][cause as usize].fetch_add(slow.weight, Relaxed);
        let latest = &mut self.latest.lock()[class];
        latest.drain(..latest.len().saturating_sub(KEPT[class] - 1));
        latest.push_back(Explained { node, unix_micros, slow, parts });
    }
}

impl Explained {
    fn describe(&self) -> SlowRequest {
        let Slow { trace, times, outcome, .. } = &self.slow;
        let (stage, cause) = self.parts.verdict();
        let part = |&Part { stage, cause, node, micros, beside }: &Part| SlowPart {
            stage: stage.name().into(),
            cause: cause.name().into(),
            node,
            micros: micros as u64,
            bulk_bytes: beside[0],
            discarded_bytes: beside[1],
        };
        SlowRequest {
            node: self.node,
            unix_micros: self.unix_micros,
            request_id: trace.request_id.map_or_else(Bytes::new, |id| id.to_vec().into()),
            kind: trace.kind.name().into(),
            hot: trace.is_hot,
            group: trace.group,
            other_groups: trace.other_groups.to_vec(),
            outcome: outcome.name().into(),
            micros: (times.ended - times.sent) as u64,
            stage: stage.name().into(),
            cause: cause.name().into(),
            parts: self.parts.0.iter().map(part).collect(),
        }
    }
}
