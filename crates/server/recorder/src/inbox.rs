//! What waits for the analyst. Whoever adds to it holds a lock only to push, and only after something slow.

use crate::{
    Class, Outcome, Trace,
    stall::Stall,
    time::{Micros, at},
    trace::Slow,
};
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use quillmark_proto::Reply;
use std::{
    mem,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

/// How many slow requests of each class are explained in one of the analyst's periods. The rest are only counted.
const SLOW_KEPT: [u64; Class::ALL.len()] = [100, 400, 10];
const STALLS_KEPT: usize = 4_096;
const NOTES_KEPT: usize = 256;
/// Groups share so many slots, each of which names the last of them that held a request back.
const HELD_SLOTS: usize = 1_024;
/// A slot has the time above so many bits of the group's number.
const TAG_BITS: u32 = 16;

pub(crate) struct Inbox {
    stalls: Mutex<Vec<Stall>>,
    slow: [Sample; Class::ALL.len()],
    held: Box<[AtomicU64]>,
    notes: Mutex<Vec<Note>>,
    has_notes: Condvar,
}

#[derive(Default)]
struct Sample {
    seen: AtomicU64,
    kept: Mutex<Vec<Slow>>,
}

/// What another node's analyst has sent.
pub(crate) struct Note {
    pub(crate) from: u32,
    pub(crate) bytes: Bytes,
    pub(crate) received: Micros,
}

impl Default for Inbox {
    fn default() -> Inbox {
        let (stalls, slow, notes, has_notes) = Default::default();
        let held = (0..HELD_SLOTS).map(|_| AtomicU64::new(0)).collect();
        Inbox { stalls, slow, held, notes, has_notes }
    }
}

impl Inbox {
    pub(crate) fn add_stall(&self, stall: Stall) {
        let mut stalls = self.stalls.lock();
        // The stalls of single groups can be many, and must leave room for the others.
        if stalls.len() < STALLS_KEPT / if stall.group.is_some() { 2 } else { 1 } {
            stalls.push(stall);
        }
    }

    pub(crate) fn take_stalls(&self) -> Vec<Stall> {
        mem::take(&mut self.stalls.lock())
    }

    pub(crate) fn note_held(&self, group: u64, now: Instant) {
        let (slot, tag) = self.slot_of(group);
        slot.store((at(now).max(1) as u64) << TAG_BITS | tag, Relaxed);
    }

    /// A later mark says nothing, since a request may be held only because an earlier one is slow. The two times are
    /// rounded apart.
    fn was_held_at(&self, group: u64, turn: Micros) -> bool {
        let (slot, tag) = self.slot_of(group);
        let mark = slot.load(Relaxed);
        mark != 0
            && mark % (1 << TAG_BITS) == tag
            && (mark >> TAG_BITS).abs_diff(turn.max(1) as u64) <= 2
    }

    fn slot_of(&self, group: u64) -> (&AtomicU64, u64) {
        (&self.held[group as usize % HELD_SLOTS], group / HELD_SLOTS as u64 % (1 << TAG_BITS))
    }

    pub(crate) fn add_slow(&self, trace: Trace, reply: &Reply, now: Instant) {
        let class = trace.class() as usize;
        if self.slow[class].seen.fetch_add(1, Relaxed) < SLOW_KEPT[class] {
            let (times, outcome) = (trace.times(now), Outcome::of(reply));
            let was_held = self.was_held_at(trace.group, times.taken);
            self.slow[class].kept.lock().push(Slow { trace, times, outcome, was_held, weight: 1 });
        }
    }

    /// Their weights add up to the number that were added.
    pub(crate) fn take_slow(&self) -> Vec<Slow> {
        let mut all = Vec::new();
        for (Sample { seen, kept }, most) in self.slow.iter().zip(SLOW_KEPT) {
            let mut kept = mem::take(&mut *kept.lock());
            let (left_out, count) = (seen.swap(0, Relaxed).saturating_sub(most), kept.len() as u64);
            for (index, slow) in (0..).zip(&mut kept) {
                slow.weight += left_out / count + u64::from(index < left_out % count);
            }
            all.append(&mut kept);
        }
        all
    }

    pub(crate) fn add_note(&self, from: u32, bytes: Bytes, now: Instant) {
        let mut notes = self.notes.lock();
        if notes.len() < NOTES_KEPT {
            notes.push(Note { from, bytes, received: at(now) });
        }
        drop(notes);
        self.has_notes.notify_one();
    }

    /// Waits until there are any, or until the `deadline`.
    pub(crate) fn await_notes(&self, deadline: Instant) -> Vec<Note> {
        let mut notes = self.notes.lock();
        self.has_notes.wait_while_until(&mut notes, |notes| notes.is_empty(), deadline);
        mem::take(&mut notes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::Request;
    use std::time::Duration;

    #[test]
    fn a_request_was_held_only_if_its_own_turn_sent_nothing() {
        let (inbox, arrived) = (Inbox::default(), Instant::now() + Duration::from_secs(1));
        let [turn, later] = [1_234_567, 90_000_000].map(|it| arrived + Duration::from_nanos(it));
        let was_held = |group, marked| {
            inbox.note_held(group, marked);
            let mut trace =
                Trace::new(&Request::default(), (7, 9), false, (Duration::ZERO, arrived));
            trace.note_submission(arrived);
            trace.note_turn(turn);
            inbox.add_slow(trace, &Reply::default(), later);
            inbox.take_slow()[0].was_held
        };
        assert!(was_held(7, turn));
        assert!(!was_held(7, later));
        assert!(!was_held(7 + HELD_SLOTS as u64, turn));
    }
}
