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

use crate::{
    MailPriority, buffers::Buffer, ready::Class, time::Time, timers::check_time, usage::Usage,
};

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
    /// The cost that the mail which it read was sent with.
    pub(crate) mail_cost: u64,
    pub(crate) whole_budget: bool,
    pub(crate) answers_needed: u8,
}

pub(crate) struct Mailbox<M> {
    phase: Phase,
    /// Never empty. A turn takes it all, and gives back what it leaves unread.
    mail: Option<Buffer<M>>,
    cost: u64,
    usage: Usage,
    last_turn_cost: u32,
    timer: Option<Time>,
    /// When the wheel will next look at the timer.
    check: Option<Time>,
    /// The shortest period for which it has been listed since its last turn.
    listed: Option<MailPriority>,
    /// How many more answers would be worth a turn.
    answers_needed: u8,
}

impl<M> Mailbox<M> {
    pub(crate) fn new() -> Mailbox<M> {
        Mailbox {
            phase: Phase::Idle,
            mail: None,
            cost: 0,
            usage: Usage::default(),
            last_turn_cost: 0,
            timer: None,
            check: None,
            listed: None,
            answers_needed: 1,
        }
    }

    /// The cost of the unread mail, and of what a turn under way has read.
    pub(crate) fn cost(&self) -> u64 {
        self.cost
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.phase == Phase::Idle && self.mail.is_none()
    }

    /// Whether the group has no turn due and waits for nothing, so that it may change its lane.
    pub(crate) fn may_move(&self) -> bool {
        self.phase == Phase::Idle && self.timer.is_none()
    }

    /// Counts an answer that is about to be added, and says how soon it must be read.
    /// `None` means that it can wait for the group's timer.
    pub(crate) fn count_answer(&mut self) -> Option<MailPriority> {
        match self.answers_needed {
            2.. if self.timer.is_some() => {
                self.answers_needed -= 1;
                None
            }
            0 => Some(MailPriority::Deferred),
            _ => Some(MailPriority::Prompt),
        }
    }

    pub(crate) fn is_hot(&self, now: Time) -> bool {
        self.usage.is_heavy(now)
    }

    /// Adds mail, which by itself is no reason for a turn.
    pub(crate) fn hold(&mut self, message: M, cost: u32, empty: impl FnOnce() -> Buffer<M>) {
        self.mail.get_or_insert_with(empty).push_back((message, cost));
        self.cost += u64::from(cost);
    }

    /// Lets the mail wait for the end of a period, or until other mail comes. Returns whether
    /// the group must be listed for that. One that is not idle will find the mail by itself.
    #[must_use]
    pub(crate) fn defer(&mut self, priority: MailPriority) -> bool {
        let is_unlisted = self.phase == Phase::Idle && self.listed.is_none_or(|it| it > priority);
        if is_unlisted {
            self.listed = Some(priority);
        }
        is_unlisted
    }

    /// Ends a period for which the group was listed. Its mail may have been read since.
    #[must_use]
    pub(crate) fn end_period(&mut self, now: Time) -> Option<Class> {
        self.hurry(now).map(|class| if class == Class::Quiet { Class::Unhurried } else { class })
    }

    /// Treats any mail that it has as prompt.
    #[must_use]
    pub(crate) fn hurry(&mut self, now: Time) -> Option<Class> {
        if self.mail.is_none() { None } else { self.leave_idle(now) }
    }

    /// Asks for a turn that begins after this call.
    #[must_use]
    pub(crate) fn wake(&mut self, now: Time) -> Option<Class> {
        if let Phase::Running { woken } = &mut self.phase {
            *woken = true;
        }
        self.leave_idle(now)
    }

    /// Replaces the timer. Returns a time at which the caller must have it checked, if it needs one.
    #[must_use]
    pub(crate) fn set_timer(&mut self, timer: Option<Time>, now: Time) -> Option<Time> {
        self.timer = timer;
        let due = timer.filter(|&due| self.check.is_none_or(|check| check > due))?;
        Some(*self.check.insert(check_time(due, now)))
    }

    /// Makes the check that was planned for `at`. Returns the time of the next, if it needs one.
    ///
    /// A group that is not idle needs no extra turn: if the one under way still wants this timer,
    /// it will set it again.
    #[must_use]
    pub(crate) fn check_timer(&mut self, at: Time, now: Time) -> (Option<Class>, Option<Time>) {
        if self.check.take_if(|check| *check == at).is_none() {
            return (None, None);
        }
        match self.timer.take_if(|due| *due <= now) {
            Some(_) => (self.leave_idle(now), None),
            None => (None, self.set_timer(self.timer, now)),
        }
    }

    /// Returns all of the mail.
    pub(crate) fn begin_turn(&mut self) -> Option<Buffer<M>> {
        assert_eq!(self.phase, Phase::Ready, "a group was queued twice");
        (self.phase, self.listed) = (Phase::Running { woken: false }, None);
        self.mail.take()
    }

    /// Puts the mail that a turn has left unread before any that has come since.
    pub(crate) fn put_back(&mut self, mut unread: Buffer<M>) {
        self.mail.take().into_iter().for_each(|mut later| unread.append(&mut later));
        self.mail = Some(unread);
    }

