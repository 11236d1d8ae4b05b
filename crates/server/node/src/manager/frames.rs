//! What a step link's frames hold: [`Asked`]s one way and `Reply`s the other, each behind its length.

use bytes::Bytes;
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

pub(super) fn split<M: Message + Default>(mut frame: Bytes) -> impl Iterator<Item = io::Result<M>> {
    iter::from_fn(move || (!frame.is_empty()).then(|| Ok(M::decode_length_delimited(&mut frame)?)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::op::Kind;

    #[test]
    fn a_frame_of_version_9_is_read_and_one_that_is_cut_short_is_not() {
        let one = b"\x10\x08\x07\x12\x0a\x08\x05\x12\x01a\x1a\x03\x7a\x01s\x18\x01";
        let ops = vec![Kind::Step("s".into()).into()];
        let step = Request { tag: 5, account: "a".into(), ops, ..Request::default() };
        let mut found = split::<Asked>([&one[..], &one[..9]].concat().into());
        assert_eq!(found.next().unwrap().unwrap(), Asked { group: 7, step, is_relayed: true });
        assert!(found.next().unwrap().is_err());
    }
}
