//! The records in which changes wait to be finalized, and which of them an entry takes.
//!
//! A record's key has its first time, a serial number, and what its changes move unless that is 0.

use super::{Details, Group, RECORD, Unfinalized};
use crate::{
    content_checksum::weight,
    encoding::Writer,
    history::time_of,
    overlay::{Overlay, Span},
};
use quillmark_model::section::BACKLOG;
use std::{num::NonZero, ops::Range};

/// An entry takes no further record once it has this much.
const FINALIZED_PER_ENTRY: usize = 1024;
const FINALIZED_BYTES: usize = 1 << 20;
/// What any entry may move beyond its growth, and what one that only finalizes is given.
const USUAL_MOVED_BYTES: usize = 32 << 10;
const MOVED_PER_ENTRY: u32 = 4 << 20;
/// So much is looked through for large values, and more for each that is found.
const SOUGHT_BYTES: usize = 128 << 10;
/// A record ends once its size, or what it moves, has passed this.
const RECORD_BYTES: usize = 16 << 10;

/// The growth that an entry needs to finalize the next changes. With none, a prune will do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RoomToFinalize(NonZero<u16>);

impl RoomToFinalize {
    /// Every replica keeps one, so it is rounded up to this.
    const UNIT_BYTES: u32 = 16 << 10;

    fn new(bytes: u32) -> RoomToFinalize {
        let units = bytes.div_ceil(Self::UNIT_BYTES).try_into().unwrap_or(u16::MAX);
        RoomToFinalize(NonZero::<u16>::MIN.saturating_add(units))
    }

    /// How much it is.
    pub fn bytes(self) -> u32 {
        u32::from(self.0.get() - 1) * Self::UNIT_BYTES
    }
}

/// Adds the records that begin before `limit` to an entry's own `changes`, or the first of them, as far as
/// the room that was `counted` for it allows. Returns where the next begins.
pub(super) fn take(
    changes: &mut Vec<Unfinalized>,
    limit: u64,
    counted: usize,
    group: &mut Group<'_, '_>,
) -> Option<u64> {
    let first = group.finalization.first_unfinalized?;
    if first >= limit {
        return Some(first);
    }
    // That is for a table and for history, so an entry can finalize as much as it defers.
    let mut room = USUAL_MOVED_BYTES + counted;
    let (mut taken, mut next, mut bytes) = (Vec::new(), None, 0);
    let (overlay, most) = (&*group.overlay, changes.len() + FINALIZED_PER_ENTRY);
    visit(first, overlay, |(time, moved), key, value| {
        let is_full = changes.len() >= most || bytes >= FINALIZED_BYTES;
        if time >= limit || is_full && time > first || moved as usize > room {
            next = Some(time);
            return Some(false);
        }
        let mut rest = value;
        while !rest.is_empty() {
            let mut change: Unfinalized;
            (change, rest) = postcard::take_from_bytes(rest).ok()?;
            if moved > 0
                && let (Details { .. }, end @ [_, ..]) =
                    postcard::take_from_bytes(&change.details).ok()?
            {
                change.moved = postcard::from_bytes(end).ok()?;
            }
            changes.push(change);
        }
        (bytes, room) = (bytes + value.len(), room - moved as usize);
        taken.push((key.to_vec(), weight(key, value)));
        Some(true)
    });
    overlay.demand(RECORD, (!taken.is_empty() || next == Some(first)).then_some(()));
    taken.into_iter().for_each(|(key, weight)| group.overlay.overwrite(&key, weight, None));
    next
}

/// For the next records, of those that begin within `times`.
#[cold]
pub(crate) fn room_to_finalize(times: Range<u64>, overlay: &Overlay<'_>) -> RoomToFinalize {
    let (mut room, mut bytes) = (0_u32, 0);
    visit(times.start, overlay, |(time, moved), _, value| {
        let more = room.saturating_add(moved);
        let is_taken = time == times.start
            || time < times.end
                && more <= MOVED_PER_ENTRY
                && bytes < FINALIZED_BYTES.min(SOUGHT_BYTES + room as usize);
        (room, bytes) = (if is_taken { more } else { room }, bytes + value.len());
        Some(is_taken)
    });
    RoomToFinalize::new(if room as usize > USUAL_MOVED_BYTES { room } else { 0 })
}

/// Shows each record from the time `first` on, with its time and what it moves, until `show` returns false.
fn visit(
    first: u64,
    overlay: &Overlay<'_>,
    mut show: impl FnMut((u64, u32), &[u8], &[u8]) -> Option<bool>,
) {
    overlay.scan(Span::ascending(&key(first, 0, 0), &[BACKLOG + 1]), &mut |key, value| {
        overlay.demand(RECORD, split_key(key).and_then(|it| show(it, key, value))) == Some(true)
    });
}

pub(super) fn store(mut changes: &[Unfinalized], group: &mut Group<'_, '_>) {
    while let Some(first) = changes.first() {
        let (serial, mut record, mut moved) = (group.finalization.next_serial, Vec::new(), 0_u32);
        while record.len().max(moved as usize) <= RECORD_BYTES
            && let Some(change) = changes.split_off_first()
        {
            record.value(change);
            moved = moved.saturating_add(change.moved);
        }
        group.overlay.overwrite(&key(first.time, serial, moved), 0, Some(&record));
        group.finalization.next_serial = serial.wrapping_add(1);
    }
}

pub(super) fn key(first_time: u64, serial: u32, moved: u32) -> Vec<u8> {
    let end = if moved > 0 { &moved.to_be_bytes()[..] } else { &[] };
    [&[BACKLOG][..], &first_time.to_be_bytes(), &serial.to_be_bytes(), end].concat()
}

fn split_key(key: &[u8]) -> Option<(u64, u32)> {
    let moved = match key.get(1 + 8 + 4..)? {
        [] => 0,
        end => u32::from_be_bytes(end.try_into().ok()?),
    };
    Some((time_of(&key[..1 + 8])?, moved))
}
