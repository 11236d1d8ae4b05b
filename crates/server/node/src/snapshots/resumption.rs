//! What each end keeps of a snapshot that broke off.

use parking_lot::Mutex;
use quillmark_model::GroupId;
use quillmark_store::{SnapshotReader, Staging};
use rustc_hash::FxHashMap;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// How long both ends keep a snapshot that broke off. It outlasts a reboot.
pub(super) const RESUME_TIMEOUT: Duration = Duration::from_secs(600);
pub(super) const RESUME_POLL: Duration = Duration::from_secs(1);

/// A snapshot that broke off, kept as it was so that the rest can follow.
pub(super) struct Interrupted {
    pub(super) reader: SnapshotReader,
    pub(super) at: Instant,
    /// Its part of that share.
    pub(super) reserved_bytes: usize,
}

/// One for each group at most, so that copies which never finish cannot fill the disk.
pub(super) type Partials = FxHashMap<GroupId, Partial>;

pub(super) struct Partial {
    /// That of its order, or 0 if it has no stream.
    pub(super) term: u64,
    /// A later stream empties it, which ends the one before.
    pub(super) staging: Arc<Mutex<Option<Staging>>>,
}
