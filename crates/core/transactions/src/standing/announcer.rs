//! Tells a holder's [neighbour](super::Neighbour) of each payer's group, before the payment is proposed there.

use super::{Paying, Process};
use quillmark_model::{Announcement, Checkpoint, Moment};
use std::collections::VecDeque;

pub(super) struct Announcer<T> {
    /// That of every prepare that takes payments.
    pub(super) neighbour: Option<Process>,
    /// Oldest first.
    unanswered: VecDeque<Batch<T>>,
    /// What the neighbour may forget, and what it may once all prepares are deposited through its time.
    checkpoint: Checkpoint,
    next_checkpoint: Checkpoint,
}

struct Batch<T> {
    to: Process,
    serial: u64,
    sent_at: Moment,
    payments: Vec<Paying<T>>,
}

impl<T> Default for Announcer<T> {
    fn default() -> Self {
        let (neighbour, unanswered, checkpoint, next_checkpoint) = Default::default();
        Announcer { neighbour, unanswered, checkpoint, next_checkpoint }
    }
}

impl<T> Announcer<T> {
    pub(super) fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// Keeps some `payments`, in the order of their births, until the announcement that this returns is answered.
    pub(super) fn announce(
        &mut self,
        to: Process,
        payments: Vec<Paying<T>>,
        now: Moment,
    ) -> Announcement {
        let serial = payments.last().map_or(0, |it| it.born);
        let groups = payments.iter().map(|it| it.group).collect();
        self.unanswered.push_back(Batch { to, serial, sent_at: now, payments });
        Announcement { neighbour: to.1, serial, groups, checkpoint: self.checkpoint }
    }

    /// The payments that an answer lets go on.
    pub(super) fn hear(&mut self, from: Process, serial: u64) -> Vec<Paying<T>> {
        let place = self.unanswered.iter().position(|it| (it.to, it.serial) == (from, serial));
        place.and_then(|it| self.unanswered.remove(it)).map_or_else(Vec::new, |it| it.payments)
    }

    /// Gives up the oldest batch if it `is_overdue`. Also returns whom that was sent to.
    pub(super) fn take_overdue(
        &mut self,
        is_overdue: impl Fn(Moment) -> bool,
    ) -> Option<(Process, Vec<Paying<T>>)> {
        self.unanswered.pop_front_if(|it| is_overdue(it.sent_at)).map(|it| (it.to, it.payments))
    }

    /// All prepares are `deposited` through that time, and `present` holds as of now.
    pub(super) fn advance(&mut self, deposited: u64, present: Checkpoint) {
        if self.next_checkpoint.through <= deposited {
            self.checkpoint = std::mem::replace(&mut self.next_checkpoint, present);
        }
    }
}
