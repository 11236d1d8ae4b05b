//! Queues the steps that read legs at this node's replicas, whichever nodes have sent them.
//!
//! Each read counts as the most that it could find. Large reads have a queue of their own, with
//! less room, since an apply thread holds several copies of the reply that it works out. To its
//! latch, a read that waits here looks like a read whose replica is slow.

use crate::interface::{Action, Turn};
use quillmark_model::Moment;
use quillmark_proto::limits::{BATCH_BYTES, VALUE_BYTES};
use std::{collections::VecDeque, time::Duration};

/// Three keys, or one scan.
const SMALL_READ_BYTES: usize = 3 * VALUE_BYTES;
/// For the small ones that run, and for the large ones.
const MAX_BYTES: [usize; 2] = [16 * BATCH_BYTES, 4 * BATCH_BYTES];
/// They hold credits for steps, of which some must be left to payments.
const MOST_WAITING: usize = 512;
/// Nor does a queue grow while its first has waited this long. Most in it have then been given up.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A turn ends after this long, so that a group which cannot answer holds up no other.
const LONGEST_TURN: Duration = Duration::from_millis(250);

pub(crate) struct ReadQueues<T>([Queue<T>; 2]);

struct Queue<T> {
    room: usize,
    /// Both have the oldest first.
    running: VecDeque<QueuedRead>,
    waiting: VecDeque<(QueuedRead, Action<T>)>,
}

struct QueuedRead {
    owner: u64,
    bytes: usize,
    /// When it began to wait, or to run.
    since: Moment,
}

impl<T> Default for ReadQueues<T> {
    fn default() -> Self {
        ReadQueues(MAX_BYTES.map(|room| Queue {
            room,
            running: VecDeque::new(),
            waiting: VecDeque::new(),
        }))
    }
}

impl<T> ReadQueues<T> {
    /// Whether a new read of that size is to be refused.
    pub(super) fn is_crowded(&self, bytes: usize, now: Moment) -> bool {
        let waiting = &self.0[class_of(bytes)].waiting;
        waiting.len() >= MOST_WAITING
            || waiting.front().is_some_and(|(first, _)| now - first.since >= LONGEST_WAIT)
    }

    pub(super) fn queue(&mut self, owner: u64, bytes: usize, submit: Action<T>, now: Moment) {
        self.0[class_of(bytes)]
            .waiting
            .push_back((QueuedRead { owner, bytes, since: now }, submit));
    }

    pub(super) fn end(&mut self, owner: u64, bytes: usize) {
        let Queue { room, running, .. } = &mut self.0[class_of(bytes)];
        if let Some(place) = running.iter().position(|it| it.owner == owner) {
            running.remove(place);
            *room += bytes;
        }
    }

    /// Submits those that there is room for. Returns when it must be called again, if none ends first.
    pub(crate) fn fill_room(&mut self, turn: &mut Turn<'_, T>) -> Option<Moment> {
        self.0.iter_mut().filter_map(|queue| queue.fill_room(turn)).min()
    }
}

impl<T> Queue<T> {
    fn fill_room(&mut self, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let now = turn.outside.now;
        while let Some(slow) = self.running.pop_front_if(|it| now - it.since >= LONGEST_TURN) {
            self.room += slow.bytes;
        }
        while let Some((read, submit)) = self.waiting.pop_front_if(|it| it.0.bytes <= self.room) {
            self.room -= read.bytes;
            self.running.push_back(QueuedRead { since: now, ..read });
            turn.actions.push(submit);
        }
        self.running.front().filter(|_| !self.waiting.is_empty()).map(|it| it.since + LONGEST_TURN)
    }
}

fn class_of(bytes: usize) -> usize {
    usize::from(bytes > SMALL_READ_BYTES)
}
