//! The files of a directory, which may be on the disk that the node's log syncs to. All of this blocks.
//!
//! Nodes and commands may run as different users. So whatever is made in a location gets the group of
//! the folder that it is in, and is closed to everyone else.

use bytes::Bytes;
use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Read, Seek, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown},
    path::Path,
    sync::Mutex,
    thread,
    time::Duration,
};

const FILE_MODE: u32 = 0o640;
/// The umask decides whether the group may write.
const FOLDER_MODE: u32 = 0o770;

/// A sync of the log waits for whatever the disk was given before it, so that must be little.
const REQUEST_BYTES: usize = 128 << 10;
const PAUSE: Duration = Duration::from_millis(1);

/// The names in `root`, but for those that are not text, or are known to be no folder's.
pub(crate) fn folders(root: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(root)?.collect::<io::Result<Vec<_>>>()?;
    let is_file = |path| fs::metadata(path).is_ok_and(|it| !it.is_dir());
    let folders = entries.into_iter().filter(|entry| !is_file(entry.path()));
    Ok(folders.filter_map(|entry| entry.file_name().into_string().ok()).collect())
}

/// The names in a folder that are text, or none if there is no such folder.
pub(crate) fn names(folder: &Path) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(Vec::new());
        }
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.into_iter().filter_map(|entry| entry.file_name().into_string().ok()).collect())
}

/// Makes a location and the folders that lead to it, if they are missing.
pub(crate) fn make_location(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(path)
}

/// The same within a location.
fn make_folders(path: &Path) -> io::Result<()> {
    // Or one thread could find a folder that another has yet to give its group.
    static MAKING: Mutex<()> = Mutex::new(());
    let _alone = MAKING.lock();
    let missing = path.ancestors().take_while(|it| !it.is_dir());
    missing.collect::<Vec<_>>().into_iter().rev().try_for_each(make_folder)
}

/// Takes away what other users may do in a folder, unless this user may not.
pub(crate) fn close_to_others(folder: &Path) {
    if let Ok(mode) = fs::metadata(folder).map(|it| it.mode())
        && mode & 0o007 != 0
    {
        let _ = fs::set_permissions(folder, Permissions::from_mode(mode & !0o007));
    }
}

/// Makes a durable file that appears whole or not at all. False if one of that name exists.
pub(crate) fn write_new(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    let folder = path.parent().expect("it is in a backup's folder");
    make_folders(folder)?;
    let mut staged = path.as_os_str().to_owned();
    staged.push(format!("#{:016x}", rand::random::<u64>()));
    let mut file = make_file(staged.as_ref())?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    let linked = written.and_then(|()| fs::hard_link(&staged, path));
    let _ = fs::remove_file(&staged);
    match linked {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        linked => linked.and_then(|()| sync_two(folder)).map(|()| true),
    }
}

/// Makes a new file durable, with its name and that of its folder. Returns what the disk then gives back.
///
/// Nothing refers to a part before it is whole, so it needs no temporary name.
pub(crate) fn write_gently(path: &Path, blocks: &[Bytes]) -> io::Result<Bytes> {
    let folder = path.parent().expect("a part is in a backup's folder");
    // Never the backup's own folder: without that, this is not the directory that has its plan.
    make_shared_folder(folder)?;
    let (mut file, mut bytes) = (make_file(path)?, blocks.concat());
    for request in bytes.chunks(REQUEST_BYTES) {
        file.write_all(request)?;
        evict(&file);
        thread::sleep(PAUSE);
    }
    file.sync_all()?;
    sync_two(folder)?;
    evict(&file);
    // Reading ahead would make the requests larger.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
    file.rewind()?;
    bytes.chunks_mut(REQUEST_BYTES).try_for_each(|request| file.read_exact(request))?;
    evict(&file);
    Ok(bytes.into())
}

fn make_folder(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(FOLDER_MODE).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => {}
        made => made?,
    }
    // Another node may have only just made it, and files would take the group that it has so far.
    inherit_group(path);
    Ok(())
}

/// The command and other nodes add to the folder too, so it has the command's permissions, whatever this umask.
fn make_shared_folder(path: &Path) -> io::Result<()> {
    make_folder(path)?;
    let backup = fs::metadata(path.parent().expect("it is in a backup's folder"))?;
    // Only whoever made it may.
    let _ = fs::set_permissions(path, backup.permissions());
    Ok(())
}

fn make_file(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create_new(true).mode(FILE_MODE).open(path);
    file.inspect(|_| inherit_group(path))
}

/// That is refused if this user is not in the group, or the file system has no groups.
fn inherit_group(path: &Path) {
    if let Some(Ok(folder)) = path.parent().map(fs::metadata) {
        let _ = chown(path, None, Some(folder.gid()));
    }
}

/// Makes durable the names in a folder, and its own.
fn sync_two(folder: &Path) -> io::Result<()> {
    folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
}

/// Makes durable the names in a folder, and those that lead to it on its file system.
pub(crate) fn sync_path(folder: &Path) -> io::Result<()> {
    let folder = fs::canonicalize(folder)?;
    let device = fs::metadata(&folder)?.dev();
    for folder in folder.ancestors() {
        match File::open(folder) {
            // It is none of those that a backup has made.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            Ok(folder) if folder.metadata()?.dev() != device => break,
            folder => folder?.sync_all()?,
        }
    }
    Ok(())
}

/// Starts the writing of the file's dirty pages, and drops the others from the page cache.
fn evict(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}
