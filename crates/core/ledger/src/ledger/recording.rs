//! Which writes make history, and whether their changes must wait to be finalized.

use super::Ledger;
use crate::{
    history::{Group, Label, RecentChanges, Recorder, RoomToFinalize, room_to_finalize},
    keys::Account,
    summary::Summary,
};
use quillmark_model::METADATA_GROUP;
use quillmark_proto::limits::RESTORE_ACCOUNT;

impl<'a> Ledger<'a> {
    /// Whether a plain write to this account makes a change. While others wait to be finalized it
    /// must, or their running balances would lack it.
    pub(super) fn keeps_history(&self, account: Account<'_>) -> bool {
        let is_own =
            account.name == RESTORE_ACCOUNT.as_bytes() || self.overlay.group() == METADATA_GROUP;
        self.must_defer() || !is_own && self.next_time() != 0
    }

    /// Whether a plain write may lose its change at once. It is not known which accounts have had transactions.
    pub(super) fn may_forgo(&self) -> bool {
        self.header.is_short && !self.summary.bounds.has_transacted && !self.must_defer()
    }

    /// Whether a change at the group's next time could yet be overtaken, or would overtake others.
    pub(super) fn must_defer(&self) -> bool {
        let finalization = &self.summary.finalization;
        self.summary.tally.has_intents()
            || finalization.first_unfinalized.is_some()
            || self.recorder.as_ref().is_some_and(|it| it.has_unfinalized(finalization))
    }

    /// Makes a change of the operations that have just run.
    pub(super) fn record(&mut self, account: Account<'_>, label: Label<'_>, is_deferred: bool) {
        let is_second = self.header.is_second;
        match self.history() {
            (recorder, mut group) if is_deferred => {
                recorder.defer(account, label, is_second, &mut group)
            }
            (recorder, mut group) => recorder.record(account, label, &mut group),
        }
    }

    /// No page may go on past a write that makes no change, or past an expiry.
    pub(super) fn end_pages(&mut self) {
        if let Some(recorder) = &mut self.recorder {
            recorder.end_pages(&mut self.overlay);
        }
    }

    /// Must come after each entry's requests, once the oldest vote is known. Prunes finalize what
    /// it leaves.
    pub(super) fn close_history(&mut self) {
        let weight = self.weight;
        if self.recorder.is_some() || self.summary.finalization.first_unfinalized.is_some() {
            let oldest_vote = self.summary.tally.oldest_vote();
            let (recorder, mut group) = self.history();
            recorder.close(oldest_vote, weight, &mut group);
        }
    }

    /// See [`Findings`](crate::Findings).
    pub(crate) fn owed_finalizing(&self) -> Option<RoomToFinalize> {
        let Summary { finalization, tally, .. } = &self.summary;
        let times = finalization.first_unfinalized?..tally.oldest_vote().unwrap_or(u64::MAX);
        (!times.is_empty()).then(|| room_to_finalize(times, &self.overlay))
    }

    /// Has the present entry keep its [`RecentChanges`].
    pub(crate) fn gather_recent_changes(&mut self) {
        self.recorder.get_or_insert_default().recent_after = Some(self.summary.bounds.last_change);
    }

    pub(crate) fn recent(&self) -> Option<Box<RecentChanges>> {
        self.recorder.as_ref()?.recent(self.summary.bounds.last_change)
    }

    pub(super) fn history(&mut self) -> (&mut Recorder, Group<'_, 'a>) {
        let Ledger { overlay, summary, recorder, .. } = self;
        let (finalization, bounds) = (&mut summary.finalization, &mut summary.bounds);
        let group = Group { overlay, finalization, bounds, numbers: summary.numbers };
        (recorder.get_or_insert_default(), group)
    }
}
