//! Operations on accounts, run at most once.
//!
//! Everything here is a function of the group's state and the entry being applied, so every
//! replica reaches the same state and the same answers. Even the time comes from the entry.
//!
//! A replica opens a [`Stack`] to make the [`Draft`] of each [`Command`]. Whoever reads a whole copy
//! can [`prove`] it.

mod batch;
mod command;
mod contents;
mod distant;
mod draft;
mod filter;
mod forgotten;
mod format;
mod head;
mod keys;
mod memory;
mod numbers;
mod operations;
mod outcomes;
mod overlay;
mod packed;
mod scanned;
mod summary;
mod sums;
#[cfg(test)]
mod tests;
#[allow(dead_code, unused_imports, reason = "no entry runs a step yet")]
mod transactions;

pub use batch::{Batch, Oversized};
pub use command::{Command, Decoded, Heading};
pub use contents::{Cursor, Scanner, is_well_formed, revision};
pub use draft::{Desk, Draft, Findings, Stack};
pub use head::{Adoption, BadHead, Head, Proof, is_misplaced, prove, receipt_of, salvage_receipt};
pub use keys::{account_of, entry_key};
pub use memory::{Flaw, MemoryData};
pub use sums::{Sums, weight_of};
pub use transactions::{
    Answer, Attempt, Counted, Leftover, Prepare, Role, Step, Unfinished, Verdict, Work,
};

use bytes::Bytes;
use outcomes::{Identity, Index, NEAR_MICROS, Recall};
use overlay::Overlay;
use prost::Message;
use quillmark_model::{Change, CopyId, Data, GroupId, METADATA_GROUP};
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason, reply::Outcome};
use summary::Summary;

const REUSED_ID: &str =
    "this request id was used for a write with another account, deadline or operations";

/// What a copy keeps in memory between turns. It can be dropped at any time, and must be if the copy
/// changes other than through a [`Ledger`].
#[derive(Default)]
pub struct Cache {
    outcomes: Option<Box<Index>>,
}

impl Cache {
    /// Roughly the memory that it holds.
    pub fn bytes(&self) -> usize {
        self.outcomes.as_ref().map_or(0, |index| index.bytes())
    }
}

/// One group's accounts, with changes that have not yet been written to the store.
pub struct Ledger<'a> {
    overlay: Overlay<'a>,
    summary: Summary,
    /// The latest format of any entry that has been applied.
    format: u8,
    /// The ledger time of the present entry.
    entry_time: u64,
    sweep_after: Option<u64>,
    backdate: Option<u64>,
    index: &'a mut Option<Box<Index>>,
}

