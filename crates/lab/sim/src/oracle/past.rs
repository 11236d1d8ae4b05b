//! A write that commits is dated after every time that `Now` had given when its replica first took it from the mailbox.

use prost::Message;
use quillmark_ledger::Command;
use quillmark_model::{GroupId, IncarnationId, LogRecord, METADATA_GROUP, NodeId};
use quillmark_proto::Request;
use quillmark_replica::LogWrite;
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

#[derive(Default)]
pub(crate) struct Past {
    /// The latest time that `Now` has given.
    time: u64,
    /// What that was as each write arrived, by [`key`].
    on_arrival: BTreeMap<u64, u64>,
    /// The entries that were dated earlier, by group, index and term. None may commit.
    pub(crate) doomed: BTreeSet<(GroupId, u64, u64)>,
}

impl Past {
    pub(crate) fn note(&mut self, time: u64) {
        self.time = self.time.max(time);
    }

    pub(crate) fn note_arrival(
        &mut self,
        incarnation: (NodeId, IncarnationId),
        group: GroupId,
        request: &Request,
    ) {
        if request.writes() && !request.ends_work() {
            self.on_arrival.entry(key(incarnation, group, request)).or_insert(self.time);
        }
    }

    /// A leader has proposed these. Steps that only end some work date nothing.
    pub(crate) fn check(&mut self, incarnation: (NodeId, IncarnationId), writes: &[LogWrite]) {
        for write in writes.iter().filter(|it| it.group != METADATA_GROUP) {
            let LogRecord::Tail(tail) = &write.record else { continue };
            for (index, raw) in (tail.first_index..).zip(&tail.entries) {
                let Some(entry) = Command::decode(raw) else { continue };
                let Command::Writes(batch) = entry.command else { continue };
                for request in batch.requests.iter().filter(|it| !it.ends_work()) {
                    let past = self.on_arrival.get(&key(incarnation, write.group, request));
                    if entry.header.time <= *past.unwrap_or(&self.time) {
                        self.doomed.insert((write.group, index, raw.term));
                    }
                }
            }
        }
    }

    pub(crate) fn check_commit(&self, group: GroupId, index: u64, term: u64) {
        assert!(
            !self.doomed.contains(&(group, index, term)),
            "group {group} has committed a write that is dated before a time from `Now`"
        );
    }
}

/// It covers only what an entry keeps of a request.
fn key(incarnation: (NodeId, IncarnationId), group: GroupId, request: &Request) -> u64 {
    let mut hasher = DefaultHasher::new();
    (incarnation, group, &request.account, &request.request_id).hash(&mut hasher);
    request.ops.iter().for_each(|op| op.encode_to_vec().hash(&mut hasher));
    hasher.finish()
}
