//! Reads all of a group's changes in a span of time, account by account.

use super::{
    RECORD,
    cutoff::Cutoff,
    finalizing::FinalizedValue,
    page, preimages,
    statement::{CHANGES_BYTES, Sketch, sketch},
    walk::{Met, Next, Place, walk},
};
use crate::{Head, keys::Account, overlay::Overlay};
use bytes::Bytes;
use prost::Message;
use quillmark_model::{
    Data, GroupId, ReplicaId,
    section::{ENTRIES, FINALIZED_VALUES},
};
use quillmark_proto::{Change, Refusal, refusal::Reason};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// Each may take a read of the disk, and in a history RPC the group's writes wait meanwhile.
const MAX_LONG_VALUES: usize = 256;

/// Asks for the changes in `(after, through]` of the accounts with these `hashes`, as far as that is final.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TimeRange {
    pub after: u64,
    pub through: u64,
    pub hashes: RangeInclusive<u64>,
    pub from: Place,
}

/// Some of those.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// As in [`RecentChanges`](super::RecentChanges).
    pub changes: Bytes,
    /// How far the span is final. The rest of it must be asked for with this.
    pub through: u64,
    /// The accounts that it has dealt with have no further change up to this time, which is final too.
    pub quiet_through: u64,
    /// The time of the group's last.
    pub last_change: u64,
    /// Where the rest begins, if there is any.
    pub rest: Option<Place>,
}

/// The changes of an excerpt, each with its place among those of its account and time, and where the rest begins.
struct Outline {
    sketches: Vec<(Sketch, u32)>,
    rest: Option<Place>,
}

impl TimeRange {
    /// Reads what `replica` has stored, on any thread and while its group goes on. It rests on that one copy.
    pub fn read_stored(
        &self,
        data: &dyn Data,
        group: GroupId,
        replica: ReplicaId,
    ) -> Option<Excerpt> {
        let look = || {
            let applied = data.applied(group).filter(|it| it.replica == replica)?;
            // Merges may drop what has expired at any moment.
            let head = Head::of(&applied).filter(|it| it.bounds.kept_after <= self.after)?;
            (!data.is_quarantined(group, applied.copy)).then_some((applied.copy, head))
        };
        let (copy, head) = look()?;
        let mut overlay = Overlay::new(data, (group, copy), &[], false);
        overlay.step_aside();
        let excerpt = self.read((head.final_through, head.bounds.last_change), &overlay).ok()?;
        (look()?.0 == copy).then_some(excerpt)
    }

    pub(crate) fn read(
        &self,
        (final_through, last_change): (u64, u64),
        overlay: &Overlay<'_>,
    ) -> Result<Excerpt, Refusal> {
        let &TimeRange { after, ref hashes, ref from, .. } = self;
        let (through, mut quiet_through) = (self.through.min(final_through), final_through);
        let (mut sketches, mut bytes, mut long_values, mut kept_after) = (Vec::new(), 0, 0, 0);
        let note_cutoff = &mut |account: Account<'_>, cutoff: Cutoff| {
            if hashes.contains(&account.hash) {
                kept_after = cutoff.kept_after.max(kept_after);
            }
        };
        let rest = walk(overlay, (from, after), note_cutoff, &mut |met| {
            let Met { account, last_time, value, .. } = met;
            if !hashes.contains(&account.hash) {
                return Some(Next::Account);
            }
            let done = if account.name == from.account {
                (from.after.saturating_add(1), from.further)
            } else {
                (0, 0)
            };
            let lines = page::decode(last_time, value)?.changes;
            let ties = lines.chunk_by(|one, next| one.label.time == next.label.time);
            for (tie, line) in ties.flat_map(|tied| (0..).zip(tied)) {
                let time = line.label.time;
                if time > through {
                    quiet_through = quiet_through.min(time - 1);
                    return Some(Next::Account);
                }
                if time <= after || (time, tie) < done {
                    continue;
                }
                if bytes >= CHANGES_BYTES || long_values >= MAX_LONG_VALUES {
                    return Some(Next::Stop(place_before(account.name, time, tie)));
                }
                let sketch = sketch(account, line);
                (bytes, long_values) =
                    (bytes + sketch.0.encoded_len(), long_values + sketch.1.len());
                sketches.push((sketch, tie));
            }
            Some(Next::Page)
        });
        if after < kept_after {
            let message = format!("changes up to {kept_after} have expired");
            return Err(Refusal::new(Reason::TooOld, message));
        }
        let mut outline = Outline { sketches, rest };
        outline.fill_with_finalized_values(overlay);
        let (changes, rest) = outline.finish(overlay);
        Ok(Excerpt { changes, through, quiet_through, last_change, rest })
    }
}

/// A value that is replaced goes from its key to a finalized value, and from there to a preimage.
/// Looking in that order finds it though the group is being written.
impl Outline {
    fn fill_with_finalized_values(&mut self, overlay: &Overlay<'_>) {
        let mut bytes = 0;
        for (count, ((change, long), tie)) in self.sketches.iter_mut().enumerate() {
            if bytes >= CHANGES_BYTES {
                self.rest = Some(place_before(&change.account, change.time, *tie));
                return self.sketches.truncate(count);
            }
            let account = Account::new(&change.account);
            for &place in &*long {
                let it = &mut change.keys[place];
                it.value = overlay.get(&account.key_in(ENTRIES, &it.key)).map(Bytes::from);
                if let Some(finalized_value) =
                    overlay.get(&account.key_in(FINALIZED_VALUES, &it.key))
                {
                    let finalized_value =
                        overlay.demand(RECORD, FinalizedValue::decode(&finalized_value));
                    it.value = finalized_value.and_then(|it| it.value).map(Bytes::copy_from_slice);
                }
                bytes += it.value.as_ref().map_or(0, Bytes::len);
            }
        }
    }

    fn finish(self, overlay: &Overlay<'_>) -> (Bytes, Option<Place>) {
        let long_keys = self.sketches.iter().flat_map(|((change, long), _)| {
            let account = Account::new(&change.account);
            long.iter().map(move |&place| (account, &change.keys[place].key[..], change.time))
        });
        let mut are_replaced = preimages::exist_after(long_keys, overlay).into_iter();
        let mut changes = Vec::new();
        for ((mut change, long), tie) in self.sketches {
            let Change { ref account, time, ref mut keys, .. } = change;
            if changes.len() >= CHANGES_BYTES {
                return (changes.into(), Some(place_before(account, time, tie)));
            }
            for place in long.into_iter().filter(|_| are_replaced.next() == Some(true)) {
                let old =
                    preimages::first_after(Account::new(account), &keys[place].key, time, overlay);
                keys[place].value = old.flatten().map(Bytes::from);
            }
            prost::encoding::message::encode(1, &change, &mut changes);
        }
        (changes.into(), self.rest)
    }
}

fn place_before(account: &[u8], time: u64, tie: u32) -> Place {
    Place { account: account.into(), after: time - 1, further: tie }
}
