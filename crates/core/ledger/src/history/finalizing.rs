//! Unfinalized changes, which wait until no intent can commit at an earlier time.
//!
//! Such a change has had its effect on the keys, but not in the order of time, so its running
//! balances are unknown. It waits in a *backlog* of records. Each record is sorted, and is kept
//! under its first time. Meanwhile each of its keys has a *finalized value*: the key's value after
//! the last finalized change, with a count of the changes that wait.
//!
//! Finalizing *moves* a change, and what it has replaced, from the backlog to history. A record
//! says in its key how much that is, if it is more than usual, and an entry takes only the records
//! that disk space was counted for.

mod backlog;
pub(super) mod lookup;

use super::{Added, Group, KeyChange, Label, Parties, RECORD, Recorder};
use crate::{
    encoding::{Writer, whole, whole_if_any},
    keys::Account,
    numbers,
    overlay::{Overlay, Slot},
};
pub use backlog::RoomToFinalize;
pub(crate) use backlog::room_to_finalize;
use bytes::Bytes;
use quillmark_model::section::FINALIZED_VALUES;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// Enough for a payment with the longest memo.
const USUAL_CHANGE_BYTES: usize = 2 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Unfinalized {
    time: u64,
    /// The rest of it, as [`Details`]. They are followed by `moved`, unless that is 0.
    details: Bytes,
    /// What it moves beyond the usual.
    #[serde(skip)]
    moved: u32,
}

/// It begins with the id, which orders changes of equal time.
#[derive(Serialize, Deserialize)]
struct Details<'a> {
    #[serde(serialize_with = "whole")]
    id: &'a [u8],
    #[serde(serialize_with = "whole")]
    account: &'a [u8],
    accounts: u32,
    #[serde(serialize_with = "whole")]
    memo: &'a [u8],
    #[serde(borrow)]
    origin: Origin<'a>,
    keys: SmallVec<[KeyEffect<'a>; 2]>,
}

#[derive(Serialize, Deserialize)]
struct KeyEffect<'a>(#[serde(serialize_with = "whole")] &'a [u8], #[serde(borrow)] Effect<'a>);

/// What kind of write has made a change.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Origin<'a> {
    Plain,
    Transaction,
    /// Either, if it has an outbox or parties.
    Detailed {
        is_transaction: bool,
        #[serde(serialize_with = "whole")]
        outbox: &'a [u8],
        parties: Parties<'a>,
    },
}

impl<'a> Details<'a> {
    fn new(
        account: Account<'a>,
        Label { id, accounts, memo, is_transaction, outbox, parties, .. }: Label<'a>,
        keys: SmallVec<[KeyEffect<'a>; 2]>,
    ) -> Details<'a> {
        let origin = match outbox.is_empty() && parties.is_empty() {
            false => Origin::Detailed { is_transaction, outbox, parties },
            true if is_transaction => Origin::Transaction,
            true => Origin::Plain,
        };
        Details { id, account: account.name, accounts, memo, origin, keys }
    }

    fn label(&self, time: u64) -> Label<'a> {
        let Details { id, accounts, memo, origin, .. } = *self;
        let (is_transaction, outbox, parties) = match origin {
            Origin::Detailed { is_transaction, outbox, parties } => {
                (is_transaction, outbox, parties)
            }
            _ => (matches!(origin, Origin::Transaction), &[][..], Parties::default()),
        };
        Label { time, id, accounts, memo, is_transaction, outbox, parties }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Effect<'a> {
    Add(i64),
    Set(#[serde(serialize_with = "whole_if_any")] Option<&'a [u8]>),
    /// The sum of several.
    Adds(i64),
}

#[derive(Serialize, Deserialize)]
pub(super) struct FinalizedValue<'a> {
    waiting: u64,
    #[serde(serialize_with = "whole_if_any")]
    pub(super) value: Option<&'a [u8]>,
}

impl FinalizedValue<'_> {
    pub(super) fn decode(bytes: &[u8]) -> Option<FinalizedValue<'_>> {
        postcard::from_bytes(bytes).ok()
    }
}

impl Recorder {
    /// Keeps the write as a change that has yet to be finalized. Only an entry that `is_second`
    /// notes what it will move.
    pub(crate) fn defer(
        &mut self,
        account: Account<'_>,
        label: Label<'_>,
        is_second: bool,
        group: &mut Group<'_, '_>,
    ) {
        let (time, overlay) = (label.time, &mut *group.overlay);
        let has_backlog = group.finalization.first_unfinalized.is_some();
        let keys = self.changed_keys.keys().map(|KeyChange { key, before, after, added }| {
            let slot = finalized_value_of(account, key, has_backlog, overlay);
            let old = finalized_value_in(slot, overlay)
                .unwrap_or(FinalizedValue { waiting: 0, value: before });
            let new = encode(&FinalizedValue { waiting: old.waiting.saturating_add(1), ..old });
            overlay.edits.set(slot, Some(&new));
            let effect = match added {
                Added::Unknown => Effect::Set(after),
                Added::One(delta) => Effect::Add(delta),
                Added::Several(sum) => Effect::Adds(sum),
            };
            KeyEffect(key, effect)
        });
        let mut details = encode(&Details::new(account, label, keys.collect()));
        let bytes = if is_second { details.len() + self.changed_keys.replaced_bytes() } else { 0 };
        let moved = bytes.saturating_sub(USUAL_CHANGE_BYTES) as u32;
        if moved > 0 {
            details.value(&moved);
        }
        self.unfinalized.push(Unfinalized { time, details: details.into(), moved });
    }

