//! The data directory: its lock, its identity, and starting over.
//!
//! ```text
//! identity      format, node, store, lanes and a checksum; `identity.new` until the store is complete
//! log/N/        the files of each lane of the log, and its receipt
//! state/        the state store
//! set-aside-N/  earlier contents; `setting-aside` while they are being moved
//! ```

use crate::{
    OpenError, Options,
    files::{names, remove_slowly, sync_directory},
};
use quillmark_model::NodeId;
use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    num::NonZeroU64,
    path::{Path, PathBuf},
};

const FORMAT: u32 = 2;
const IDENTITY: &str = "identity";
const NEW_IDENTITY: &str = "identity.new";
const CHECKSUM: &str = "checksum ";
const LOG: &str = "log";
const STATE: &str = "state";
const SETTING_ASIDE: &str = "setting-aside";
const SET_ASIDE: &str = "set-aside-";

/// Drawn at random for each store, and written into its log and its state store.
pub(crate) type StoreId = u64;

/// A locked data directory.
pub(crate) struct Directory {
    path: PathBuf,
    pub(crate) store: StoreId,
    pub(crate) lanes: u64,
    /// Whether the log and the state store have yet to be made.
    pub(crate) is_new: bool,
    _lock: File,
}

impl Directory {
    pub(crate) fn open(path: &Path, options: &Options) -> Result<Directory, OpenError> {
        fs::create_dir_all(path)?;
        let lock = lock(path)?.ok_or(OpenError::InUse)?;
        finish_setting_aside(path)?;
        let is_new = !path.join(IDENTITY).try_exists()?;
        let (store, lanes) = if is_new {
            (begin(path, options)?, options.log_lanes)
        } else {
            identify(path, options.node)?
        };
        Ok(Directory { path: path.to_owned(), store, lanes, is_new, _lock: lock })
    }

    /// Marks a new store as complete. From now on a missing part is damage.
    pub(crate) fn complete(&self) -> io::Result<()> {
        sync_directory(&self.path)?;
        fs::rename(self.path.join(NEW_IDENTITY), self.path.join(IDENTITY))?;
        sync_directory(&self.path)?;
        sync_directory(&self.path.join(".."))
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub(crate) fn state(&self) -> PathBuf {
        self.path.join(STATE)
    }
}

/// Moves the store in `directory` to `directory/set-aside-N`, so that it next opens as empty.
///
/// The decision is durable on return. If the store is still open, or the process dies half way,
/// the next open does the moving.
pub fn set_aside(directory: impl AsRef<Path>) -> io::Result<()> {
    let directory = directory.as_ref();
    fs::create_dir_all(directory.join(SETTING_ASIDE))?;
    sync_directory(directory)?;
    match lock(directory)? {
        Some(_lock) => finish_setting_aside(directory),
        None => Ok(()),
    }
}

/// Slowly deletes whatever was set aside in `directory`.
pub(crate) fn drop_set_aside(directory: &Path, give_up: &dyn Fn() -> bool) -> io::Result<()> {
    let mut doomed = names(directory)?.into_iter().filter(|name| name.starts_with(SET_ASIDE));
    doomed.try_for_each(|name| remove_slowly(&directory.join(name), give_up))
}

fn lock(path: &Path) -> io::Result<Option<File>> {
    let directory = File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(Some(directory)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn finish_setting_aside(path: &Path) -> io::Result<()> {
    let target = path.join(SETTING_ASIDE);
    if !target.try_exists()? {
        return Ok(());
    }
    for name in [IDENTITY, NEW_IDENTITY, LOG, STATE] {
        if path.join(name).try_exists()? {
            fs::rename(path.join(name), target.join(name))?;
        }
    }
    sync_directory(&target)?;
    sync_directory(path)?;
    let number = |name: &String| name.strip_prefix(SET_ASIDE)?.parse::<u64>().ok();
    let last = names(path)?.iter().filter_map(number).max().unwrap_or(0);
    fs::rename(target, path.join(format!("{SET_ASIDE}{}", last + 1)))?;
    sync_directory(path)
}

/// Starts a store, in a directory that is empty or in which an earlier start was cut short.
fn begin(path: &Path, options: &Options) -> Result<StoreId, OpenError> {
    let cut_short = path.join(NEW_IDENTITY).try_exists()?;
    for name in names(path)? {
        match name.as_str() {
            LOG | STATE if cut_short => fs::remove_dir_all(path.join(name))?,
            LOG | STATE => return Err(OpenError::damaged("its identity file is missing")),
            NEW_IDENTITY | "lost+found" => {}
            _ if name.starts_with(SET_ASIDE) || name.starts_with('.') => {}
            _ => return Err(OpenError::Foreign { found: name }),
        }
    }
    let store: StoreId = rand::random();
    let mut file = File::create(path.join(NEW_IDENTITY))?;
    let Options { node, log_lanes, .. } = options;
    let fields = format!("quillmark {FORMAT}\nnode {node}\nstore {store}\nlanes {log_lanes}\n");
    writeln!(file, "{fields}{CHECKSUM}{}", crc32fast::hash(fields.as_bytes()))?;
    file.sync_all()?;
    sync_directory(path)?;
    fs::create_dir(path.join(LOG))?;
    Ok(store)
}

/// The store, and how many lanes its log has.
fn identify(path: &Path, node: NodeId) -> Result<(StoreId, u64), OpenError> {
    let text = String::from_utf8_lossy(&fs::read(path.join(IDENTITY))?).into_owned();
    // First, or a damaged digit would pass for another format or node. Older files have none.
    if let Some((fields, checksum)) = text.split_once(CHECKSUM)
        && checksum.trim_end().parse() != Ok(crc32fast::hash(fields.as_bytes()))
    {
        return Err(OpenError::damaged("its identity file fails its checksum"));
    }
    match field(&text, "quillmark ")? {
        FORMAT => {}
        found => return Err(OpenError::UnknownFormat { found }),
    }
    let owner = field(&text, "node ")?;
    if owner != node {
        return Err(OpenError::OtherNode { owner });
    }
    for part in [LOG, STATE] {
        if !path.join(part).try_exists()? {
            return Err(OpenError::damaged(format_args!("{part}/ is missing")));
        }
    }
    let lanes: NonZeroU64 = field(&text, "lanes ")?;
    // With fewer lanes than it has, the log would be read with commits left out.
    let has_lane = |number: u64| path.join(LOG).join(number.to_string()).is_dir();
    if !(0..lanes.get()).all(has_lane) || has_lane(lanes.get()) {
        return Err(OpenError::damaged(format_args!("log/ should hold {lanes} lanes")));
    }
    Ok((field(&text, "store ")?, lanes.get()))
}

fn field<T: std::str::FromStr>(text: &str, label: &str) -> Result<T, OpenError> {
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.parse().ok());
    value.ok_or_else(|| OpenError::damaged("its identity file is unreadable"))
}
