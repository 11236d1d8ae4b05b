//! What a node adds to the status page of any node.

use crate::{Node, space};
use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use quillmark_control::Event;
use quillmark_proto::{BackupNote, Figures, LargeAccount};
use std::collections::BTreeMap;
use tonic::Status;

const KEY: &str = "last-backup";
/// How far the clock of the machine that made a backup may be ahead.
const SKEW_MICROS: u64 = 60_000_000;

/// The latest backup that this disk has been told of.
pub(crate) struct LastBackup(Mutex<Option<BackupNote>>);

impl LastBackup {
    pub(crate) fn recover(values: &BTreeMap<String, Bytes>) -> LastBackup {
        LastBackup(Mutex::new(values.get(KEY).and_then(|it| BackupNote::decode(&it[..]).ok())))
    }

    pub(crate) fn note(&self, backup: BackupNote, node: &Node) -> Result<(), Status> {
        if !is_past(&backup, node) {
            return Err(Status::invalid_argument("that backup's time is in the future"));
        }
        let mut last = self.0.lock();
        let known = last.as_ref().filter(|it| is_past(it, node));
        if known.is_none_or(|it| it.unix_micros <= backup.unix_micros) {
            node.control.tell(Event::Remember(KEY, last.insert(backup).encode_to_vec().into()));
        }
        Ok(())
    }
}

/// The age of the latest backup that this node knows of. If it knows none, that is as old as Unix time.
pub(crate) fn backup_age_micros(node: &Node) -> u64 {
    let last = node.last_backup.0.lock().clone().filter(|it| is_past(it, node));
    node.agreed_unix_micros().saturating_sub(last.map_or(0, |it| it.unix_micros))
}

/// A stored note may fail this too, if version 0.3.0 took it, or the node's clock was ahead.
fn is_past(backup: &BackupNote, node: &Node) -> bool {
    backup.unix_micros.saturating_sub(SKEW_MICROS) <= node.agreed_unix_micros()
}

pub(crate) fn figures(node: &Node) -> Figures {
    let (room, usage, view) =
        (node.state.room(), node.state.tables().usage(), node.view.load_full());
    let largest = space::accounts(&usage)
        .map(|(name, size)| LargeAccount { account: name.to_vec().into(), bytes: size.bytes });
    Figures {
        health: view.map_or("starting", |it| it.health(node.settings.id).name()).into(),
        disk_bytes: room.total_bytes,
        disk_free_bytes: room.free_bytes,
        disk_full: room.is_full,
        data_bytes: usage.bytes,
        replicas: node.metrics.replicas.get(),
        leaders: node.metrics.leaders.get(),
        hottest: Vec::new(),
        largest: largest.collect(),
        last_backup: node.last_backup.0.lock().clone().filter(|it| is_past(it, node)),
    }
}
