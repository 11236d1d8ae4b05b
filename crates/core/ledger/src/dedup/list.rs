//! Outcomes as a summary or a record holds them: their number, and then each one's id, its deadline as
//! a varint, its digest as a word, and its reply as a string. If the digest is strong, a zero
//! byte begins that string, as no reply does.

use crate::{
    Work,
    encoding::{Reader, Writer, framed},
    entry::Write,
    keys::Account,
};
use prost::Message;
use quillmark_proto::{Reply, limits::ID_BYTES};
use siphasher::sip::SipHasher13;
use std::{hash::Hasher, ops::Range};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// What all the copies of a write have in common.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Identity {
    pub(crate) id: [u8; ID_BYTES],
    pub(crate) deadline: u64,
    /// Of the account and the operations.
    pub(crate) digest: u64,
    /// Whether that is a SipHash under the id, as in entries of the second cluster version. Otherwise it is an
    /// xxh3, for which it is easy to find two names or values that collide.
    pub(crate) is_strong: bool,
}

impl Identity {
    /// `None` for a write without an id.
    #[inline]
    pub(crate) fn of(write: &Write<'_>, account: Account<'_>, is_strong: bool) -> Option<Identity> {
        let (id, deadline) = (*write.id?, write.deadline);
        let digest = match is_strong {
            true => strong_digest(&id, account.name, write.encoded_ops),
            false => xxh3_64_with_seed(write.encoded_ops, account.hash),
        };
        Some(Identity { id, deadline, digest, is_strong })
    }

    /// Of a transaction. Only its home can tell.
    pub(crate) fn of_work(work: &Work, is_strong: bool) -> Identity {
        let (id, whole) = (work.attempt.id, work.transact.bytes());
        // A resend is the same write under any certificate. The caller is the last field.
        let caller = Some(work.transact.caller.len()).filter(|&it| it > 0).map_or(0, framed);
        let legs = &whole[..whole.len().saturating_sub(caller)];
        let digest = if is_strong { strong_digest(&id, &[], legs) } else { xxh3_64(legs) };
        Identity { id, deadline: work.deadline, digest, is_strong }
    }
}

#[inline]
fn strong_digest(id: &[u8; ID_BYTES], account: &[u8], operations: &[u8]) -> u64 {
    let mut hasher = SipHasher13::new_with_key(id);
    hasher.write_u64(account.len() as u64);
    hasher.write(account);
    hasher.write(operations);
    hasher.finish()
}

#[inline]
pub(super) fn fingerprint(id: &[u8; ID_BYTES]) -> u32 {
    xxh3_64(id) as u32
}

/// Outcomes that stay encoded.
#[derive(Default)]
pub(super) struct List {
    bytes: Vec<u8>,
    /// Each one's deadline, and where it is.
    places: Vec<(u64, Range<usize>)>,
    fingerprints: Vec<u32>,
}

impl List {
    /// Fills in an empty one.
    pub(super) fn decode(&mut self, from: &mut Reader<'_>) -> Option<()> {
        let (count, all, mut start) = (from.varint()?, from.0, 0);
        for _ in 0..count {
            let (write, end) = (read(from)?.0, all.len() - from.0.len());
            self.note(&write, start..end);
            start = end;
        }
        self.bytes.extend_from_slice(&all[..start]);
        Some(())
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.places.len() as u64);
        self.places.iter().for_each(|(_, place)| out.extend_from_slice(&self.bytes[place.clone()]));
    }

    pub(super) fn push(&mut self, write: &Identity, reply: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&write.id);
        self.bytes.varint(write.deadline);
        self.bytes.word(write.digest);
        self.bytes.varint(reply.len() as u64 + u64::from(write.is_strong));
        if write.is_strong {
            self.bytes.push(0);
        }
        self.bytes.extend_from_slice(reply);
        self.note(write, start..self.bytes.len());
    }

    #[inline]
    fn note(&mut self, write: &Identity, place: Range<usize>) {
        self.places.push((write.deadline, place));
        self.fingerprints.push(fingerprint(&write.id));
    }

    /// Removes the first whose deadline is before this time, and returns that deadline.
    #[inline]
    pub(super) fn pop_before(&mut self, unix_micros: u64) -> Option<u64> {
        let first = self.deadlines().position(|deadline| deadline < unix_micros)?;
        self.fingerprints.remove(first);
        Some(self.places.remove(first).0)
    }

    #[inline]
    pub(super) fn may_hold(&self, print: u32) -> bool {
        self.fingerprints.contains(&print)
    }

    /// The write with this id and its fingerprint, and its reply.
    #[inline]
    pub(super) fn find(&self, id: &[u8; ID_BYTES], print: u32) -> Option<(Identity, &[u8])> {
        self.may_hold(print).then(|| self.iter().find(|it| it.0.id == *id))?
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Identity, &[u8])> {
        self.places.iter().filter_map(|(_, place)| read(&mut Reader(&self.bytes[place.clone()])))
    }

    #[inline]
    pub(super) fn deadlines(&self) -> impl Iterator<Item = u64> {
        self.places.iter().map(|it| it.0)
    }

    pub(super) fn fingerprints(&self) -> &[u32] {
        &self.fingerprints
    }

    #[inline]
    pub(super) fn len(&self) -> usize {
        self.places.len()
    }

    /// Returns roughly the memory that it holds.
    #[inline]
    pub(super) fn clear(&mut self) -> usize {
        self.bytes.clear();
        self.places.clear();
        self.fingerprints.clear();
        2 * self.bytes.capacity()
    }
}

pub(super) fn is_reply(encoded: &[u8]) -> bool {
    Reply::decode(encoded).is_ok_and(|it| it.outcome.is_some())
}

#[inline]
fn read<'a>(from: &mut Reader<'a>) -> Option<(Identity, &'a [u8])> {
    let (id, deadline, digest) = (*from.array()?, from.varint()?, from.word()?);
    let (is_strong, reply) = match from.string()? {
        [0, reply @ ..] => (true, reply),
        reply => (false, reply),
    };
    Some((Identity { id, deadline, digest, is_strong }, reply))
}
