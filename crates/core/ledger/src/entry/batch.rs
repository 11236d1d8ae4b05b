//! The requests in one log entry, and how much they may store.
//!
//! A write with an id stores its reply, which can be thousands of times its own size. So the leader
//! gives each write an *allowance*, which it counts before it proposes. A write whose reply would
//! exceed its own size and its allowance has no effect on any replica, and is proposed again with more.

use super::{OpRef, Write};
use crate::{
    Load, Step,
    encoding::{Reader, Writer},
    format,
};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Request, limits::ID_BYTES, op::Kind};
use smallvec::SmallVec;

/// Of an entry of the second format: that version, and its growth.
const HEADER_BYTES: usize = 1 + 4;
/// A number in a reply, or its version and its time, with the framing.
const NUMBER_BYTES: u32 = 24;
/// What a write may read without being proposed twice.
const USUAL_READ_BYTES: u32 = 1 << 10;
/// What one that deletes may move to history, beyond what any other may.
const USUAL_DELETED_BYTES: u32 = 512;

/// Requests that a leader proposed together.
#[derive(Debug, Default, Clone, PartialEq)]
pub struct Batch {
    /// The leader's wall clock: the only clock that applying may read.
    pub unix_micros: u64,
    /// In the order they run.
    pub requests: SmallVec<[Request; 1]>,
    /// One for each request.
    allowances: SmallVec<[u32; 4]>,
}

/// A batch where it lies in its entry: its time as a word, and then each [`Write`].
#[derive(Clone, Copy)]
pub(crate) struct Writes<'a> {
    pub(crate) unix_micros: u64,
    rest: Reader<'a>,
}

/// A batch in an entry of the first format, which had no allowances and no limit, or of the second.
#[derive(Message)]
struct OldBatch {
    #[prost(fixed64, tag = "1")]
    unix_micros: u64,
    #[prost(message, repeated, tag = "2")]
    requests: Vec<Request>,
    #[prost(uint32, repeated, tag = "3")]
    allowances: Vec<u32>,
}

/// A write that has had no effect, because its reply was beyond its allowance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Oversized {
    /// The size of that reply, and of any long values that it would have moved to history.
    pub reply_bytes: usize,
    /// Whether it is only for those values. It then takes no room for good, since their keys give them up.
    pub only_moves: bool,
}

impl Batch {
    /// Gives each request the usual allowance.
    pub fn new(unix_micros: u64, requests: Vec<Request>) -> Batch {
        let allowances = requests.iter().map(Batch::usual_allowance).collect();
        Batch { unix_micros, requests: requests.into(), allowances }
    }

    /// An empty one, with room for this many requests.
    pub fn with_capacity(unix_micros: u64, count: usize) -> Batch {
        let (requests, allowances) =
            (SmallVec::with_capacity(count), SmallVec::with_capacity(count));
        Batch { unix_micros, requests, allowances }
    }

    /// One for each request.
    pub fn allowances(&self) -> &[u32] {
        &self.allowances
    }

    /// Adds a request.
    pub fn push(&mut self, request: Request, allowance: u32) {
        self.requests.push(request);
        self.allowances.push(allowance);
    }

    /// Enough for any numbers that `request` returns, and for a small value if it reads or deletes.
    pub fn usual_allowance(request: &Request) -> u32 {
        if request.restore_epoch != 0
            && let Some(room) = Load::room_for(request)
        {
            return room;
        }
        let kinds = || request.ops.iter().filter_map(|op| op.kind.as_ref());
        let moved =
            u32::from(kinds().any(|it| matches!(it, Kind::Delete(_)))) * USUAL_DELETED_BYTES;
        if request.request_id.is_empty() {
            return Step::room_for(request).unwrap_or(moved);
        }
        let numbers = kinds().filter(|it| matches!(it, Kind::Add(_) | Kind::Expect(_))).count();
        let reads = kinds().any(|it| matches!(it, Kind::Get(_) | Kind::Scan(_)));
        (1 + numbers as u32) * NUMBER_BYTES + u32::from(reads) * USUAL_READ_BYTES + moved
    }

    /// What a write may store that its size does not show: its reply, and its account's name in each key.
    pub fn growth(request: &Request, allowance: u32) -> usize {
        allowance as usize + request.ops.len().saturating_sub(1) * request.account.len()
    }

    pub(crate) fn total_growth(&self) -> usize {
        let writes = self.requests.iter().zip(&self.allowances);
        writes.map(|(it, &allowance)| Batch::growth(it, allowance)).sum()
    }

    /// Reads an entry of the first or the second format.
    pub(crate) fn from_old_entry(data: &Bytes) -> Option<Batch> {
        let is_first_format = data.first() == Some(&format::FIRST_VERSION);
        let start = if is_first_format { 1 } else { HEADER_BYTES };
        if !format::is_unsigned(data) || data.len() < start {
            return None;
        }
        let OldBatch { unix_micros, requests, mut allowances } =
            OldBatch::decode(data.slice(start..)).ok()?;
        if is_first_format {
            allowances = vec![u32::MAX; requests.len()];
        }
        Some(Batch { unix_micros, requests: requests.into(), allowances: allowances.into() })
            .filter(Batch::is_understood)
    }

    /// The reverse of [`Batch::encode`]. `None` unless this version fully understands it.
    pub(super) fn from_writes(writes: Writes<'_>) -> Option<Batch> {
        let mut batch = Batch { unix_micros: writes.unix_micros, ..Batch::default() };
        for write in writes {
            batch.push(write?.to_request(), write?.allowance);
        }
        Some(batch).filter(Batch::is_understood)
    }

    /// Appends it to `out`, and returns it as it lies there.
    pub(crate) fn encode<'a>(&self, out: &'a mut Vec<u8>) -> Writes<'a> {
        out.word(self.unix_micros);
        let start = out.len();
        for (request, &allowance) in self.requests.iter().zip(&self.allowances) {
            Write::encode(request, allowance, out);
        }
        Writes { unix_micros: self.unix_micros, rest: Reader(&out[start..]) }
    }

    pub(super) fn usual_bytes(&self) -> usize {
        size_of::<u64>() + self.requests.iter().map(Write::usual_bytes).sum::<usize>()
    }

    fn is_understood(&self) -> bool {
        let is_understood = |request: &Request| {
            let is_known = |op| OpRef::from(op) != OpRef::Malformed;
            request.ops.iter().all(|op| is_known(op) && !op.changes_rules_or_holds())
                && matches!(request.request_id.len(), 0 | ID_BYTES)
        };
        self.allowances.len() == self.requests.len() && self.requests.iter().all(is_understood)
    }
}

impl<'a> Writes<'a> {
    pub(super) fn read(body: &'a [u8]) -> Option<Writes<'a>> {
        let mut rest = Reader(body);
        Some(Writes { unix_micros: rest.word()?, rest })
    }

    /// None at all, at this time.
    pub(crate) fn none(unix_micros: u64) -> Writes<'a> {
        Writes { unix_micros, rest: Reader(&[]) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rest.0.is_empty()
    }
}

impl<'a> Iterator for Writes<'a> {
    /// `None` for one that is malformed, which is the last.
    type Item = Option<Write<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let write = (!self.is_empty()).then(|| Write::read(&mut self.rest))?;
        if write.is_none() {
            self.rest = Reader(&[]);
        }
        Some(write)
    }
}
