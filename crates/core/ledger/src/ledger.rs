//! One group's accounts, and what an entry does to them.

mod loading;
mod recording;
mod requests;
mod steps;

use crate::{
    Adoption, Batch, EncodedReply, EntryHeader, Oversized, Unfinished, Write,
    dedup::{CachedIndex, NEAR_MICROS},
    entry::Writes,
    format,
    history::Recorder,
    overlay::{Overlay, Run},
    pool::Pooled,
    read_ahead::ReadAhead,
    summary::Summary,
};
use bytes::Bytes;
use quillmark_model::{Change, CopyId, Data, GroupId};
use quillmark_proto::Reply;
use std::{cell::Cell, iter};

/// What may be found malformed.
pub(crate) const ENTRY: &str = "an entry of its log";

/// Is given each request of an entry, in order, and what came of it.
pub(crate) type Respond<'a> = &'a mut dyn FnMut(&Write<'_>, Result<EncodedReply<'_>, Oversized>);

/// What a copy keeps in memory between turns. It can be dropped at any time, and must be if the copy
/// changes other than through a [`Ledger`].
#[derive(Default)]
pub struct Cache {
    outcomes: CachedIndex,
}

impl Cache {
    /// Roughly the memory that it holds.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.outcomes.as_ref().map_or(0, |index| index.bytes())
    }
}

