//! A transfer on the wire: an [`Opening`], its contents, and an empty frame. The receiver answers
//! with one frame, and the stream is then free for the next.

use bytes::Bytes;
use quillmark_model::Stamp;
use quillmark_store::Caveat;
use quillmark_wiring::snapshots::Header;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::io;

pub(super) const END: Bytes = Bytes::new();
pub(super) const RECEIVED: Bytes = Bytes::from_static(b"received");
/// The answer to a snapshot that did not fit, when room has since been made for it.
pub(super) const AGAIN: Bytes = Bytes::from_static(b"again");

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it is encoded or matched at once")]
pub(super) enum Opening {
    /// The store's chunks follow. If it is resuming, the receiver first answers with a [`LastKey`].
    Snapshot { header: Header, is_resuming: bool, caveats: Vec<Caveat> },
    /// Appends follow.
    Entries { stamp: Stamp, is_urgent: bool },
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
    use quillmark_model::Position;

    #[test]
    fn the_sample_of_a_snapshots_opening_is_still_read() {
        let opening = decode(include_bytes!("../../tests/samples/opening-6")).unwrap();
        let Opening::Snapshot { header, is_resuming: false, caveats } = opening else { panic!() };
        assert_eq!((header.group, header.term, header.is_urgent), (7, 4, true));
        assert_eq!(caveats[0].checksums, [(Position { index: 300, term: 4 }, 5)]);
    }
}
