//! A request in a group's queue, and what it will cost.

use super::requests::Privilege;
use crate::budget::HeldBytes;
use prost::Message;
use quillmark_ledger::{Batch, Oversized, Step};
use quillmark_proto::{Op, Request, limits::VALUE_BYTES, op::Kind};

/// What handling a request costs besides its bytes, and what seeking for a scan does.
const REQUEST_OVERHEAD_BYTES: usize = 64;
const SCAN_OVERHEAD_BYTES: usize = 1 << 10;
/// What each group may hold beyond the node's budget, if it holds nothing else.
const MAX_SMALL_BYTES: usize = 512;

pub(crate) struct Waiting<T> {
    pub(crate) request: Request,
    pub(crate) ticket: T,
    /// The work of starting it. That of a large reply is charged once it is known.
    pub(crate) cost: usize,
    /// Their part of `cost` takes time, and no memory.
    scans: u16,
    pub(crate) allowance: u32,
    /// Whether it is known to store a large reply, or to move large values to history.
    pub(crate) is_oversized: bool,
    /// Whether it adds data, if more is known of that than its operations show.
    adds: Option<bool>,
    /// The memory that an oversized one will take.
    pub(crate) promise: Option<Box<HeldBytes>>,
    pub(crate) privilege: Option<Box<Privilege>>,
}

impl<T> Waiting<T> {
    pub(crate) fn new(request: Request, oversized: Option<Oversized>, ticket: T) -> Waiting<T> {
        let scans = request.ops.iter().filter(|op| matches!(op.kind, Some(Kind::Scan(_)))).count();
        let seeking = scans * SCAN_OVERHEAD_BYTES;
        let cost = request.encoded_len() + REQUEST_OVERHEAD_BYTES + seeking;
        let allowance = match oversized {
            // With a margin, since what it reads may grow meanwhile.
            Some(Oversized { reply_bytes, .. }) => (reply_bytes + reply_bytes / 4) as u32,
            None => Batch::usual_allowance(&request),
        };
        let adds = oversized.is_some_and(|it| !it.only_moves).then_some(true);
        Waiting {
            request,
            ticket,
            cost,
            scans: scans as u16,
            allowance,
            is_oversized: oversized.is_some(),
            adds,
            promise: None,
            privilege: None,
        }
    }

    /// Roughly the most that it can add to a store, if it writes.
    pub(crate) fn weight(&self) -> usize {
        self.cost + Batch::growth(&self.request, self.allowance)
    }

    /// Its cost, with the reply that it is known to store.
    pub(crate) fn known_bytes(&self) -> usize {
        self.cost + if self.is_oversized { self.allowance as usize } else { 0 }
    }

    pub(crate) fn adds_data(&self) -> bool {
        self.adds.unwrap_or_else(|| self.request.adds_data())
    }

    /// Looks into a step, which otherwise counts as adding data whatever its legs do.
    #[cold]
    pub(crate) fn inspect_legs(&mut self) {
        if let Some(work) = Step::of(&self.request).as_ref().and_then(Step::work) {
            let mut ops = work.transact.legs.iter().flat_map(|leg| &leg.ops);
            self.adds.get_or_insert(ops.any(Op::adds_data));
        }
    }

    /// Whether it is proposed again only to move about one value, at most, to history.
    pub(crate) fn moves_one_value(&self) -> bool {
        self.is_oversized && self.adds != Some(true) && self.allowance as usize <= 2 * VALUE_BYTES
    }

    pub(crate) fn is_small(&self) -> bool {
        self.known_bytes() - usize::from(self.scans) * SCAN_OVERHEAD_BYTES <= MAX_SMALL_BYTES
    }

    /// Whether it is a small part of a payment, or a deposit of many, most of whose work falls to their homes and is paced there.
    pub(crate) fn is_paced_at_home(&self) -> bool {
        self.request.follows_work() && (self.is_small() || Step::is_deposit(&self.request))
    }

    pub(crate) fn is_bulk(&self) -> bool {
        self.known_bytes() >= crate::Budget::MIN_BULK_BYTES && self.adds_data()
    }
}
