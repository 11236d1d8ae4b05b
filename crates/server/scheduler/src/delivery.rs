//! Puts mail in mailboxes, and queues the groups that it makes ready.

use crate::{
    MailPriority,
    lane_queue::SlotIds,
    mailbox::Mailbox,
    ready::Class,
    shared::{GROUPS_AT_ONCE, Ready, ReadyGroups, Shared},
    slot::SlotId,
    time::Time,
};
use smallvec::SmallVec;

/// Mail for several groups, from one thread. It is in their mailboxes at once, but a worker may not
/// be told until this is dropped. Telling one for each message would wake it for next to nothing.
pub struct Delivery<'a, S, M: Send> {
    shared: &'a Shared<S, M>,
    pub(crate) began: Time,
    ready: ReadyGroups,
    /// The groups to be listed for a lane's spare time, each with its lane.
    deferred: SmallVec<[(u8, SlotId); GROUPS_AT_ONCE]>,
    /// The groups to be listed for the end of each period.
    unhurried: SlotIds,
    lazy: SlotIds,
    idle: SlotIds,
}

impl<'a, S, M: Send> Delivery<'a, S, M> {
    pub(crate) fn new(shared: &'a Shared<S, M>) -> Delivery<'a, S, M> {
        Delivery {
            shared,
            began: shared.clock.now(),
            ready: SmallVec::new(),
            deferred: SmallVec::new(),
            unhurried: SmallVec::new(),
            lazy: SmallVec::new(),
            idle: SmallVec::new(),
        }
    }

    /// Delivers a message however full the mailbox is. The caller must bound their number.
    pub fn send(&mut self, key: u64, message: M, cost: u32, priority: MailPriority) {
        _ = self.add(key, (message, cost, priority), u64::MAX);
    }

    /// Delivers a message, or returns it if the mailbox holds more than
    /// [`Config::mailbox_cost`](crate::Config::mailbox_cost).
    pub fn try_send(
        &mut self,
        key: u64,
        message: M,
        cost: u32,
        priority: MailPriority,
    ) -> Result<(), M> {
        self.add(key, (message, cost, priority), self.shared.config.mailbox_cost)
    }

    fn add(&mut self, key: u64, mail: (M, u32, MailPriority), max_cost: u64) -> Result<(), M> {
        let ((message, cost, priority), shared, now) = (mail, self.shared, self.began);
        let id = shared.groups.find_or_add(key);
        let head = &shared.groups.slot(id).head;
        let (class, listing) = head.change(|mailbox| {
            if mailbox.cost() > max_cost {
                return Err(message);
            }
            if mailbox.may_move() {
                head.affinity.move_to(shared.lane_for(key));
            }
            mailbox.hold(message, cost, || shared.buffers.take());
            Ok(
                match if priority == MailPriority::Answer {
                    mailbox.count_answer()
                } else {
                    Some(priority)
                } {
                    Some(MailPriority::Prompt) => (mailbox.hurry(now), None),
                    Some(MailPriority::Deferred)
                        if shared.lanes().is_empty() || mailbox.is_hot(now) =>
                    {
                        (mailbox.hurry(now), None)
                    }
                    Some(priority) => (None, mailbox.defer(priority).then_some(priority)),
                    None => (None, None),
                },
            )
        })?;
        self.note_ready(id, class, head.affinity.lane());
        match listing {
            Some(MailPriority::Deferred) => self.deferred.push((head.affinity.lane(), id)),
            Some(MailPriority::Unhurried) => self.unhurried.push(id),
            Some(MailPriority::Lazy) => self.lazy.push(id),
            Some(_) => self.idle.push(id),
            None => {}
        }
        Ok(())
    }

    pub(crate) fn update(
        &mut self,
        id: SlotId,
        change: impl FnOnce(&mut Mailbox<M>, Time) -> Option<Class>,
    ) {
        let head = &self.shared.groups.slot(id).head;
        let class = head.change(|mailbox| change(mailbox, self.began));
        self.note_ready(id, class, head.affinity.lane());
    }

    fn note_ready(&mut self, id: SlotId, class: Option<Class>, lane: u8) {
        let Some(class) = class else { return };
        self.ready.push(Ready { id, class, lane, since: self.began });
        if self.ready.len() >= GROUPS_AT_ONCE {
            self.shared.queue(&mut self.ready);
        }
    }
}

impl<S, M: Send> Drop for Delivery<'_, S, M> {
    fn drop(&mut self) {
        let Shared { config, timers, .. } = self.shared;
        self.shared.queue(&mut self.ready);
        for together in self.deferred.chunk_by(|one, other| one.0 == other.0) {
            let lane = &self.shared.lanes()[usize::from(together[0].0)];
            lane.defer(together.iter().map(|&(_, id)| id), self.began);
        }
        for (ids, period) in [
            (&self.unhurried, config.unhurried_period),
            (&self.lazy, config.lazy_period),
            (&self.idle, config.idle_period),
        ] {
            if !ids.is_empty() {
                timers.list(self.began.round_down(period) + period, ids);
            }
        }
    }
}
