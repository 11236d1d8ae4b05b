//! What each write did to an account, in the order of ledger time.
//!
//! An account's changes are kept in [pages](page), one or more for each entry. A long value is stored
//! once: under its own key while it is current, and afterwards in the [preimage](preimages) of the change that
//! replaced it. Pages and preimages are written once, under keys that end in their time, and have a sum of
//! their own. No operation can name them.
//!
//! Decisions arrive out of order. So while a group has intents, its changes wait until they [settle](settling).
//!
//! Old changes [expire](expiry), but for an account's [opening]. The feed takes the newest as [news], and reads others by the [stretch].
//! A [cut] undoes the changes after its time, and a restore [loads](load) the others. A [survey] does the same for one key, and freezes nothing.

mod audit;
mod beginning;
mod cut;
mod cutoff;
mod errand;
mod expiry;
mod extent;
mod import;
mod legibility;
mod load;
mod news;
mod oldest;
mod opening;
mod outbox;
mod page;
mod parties;
mod pieces;
mod portable;
mod preimages;
mod recency;
mod section;
mod settling;
mod statement;
mod stretch;
mod survey;
mod trace;
mod trail;
mod walk;

pub use audit::{Audit, Remains};
pub use beginning::Beginning;
pub use cut::{CutReader, NoCut};
pub use errand::Errand;
pub use expiry::Expiry;
pub use extent::{Extent, Thresholds};
pub use import::{Import, rewind, time_of_record};
pub use legibility::Legibility;
pub use load::Load;
pub(crate) use load::Unloaded;
pub use news::News;
pub use oldest::UsedHead;
pub use outbox::Collection;
pub(crate) use outbox::OutboxLeg;
pub(crate) use parties::Parties;
pub use pieces::pieces_of;
pub use portable::write_order;
pub(crate) use recency::has_change_after;
pub(crate) use statement::answer;
pub use stretch::{Excerpt, Stretch};
pub use survey::GroupSurvey;
pub(crate) use trace::visit_settled;
pub use trace::{Trace, Traced, visit_commits};
pub(crate) use trail::{Added, KeyChange, Trail};
pub use walk::Place;

use crate::{
    keys::Account,
    lease::{MAX_KEPT_BYTES, Reusable, Shelf},
    numbers::NumberNames,
    operations::locate,
    overlay::Overlay,
};
use bytes::Bytes;
use cutoff::Cutoff;
use page::OpenPages;
use serde::{Deserialize, Serialize};
pub use settling::RoomToSettle;
use settling::Unsettled;
pub(crate) use settling::room_to_settle;
use std::thread::LocalKey;

/// What may be found malformed or missing.
const RECORD: &str = "a record of its history";
/// Nearly every change names this key. So each page brings its value forward, and it needs no preimages.
const BALANCE: &[u8] = quillmark_model::account_key::BALANCE;

/// What a group's head says of its history, once the group has had a part in a transaction.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Settlement {
    /// The earliest time of a change that is stored, and has not settled.
    pub(crate) first_unsettled: Option<u64>,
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
    pub(crate) settlement: &'a mut Settlement,
    pub(crate) extent: &'a mut Extent,
    pub(crate) numbers: NumberNames,
}

/// The history that the present entry makes.
#[derive(Default)]
pub(crate) struct Recorder {
    /// Of the operations that have just run.
    pub(crate) trail: Trail,
    pages: OpenPages,
    unsettled: Vec<Unsettled>,
    /// The time of the last change before this entry, if its news is wanted.
    pub(crate) news_after: Option<u64>,
    told: Vec<u8>,
    /// Room for the legs that a change lists. It is empty between changes.
    pub(crate) listed_legs: Vec<u8>,
}

impl Recorder {
    /// Whether any change, of this entry or an earlier one, waits to settle.
    pub(crate) fn has_unsettled(&self, settlement: &Settlement) -> bool {
        settlement.first_unsettled.is_some() || !self.unsettled.is_empty()
    }

    /// Records the trail as a change. No other may get an earlier time afterwards.
    pub(crate) fn record(
        &mut self,
        account: Account<'_>,
        label: Label<'_>,
        group: &mut Group<'_, '_>,
    ) {
        let may_be_unsettled = self.has_unsettled(group.settlement);
        let Recorder { trail, pages, .. } = self;
        let (page, gap) = pages.page_for(account, label.time, group.overlay);
        if page.is_empty() {
            match trail.keys().find(|it| it.key == BALANCE) {
                Some(balance) => page::begin(page, balance.before),
                None => page::begin(page, group.settled_value(account, BALANCE, may_be_unsettled)),
            }
        }
        let mut surplus = 0_u64;
        for it in trail.keys().filter(|it| it.key != BALANCE || page::is_long(it.before)) {
            let own = preimages::add(account, it.key, label.time, it.before, group.overlay);
            surplus = surplus.wrapping_add(own);
        }
        page::append(page, (gap, surplus), label, trail);
        group.extent.note_change(label.time, label.is_transaction);
        if self.news_after.is_some() {
            news::tell(account.name, label, trail, &mut self.told);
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
        group.extent.note_change(time, false);
        (group.extent.kept_after, self.news_after) = (time, None);
    }

    /// What the entry has settled, which ends at `through`.
    pub(crate) fn news(&self, through: u64) -> Option<Box<News>> {
        let after = self.news_after.filter(|_| !self.told.is_empty())?;
        Some(Box::new(News { after, through, changes: Bytes::copy_from_slice(&self.told) }))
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
        if self.has_unsettled(group.settlement) {
            self.settle(limit, room, group);
        }
        self.end_pages(group.overlay);
        // The changes are about to be copied once more.
        if self.trail.clear() > MAX_KEPT_BYTES {
            self.trail = Trail::default();
        }
    }
}

impl Group<'_, '_> {
    /// What a key holds after the changes that have settled.
    fn settled_value(
        &mut self,
        account: Account<'_>,
        key: &[u8],
        may_be_unsettled: bool,
    ) -> Option<&[u8]> {
        let slot = settling::standing_of(account, key, may_be_unsettled, self.overlay);
        if self.overlay.edits.value(slot).is_some() {
            return settling::standing_in(slot, self.overlay)?.value;
        }
        let slot = locate(account, key, self.numbers, self.overlay);
        self.overlay.edits.value(slot)
    }
}

impl Reusable for Recorder {
    fn shelf() -> &'static LocalKey<Shelf<Self>> {
        thread_local!(static SHELF: Shelf<Recorder> = const { Shelf::empty() });
        &SHELF
    }

    fn clear(&mut self) -> usize {
        self.unsettled.clear();
        self.told.clear();
        self.news_after = None;
        self.trail.clear() + self.pages.clear() + self.told.capacity()
    }
}

/// The time that a record of history ends its key with.
fn time_of(key: &[u8]) -> Option<u64> {
    key.last_chunk().copied().map(u64::from_be_bytes)
}