    /// The same for each of some `credits`, whose sum the write has added to its one key.
    pub(crate) fn defer_credits<'a>(
        &mut self,
        account: Account<'_>,
        credits: impl ExactSizeIterator<Item = (Label<'a>, i64)>,
        group: &mut Group<'_, '_>,
    ) {
        let KeyChange { key, before, .. } = self.changed_keys.keys().next().expect("it has added");
        let (has_backlog, overlay) =
            (group.finalization.first_unfinalized.is_some(), &mut *group.overlay);
        let slot = finalized_value_of(account, key, has_backlog, overlay);
        let old = finalized_value_in(slot, overlay)
            .unwrap_or(FinalizedValue { waiting: 0, value: before });
        let waiting = old.waiting.saturating_add(credits.len() as u64);
        let new = encode(&FinalizedValue { waiting, ..old });
        overlay.edits.set(slot, Some(&new));
        let mut all = Vec::with_capacity(128 * credits.len());
        let ends = Vec::from_iter(credits.map(|(label, amount)| {
            all.value(&Details::new(
                account,
                label,
                smallvec![KeyEffect(key, Effect::Add(amount))],
            ));
            (label.time, all.len())
        }));
        let (all, mut start) = (Bytes::from(all), 0);
        self.unfinalized.extend(ends.into_iter().map(|(time, end)| Unfinalized {
            time,
            details: all.slice(std::mem::replace(&mut start, end)..end),
            moved: 0,
        }));
    }

    /// Records the changes that are before `limit`, or the first of them, and stores the others.
    pub(super) fn finalize(&mut self, limit: u64, room: usize, group: &mut Group<'_, '_>) {
        let untaken = backlog::take(&mut self.unfinalized, limit, room, group);
        self.unfinalized.sort_by(|a, b| (a.time, &a.details).cmp(&(b.time, &b.details)));
        let limit = untaken.map_or(limit, |first| first.min(limit));
        let count = self.unfinalized.partition_point(|it| it.time < limit);
        for place in 0..count {
            let (time, details) = (
                self.unfinalized[place].time,
                std::mem::take(&mut self.unfinalized[place].details),
            );
            let finalized = self.finalize_one(time, &details, group);
            group.overlay.demand(RECORD, finalized);
        }
        let first = self.unfinalized.get(count).map(|it| it.time);
        group.finalization.first_unfinalized = first.into_iter().chain(untaken).min();
        backlog::store(&self.unfinalized[count..], group);
        self.unfinalized.clear();
    }

    fn finalize_one(&mut self, time: u64, details: &[u8], group: &mut Group<'_, '_>) -> Option<()> {
        let details: Details<'_> = postcard::from_bytes(details).ok()?;
        let (label, Details { account, keys, .. }) = (details.label(time), details);
        let (account, mut digits) = (Account::new(account), itoa::Buffer::new());
        self.changed_keys.begin(usize::MAX);
        for KeyEffect(key, effect) in keys {
            let slot = finalized_value_of(account, key, true, group.overlay);
            let FinalizedValue { waiting, value: before } =
                finalized_value_in(slot, group.overlay)?;
            let (after, added) = match effect {
                Effect::Set(after) => (after, Added::Unknown),
                Effect::Add(delta) | Effect::Adds(delta) => {
                    // Escrow has shown that no order overflows.
                    let sum = numbers::parse(before)?.wrapping_add(delta);
                    let added =
                        if let Effect::Add(_) = effect { Added::One } else { Added::Several };
                    (Some(digits.format(sum).as_bytes()), added(delta))
                }
            };
            self.changed_keys.note(KeyChange { key, before, after, added });
            let left = (waiting > 1)
                .then(|| encode(&FinalizedValue { waiting: waiting - 1, value: after }));
            group.overlay.edits.set(slot, left.as_deref());
        }
        self.record(account, label, group);
        Some(())
    }
}

/// Reads a key's finalized value. Unless it `may_be_stored`, only the present entry can have made
/// one.
pub(super) fn finalized_value_of(
    account: Account<'_>,
    key: &[u8],
    may_be_stored: bool,
    overlay: &mut Overlay<'_>,
) -> Slot {
    overlay.edits.release();
    if may_be_stored {
        return overlay.load(FINALIZED_VALUES, account, key);
    }
    let slot = overlay.edits.slot(|out| account.write_key(FINALIZED_VALUES, key, out));
    overlay.edits.load(slot, |_, _, _| false);
    slot
}

pub(super) fn finalized_value_in<'a>(
    slot: Slot,
    overlay: &'a Overlay<'_>,
) -> Option<FinalizedValue<'a>> {
    overlay.demand(RECORD, FinalizedValue::decode(overlay.edits.value(slot)?))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(160);
    bytes.value(value);
    bytes
}
