//! One group's mail, and whose move it is.
//!
//! ```text
//!          mail, wake, timer            a worker
//!   Idle ---------------------> Ready ----------> Running
//!    ^                            ^   mail or wake   |
//!    |                            +------------------+
//!    +-----------------------------------------------+
//! ```
//!
//! Every method that returns a [`Class`] has made the group ready, and its caller must queue it.
//! That happens once per turn, which is why no two workers ever hold the same group.

use crate::{Haste, ready::Class, usage::Usage};
use std::{collections::VecDeque, time::Instant};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Idle,
    Ready,
    Running { woken: bool },
}

/// What a turn used.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Spent {
    pub(crate) cost: u64,
    pub(crate) whole_budget: bool,
    pub(crate) answers_needed: u8,
}

pub(crate) struct Mailbox<M> {
    phase: Phase,
    mail: VecDeque<(M, u32)>,
    cost: u64,
    usage: Usage,
    last_turn_cost: u32,
    timer: Option<Instant>,
    /// The shortest period for which it has been listed since its last turn.
    listed: Option<Haste>,
    /// How many more answers would be worth a turn.
    answers_needed: u8,
}

impl<M> Mailbox<M> {
    pub(crate) fn new() -> Mailbox<M> {
        Mailbox {
            phase: Phase::Idle,
            mail: VecDeque::new(),
            cost: 0,
            usage: Usage::default(),
            last_turn_cost: 0,
            timer: None,
            listed: None,
            answers_needed: 1,
        }
    }

    /// The cost of the unread mail.
    pub(crate) fn cost(&self) -> u64 {
        self.cost
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.phase == Phase::Idle && self.mail.is_empty()
    }

    #[must_use]
    pub(crate) fn push(&mut self, message: M, cost: u32, now: Instant) -> Option<Class> {
        self.hold(message, cost);
        self.leave_idle(now)
    }

    /// Counts an answer that is about to be added, and says how soon it must be read.
    /// `None` means that it can wait for the group's timer.
    pub(crate) fn count_answer(&mut self) -> Option<Haste> {
        match self.answers_needed {
            2.. if self.timer.is_some() => {
                self.answers_needed -= 1;
                None
            }
            0 => Some(Haste::Deferred),
            _ => Some(Haste::Prompt),
        }
    }

    pub(crate) fn is_hot(&self, now: Instant) -> bool {
        self.usage.is_heavy(now)
    }

    /// Adds mail that is no reason for a turn.
    pub(crate) fn hold(&mut self, message: M, cost: u32) {
        self.mail.push_back((message, cost));
        self.cost += u64::from(cost);
    }

    /// Adds mail that can wait for the end of a period, or until other mail comes. Returns whether
    /// the group must be listed for that. One that is not idle will find the mail by itself.
    #[must_use]
    pub(crate) fn defer(&mut self, message: M, cost: u32, haste: Haste) -> bool {
        self.hold(message, cost);
        let is_unlisted = self.phase == Phase::Idle && self.listed.is_none_or(|it| it > haste);
        if is_unlisted {
            self.listed = Some(haste);
        }
        is_unlisted
    }

    /// Ends a period for which the group was listed. Its mail may have been read since.
    #[must_use]
    pub(crate) fn end_period(&mut self, now: Instant) -> Option<Class> {
        self.hurry(now).map(|class| if class == Class::Quiet { Class::Unhurried } else { class })
    }

    /// Treats any mail that it has as prompt.
    #[must_use]
    pub(crate) fn hurry(&mut self, now: Instant) -> Option<Class> {
        if self.mail.is_empty() { None } else { self.leave_idle(now) }
    }

    pub(crate) fn pop(&mut self) -> Option<(M, u32)> {
        self.mail.pop_front().inspect(|&(_, cost)| self.cost -= u64::from(cost))
    }

    /// Asks for a turn that begins after this call.
    #[must_use]
    pub(crate) fn wake(&mut self, now: Instant) -> Option<Class> {
        if let Phase::Running { woken } = &mut self.phase {
            *woken = true;
        }
        self.leave_idle(now)
    }

    /// Returns the timer that `timer` replaces.
    pub(crate) fn replace_timer(&mut self, timer: Option<Instant>) -> Option<Instant> {
        std::mem::replace(&mut self.timer, timer)
    }

