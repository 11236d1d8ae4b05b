//! Works out what an entry would make of a copy, without storing it.

use crate::{
    Batch, Cache, Command, Decoded, Ledger, Oversized,
    filter::Filter,
    format,
    head::{self, BadHead},
    overlay::Overlay,
};
use prost::Message;
use quillmark_model::{Applied, Change, Data, GroupId, Position, Receipt};
use quillmark_proto::{Reply, Request};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The result of one entry, which is not stored yet.
pub struct Draft {
    /// The head after it.
    pub applied: Applied,
    /// Ascending by key.
    pub changes: Vec<Change>,
    pub(crate) filter: Filter,
}

/// What else comes of an entry.
#[derive(Debug, Clone, Copy)]
pub struct Findings {
    /// `None` while the group has had only entries of older formats, which no two copies compare.
    pub receipt: Option<Receipt>,
    /// See [`Ledger::sweep_after`].
    pub sweep_after: Option<u64>,
    /// See [`Ledger::backdate`].
    pub backdate: Option<u64>,
    /// The group's ledger time after it.
    pub time: u64,
    /// Present if it held a step of a transaction, or begins a term with some left over.
    pub unfinished: Option<crate::Unfinished>,
}

/// A stored copy, as some drafts would leave it.
#[derive(Clone, Copy)]
pub struct Stack<'a> {
    /// The store.
    pub data: &'a dyn Data,
    /// Whose copy it is.
    pub group: GroupId,
    /// Its head in the store.
    pub stored: &'a Applied,
    /// Of the entries that follow, in order.
    pub drafts: &'a [Draft],
    /// Whether to read past the store's caches and filters.
    pub is_careful: bool,
}

/// A ledger on top of a [`Stack`], whose head has been checked.
pub struct Desk<'a> {
    ledger: Ledger<'a>,
    head: &'a Applied,
    receipt: Option<Receipt>,
}

impl<'a> Stack<'a> {
    /// The head after the last draft.
    pub fn head(&self) -> &'a Applied {
        self.drafts.last().map_or(self.stored, |draft| &draft.applied)
    }

    /// To draft, `cache` must be that of the last draft. Reads do not use it. Like any damage that is
    /// met later, a bad head marks the copy as unreadable.
    pub fn open(self, cache: &'a mut Cache) -> Desk<'a> {
        let (head, Stack { data, group, drafts, is_careful, .. }) = (self.head(), self);
        let overlay = Overlay::new(data, group, head.copy).over(drafts, is_careful);
        let receipt = head::receipt_of(head).unwrap_or_else(|BadHead| {
            data.note_malformed(group, "its head");
            None
        });
        Desk { ledger: Ledger::over(overlay, &head.summary, cache), head, receipt }
    }
}

impl Desk<'_> {
    /// See [`Ledger::prefetch`].
    pub fn prefetch(&self, requests: &[Request]) -> bool {
        self.ledger.prefetch(requests)
    }

    /// Answers a request that does not write, with a checksum of that answer and of all that it rests on.
    pub fn read(&self, request: &Request) -> (Reply, u64) {
        let reply = self.ledger.read(request);
        // A request that was damaged on its way to another copy may find there what a bad filter finds here.
        let mut encoded = SmallVec::<[u8; 128]>::from_elem(0, request.encoded_len());
        request.encode_raw(&mut &mut encoded[..]);
        let asked = xxh3_64_with_seed(&encoded, self.receipt.map_or(0, |it| it.hash));
        let checksum = chain(asked, Ok(&reply));
        (reply, checksum)
    }

    /// Works out the next entry, and passes each of its requests' results to `answer`, in order.
    pub fn draft(
        self,
        position: Position,
        decoded: &Decoded,
        answer: impl FnMut(&Request, Result<Reply, Oversized>),
    ) -> (Draft, Findings) {
        self.try_draft(position, decoded, answer).expect("it waits for whatever it reads")
    }

    /// The same without waiting. If that cannot be done it has no effect, and its results are void.
    pub fn draft_in_memory(
        self,
        position: Position,
        decoded: &Decoded,
        answer: impl FnMut(&Request, Result<Reply, Oversized>),
    ) -> Option<(Draft, Findings)> {
        if self.ledger.summary.outcomes.has_records() {
            return None;
        }
        self.ledger.overlay.stay_in_memory();
        self.try_draft(position, decoded, answer)
    }

    fn try_draft(
        self,
        position: Position,
        Decoded { command, checksum, heading }: &Decoded,
        mut answer: impl FnMut(&Request, Result<Reply, Oversized>),
    ) -> Option<(Draft, Findings)> {
        let Desk { mut ledger, head, receipt } = self;
        ledger.entry_time = heading.time;
        assert_eq!(position.index, head.position.index + 1, "a copy skipped an entry");
        if checksum.is_some() {
            ledger.format = format::SIGNED_VERSION;
        } else if receipt.is_some() && *command != Command::BeginTerm {
            ledger.overlay.demand("an entry of its log", None::<()>);
        }
        let mut applied = Applied { position, ..head.clone() };
        let mut link = xxh3_64_with_seed(
            &checksum.unwrap_or(0).to_le_bytes(),
            receipt.map_or(0, |it| it.hash),
        );
        match command {
            Command::BeginTerm => {
                ledger.apply(&Batch::default(), drop);
                // A copy can be measured for its adoption only once its head is signed.
                if receipt.is_none() && ledger.summary.adoptions == 0 {
                    ledger.sweep_after = Some(0);
                }
            }
            Command::Writes(batch) => {
                let mut requests = batch.requests.iter();
                ledger.apply(batch, |result| {
                    link = chain(link, result.as_ref());
                    answer(requests.next().expect("each result is of a request"), result);
                });
            }
            Command::Sweep(time) => ledger.apply(&Batch::new(*time, Vec::new()), drop),
            Command::Configure(membership) => applied.membership = membership.clone(),
            Command::Adopt(adoption) => ledger.adopt(adoption),
        }
        if ledger.overlay.has_missed() {
            *ledger.index = None;
            return None;
        }
        let time = ledger.summary.time.max(heading.time);
        ledger.summary.time = time;
        let (sweep_after, backdate) = (ledger.sweep_after(), ledger.backdate());
        let is_signed = ledger.format == format::SIGNED_VERSION;
        let (mut summary, changes) = ledger.finish();
        let receipt =
            is_signed.then(|| head::sign(position, &applied.membership, &mut summary, link));
        // An empty summary is left so, since nothing in it can then be damaged before it is signed.
        if is_signed || !head.summary.is_empty() || matches!(command, Command::Writes(_)) {
            applied.summary = summary.into();
        }
        Some((
            Draft { applied, filter: Filter::of(&changes), changes },
            Findings { receipt, sweep_after, backdate, time, unfinished: None },
        ))
    }
}

/// Extends a hash by all that a client would be told.
fn chain(hash: u64, result: Result<&Reply, &Oversized>) -> u64 {
    let mut encoded = SmallVec::<[u8; 128]>::new();
    match result.map(|reply| (reply, reply.refusal())) {
        Err(oversized) => encoded.extend((oversized.reply_bytes as u64).to_be_bytes()),
        // Another build may word it differently.
        Ok((_, Some(refusal))) => encoded.extend([0, refusal.reason as u8]),
        Ok((reply, None)) => {
            encoded.resize(reply.encoded_len(), 0);
            reply.encode_raw(&mut &mut encoded[..]);
        }
    }
    xxh3_64_with_seed(&encoded, hash)
}
