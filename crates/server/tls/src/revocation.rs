//! The list of revoked certificates, and its copies in the folders of applications and operators.

use crate::{
    Error,
    files::{AUTHORITY, REVOKED, certificate_path, key_path, read, read_certificates, sync},
    fingerprint::fingerprint,
    role_of,
};
use std::{
    collections::HashSet,
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

/// Where a revocation has been written down.
#[derive(Debug)]
pub struct Revoked {
    /// The list in the directory itself.
    pub list: PathBuf,
    /// The folders of applications and operators, whose own lists now hold all of that.
    pub folders: Vec<PathBuf>,
}

/// Adds the certificates at `path` to the list in `directory`, and to those of the holders' folders there.
pub fn revoke(directory: &Path, path: &Path) -> Result<Revoked, Error> {
    let (_, mut certificates) = read_certificates(path)?;
    certificates.retain(|it| role_of(std::slice::from_ref(it)).is_some());
    if certificates.is_empty() {
        return Err(Error::NoHolder(path.into()));
    }
    let (list, comment) = (directory.join(REVOKED), path.display().to_string().replace('\n', " "));
    let lines = certificates.iter().map(|it| format!("{} {comment}\n", fingerprint(it)));
    extend(&list, &String::from_iter(lines))?;
    let folders = holders_folders(directory).map_err(Error::file(directory))?;
    folders.iter().try_for_each(|folder| copy_list(directory, folder))?;
    Ok(Revoked { list, folders })
}

/// Adds all that is revoked in `directory` to the list in `folder`, which keeps what it has besides.
pub(crate) fn copy_list(directory: &Path, folder: &Path) -> Result<(), Error> {
    let list = directory.join(REVOKED);
    if read_revoked(&list)?.is_empty() {
        return Ok(());
    }
    extend(&folder.join(REVOKED), &read(&list)?)
}

/// A folder that has an authority's key is a directory in its own right, with a list of its own.
fn holders_folders(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(directory)? {
        let folder = entry?.path();
        if certificate_path(&folder, AUTHORITY).exists() && !key_path(&folder, AUTHORITY).exists() {
            folders.push(folder);
        }
    }
    folders.sort();
    Ok(folders)
}

/// Appends those of `lines` whose fingerprints the list lacks.
fn extend(list: &Path, lines: &str) -> Result<(), Error> {
    let append = || {
        // A new list at a link's missing target would lack all that was revoked before.
        let may_create = !list.is_symlink();
        let mut file = fs::File::options().read(true).append(true).create(may_create).open(list)?;
        let earlier = io::read_to_string(&file)?;
        let listed = HashSet::<_>::from_iter(earlier.lines().filter_map(first_word));
        let new = lines.lines().filter(|it| first_word(it).is_some_and(|it| !listed.contains(it)));
        // An editor may have dropped the last newline.
        let gap = if earlier.is_empty() || earlier.ends_with('\n') { "" } else { "\n" };
        let text = String::from_iter([gap].into_iter().chain(new.flat_map(|it| [it, "\n"])));
        file.write_all(text.as_bytes())?;
        sync(&file, list)
    };
    append().map_err(Error::file(list))
}

/// The rest of a line is a comment.
fn first_word(line: &str) -> Option<&str> {
    line.split_whitespace().next()
}

/// Each line begins with a fingerprint. A list that cannot be read is never taken for an empty one.
pub(crate) fn read_revoked(path: &Path) -> Result<HashSet<String>, Error> {
    // A link counts as a list even if its target is missing.
    let text = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        _ => read(path)?,
    };
    let words = (1..).zip(text.lines()).filter_map(|(line, it)| Some((line, first_word(it)?)));
    let check = |(line, word): (usize, &str)| {
        let is_fingerprint = word.len() == 64 && word.bytes().all(|byte| byte.is_ascii_hexdigit());
        is_fingerprint
            .then(|| word.to_lowercase())
            .ok_or(Error::Revocation { path: path.into(), line })
    };
    words.map(check).collect()
}
