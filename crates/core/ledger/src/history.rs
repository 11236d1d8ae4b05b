//! What each write did to an account, in the order of ledger time: multi-version storage, kept as
//! an undo log.
//!
//! An account's changes are kept in [pages](page), one or more for each entry. A long value is
//! stored once: under its own key while it is current, and afterwards in the [preimage](preimages)
//! of the change that replaced it. Pages and preimages are written once, under keys that end in
//! their time, and have a checksum of their own. No operation can name them.
//!
//! Decisions arrive out of order. So while a group has intents, its changes wait until they are
//! [finalized](finalizing).
//!
//! Old changes [expire](expiry), but for an account's [opening]. The feed takes the
//! [newest](recent_changes) from memory, and reads others by [time range](time_range). A [cut]
//! undoes the changes after its time, and a restore [loads](load) the others. A [survey] does the
//! same for one key, and freezes nothing.

mod audit;
mod backup_record;
mod bounds;
mod changed_keys;
mod compat;
mod cut;
mod cutoff;
mod decodability;
mod expiry;
mod finalizing;
mod import;
mod load;
mod opening;
mod outbox;
mod outcome_lookup;
mod page;
mod parties;
mod pieces;
mod preimages;
mod recency;
mod recent_changes;
mod rpc;
mod section;
mod statement;
mod survey;
mod time_range;
mod walk;

pub use audit::{Audit, Remains};
pub use backup_record::write_order;
pub use bounds::{HistoryBounds, Thresholds};
pub(crate) use changed_keys::{Added, ChangedKeys, KeyChange};
pub use compat::beginning::Beginning;
pub use compat::oldest::UsedHead;
pub use cut::{CutReader, NoCut};
pub use decodability::Decodability;
pub use expiry::Expiry;
pub use import::{Import, rewind, time_of_record};
pub use load::Load;
pub(crate) use load::Unloaded;
pub use outbox::Collection;
pub(crate) use outbox::OutboxLeg;
pub(crate) use outcome_lookup::visit_finalized;
pub use outcome_lookup::{LookupResult, OutcomeLookup, visit_commits};
pub(crate) use parties::Parties;
pub use pieces::pieces_of;
pub(crate) use recency::has_change_after;
pub use recent_changes::RecentChanges;
pub use rpc::HistoryRpc;
pub(crate) use statement::answer;
pub use survey::GroupSurvey;
pub use time_range::{Excerpt, TimeRange};
pub use walk::Place;

use crate::{
    keys::Account,
    numbers::NumberNames,
    operations::locate,
    overlay::Overlay,
    pool::{FreeList, MAX_KEPT_BYTES, Reusable},
};
use bytes::Bytes;
use cutoff::Cutoff;
pub use finalizing::RoomToFinalize;
use finalizing::Unfinalized;
pub(crate) use finalizing::room_to_finalize;
use page::OpenPages;
use serde::{Deserialize, Serialize};
use std::thread::LocalKey;

/// What may be found malformed or missing.
const RECORD: &str = "a record of its history";
/// Nearly every change names this key. So each page brings its value forward, and it needs no preimages.
const BALANCE: &[u8] = quillmark_model::account_key::BALANCE;

/// What a group's head says of its history, once the group has had a part in a transaction.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Finalization {
    /// The earliest time of a change that is stored, and has not been finalized.
    pub(crate) first_unfinalized: Option<u64>,
    next_serial: u32,
    /// The time of the cut whose history is being [loaded](load), or 0.
    pub(crate) loading: u64,
}

/// A change, but for its keys.
#[derive(Clone, Copy)]
pub(crate) struct Label<'a> {
    pub(crate) time: u64,
    pub(crate) id: &'a [u8],
    pub(crate) accounts: u32,
    pub(crate) memo: &'a [u8],
    pub(crate) is_transaction: bool,
    /// The [legs](OutboxLeg) that it owes to other groups. Only the first change of a payment has any.
    pub(crate) outbox: &'a [u8],
    pub(crate) parties: Parties<'a>,
}

/// The parts of a ledger that history works on.
pub(crate) struct Group<'a, 'b> {
    pub(crate) overlay: &'a mut Overlay<'b>,
    pub(crate) finalization: &'a mut Finalization,
    pub(crate) bounds: &'a mut HistoryBounds,
    pub(crate) numbers: NumberNames,
}

/// The history that the present entry makes.
#[derive(Default)]
pub(crate) struct Recorder {
    /// Of the operations that have just run.
    pub(crate) changed_keys: ChangedKeys,
    pages: OpenPages,
    unfinalized: Vec<Unfinalized>,
    /// The time of the last change before this entry, if its recent changes are wanted.
    pub(crate) recent_after: Option<u64>,
    told: Vec<u8>,
    /// Room for the legs that a change lists. It is empty between changes.
    pub(crate) listed_legs: Vec<u8>,
}