/// One group's accounts, with changes that have not yet been written to the store.
pub struct Ledger<'a> {
    pub(crate) overlay: Overlay<'a>,
    pub(crate) summary: Summary,
    /// The latest format of any entry that has been applied.
    pub(crate) format: u8,
    /// That of the present entry.
    pub(crate) header: EntryHeader,
    /// What that entry was counted for: its size and its growth.
    pub(crate) weight: usize,
    /// See [`Findings`](crate::Findings).
    pub(crate) prune_after: Option<u64>,
    pub(crate) backdate: Option<u64>,
    pub(crate) unfinished: Option<Unfinished>,
    /// Whether the present entry has held a payment.
    pub(crate) has_paid: bool,
    /// The largest reply that the present step may store.
    allowed_bytes: usize,
    /// What the legs that it has tried would move to history.
    moved_bytes: usize,
    /// A hash of what the present entry has read, and no reply shows. It is 0 unless that is of the second version.
    pub(crate) grounds: Cell<u64>,
    /// No change at this time or later had been finalized before the present entry.
    open_from: u64,
    /// `None` until the entry needs it.
    recorder: Option<Pooled<Recorder>>,
    /// The last reply, and in the end the summary.
    pub(crate) encoded: Pooled<Vec<u8>>,
    index: &'a mut CachedIndex,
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
        Ledger::over(Overlay::new(data, (group, copy), &[], false), summary, cache)
    }

    #[inline(always)]
    pub(crate) fn over(overlay: Overlay<'a>, stored: &[u8], cache: &'a mut Cache) -> Ledger<'a> {
        let format = stored.first().copied().unwrap_or(format::FIRST_VERSION);
        let (summary, header, prune_after, backdate, encoded) = Default::default();
        let (index, unfinished, allowed_bytes) = (&mut cache.outcomes, None, 0);
        let mut ledger = Ledger {
            overlay,
            summary,
            format,
            header,
            weight: 0,
            prune_after,
            backdate,
            unfinished,
            has_paid: false,
            allowed_bytes,
            moved_bytes: 0,
            grounds: Cell::new(0),
            open_from: 0,
            recorder: None,
            encoded,
            index,
        };
        if ledger.overlay.demand("its summary", ledger.summary.fill(stored)).is_none() {
            ledger.summary = Summary::default();
        }
        ledger
    }

    /// Applies a batch as version 0.2 did, with no state hash, and passes each request's reply to
    /// `answer`.
    pub fn apply(&mut self, batch: &Batch, mut answer: impl FnMut(Result<Reply, Oversized>)) {
        let encoded = &mut Vec::new();
        self.run_entry(batch.encode(encoded), format::VERSION, &mut |_, result| {
            answer(result.map(EncodedReply::decode));
        });
    }

    /// The new summary and the changes, which must be stored together.
    pub fn close(mut self) -> (Bytes, Vec<Change>) {
        let mut run = Run::default();
        self.finish(&mut run);
        let changes = run.packed().map(|(key, it)| (key.to_vec(), it.map(Bytes::copy_from_slice)));
        (Bytes::copy_from_slice(&self.encoded), changes.collect())
    }

    /// Leaves the changes in `run`, which was empty, and the summary in `encoded`.
    pub(crate) fn finish(&mut self, run: &mut Run) {
        self.overlay.edits.finish(&mut self.summary.sums, run);
        self.encoded.clear();
        self.summary.encode(self.format, &mut self.encoded);
    }

    /// Runs an entry of this `format`. If that ends in a miss, the cache is as good as it was.
    pub(crate) fn run_entry(&mut self, writes: Writes<'_>, format: u8, answer: Respond<'_>) {
        let (now, has_writes) = (writes.unix_micros, !writes.is_empty());
        if now == 0 && !has_writes {
            return self.begin_term();
        }
        self.format = self.format.max(format);
        let (outcomes, was_cached) = (&mut self.summary.outcomes, self.index.is_some());
        if !was_cached && outcomes.has_records() {
            *self.index = outcomes.index(now, has_writes, &self.overlay);
        }
        outcomes.forget_before(now, self.index, &mut self.overlay);
        let is_whole = was_cached || has_writes && !self.overlay.has_missed();
        if is_whole {
            outcomes.check(self.index, &self.overlay);
        }
        self.index.iter().for_each(|index| index.warm(writes));
        self.run_writes(writes, answer);
        match self.overlay.has_missed() {
            true => self.summary.outcomes.undo(self.index),
            false => self.spill_outcomes(now, has_writes),
        }
        self.index.take_if(|index| !is_whole || index.is_empty());
    }

    /// The entry that begins a leader's term tells nothing of the time.
    #[cold]
    fn begin_term(&mut self) {
        // The first format took its time for 0, and a log of that format must replay as it ran.
        if self.format == format::FIRST_VERSION {
            self.summary.outcomes.note_time(0);
        }
        self.prune_after = self.summary.outcomes.has_records().then_some(0);
        self.close_tally(true);
    }

    fn close_tally(&mut self, begins_term: bool) {
        self.has_paid = std::mem::take(&mut self.summary.tally.has_paid);
        self.unfinished = self.summary.tally.close(begins_term);
    }

    /// Whatever else may miss belongs in here too.
    fn run_writes(&mut self, writes: Writes<'_>, answer: Respond<'_>) {
        let Summary { version, sums, adoptions, .. } = self.summary;
        self.summary.numbers.has_all_balances |=
            sums.entries() == 0 && adoptions > 0 && self.header.is_third;
        self.open_from = self.summary.tally.oldest_vote().unwrap_or(self.next_time());
        let (mut rest, mut ahead) = (writes, ReadAhead::default());
        while let Some(write) = rest.next() {
            let Some(write) = self.overlay.demand(ENTRY, write) else { break };
            let next = iter::once(write).chain(rest.flatten()).map(|it| (it.account, it.ops()));
            ahead.step(&self.overlay, self.summary.numbers, next);
            let result = self.run_once(&write);
            if self.overlay.has_missed() {
                return;
            }
            answer(&write, result.map(|()| EncodedReply(&self.encoded)));
        }
        if self.summary.version != version {
            self.summary.changed_unix_micros = writes.unix_micros;
        }
        self.close_tally(false);
        self.close_history();
    }

    /// Stores the entry's outcomes, and plans how they will be forgotten. One prune is enough for all
    /// records, unless a clock that was far ahead left some. Nothing waits for those.
    fn spill_outcomes(&mut self, now: u64, has_writes: bool) {
        let Summary { outcomes, resendable_until_unix_micros: last, .. } = &mut self.summary;
        if outcomes.is_spilling() {
            outcomes.spill(self.index, &mut self.overlay);
        }
        let is_near = |deadline: &u64| deadline.saturating_sub(now) <= NEAR_MICROS;
        if has_writes && !is_near(last) {
            self.backdate = outcomes.time_that_makes_room();
        }
        if let Some(index) = self.index {
            index.pack_distant(now);
            let last = Some(*last).filter(is_near);
            let time = |first| if first < now { 0 } else { last.unwrap_or(first) };
            self.prune_after =
                self.prune_after.or(index.first_deadline().filter(is_near).map(time));
        }
    }

    pub(crate) fn adopt(&mut self, adoption: &Adoption) {
        if self.summary.adoptions == adoption.after {
            self.summary.sums = self.summary.sums.plus(adoption.surplus);
            self.summary.numbers.has_all_balances = false;
            self.summary.adoptions = adoption.after.saturating_add(1);
        }
    }
}
