//! Why a node did not start, or could not go on.

use quillmark_control::{StartError, StopReason};
use quillmark_store::OpenError;
use std::{io, path::PathBuf};

/// Each says what to do about it. None of them costs any data.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot listen on {address}: {cause}; stop what is using it, or change cluster.toml")]
    Listen { address: String, cause: io::Error },
    #[error("{0} is not a loopback address: pass --tls, or --insecure to allow plain connections")]
    Insecure(String),
    #[error("{}: {cause}", path.display())]
    Store { path: PathBuf, cause: OpenError },
    #[error(transparent)]
    Limit(OpenError),
    #[error("{0}")]
    Memory(String),
    #[error(transparent)]
    Tls(#[from] quillmark_tls::Error),
    #[error(transparent)]
    Start(#[from] StartError),
    #[error(transparent)]
    Stopped(#[from] StopReason),
    #[error("the operating system refused a request: {0}")]
    System(#[from] io::Error),
}