    /// Ends a turn. Senders do not queue a running group, so this must look for their mail.
    #[must_use]
    pub(crate) fn release(&mut self, spent: Spent, now: Time) -> Option<Class> {
        let Phase::Running { woken } = self.phase else { panic!("released a group twice") };
        (self.phase, self.answers_needed) = (Phase::Idle, spent.answers_needed);
        self.cost -= spent.mail_cost;
        self.usage.spend(spent.cost, now);
        self.last_turn_cost = u32::try_from(spent.cost).unwrap_or(u32::MAX);
        if self.mail.is_none() {
            return if woken { self.leave_idle(now) } else { None };
        }
        let class = self.leave_idle(now);
        if spent.whole_budget { Some(self.hot()) } else { class }
    }

    fn leave_idle(&mut self, now: Time) -> Option<Class> {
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

    const LITTLE: Spent = Spent { cost: 1, mail_cost: 0, whole_budget: false, answers_needed: 1 };
    const NOW: Time = Time::START;

    #[test]
    fn an_idle_mailbox_is_small_and_holds_no_buffer() {
        let mut mailbox = Mailbox::new();
        mailbox.hold([0u8; 200], 1, Buffer::new);
        assert_eq!(mailbox.hurry(NOW), Some(Class::Quiet));
        assert!(mailbox.begin_turn().is_some());
        assert_eq!(mailbox.release(Spent { mail_cost: 1, ..LITTLE }, NOW), None);
        assert!(mailbox.mail.is_none() && mailbox.cost() == 0);
        assert!(size_of_val(&mailbox) <= 80);
    }

    #[test]
    fn unread_mail_keeps_its_place_and_its_cost() {
        let mut mailbox = Mailbox::new();
        (1..=2).for_each(|number| mailbox.hold(number, 10, Buffer::new));
        assert!(mailbox.hurry(NOW).is_some());
        let mut mail = mailbox.begin_turn().unwrap();
        assert_eq!(mail.pop_front(), Some((1, 10)));
        mailbox.hold(3, 10, Buffer::new);
        assert_eq!(mailbox.cost(), 30);
        mailbox.put_back(mail);
        assert!(mailbox.release(Spent { mail_cost: 10, ..LITTLE }, NOW).is_some());
        assert_eq!(mailbox.cost(), 20);
        assert_eq!(mailbox.begin_turn().unwrap(), [(2, 10), (3, 10)]);
    }

    #[test]
    fn deferred_mail_is_listed_once_for_each_period_and_needs_no_turn_if_it_was_read() {
        let mut mailbox = Mailbox::new();
        mailbox.hold((), 1, Buffer::new);
        let listed =
            [MailPriority::Lazy, MailPriority::Lazy, MailPriority::Unhurried, MailPriority::Lazy];
        assert_eq!(listed.map(|priority| mailbox.defer(priority)), [true, false, true, false]);
        assert_eq!(mailbox.end_period(NOW), Some(Class::Unhurried));
        mailbox.begin_turn();
        assert_eq!(mailbox.release(LITTLE, NOW), None);
        assert_eq!(mailbox.end_period(NOW), None);
        assert!(mailbox.defer(MailPriority::Lazy));
    }

    #[test]
    fn answers_wait_until_there_are_enough_but_only_while_a_timer_is_set() {
        let prompt = Some(MailPriority::Prompt);
        for (answers_needed, timer, expected) in [
            (2, Some(NOW), [None, prompt, prompt]),
            (2, None, [prompt; 3]),
            (1, Some(NOW), [prompt; 3]),
            (0, None, [Some(MailPriority::Deferred); 3]),
        ] {
            let mut mailbox = Mailbox::<()>::new();
            assert!(mailbox.wake(NOW).is_some());
            mailbox.begin_turn();
            _ = mailbox.set_timer(timer, NOW);
            assert_eq!(mailbox.release(Spent { answers_needed, ..LITTLE }, NOW), None);
            assert_eq!([(); 3].map(|()| mailbox.count_answer()), expected);
        }
    }

    #[test]
    fn a_timer_that_was_replaced_or_rings_during_a_turn_causes_no_turn() {
        let (mut mailbox, later) = (Mailbox::<()>::new(), NOW + Duration::from_millis(1));
        assert_eq!(mailbox.set_timer(Some(NOW), NOW), Some(NOW));
        assert_eq!(mailbox.set_timer(Some(later), NOW), None, "the first check serves it too");
        assert_eq!(mailbox.check_timer(NOW, NOW), (None, Some(later)));

        assert!(mailbox.wake(NOW).is_some());
        mailbox.begin_turn();
        assert_eq!(mailbox.check_timer(later, later), (None, None));
        assert_eq!(mailbox.set_timer(Some(later), later), Some(later), "it must be set anew");
        assert_eq!(mailbox.set_timer(None, later), None);
        assert_eq!(mailbox.release(LITTLE, later), None);
        assert_eq!(mailbox.check_timer(later, later), (None, None));
    }

    #[test]
    fn a_sooner_timer_gets_its_own_check_and_the_old_check_then_does_nothing() {
        let mut mailbox = Mailbox::<()>::new();
        let old = mailbox.set_timer(Some(NOW + Duration::from_secs(1)), NOW).unwrap();
        assert_eq!(mailbox.set_timer(Some(NOW), NOW), Some(NOW));
        assert_eq!(mailbox.check_timer(old, old), (None, None));
        assert_eq!(mailbox.check_timer(NOW, old), (Some(Class::Quiet), None));
    }
}
