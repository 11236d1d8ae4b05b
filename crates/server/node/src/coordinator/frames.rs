//! What a step link's frames hold: [`Asked`]s one way and `Reply`s the other, each behind its length.
//! On the main link such a frame is a control message, behind a [`Label`].

use bytes::{Buf, Bytes};
use prost::Message;
use quillmark_proto::Request;
use std::{io, iter};

/// A step for a group.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Asked {
    #[prost(uint64, tag = 1)]
    pub(super) group: u64,
    #[prost(message, required, tag = 2)]
    pub(super) step: Request,
    /// Whether the receiver is to find the leader.
    #[prost(bool, tag = 3)]
    pub(super) is_relayed: bool,
}

/// The first byte of a control message for a coordinator. The control plane's control messages
/// begin with 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Steps = 0x80,
    Replies = 0x81,
}

/// What a step link would tell of a frame by carrying it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Label {
    pub(super) kind: Kind,
    /// Drawn by the process that sends the steps. Its node's next one uses the same tags, and must not take their replies.
    pub(super) nonce: u64,
}

impl Label {
    pub(super) fn put_before(self, frame: &[u8]) -> Bytes {
        [&[self.kind as u8][..], &self.nonce.to_le_bytes(), frame].concat().into()
    }

    /// With the frame, if the control message is for a coordinator.
    pub(crate) fn of(control_message: &Bytes) -> Option<(Label, Bytes)> {
        let first = *control_message.first()?;
        let kind = [Kind::Steps, Kind::Replies].into_iter().find(|&it| it as u8 == first)?;
        let mut frame = control_message.slice(1..);
        Some((Label { kind, nonce: frame.try_get_u64_le().ok()? }, frame))
    }
}

pub(super) fn split<M: Message + Default>(mut frame: Bytes) -> impl Iterator<Item = io::Result<M>> {
    iter::from_fn(move || (!frame.is_empty()).then(|| Ok(M::decode_length_delimited(&mut frame)?)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::op;

    #[test]
    fn a_note_of_version_10_is_told_from_the_coordinators() {
        for (kind, first) in [(Kind::Steps, 0x80), (Kind::Replies, 0x81)] {
            let control_message = Bytes::from(vec![first, 7, 0, 0, 0, 0, 0, 0, 0, b'f']);
            assert_eq!(Label { kind, nonce: 7 }.put_before(b"f"), control_message);
            assert_eq!(Label::of(&control_message), Some((Label { kind, nonce: 7 }, "f".into())));
            assert_eq!(Label::of(&control_message.slice(..8)), None);
        }
        assert_eq!(Label::of(&vec![1; 20].into()), None);
    }

    #[test]
    fn a_frame_of_version_9_is_read_and_one_that_is_cut_short_is_not() {
        let one = b"\x10\x08\x07\x12\x0a\x08\x05\x12\x01a\x1a\x03\x7a\x01s\x18\x01";
        let ops = vec![op::Kind::Step("s".into()).into()];
        let step = Request { tag: 5, account: "a".into(), ops, ..Request::default() };
        let mut found = split::<Asked>([&one[..], &one[..9]].concat().into());
        assert_eq!(found.next().unwrap().unwrap(), Asked { group: 7, step, is_relayed: true });
        assert!(found.next().unwrap().is_err());
    }
}
