//! An envelope as bytes.
//!
//! ```text
//! record  = group:u64 from:u64 to:u64 term:u64 kind:u8 standing:u8 hash? body
//! hash    = index:u64 term:u64 hash:u64                          unless `standing` is 0
//! body    = index:u64 term:u64 commit:u64 settled:u64 entry*     an append
//!         | index:u64 term:u64 commit:u64 settled:u64            a notice
//!         | index:u64                                            an acknowledgement
//!         | postcard                                             any other
//! entry   = term:u64 length:u32 kind:u8 data
//! ```
//!
//! The messages of every write have fields of a fixed width, since the poller reads and writes them all.

use super::{ITEM_LIMIT, Violation, class::PREFIX, rope::Rope};
use bytes::{BufMut, BytesMut};
use quillmark_model::{
    Body, Entries, Entry, EntryKind, Envelope, Position, ReplicaId, ReportedHash, StateHash,
};
use quillmark_proto::shared_copy;

const OTHER: u8 = 0;
const APPEND: u8 = 1;
const ACCEPTED: u8 = 2;
const NOTICE: u8 = 3;

const NO_REPORTED_HASH: u8 = 0;
const OF_DRAFT: u8 = 1;
const AGREED: u8 = 2;

const ENTRY_HEADER: usize = 13;

/// Appends the record, behind its length. False if it is too large.
pub(crate) fn encode(envelope: &Envelope, rope: &mut Rope) -> bool {
    let Envelope { group, from, to, term, body, reported_hash } = envelope;
    let out = rope.end();
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX]);
    let mut begin = |kind| {
        put(out, [*group, from.0, to.0, *term]);
        let Some(ReportedHash { state_hash: StateHash { position, hash }, is_agreed }) =
            *reported_hash
        else {
            return out.extend_from_slice(&[kind, NO_REPORTED_HASH]);
        };
        out.extend_from_slice(&[kind, if is_agreed { AGREED } else { OF_DRAFT }]);
        put(out, [position.index, position.term, hash]);
    };
    let mut carried = &[][..];
    match body {
        Body::Append { previous, entries, commit, settled } => {
            begin(APPEND);
            put(out, [previous.index, previous.term, *commit, *settled]);
            carried = entries;
        }
        Body::AppendAccepted { index } => {
            begin(ACCEPTED);
            put(out, [*index]);
        }
        Body::Notice { held, commit, settled } => {
            begin(NOTICE);
            put(out, [held.index, held.term, *commit, *settled]);
        }
        other => {
            begin(OTHER);
            postcard::to_io(other, out.writer()).expect("a buffer takes any message");
        }
    }
    let rest: usize = carried.iter().map(|entry| ENTRY_HEADER + entry.data.len()).sum();
    let length = out.len() - start - PREFIX + rest;
    if length > ITEM_LIMIT {
        *out = out[..start].into();
        return false;
    }
    out[start..][..PREFIX].copy_from_slice(&(length as u32).to_le_bytes());
    for Entry { term, kind, data } in carried {
        let out = rope.end();
        put(out, [*term]);
        out.extend_from_slice(&(data.len() as u32).to_le_bytes());
        out.extend_from_slice(match kind {
            EntryKind::Requests => &[0],
            EntryKind::Membership => &[1],
        });
        rope.append(data);
    }
    true
}

/// The envelope shares no memory with `record`: an entry may be kept for long, and is counted at its own size.
pub(crate) fn decode(record: &[u8]) -> Result<Envelope, Violation> {
    read(&mut &*record).ok_or(Violation::Malformed)
}

fn read(rest: &mut &[u8]) -> Option<Envelope> {
    let [group, from, to, term] = words(rest)?;
    let [kind, standing] = take(rest)?;
    let reported_hash = match standing {
        NO_REPORTED_HASH => None,
        OF_DRAFT | AGREED => {
            let [index, term, hash] = words(rest)?;
            let state_hash = StateHash { position: Position { index, term }, hash };
            Some(ReportedHash { state_hash, is_agreed: standing == AGREED })
        }
        _ => return None,
    };
    let body = match kind {
        APPEND => {
            let [index, term, commit, settled] = words(rest)?;
            let mut entries = Entries::new();
            while !rest.is_empty() {
                entries.push(read_entry(rest)?);
            }
            Body::Append { previous: Position { index, term }, entries, commit, settled }
        }
        ACCEPTED => words(rest).map(|[index]| Body::AppendAccepted { index })?,
        NOTICE => {
            let [index, term, commit, settled] = words(rest)?;
            Body::Notice { held: Position { index, term }, commit, settled }
        }
        OTHER => {
            let body;
            (body, *rest) = postcard::take_from_bytes(rest).ok()?;
            body
        }
        _ => return None,
    };
    let (from, to) = (ReplicaId(from), ReplicaId(to));
    rest.is_empty().then_some(Envelope { group, from, to, term, body, reported_hash })
}

fn read_entry(rest: &mut &[u8]) -> Option<Entry> {
    let ([term], length) = (words(rest)?, u32::from_le_bytes(take(rest)?));
    let kind = match take(rest)? {
        [0] => EntryKind::Requests,
        [1] => EntryKind::Membership,
        _ => return None,
    };
    Some(Entry { term, kind, data: shared_copy(rest.split_off(..length as usize)?) })
}

fn put<const N: usize>(out: &mut BytesMut, words: [u64; N]) {
    out.extend_from_slice(words.map(u64::to_le_bytes).as_flattened());
}

fn words<const N: usize>(rest: &mut &[u8]) -> Option<[u64; N]> {
    let (words, _) = rest.split_off(..N * size_of::<u64>())?.as_chunks();
    Some(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
