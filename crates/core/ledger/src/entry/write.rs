//! One request of an entry.
//!
//! It is its deadline as a word, then its tag, its restore epoch and its allowance as varints, then its id
//! and its account as strings, and then the length of [its operations](super::op) in three bytes and that of its
//! caller in one, and then both of those.

use super::op::{OpRef, Ops};
use crate::encoding::{Reader, Writer};
use bytes::Bytes;
use quillmark_proto::{Request, limits::ID_BYTES};

/// Where the caller's length begins, in the four bytes that earlier releases had for the operations' alone.
const CALLER_SHIFT: u32 = 24;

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
    pub(crate) caller: &'a [u8],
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
            caller: String::from_utf8_lossy(self.caller).into(),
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
        let lengths;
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
                lengths = u32::from_le_bytes(*from.array()?);
                from.0.split_off(..(lengths % (1 << CALLER_SHIFT)) as usize)?
            },
            caller: from.0.split_off(..(lengths >> CALLER_SHIFT) as usize)?,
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
        let mut lengths = (out.len() - start) as u32;
        assert!(lengths >> CALLER_SHIFT == 0, "no message is so large");
        if let Ok(length @ 1..) = u8::try_from(request.caller.len()) {
            lengths |= u32::from(length) << CALLER_SHIFT;
            out.extend_from_slice(request.caller.as_bytes());
        }
        out[start - 4..start].copy_from_slice(&lengths.to_le_bytes());
    }

    /// Roughly the size of `request` when encoded, and seldom less.
    pub(super) fn usual_bytes(request: &Request) -> usize {
        let ops = request.ops.iter().map(|op| OpRef::from(op).usual_bytes());
        40 + request.account.len() + request.caller.len() + ops.sum::<usize>()
    }
}
