//! A group's mail, as one turn sees it.

use crate::{
    Config,
    mailbox::{Mailbox, Spent},
    sync::Mutex,
};
use std::time::Duration;

/// What a turn, and each message in it, adds to a group's recent use however few bytes it holds.
const OVERHEAD: u64 = 128;

/// Yields a group's messages in order, until there are none or the turn's budget is spent.
/// Whatever is left unread earns the group another turn.
pub struct Inbox<'a, M> {
    mailbox: &'a Mutex<Mailbox<M>>,
    config: &'a Config,
    messages: u32,
    cost: u64,
    hot: bool,
    waited: Duration,
    answers_needed: u8,
}

impl<'a, M> Inbox<'a, M> {
    pub(crate) fn new(
        mailbox: &'a Mutex<Mailbox<M>>,
        config: &'a Config,
        hot: bool,
        waited: Duration,
    ) -> Inbox<'a, M> {
        Inbox { mailbox, config, messages: 0, cost: 0, hot, waited, answers_needed: 1 }
    }

    /// Adds cost that was found during the turn, such as the bytes that a read returned.
    pub fn charge(&mut self, cost: u32) {
        self.cost += u64::from(cost);
    }

    /// Says how many [answers](crate::Haste::Answer) it will take to make another turn worth while,
    /// if that is not one. Fewer wait for other mail or the group's timer.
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

    pub(crate) fn spent(&self) -> Spent {
        Spent {
            cost: self.cost + OVERHEAD * (u64::from(self.messages) + 1),
            whole_budget: self.messages >= self.config.turn_messages
                || self.cost >= self.config.turn_cost,
            answers_needed: self.answers_needed,
        }
    }
}

impl<M> Iterator for Inbox<'_, M> {
    type Item = M;

    fn next(&mut self) -> Option<M> {
        if self.messages > 0 && self.spent().whole_budget {
            return None;
        }
        let (message, cost) = self.mailbox.lock().pop()?;
        self.messages += 1;
        self.charge(cost);
        Some(message)
    }
}
