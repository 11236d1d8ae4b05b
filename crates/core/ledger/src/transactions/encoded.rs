//! Messages of the API, as fields that serde handles.

use super::usual_legs;
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Leg, Reply, Request, Transact, shared_copy};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{
    fmt,
    ops::{Deref, DerefMut},
    sync::OnceLock,
};

/// A message that remembers its encoding. Each replica stores and hashes a transaction's legs several times.
#[derive(Clone)]
pub struct Encoded<M> {
    message: M,
    bytes: OnceLock<Bytes>,
}

/// A message that a step may hold.
pub trait Field: Message + Default {
    /// Decodes it more cheaply than prost does, if it is of a usual kind.
    fn decode_usual(_encoded: &Bytes) -> Option<Self> {
        None
    }
}

impl Field for Leg {}
impl Field for Reply {}
impl Field for Request {}

impl Field for Transact {
    fn decode_usual(encoded: &Bytes) -> Option<Transact> {
        usual_legs::decode(encoded)
    }
}

impl<M: Message> Encoded<M> {
    /// The message alone.
    pub fn into_inner(self) -> M {
        self.message
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        self.bytes.get_or_init(|| self.message.encode_to_vec().into())
    }
}

impl<M> From<M> for Encoded<M> {
    fn from(message: M) -> Encoded<M> {
        Encoded { message, bytes: OnceLock::new() }
    }
}

impl<M> Deref for Encoded<M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.message
    }
}

impl<M> DerefMut for Encoded<M> {
    fn deref_mut(&mut self) -> &mut M {
        self.bytes.take();
        &mut self.message
    }
}

impl<M: PartialEq> PartialEq for Encoded<M> {
    fn eq(&self, other: &Encoded<M>) -> bool {
        self.message == other.message
    }
}

impl<M: fmt::Debug> fmt::Debug for Encoded<M> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(formatter)
    }
}

impl<M: Message> Serialize for Encoded<M> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.bytes())
    }
}

/// Only nodes encode these, so the bytes are those that encoding the message again would give.
impl<'de, M: Field> Deserialize<'de> for Encoded<M> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Encoded<M>, D::Error> {
        let bytes = shared_copy(<&[u8]>::deserialize(from)?);
        let message = match M::decode_usual(&bytes) {
            Some(message) => message,
            None => M::decode(bytes.clone()).map_err(D::Error::custom)?,
        };
        Ok(Encoded { message, bytes: bytes.into() })
    }
}

/// For a message that is encoded only once.
pub(super) fn serialize<S: Serializer>(it: &impl Message, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(&it.encode_to_vec())
}

/// The reverse.
pub(super) fn deserialize<'de, M: Field, D: Deserializer<'de>>(from: D) -> Result<M, D::Error> {
    Encoded::deserialize(from).map(Encoded::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_is_changed_after_decoding_is_encoded_anew() {
        let with_memo = |memo: &'static str| Transact { memo: memo.into(), ..Transact::default() };
        let stored = postcard::to_stdvec(&Encoded::from(with_memo("old"))).unwrap();
        let mut read: Encoded<Transact> = postcard::from_bytes(&stored).unwrap();
        assert_eq!(read.bytes(), with_memo("old").encode_to_vec());
        read.memo = "new".into();
        assert_eq!(read.bytes(), with_memo("new").encode_to_vec());
    }
}
