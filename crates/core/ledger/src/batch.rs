//! The requests in one log entry, and how much they may store.
//!
//! A write with an id stores its reply, which can be thousands of times its own size. So the leader
//! gives each write an *allowance*, which it counts before it proposes. A write whose reply would
//! exceed its own size and its allowance has no effect on any replica, and is proposed again with more.

use crate::{Step, format};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Request, limits::ID_BYTES, op::Kind};

/// Of an entry of the second format: that version, and its growth.
const HEADER_BYTES: usize = 1 + 4;
/// A number or a version in a reply, with its framing.
const NUMBER_BYTES: u32 = 24;
/// What a write may read without being proposed twice.
const USUAL_READ_BYTES: u32 = 1 << 10;

/// Requests that a leader proposed together.
#[derive(Clone, PartialEq, Message)]
pub struct Batch {
    /// The leader's wall clock: the only clock that applying may read.
    #[prost(fixed64, tag = "1")]
    pub unix_micros: u64,
    /// In the order they run.
    #[prost(message, repeated, tag = "2")]
    pub requests: Vec<Request>,
    /// One for each request.
    #[prost(uint32, repeated, tag = "3")]
    allowances: Vec<u32>,
    /// Whether it came from an entry of the first format, which had no allowances and no limit.
    #[prost(bool, tag = "4")]
    pub(crate) is_first_format: bool,
}

/// A write that has had no effect, because its reply was beyond its allowance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Oversized {
    /// The size of that reply.
    pub reply_bytes: usize,
}

impl Batch {
    /// Gives each request the usual allowance.
    pub fn new(unix_micros: u64, requests: Vec<Request>) -> Batch {
        let allowances = requests.iter().map(Batch::usual_allowance).collect();
        Batch { unix_micros, requests, allowances, is_first_format: false }
    }

    /// Adds a request.
    pub fn push(&mut self, request: Request, allowance: u32) {
        self.requests.push(request);
        self.allowances.push(allowance);
    }

    /// Enough for any numbers that `request` returns, and for a small value if it reads.
    pub fn usual_allowance(request: &Request) -> u32 {
        if request.request_id.is_empty() {
            return Step::room_for(request).unwrap_or(0);
        }
        let kinds = || request.ops.iter().filter_map(|op| op.kind.as_ref());
        let numbers = kinds().filter(|it| matches!(it, Kind::Add(_) | Kind::Expect(_))).count();
        let reads = kinds().any(|it| matches!(it, Kind::Get(_) | Kind::Scan(_)));
        (1 + numbers as u32) * NUMBER_BYTES + u32::from(reads) * USUAL_READ_BYTES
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
        Batch::from_body(data.slice(start..), is_first_format)
    }

    /// `None` unless this version fully understands it.
    pub(crate) fn from_body(body: Bytes, is_first_format: bool) -> Option<Batch> {
        let batch = Batch::decode(body).ok()?;
        let is_whole = is_first_format || batch.allowances.len() == batch.requests.len();
        (is_whole && batch.requests.iter().all(is_understood))
            .then_some(Batch { is_first_format, ..batch })
    }

    /// Whether it is the entry that begins a leader's term, which tells nothing of the time.
    pub(crate) fn begins_term(&self) -> bool {
        self.unix_micros == 0 && self.requests.is_empty()
    }

    pub(crate) fn allowance(&self, place: usize) -> u32 {
        if self.is_first_format { u32::MAX } else { self.allowances[place] }
    }
}

/// Protocol Buffers decode an operation of an unknown kind as one of no kind.
fn is_understood(request: &Request) -> bool {
    request.ops.iter().all(|op| op.kind.is_some())
        && matches!(request.request_id.len(), 0 | ID_BYTES)
}
