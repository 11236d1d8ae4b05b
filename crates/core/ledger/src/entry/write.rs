//! One request of an entry.
//!
//! It is its deadline as a word, then its tag, its restore epoch and its allowance as varints, then its id
//! and its account as strings, and then the length of [its operations](super::op) in four bytes, and those.

use super::op::{OpRef, Ops};
use crate::encoding::{Reader, Writer};
use bytes::Bytes;
use quillmark_proto::{Request, limits::ID_BYTES};

/// A request, read where it lies in its entry.
#[derive(Clone, Copy)]
pub struct Write<'a> {
    tag: u64,
    pub(crate) deadline: u64,
    pub(crate) restore_epoch: u64,
    pub(crate) allowance: u32,
    pub(crate) id: Option<&'a [u8; ID_BYTES]>,
    pub(crate) account: &'a [u8],
    pub(crate) encoded_ops: &'a [u8],
}

impl<'a> Write<'a> {
    /// A copy of it.
    pub fn to_request(&self) -> Request {
        Request {
            tag: self.tag,
            account: Bytes::copy_from_slice(self.account),
            ops: self.ops().map(Into::into).collect(),
            deadline_unix_micros: self.deadline,
            request_id: self.id.map_or_else(Bytes::new, |id| Bytes::copy_from_slice(id)),
            restore_epoch: self.restore_epoch,
        }
    }

    #[inline]
    pub(crate) fn ops(&self) -> impl Iterator<Item = OpRef<'a>> + Clone + use<'a> {
        Ops(Reader(self.encoded_ops))
    }

    /// The step of a transaction that it is, if any. None has an id.
    #[inline]
    pub(crate) fn step(&self) -> Option<&'a [u8]> {
        match self.id.is_none().then(|| self.ops().next())?? {
            OpRef::Step(step) => Some(step),
            _ => None,
        }
    }

    /// The [`Load`](crate::Load) that it is, if any. Each has a restore epoch.
    #[inline]
    pub(crate) fn load(&self) -> Option<&'a [u8]> {
        match (self.restore_epoch != 0).then(|| self.ops().next())?? {
            OpRef::Load(load) => Some(load),
            _ => None,
        }
    }

    #[inline]
    pub(super) fn read(from: &mut Reader<'a>) -> Option<Write<'a>> {
        Some(Write {
            deadline: from.word()?,
            tag: from.varint()?,
            restore_epoch: from.varint()?,
            allowance: from.varint32()?,
            id: match from.string()? {
                [] => None,
                id => Some(id.try_into().ok()?),
            },
            account: from.string()?,
            encoded_ops: {
                let length = u32::from_le_bytes(*from.array()?);
                from.0.split_off(..length as usize)?
            },
        })
    }

    pub(super) fn encode(request: &Request, allowance: u32, out: &mut Vec<u8>) {
        out.word(request.deadline_unix_micros);
        out.varint(request.tag);
        out.varint(request.restore_epoch);
        out.varint(allowance.into());
        out.string(&request.request_id);
        out.string(&request.account);
        out.extend_from_slice(&[0; 4]);
        let start = out.len();
        request.ops.iter().for_each(|op| OpRef::from(op).encode(out));
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }

    /// Roughly the size of `request` when encoded, and seldom less.
    pub(super) fn usual_bytes(request: &Request) -> usize {
        let ops = request.ops.iter().map(|op| OpRef::from(op).usual_bytes());
        40 + request.account.len() + ops.sum::<usize>()
    }
}
