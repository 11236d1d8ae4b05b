//! What a node adds to the status page of any node.

use crate::Node;
use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use quillmark_control::{Event, METADATA_ACCOUNT};
use quillmark_ledger::account_of;
use quillmark_proto::{BackupNote, Figures, LargeAccount, group_of};
use quillmark_store::AccountUsage;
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

/// Whether these are files of the group that `account` hashes to, as the metadata group's are not.
/// So that it never waits for the disk, it says no if that group is not in memory.
fn is_in_own_group(node: &Node, account: &[u8], files: &AccountUsage) -> bool {
    let Some(view) = node.view.load_full() else { return false };
    let (group, engine) = (group_of(account, view.map().groups()), node.state.engine());
    engine.has_head_in_memory(group)
        && engine.applied(group).is_some_and(|it| files.is_in(group, it.copy))
}

pub(crate) fn figures(node: &Node) -> Figures {
    let (room, usage, view) =
        (node.state.disk_space(), node.state.tables().usage(), node.view.load_full());
    let largest = usage.accounts.iter().filter_map(|it| {
        let name = account_of(&it.key)?;
        let is_account = name != METADATA_ACCOUNT.as_bytes() || is_in_own_group(node, name, it);
        is_account.then(|| LargeAccount { account: name.to_vec().into(), bytes: it.bytes })
    });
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
