//! The bytes on the peer port. Nothing here does I/O.
//!
//! ```text
//! connection = hello frame*                   the acceptor answers the hello with its own
//! hello      = "QMRK" oldest_version:u16 newest_version:u16 purpose:u8 from:u32 to:u32
//! frame      = length:u32 crc:u32 payload
//! payload    = (length:u16 piece){5} stamp    on a link; on a bulk stream it is opaque
//! class      = (length:u32 item)*             one class's pieces, joined
//! ```
//!
//! Integers are little-endian. An item is a control message or a [`record`]. Stamps are postcard.

pub(crate) mod class;
pub(crate) mod frame;
pub(crate) mod hello;
pub(crate) mod outbox;
pub(crate) mod reassembly;
mod record;
mod rope;
#[cfg(test)]
mod tests;

use quillmark_model::Versions;
use std::io;

/// The size in bytes of the largest control message or encoded Raft message. A larger one is
/// dropped.
pub const ITEM_LIMIT: usize = 20 << 20;

/// Why a connection's bytes were not accepted.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Violation {
    #[error("the other end does not speak the peer protocol")]
    Magic,
    #[error("the other end runs {theirs} and this node {ours}: {}", remedy(*.theirs, *.ours))]
    Versions { theirs: Versions, ours: Versions },
    #[error("the other end is not the node expected, or expects another node")]
    Identity,
    #[error("a length of {0} bytes is over the limit")]
    TooLong(usize),
    #[error("a frame's checksum is wrong")]
    Checksum,
    #[error("a frame or a message is malformed")]
    Malformed,
    #[error("too much memory is held by unfinished messages")]
    OverBudget,
}

fn remedy(theirs: Versions, ours: Versions) -> &'static str {
    if theirs.newest < Versions::BASE {
        "that is Quillmark 0.3 or earlier, which cannot talk to this release, so stop every such node, and start it with this build"
    } else if theirs.newest < ours.oldest {
        "start that node with this build"
    } else {
        "start this node with the same build as that one"
    }
}

impl From<Violation> for io::Error {
    fn from(violation: Violation) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, violation)
    }
}
