//! The files of a certificate directory.

use crate::Error;
use rustls::pki_types::{
    CertificateDer,
    pem::{self, PemObject},
};
use std::{
    fs, io,
    path::{Path, PathBuf},
};

pub(crate) const AUTHORITY: &str = "authority";
pub(crate) const REVOKED: &str = "revoked";

pub(crate) fn certificate_path(directory: &Path, name: impl std::fmt::Display) -> PathBuf {
    directory.join(format!("{name}.crt"))
}

pub(crate) fn key_path(directory: &Path, name: impl std::fmt::Display) -> PathBuf {
    directory.join(format!("{name}.key"))
}

/// The text, without what editors and `cat` leave before a BEGIN. A reader of PEM passes over one that does not start its line.
pub(crate) fn read(path: &Path) -> Result<String, Error> {
    let text = fs::read_to_string(path).map_err(Error::file(path))?;
    let tidy = |line: &str| {
        let line = [line.replace('\u{feff}', "").trim(), "\n"].concat();
        match line.strip_prefix("-----END ").and_then(|it| it.split_once("-----")) {
            Some((label, rest)) if rest.starts_with("-----BEGIN") => {
                format!("-----END {label}-----\n{rest}")
            }
            _ => line,
        }
    };
    Ok(text.lines().map(tidy).collect())
}

pub(crate) fn read_pem<T: PemObject>(path: &Path) -> Result<(String, T), Error> {
    let text = read(path)?;
    match T::from_pem_slice(text.as_bytes()) {
        Ok(object) => Ok((text, object)),
        Err(source) => Err(Error::Pem { path: path.to_owned(), source }),
    }
}

/// Every certificate in a file, of which there is at least one.
pub(crate) fn read_certificates(
    path: &Path,
) -> Result<(String, Vec<CertificateDer<'static>>), Error> {
    let text = read(path)?;
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    match all.and_then(|all| if all.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(all) }) {
        Ok(all) => Ok((text, all)),
        Err(source) => Err(Error::Pem { path: path.to_owned(), source }),
    }
}

/// Makes both the contents and the name durable.
pub(crate) fn sync(file: &fs::File, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}
