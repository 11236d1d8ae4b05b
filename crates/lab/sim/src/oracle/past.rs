//! A write is dated after every time that `Now` had given when its replica first took it from the mailbox.

use prost::Message;
use quillmark_ledger::Command;
use quillmark_model::{BootId, GroupId, LogRecord, METADATA_GROUP, NodeId};
use quillmark_proto::Request;
use quillmark_replica::LogWrite;
use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

#[derive(Default)]
pub(crate) struct Past {
    /// The latest time that `Now` has given.
    time: u64,
    /// What that was as each write arrived, by [`key`].
    on_arrival: BTreeMap<u64, u64>,
}

impl Past {
    pub(crate) fn note(&mut self, time: u64) {
        self.time = self.time.max(time);
    }

    pub(crate) fn note_arrival(
        &mut self,
        boot: (NodeId, BootId),
        group: GroupId,
        request: &Request,
    ) {
        if request.writes() && !request.ends_work() {
            self.on_arrival.entry(key(boot, group, request)).or_insert(self.time);
        }
    }

    /// A leader has proposed these. Steps that only end some work date nothing.
    pub(crate) fn check(&self, boot: (NodeId, BootId), writes: &[LogWrite]) {
        for write in writes.iter().filter(|it| it.group != METADATA_GROUP) {
            let LogRecord::Tail(tail) = &write.record else { continue };
            for entry in tail.entries.iter().filter_map(Command::decode) {
                let Command::Writes(batch) = entry.command else { continue };
                for request in batch.requests.iter().filter(|it| !it.ends_work()) {
                    let past = self.on_arrival.get(&key(boot, write.group, request));
                    assert!(
                        entry.heading.time > *past.unwrap_or(&self.time),
                        "node {} has dated a write before a time from `Now`",
                        boot.0
                    );
                }
            }
        }
    }
}

/// It covers only what an entry keeps of a request.
fn key(boot: (NodeId, BootId), group: GroupId, request: &Request) -> u64 {
    let mut hasher = DefaultHasher::new();
    (boot, group, &request.account, &request.request_id).hash(&mut hasher);
    request.ops.iter().for_each(|op| op.encode_to_vec().hash(&mut hasher));
    hasher.finish()
}
