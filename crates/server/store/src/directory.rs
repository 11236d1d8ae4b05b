//! The data directory: its lock and its identity.
//!
//! ```text
//! identity      format, node, store, lanes and a checksum; `identity.new` until the store is complete
//! log/0/        the log's files and its last-synced marker; earlier formats have more such lanes
//! state/        the state store
//! spool/      entries for members that lag; it may be deleted while the node is down
//! set-aside-N/  earlier contents; `setting-aside` while they are being moved
//! ```
//!
//! Each lane and the state store hold a marker that names the store. All markers are checked before
//! anything is changed, so a part that is not mounted, or is another store's, never passes for damage.

use crate::{
    DirectoryHandle, OpenError, Options,
    files::{names, sync_directory},
    first_start,
    ownership::{
        IDENTITY, LOG, LOST_AND_FOUND, MARKER, NEW_IDENTITY, SPOOL, STATE, StoreId, find_foreign,
        lock, read_identity,
    },
    start_over,
};
use quillmark_model::NodeId;
use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::{self, Write},
    num::NonZeroU64,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

/// The node keeps this file beside its store, and it outlasts the store.
pub const AUDIT_LOG: &str = "audit.jsonl";

const FORMAT: u32 = 11;
/// The log has had a single lane, and its present files, since this format.
const SINGLE_LANE_FORMAT: u32 = 10;
/// The records of all formats from this on can still be read. But their releases cannot read this one's.
const EARLIEST_FORMAT: u32 = 5;
/// Of the log, in this format.
const LANES: u64 = 1;
const CHECKSUM: &str = "checksum ";

/// A locked data directory.
pub(crate) struct Directory {
    pub(crate) handles: Arc<DirectoryHandles>,
    pub(crate) store: StoreId,
    pub(crate) lanes: u64,
    /// Whether the log and the state store have yet to be made.
    pub(crate) is_new: bool,
    /// The format that it had when it was opened.
    pub(crate) format: u32,
    /// Whether that is a format of version 0.2, whose log must be copied.
    pub(crate) is_earlier: bool,
    _lock: File,
}

/// Each part may be a mount point or a link, and so has its own. Whoever uses their paths holds them.
pub(crate) struct DirectoryHandles {
    root: DirectoryHandle,
    state: DirectoryHandle,
    lanes: Vec<DirectoryHandle>,
}

impl DirectoryHandles {
    /// Where the log's files are.
    pub(crate) fn log(&self) -> &Path {
        &self.lanes[0]
    }
}

impl Directory {
    pub(crate) fn open(path: &Path, options: &Options) -> Result<Directory, OpenError> {
        let root = DirectoryHandle::create(path)?;
        let path = &*root;
        let lock = lock(path)?.ok_or(OpenError::InUse)?;
        start_over::finish(path)?;
        let identity = read_identity(&path.join(IDENTITY))?;
        let is_new = identity.is_none();
        let (format, store, lanes) = match identity {
            None => (FORMAT, begin(path, options)?, LANES),
            Some(text) => identify(&text, options.node)?,
        };
        let is_earlier = format < SINGLE_LANE_FORMAT;
        let opened = parts(store, lanes).map(|(part, marker)| open_part(path, part, &marker));
        let mut opened = opened.collect::<Result<Vec<_>, _>>()?;
        let state = opened.pop().expect("the state store comes last");
        // With fewer lanes than it has, an earlier log would be read with batches left out.
        if is_earlier && path.join(LOG).join(lanes.to_string()).try_exists()? {
            return Err(OpenError::damaged(format_args!("log/ should hold {lanes} lanes")));
        }
        // A part on a disk of its own can be reached without passing through the directory.
        for part in [&root, &state].into_iter().chain(&opened) {
            if let Err(error) = close_to_others(part) {
                tracing::warn!(%error, "cannot close the data directory to other users");
            }
        }
        let handles = Arc::new(DirectoryHandles { root, state, lanes: opened });
        Ok(Directory { handles, store, lanes, is_new, format, is_earlier, _lock: lock })
    }

    /// Marks a new store as complete. From now on a missing part is damage.
    pub(crate) fn complete(&self) -> io::Result<()> {
        let path = self.path();
        sync_directory(path)?;
        fs::rename(path.join(NEW_IDENTITY), path.join(IDENTITY))?;
        sync_directory(path)?;
        sync_directory(&path.join(".."))
    }

    /// Makes earlier releases refuse the store. It must come before any record is written, and
    /// after every check, so that a store which is refused here can still be opened there.
    pub(crate) fn upgrade(&self, node: NodeId) -> io::Result<()> {
        if self.format < FORMAT {
            let formatted_at = (!self.is_earlier).then(|| self.formatted_at()).transpose()?;
            write_draft(self.path(), node, self.store, formatted_at)?;
            self.complete()?;
        }
        Ok(())
    }

    /// When the store was made, or taken over from version 0.2. Later formats keep that time on the identity file.
    pub(crate) fn formatted_at(&self) -> io::Result<SystemTime> {
        self.path().join(IDENTITY).metadata()?.modified()
    }

    pub(crate) fn path(&self) -> &Path {
        &self.handles.root
    }

