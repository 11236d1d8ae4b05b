//! The reads that this replica evaluates, for its own clients or to cross-check a leader's.

use crate::{Applier, Context, ReadResult, Reading, Task, Turn, apply::Question, member::Member};
use quillmark_model::Body;
use std::{
    hash::{Hash, Hasher},
    mem,
};

/// Twice as many as a leader has under way.
const MAX_READINGS: usize = 16;

#[derive(Default)]
pub(crate) struct LocalReads {
    /// Their entries have yet to arrive, or to go to the applier.
    waiting: Vec<Reading>,
    /// With the applier.
    running: Vec<Question>,
}

impl Hash for LocalReads {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.waiting.len(), self.running.len()).hash(state);
    }
}

impl LocalReads {
    /// Makes one that has nothing running equal to a new one.
    #[inline]
    pub(crate) fn reset(&mut self) {
        if self.are_waiting() {
            self.waiting.clear();
        }
    }

    #[inline]
    pub(crate) fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    #[inline]
    pub(crate) fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    pub(crate) fn push(&mut self, reading: Reading) {
        self.waiting.push(reading);
    }

    /// Takes a leader's question. One that is dropped is asked again.
    pub(crate) fn admit<T>(&mut self, reading: Reading, turn: &mut Turn<'_, T>) {
        self.waiting.retain(|it| it.question != reading.question);
        if self.waiting.len() >= MAX_READINGS {
            self.waiting.remove(0);
        }
        if self.running.len() < MAX_READINGS
            && !self.running.contains(&reading.question)
            && !turn.budget.is_behind_with_applying()
        {
            turn.effects.contradicted.extend(reading.is_careful.then_some(turn.group));
            self.push(reading);
        }
    }
}

impl<T> Member<T> {
    /// Runs those whose entries have gone to the applier, and declines those that it is too late for.
    pub(crate) fn order_readings(&mut self, turn: &mut Turn<'_, T>) {
        // No other copy checks a sole voter's reads, so they must not rest on a draft that it has made only once.
        let is_alone = self.consensus.membership().has_sole_voter() && self.consensus.is_leader();
        let last = if is_alone { self.consensus.agreed() } else { self.ordered() };
        for reading in mem::take(&mut self.work.readings.waiting) {
            let position = reading.position;
            if self.kept.is_quarantined || position.index < self.consensus.agreed() {
                self.pass_on(ReadResult::without_result(reading.question), turn);
            } else if position.index <= last && self.consensus.holds(position) {
                self.work.readings.running.push(reading.question);
                self.run(reading, turn);
            } else {
                self.work.readings.push(reading);
            }
        }
    }

    /// Works `reading` out now if it is small and needs only memory, and otherwise queues it.
    fn run(&mut self, reading: Reading, turn: &mut Turn<'_, T>) {
        let read =
            |applier: &mut Applier, context: Context<'_>| applier.read_in_memory(context, &reading);
        let read_result = self.in_place(reading.cost(), read, turn);
        self.kept.pool_use.note_read(read_result.is_none());
        match read_result {
            Some(read_result) => self.take_read_result(read_result, turn),
            None => {
                turn.budget.begin_applying(reading.cost());
                turn.hand_to_applier(Task::Read(Box::new(reading)));
            }
        }
    }

    pub(crate) fn take_read_result(&mut self, read_result: ReadResult, turn: &mut Turn<'_, T>) {
        let running = &mut self.work.readings.running;
        if let Some(place) = running.iter().position(|&it| it == read_result.question) {
            running.remove(place);
            self.kept.stall.iter_mut().for_each(|it| it.has_own_result = true);
            self.pass_on(read_result, turn);
        }
    }

    fn pass_on(&mut self, read_result: ReadResult, turn: &mut Turn<'_, T>) {
        let Question { leader, term, number } = read_result.question;
        if leader != self.id() {
            let body = Body::ReadChecksums { number, checksums: read_result.checksums };
            return turn.send(
                self.id(),
                leader,
                term,
                body,
                self.kept.rate_limit.urgency(turn.now),
            );
        }
        self.work.requests.rounds.note_own(read_result);
    }
}
