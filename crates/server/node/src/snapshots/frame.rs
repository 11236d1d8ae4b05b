//! A transfer on the wire: an [`Opening`], its contents, and an empty frame. The receiver answers
//! with one frame, and the stream is then free for the next.

use bytes::Bytes;
use quillmark_model::IncarnationStamp;
use quillmark_runtime::snapshots::Header;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;

pub(super) const END: Bytes = Bytes::new();
pub(super) const RECEIVED: Bytes = Bytes::from_static(b"received");
/// The answer to a snapshot that did not fit, when room has since been made for it.
pub(super) const AGAIN: Bytes = Bytes::from_static(b"again");
/// The answer to a snapshot that does not add up.
pub(super) const REFUSED: Bytes = Bytes::from_static(b"refused");

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it is encoded or matched at once")]
pub(super) enum Opening {
    /// The store's chunks follow. If it is resuming, the receiver first answers with a [`LastKey`].
    Snapshot { header: Header, is_resuming: bool },
    /// Appends follow.
    Entries { stamp: IncarnationStamp, is_urgent: bool },
}

/// How far the receiver has got with this very snapshot, if it has any of it.
pub(super) type LastKey = Option<Vec<u8>>;

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("a frame encodes").into()
}

pub(super) fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    postcard::from_bytes(frame).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_model::{Applied, CopyId, IncarnationId, Membership, Position, ReplicaId};

    #[test]
    fn the_wire_sample_of_a_snapshots_opening_is_unchanged() {
        let (replica, to) = (ReplicaId::new(1, 1), ReplicaId::new(2, 1));
        let applied = Applied {
            replica,
            copy: CopyId(9),
            position: Position { index: 300, term: 4 },
            membership: Membership::bootstrap([replica, to].into_iter().collect()),
            summary: Bytes::from_static(b"head"),
        };
        let stamp = IncarnationStamp { incarnation: IncarnationId(5), table_version: 6 };
        let header = Header {
            stamp,
            group: 7,
            to,
            leader: replica,
            term: 4,
            is_urgent: true,
            applied,
            surplus: None,
        };
        let frame = encode(&Opening::Snapshot { header, is_resuming: true });
        expect_test::expect![
            "00050607828040818040040181804009ac020402818040828040000001010104686561640001"
        ]
        .assert_eq(&format!("{frame:x}"));
    }
}