impl<'a> Ledger<'a> {
    /// Opens a copy, given the summary that [`Ledger::close`] last returned for it.
    ///
    /// Here or later, a record that is malformed marks the copy as unreadable. Nothing may come of the
    /// ledger then: see [`Data::is_unreadable`].
    pub fn open(
        data: &'a dyn Data,
        group: GroupId,
        copy: CopyId,
        summary: &[u8],
        cache: &'a mut Cache,
    ) -> Ledger<'a> {
        Ledger::over(Overlay::new(data, group, copy), summary, cache)
    }

    fn over(overlay: Overlay<'a>, summary: &[u8], cache: &'a mut Cache) -> Ledger<'a> {
        let format = summary.first().copied().unwrap_or(format::FIRST_VERSION);
        let index = &mut cache.outcomes;
        let summary = overlay.demand("its summary", Summary::decode(summary)).unwrap_or_default();
        Ledger { overlay, summary, format, entry_time: 0, sweep_after: None, backdate: None, index }
    }

    /// Reads ahead what some reads need, if the store has it all in memory, and says whether it has.
    /// They can then be answered without waiting.
    pub fn prefetch(&self, reads: &[Request]) -> bool {
        self.overlay.prefetch(|| reads.iter().for_each(|request| _ = self.read(request)))
    }

    /// Applies a committed batch, and passes each request's reply to `answer` in order.
    pub fn apply(&mut self, batch: &Batch, mut answer: impl FnMut(Result<Reply, Oversized>)) {
        if batch.begins_term() {
            // The first format took its time for 0, and a log of that format must replay as it ran.
            if self.format == format::FIRST_VERSION {
                self.summary.outcomes.note_time(0);
            }
            self.sweep_after = self.summary.outcomes.has_records().then_some(0);
            return;
        }
        if !batch.is_first_format {
            self.format = self.format.max(format::VERSION);
        }
        let (outcomes, overlay) = (&mut self.summary.outcomes, &mut self.overlay);
        if batch.requests.is_empty() && self.index.is_none() {
            let mut first = outcomes.index_first(batch.unix_micros, overlay);
            outcomes.forget_before(batch.unix_micros, &mut first, overlay);
            return self.plan_sweep(&first, batch.unix_micros);
        }
        let cached = self.index.take().map(|index| *index);
        let mut index = cached.unwrap_or_else(|| outcomes.index(batch.unix_micros, overlay));
        outcomes.forget_before(batch.unix_micros, &mut index, overlay);
        outcomes.check(&index, overlay);
        let version = self.summary.version;
        for (place, request) in batch.requests.iter().enumerate() {
            answer(self.run_once(request, batch.allowance(place), &mut index));
        }
        if self.summary.version != version {
            self.summary.changed_unix_micros = batch.unix_micros;
        }
        self.summary.outcomes.spill(&mut index, &mut self.overlay);
        index.pack_distant(batch.unix_micros);
        self.plan_sweep(&index, batch.unix_micros);
        let ahead = self.summary.resendable_until_unix_micros.saturating_sub(batch.unix_micros);
        if ahead > NEAR_MICROS && !batch.requests.is_empty() {
            self.backdate = self.summary.outcomes.time_that_makes_room();
        }
        *self.index = (!index.is_empty()).then(|| Box::new(index));
    }

    /// If the last entry left records of outcomes, the time after which a batch without requests
    /// should be applied to forget them.
    pub fn sweep_after(&self) -> Option<u64> {
        self.sweep_after
    }

    /// The time for a batch without requests that should be applied now, if any.
    ///
    /// The group keeps outcomes from a jump of the clocks that its entries' times have not shown. Each
    /// such jump will leave a gap, and only an entry whose time goes back makes room for many.
    pub fn backdate(&self) -> Option<u64> {
        self.backdate
    }

    /// Answers a request that does not write.
    pub fn read(&self, request: &Request) -> Reply {
        let (outcome, edits) =
            operations::run(request, &self.overlay, &mut { self.summary.numbers });
        assert!(edits.changes.is_empty(), "a write must go through the log");
        Reply { tag: 0, outcome: Some(outcome), version: self.summary.version, time: 0 }
    }

    /// The new summary and the changes, which must be stored together.
    pub fn close(self) -> (Bytes, Vec<Change>) {
        let (summary, changes) = self.finish();
        (summary.into(), changes)
    }

    fn finish(mut self) -> (Vec<u8>, Vec<Change>) {
        let (changes, difference) = self.overlay.into_changes();
        self.summary.sums = self.summary.sums.plus(difference);
        (self.summary.encode(self.format), changes)
    }

    fn adopt(&mut self, adoption: &Adoption) {
        if self.summary.adoptions == adoption.after {
            self.summary.sums = self.summary.sums.plus(adoption.surplus);
            self.summary.adoptions = adoption.after.saturating_add(1);
        }
    }

    /// One sweep is enough for all records, unless a clock that was far ahead left some. Nothing
    /// waits for those.
    fn plan_sweep(&mut self, index: &Index, now: u64) {
        let is_near = |deadline: &u64| deadline.saturating_sub(now) <= NEAR_MICROS;
        let last = Some(self.summary.resendable_until_unix_micros).filter(is_near);
        let time = |first| if first < now { 0 } else { last.unwrap_or(first) };
        self.sweep_after = index.first_deadline().filter(is_near).map(time);
    }

    fn run_once(
        &mut self,
        request: &Request,
        allowance: u32,
        index: &mut Index,
    ) -> Result<Reply, Oversized> {
        let is_superseded = (1..self.summary.restore_epoch).contains(&request.restore_epoch);
        self.summary.restore_epoch = self.summary.restore_epoch.max(request.restore_epoch);
        let greatest = self.summary.restore_epoch;
        let superseded = || Ok(Refusal::superseded(greatest).into());
        let Some(write) = Identity::of(request) else {
            return if is_superseded { superseded() } else { self.run(request, u32::MAX) };
        };
        match self.summary.outcomes.recall(&write, index, &self.overlay) {
            Recall::Seen(reply) => Ok(reply),
            Recall::Forgotten => Ok(Refusal::new(Reason::Expired, "").into()),
            Recall::New if is_superseded => superseded(),
            Recall::Reused => Ok(Refusal::new(Reason::Invalid, REUSED_ID).into()),
            Recall::New => {
                let reply = self.run(request, allowance)?;
                let until = &mut self.summary.resendable_until_unix_micros;
                *until = request.deadline_unix_micros.max(*until);
                self.summary.outcomes.remember(write, &reply, index, &mut self.overlay);
                Ok(reply)
            }
        }
    }

    fn run(&mut self, request: &Request, allowance: u32) -> Result<Reply, Oversized> {
        let mut numbers = self.summary.numbers;
        let (outcome, edits) = operations::run(request, &self.overlay, &mut numbers);
        let is_change = matches!(outcome, Outcome::Done(_)) && request.writes();
        let version = match request.restore_epoch {
            // It makes copies alike again, of which one may have counted a write that the others aborted.
            epoch @ 1.. if is_change && self.overlay.group == METADATA_GROUP => epoch,
            _ => self.summary.version + u64::from(is_change),
        };
        let reply = Reply { tag: 0, outcome: Some(outcome), version, time: 0 };
        let reply_bytes = reply.encoded_len();
        let excess = reply_bytes.saturating_sub(allowance as usize);
        if excess > 0 && excess > request.encoded_len() {
            return Err(Oversized { reply_bytes });
        }
        (self.summary.version, self.summary.numbers) = (version, numbers);
        if is_change && self.summary.time.max(self.entry_time) != 0 {
            self.summary.time = self.entry_time.max(self.summary.time + 1);
        }
        self.overlay.extend(edits);
        Ok(reply)
    }
}
