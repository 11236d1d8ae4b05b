//! A group's mail, as one turn sees it.

use crate::{Config, buffers::Buffer, mailbox::Spent};
use std::time::Duration;

/// What a turn, and each message in it, adds to a group's recent use however few bytes it holds.
const OVERHEAD: u64 = 128;

/// Yields a group's messages in order, until there are none or the turn's budget is spent.
/// Whatever is left unread, or comes during the turn, earns the group another turn.
pub struct Inbox<'a, M> {
    mail: Option<Buffer<M>>,
    config: &'a Config,
    mail_cost: u64,
    messages: u32,
    cost: u64,
    hot: bool,
    waited: Duration,
    answers_needed: u8,
}

impl<'a, M> Inbox<'a, M> {
    pub(crate) fn new(
        mail: Option<Buffer<M>>,
        config: &'a Config,
        hot: bool,
        waited: Duration,
    ) -> Inbox<'a, M> {
        Inbox { mail, config, mail_cost: 0, messages: 0, cost: 0, hot, waited, answers_needed: 1 }
    }

    /// Adds cost that was found during the turn, such as the bytes that a read returned.
    pub fn charge(&mut self, cost: u32) {
        self.cost += u64::from(cost);
    }

    /// Says how many [answers](crate::MailPriority::Answer) it will take to make another turn worth
    /// while, if that is not one. Fewer wait for other mail or the group's timer.
    pub fn await_answers(&mut self, count: u8) {
        self.answers_needed = count;
    }

    /// Whether this turn came from the queue of groups that have used much lately.
    pub fn hot(&self) -> bool {
        self.hot
    }

    /// How long the group was ready before this turn began.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// Returns what the turn used, and the buffer with what it left unread.
    pub(crate) fn close(self) -> (Spent, Option<Buffer<M>>) {
        let spent = Spent {
            cost: self.cost + OVERHEAD * (u64::from(self.messages) + 1),
            mail_cost: self.mail_cost,
            whole_budget: self.is_spent(),
            answers_needed: self.answers_needed,
        };
        (spent, self.mail)
    }

    fn is_spent(&self) -> bool {
        self.messages >= self.config.turn_messages || self.cost >= self.config.turn_cost
    }
}

impl<M> Iterator for Inbox<'_, M> {
    type Item = M;

    fn next(&mut self) -> Option<M> {
        if self.messages > 0 && self.is_spent() {
            return None;
        }
        let (message, cost) = self.mail.as_mut()?.pop_front()?;
        self.mail_cost += u64::from(cost);
        self.messages += 1;
        self.charge(cost);
        Some(message)
    }
}