    pub(crate) fn lane(&self, number: u64) -> &Path {
        &self.handles.lanes[number as usize]
    }

    pub(crate) fn state(&self) -> &Path {
        &self.handles.state
    }

    /// A file that the state store's directory always has.
    pub(crate) fn state_marker(&self) -> PathBuf {
        self.state().join(format!("{MARKER}{}", self.store))
    }

    /// One path on each of the file systems that the store writes to.
    pub(crate) fn disks(&self) -> io::Result<Vec<PathBuf>> {
        let DirectoryHandles { root, state, lanes } = &*self.handles;
        let mut disks = BTreeMap::new();
        for part in [root, state].into_iter().chain(lanes) {
            disks.insert(part.metadata()?.dev(), part.to_path_buf());
        }
        Ok(disks.into_values().collect())
    }
}

/// It holds the ledger in the clear. What its group may do is the operator's choice.
fn close_to_others(path: &Path) -> io::Result<()> {
    match fs::metadata(path)?.permissions().mode() {
        mode if mode & 0o007 == 0 => Ok(()),
        mode => fs::set_permissions(path, Permissions::from_mode(mode & !0o007)),
    }
}

/// Starts a store, in a directory that is empty or in which an earlier start was cut short.
fn begin(path: &Path, options: &Options) -> Result<StoreId, OpenError> {
    let draft = path.join(NEW_IDENTITY);
    let unfinished = read_identity(&draft)?;
    let cut_short = unfinished.is_some();
    for name in names(path)? {
        let is_harmless = match name.as_str() {
            SPOOL => find_foreign(path, &name)?.is_none(),
            LOG | STATE | LOST_AND_FOUND => true,
            NEW_IDENTITY => {
                find_foreign(path, &name)?.is_none() && (cut_short || draft.metadata()?.len() == 0)
            }
            _ => {
                name.starts_with(AUDIT_LOG)
                    || name.starts_with('.')
                    || start_over::number(&name).is_some()
            }
        };
        if !is_harmless {
            return Err(OpenError::Foreign { found: name });
        }
    }
    first_start::clear_parts(path, unfinished.and_then(|text| field(&text, "store ").ok()))?;
    let store: StoreId = rand::random();
    write_draft(path, options.node, store, None)?;
    sync_directory(path)?;
    for (part, marker) in parts(store, LANES) {
        let part = path.join(part);
        fs::create_dir_all(&part)?;
        File::create(part.join(marker))?;
        sync_directory(&part)?;
    }
    sync_directory(&path.join(LOG))?;
    Ok(store)
}

fn write_draft(
    path: &Path,
    node: NodeId,
    store: StoreId,
    formatted_at: Option<SystemTime>,
) -> io::Result<()> {
    let mut file = File::create(path.join(NEW_IDENTITY))?;
    let fields = format!("quillmark {FORMAT}\nnode {node}\nstore {store}\nlanes {LANES}\n");
    let checksum = crc32fast::hash(fields.as_bytes());
    file.write_all(format!("{fields}{CHECKSUM}{checksum}\n").as_bytes())?;
    formatted_at.map(|time| file.set_modified(time)).transpose()?;
    file.sync_all()
}

/// The directories that make up a store, each with the name of its marker.
fn parts(store: StoreId, lanes: u64) -> impl Iterator<Item = (String, String)> {
    let lane = move |lane| (format!("{LOG}/{lane}"), lane_marker(store, lane));
    (0..lanes).map(lane).chain([(STATE.to_owned(), format!("{MARKER}{store}"))])
}

pub(crate) fn lane_marker(store: StoreId, lane: u64) -> String {
    format!("{MARKER}{store}-lane-{lane}")
}

/// The format, the store, and how many lanes its log has.
fn identify(text: &str, node: NodeId) -> Result<(u32, StoreId, u64), OpenError> {
    // First, or a damaged digit would pass for another format or node. Older files have none.
    if let Some((fields, checksum)) = text.split_once(CHECKSUM)
        && checksum.trim_end().parse() != Ok(crc32fast::hash(fields.as_bytes()))
    {
        return Err(OpenError::damaged("its identity file fails its checksum"));
    }
    let format = field(text, "quillmark ")?;
    if !(EARLIEST_FORMAT..=FORMAT).contains(&format) {
        return Err(OpenError::UnknownFormat { found: format });
    }
    let owner = field(text, "node ")?;
    if owner != node {
        return Err(OpenError::OtherNode { owner });
    }
    Ok((format, field(text, "store ")?, field::<NonZeroU64>(text, "lanes ")?.get()))
}

/// The marker is looked for through the handle, so that what is checked is what will be used.
fn open_part(path: &Path, part: String, marker: &str) -> Result<DirectoryHandle, OpenError> {
    match DirectoryHandle::open(&path.join(&part)) {
        Ok(handle) if handle.join(marker).try_exists()? => Ok(handle),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => Err(OpenError::Incomplete { part }),
    }
}

fn field<T: std::str::FromStr>(text: &str, label: &str) -> Result<T, OpenError> {
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.parse().ok());
    value.ok_or_else(|| OpenError::damaged("its identity file is unreadable"))
}
