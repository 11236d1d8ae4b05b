//! Why certificates could not be made or used.

use crate::{Role, prefix::MAX_PREFIX_BYTES};
use std::{
    io,
    path::{Path, PathBuf},
};

/// Why certificates could not be made or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot access {path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error("{path} is not valid PEM: {source}")]
    Pem { path: PathBuf, source: rustls::pki_types::pem::Error },
    #[error("{path} is not a certificate for {role}")]
    WrongRole { path: PathBuf, role: Role },
    #[error("no authority in authority.crt has signed {0}")]
    Unsigned(PathBuf),
    #[error("other nodes would refuse {path}: {source}")]
    Unverified { path: PathBuf, source: rustls::Error },
    #[error(
        "{0} holds an authority.key that belongs to no certificate in its authority.crt, so nothing \
         that it signed would be trusted; put the right pair there"
    )]
    KeyMismatch(PathBuf),
    #[error(
        "{0} holds no certificate of a node, an operator or an application. To stop trusting an \
         authority, remove it from authority.crt"
    )]
    NoHolder(PathBuf),
    #[error("a name must be 1 to 63 lower-case letters, digits and hyphens, which {0:?} is not")]
    Name(String),
    #[error("a prefix must have 1 to {MAX_PREFIX_BYTES} bytes, and this one has {0}")]
    PrefixLength(usize),
    #[error("`revoked` is the list of revoked certificates; choose another name")]
    ReservedName,
    #[error(
        "{0} already has a certificate; revoke that and delete its folder, or choose another name"
    )]
    Taken(String),
    #[error(
        "{0} holds authority.key without authority.crt; copy that here from any node. Delete the \
         key only if the command that made it was interrupted, and it has signed nothing"
    )]
    KeyAlone(PathBuf),
    #[error(
        "{0} holds no whole certificate; copy it here from a machine that has it, or delete it and \
         run this again"
    )]
    Incomplete(PathBuf),
    #[error("line {line} of {path} does not begin with a fingerprint")]
    Revocation { path: PathBuf, line: usize },
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("cannot use the certificate: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot trust the authority: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Error {
        move |source| Error::File { path: path.to_owned(), source }
    }
}