impl Recorder {
    /// Whether any change, of this entry or an earlier one, waits to be finalized.
    pub(crate) fn has_unfinalized(&self, finalization: &Finalization) -> bool {
        finalization.first_unfinalized.is_some() || !self.unfinalized.is_empty()
    }

    /// Records the changed keys as a change. No other may get an earlier time afterwards.
    pub(crate) fn record(
        &mut self,
        account: Account<'_>,
        label: Label<'_>,
        group: &mut Group<'_, '_>,
    ) {
        let may_be_unfinalized = self.has_unfinalized(group.finalization);
        let Recorder { changed_keys, pages, .. } = self;
        let (page, gap) = pages.page_for(account, label.time, group.overlay);
        if page.is_empty() {
            match changed_keys.keys().find(|it| it.key == BALANCE) {
                Some(balance) => page::begin(page, balance.before),
                None => {
                    page::begin(page, group.finalized_value(account, BALANCE, may_be_unfinalized))
                }
            }
        }
        let mut surplus = 0_u64;
        for it in changed_keys.keys().filter(|it| it.key != BALANCE || page::is_long(it.before)) {
            let own = preimages::add(account, it.key, label.time, it.before, group.overlay);
            surplus = surplus.wrapping_add(own);
        }
        page::append(page, (gap, surplus), label, changed_keys);
        group.bounds.note_change(label.time, label.is_transaction);
        if self.recent_after.is_some() {
            recent_changes::tell(account.name, label, changed_keys, &mut self.told);
        }
    }

    /// Keeps nothing of the account's change at `time`, so it no longer answers for any earlier time.
    pub(crate) fn forgo(&mut self, account: Account<'_>, time: u64, group: &mut Group<'_, '_>) {
        self.end_pages(group.overlay);
        let old = Cutoff::of(account, group.overlay);
        Cutoff { kept_after: time, balance_after: time, ..old }.replace(
            old,
            account,
            group.overlay,
        );
        group.bounds.note_change(time, false);
        (group.bounds.kept_after, self.recent_after) = (time, None);
    }

    /// What the entry has finalized, which ends at `through`.
    pub(crate) fn recent(&self, through: u64) -> Option<Box<RecentChanges>> {
        let after = self.recent_after.filter(|_| !self.told.is_empty())?;
        Some(Box::new(RecentChanges {
            after,
            through,
            changes: Bytes::copy_from_slice(&self.told),
        }))
    }

    pub(crate) fn end_pages(&mut self, overlay: &mut Overlay<'_>) {
        self.pages.store(overlay);
    }

    /// Must come after each entry, given the room that was counted for it.
    pub(crate) fn close(
        &mut self,
        oldest_vote: Option<u64>,
        room: usize,
        group: &mut Group<'_, '_>,
    ) {
        let limit = oldest_vote.unwrap_or(u64::MAX);
        if self.has_unfinalized(group.finalization) {
            self.finalize(limit, room, group);
        }
        self.end_pages(group.overlay);
        // The changes are about to be copied once more.
        if self.changed_keys.clear() > MAX_KEPT_BYTES {
            self.changed_keys = ChangedKeys::default();
        }
    }
}

impl Group<'_, '_> {
    /// What a key holds after the changes that have been finalized.
    fn finalized_value(
        &mut self,
        account: Account<'_>,
        key: &[u8],
        may_be_unfinalized: bool,
    ) -> Option<&[u8]> {
        let slot = finalizing::finalized_value_of(account, key, may_be_unfinalized, self.overlay);
        if self.overlay.edits.value(slot).is_some() {
            return finalizing::finalized_value_in(slot, self.overlay)?.value;
        }
        let slot = locate(account, key, self.numbers, self.overlay);
        self.overlay.edits.value(slot)
    }
}

impl Reusable for Recorder {
    fn free_list() -> &'static LocalKey<FreeList<Self>> {
        thread_local!(static FREE_LIST: FreeList<Recorder> = const { FreeList::empty() });
        &FREE_LIST
    }

    fn clear(&mut self) -> usize {
        self.unfinalized.clear();
        self.told.clear();
        self.recent_after = None;
        self.changed_keys.clear() + self.pages.clear() + self.told.capacity()
    }
}

/// The time that a record of history ends its key with.
fn time_of(key: &[u8]) -> Option<u64> {
    key.last_chunk().copied().map(u64::from_be_bytes)
}