    /// A group that is not idle needs no extra turn: if the one under way still wants this timer,
    /// it will set it again.
    #[must_use]
    pub(crate) fn fire(&mut self, due: Instant, now: Instant) -> Option<Class> {
        self.timer.take_if(|timer| *timer == due)?;
        self.leave_idle(now)
    }

    pub(crate) fn begin_turn(&mut self) {
        assert_eq!(self.phase, Phase::Ready, "a group was queued twice");
        (self.phase, self.listed) = (Phase::Running { woken: false }, None);
    }

    /// Ends a turn. Senders do not queue a running group, so this must look for their mail.
    #[must_use]
    pub(crate) fn release(&mut self, spent: Spent, now: Instant) -> Option<Class> {
        let Phase::Running { woken } = self.phase else { panic!("released a group twice") };
        (self.phase, self.answers_needed) = (Phase::Idle, spent.answers_needed);
        self.usage.spend(spent.cost, now);
        self.last_turn_cost = u32::try_from(spent.cost).unwrap_or(u32::MAX);
        if self.mail.is_empty() {
            self.mail = VecDeque::new();
            return if woken { self.leave_idle(now) } else { None };
        }
        let class = self.leave_idle(now);
        if spent.whole_budget { Some(self.hot()) } else { class }
    }

    fn leave_idle(&mut self, now: Instant) -> Option<Class> {
        (self.phase == Phase::Idle).then(|| {
            self.phase = Phase::Ready;
            if self.is_hot(now) { self.hot() } else { Class::Quiet }
        })
    }

    fn hot(&self) -> Class {
        Class::Hot { last_turn_cost: self.last_turn_cost }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const LITTLE: Spent = Spent { cost: 1, whole_budget: false, answers_needed: 1 };

    #[test]
    fn an_idle_mailbox_is_small_and_holds_no_buffer() {
        let (mut mailbox, now) = (Mailbox::new(), Instant::now());
        assert_eq!(mailbox.push([0u8; 200], 1, now), Some(Class::Quiet));
        mailbox.begin_turn();
        mailbox.pop();
        assert_eq!(mailbox.release(LITTLE, now), None);
        assert_eq!(mailbox.mail.capacity(), 0);
        assert!(size_of_val(&mailbox) <= 80);
    }

    #[test]
    fn deferred_mail_is_listed_once_for_each_period_and_needs_no_turn_if_it_was_read() {
        let (mut mailbox, now) = (Mailbox::new(), Instant::now());
        let listed = [Haste::Lazy, Haste::Lazy, Haste::Unhurried, Haste::Lazy];
        assert_eq!(listed.map(|haste| mailbox.defer((), 1, haste)), [true, false, true, false]);
        assert_eq!(mailbox.end_period(now), Some(Class::Unhurried));
        mailbox.begin_turn();
        while mailbox.pop().is_some() {}
        assert_eq!(mailbox.release(LITTLE, now), None);
        assert_eq!(mailbox.end_period(now), None);
        assert!(mailbox.defer((), 1, Haste::Lazy));
    }

    #[test]
    fn answers_wait_until_there_are_enough_but_only_while_a_timer_is_set() {
        let (prompt, now) = (Some(Haste::Prompt), Instant::now());
        for (answers_needed, timer, expected) in [
            (2, Some(now), [None, prompt, prompt]),
            (2, None, [prompt; 3]),
            (1, Some(now), [prompt; 3]),
            (0, None, [Some(Haste::Deferred); 3]),
        ] {
            let mut mailbox = Mailbox::<()>::new();
            assert!(mailbox.wake(now).is_some());
            mailbox.begin_turn();
            mailbox.replace_timer(timer);
            assert_eq!(mailbox.release(Spent { answers_needed, ..LITTLE }, now), None);
            assert_eq!([(); 3].map(|()| mailbox.count_answer()), expected);
        }
    }

    #[test]
    fn a_timer_that_was_replaced_or_rings_during_a_turn_causes_no_turn() {
        let (mut mailbox, now) = (Mailbox::<()>::new(), Instant::now());
        let later = now + Duration::from_secs(1);
        mailbox.replace_timer(Some(later));
        assert_eq!(mailbox.fire(now, now), None);

        assert!(mailbox.wake(now).is_some());
        mailbox.begin_turn();
        assert_eq!(mailbox.fire(later, later), None);
        assert_eq!(mailbox.replace_timer(None), None, "the same time must be set anew");
        assert_eq!(mailbox.release(LITTLE, later), None);
    }
}
