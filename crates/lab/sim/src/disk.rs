//! What survives a crash. A clone is a backup.

use bytes::Bytes;
use quillmark_ledger::MemoryData;
use quillmark_model::{
    self as model, Data, DiskId, GroupId, IncarnationId, LogRecord, MapVersion, PeerLogPosition,
    Stored,
};
use quillmark_runtime::Write;
use std::collections::{BTreeMap, btree_map::Entry};

const MARK_PREFIX: &str = "mark/";
const SHUTDOWN_FENCE_KEY: &str = "parting";

#[derive(Default, Clone)]
pub(crate) struct Disk {
    /// The identity that the control plane keeps among the values.
    pub(crate) id: Option<DiskId>,
    pub(crate) values: BTreeMap<String, Bytes>,
    /// The state store as it was last flushed.
    pub(crate) flushed: MemoryData,
    checkpoint: BTreeMap<GroupId, LogRecord>,
    log: Vec<(GroupId, LogRecord)>,
    /// How much of the log is older than the latest mark.
    marked: usize,
}

impl Disk {
    pub(crate) fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub(crate) fn has_map(&self) -> bool {
        self.values.contains_key("map")
    }

    /// The disks that it has marks for, with the version of each one's fence.
    pub(crate) fn marks(&self) -> BTreeMap<model::Disk, MapVersion> {
        let mark = |(name, value): (&String, &Bytes)| {
            let (node, id) = name.strip_prefix(MARK_PREFIX)?.split_once('/')?;
            let id = DiskId(u64::from_str_radix(id, 16).ok()?);
            let ((_format, fence), _): ((u8, _), _) = postcard::take_from_bytes(value).ok()?;
            Some((model::Disk { node: node.parse().ok()?, id }, fence))
        };
        self.values.iter().filter_map(mark).collect()
    }

    /// The incarnation that has parted, if any, and the disks that it has parted from.
    pub(crate) fn shutdown_fence(&self) -> Option<(IncarnationId, Vec<model::Disk>)> {
        type Change = (MapVersion, bool);
        type Answer =
            (model::Disk, MapVersion, Vec<(GroupId, PeerLogPosition)>, Vec<(GroupId, Change)>);
        let ((_format, incarnation, answers), _): ((u8, _, Vec<Answer>), _) =
            postcard::take_from_bytes(self.values.get(SHUTDOWN_FENCE_KEY)?)
                .expect("a parting decodes");
        Some((incarnation, answers.into_iter().map(|it| it.0).collect()))
    }

    /// Loses up to `count` of the last records of `group`. The store reports the loss of a record
    /// that a mark follows, or that the state store depends on, so those stay.
    pub(crate) fn forget(&mut self, group: GroupId, count: usize) {
        let applied = self.flushed.applied(group);
        let is_needless = |record: &LogRecord| match (record, &applied) {
            (LogRecord::Tail(tail), Some(applied)) => {
                tail.restore.is_none()
                    && !tail.entries.is_empty()
                    && tail.first_index > applied.position.index
                    && tail.replica == applied.replica
                    && tail.hard_state.term >= applied.position.term
                    || tail.hard_state.term > applied.position.term && tail.restore.is_none()
            }
            (LogRecord::Tombstone(gone), Some(applied)) => applied.replica == *gone,
            (_, None) => false,
        };
        for _ in 0..count {
            let last = self.log.iter().rposition(|(owner, _)| *owner == group);
            match last.filter(|&at| at >= self.marked && is_needless(&self.log[at].1)) {
                Some(at) => drop(self.log.remove(at)),
                None => return,
            }
        }
    }

    pub(crate) fn commit(&mut self, writes: Vec<Write>) {
        for write in writes {
            if is_mark(&write) {
                self.marked = self.log.len();
            }
            match write {
                Write::Record(group, record) => self.log.push((group, record)),
                Write::Values(values) => values.into_iter().for_each(|value| self.set(value)),
            }
        }
    }

    /// Folds the log into the state store, dropping whatever `data` has applied.
    pub(crate) fn checkpoint(&mut self, data: &MemoryData) {
        for (group, record) in self.log.drain(..) {
            match self.checkpoint.entry(group) {
                Entry::Occupied(mut folded) => folded.get_mut().absorb(record),
                Entry::Vacant(place) => drop(place.insert(record)),
            }
        }
        for (&group, record) in &mut self.checkpoint {
            data.applied(group).iter().for_each(|applied| record.prune(applied));
        }
        (self.flushed, self.marked) = (data.clone(), 0);
    }

    /// The state store of a starting node, and what it finds of each of `groups`.
    pub(crate) fn recover(
        &mut self,
        groups: impl Iterator<Item = GroupId>,
    ) -> (MemoryData, BTreeMap<GroupId, Stored>) {
        let data = self.flushed.clone();
        self.checkpoint(&data);
        let mut found = BTreeMap::new();
        for group in groups {
            let (mut applied, record) = (data.applied(group), self.checkpoint.get(&group).cloned());
            if let Some(LogRecord::Tombstone(gone)) = record
                && applied.take_if(|applied| applied.replica <= gone).is_some()
            {
                data.destroy(group);
            }
            if applied.is_some() || record.is_some() {
                let is_quarantined = data.has_verdict(group);
                found.insert(group, Stored { applied, is_quarantined, record });
            }
        }
        (data, found)
    }

    fn set(&mut self, (name, value): (String, Option<Bytes>)) {
        match value {
            Some(value) => self.values.insert(name, value),
            None => self.values.remove(&name),
        };
    }
}

/// A shutdown fence counts as one.
pub(crate) fn is_mark(write: &Write) -> bool {
    let sets_mark = |(name, value): &(String, Option<Bytes>)| {
        (name.starts_with(MARK_PREFIX) || name == SHUTDOWN_FENCE_KEY) && value.is_some()
    };
    matches!(write, Write::Values(values) if values.iter().any(sets_mark))
}
