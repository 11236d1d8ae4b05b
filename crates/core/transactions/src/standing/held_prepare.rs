//! One standing prepare, as its holder keeps it.

use super::{Process, TERM, owed::Owed, pause::Pause};
use quillmark_ledger::{CREDIT_LIMIT, Deposit, Mark, Payee, PayerGroups, PrepareId, Terms};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::Leg;
use std::collections::VecDeque;

/// A larger credit would use up too much of its escrow.
pub(super) const LARGEST_CREDIT: i64 = CREDIT_LIMIT / 4;
/// Payments wait while it owes this much, which bounds the wait for its end.
const MOST_OWED_BYTES: usize = 1 << 20;
/// Further statements share the last of so many times.
const MOST_AWAITED: usize = 16;
/// A statement waits for the latest time that any holder has told it, which is a little later than this one's.
const MARGIN_NANOS: u64 = 500_000;

pub(super) struct HeldPrepare {
    pub(super) id: PrepareId,
    pub(super) payee: Payee,
    pub(super) group: GroupId,
    pub(super) neighbour: Option<Process>,
    pub(super) phase: Phase,
    /// The group has its credits up to this time. Until it has voted, that is when it was asked.
    pub(super) through: u64,
    pub(super) expiry: u64,
    /// When the group's last answer came.
    answered_at: Moment,
    /// Those that the group is known to have, and those that the present call brings it.
    payers: PayerGroups,
    offered_payers: Option<PayerGroups>,
    /// The sum of all credits that have been begun.
    spent: i64,
    /// When each payment that has been begun was born, ascending, and whether it has ended.
    under_way: VecDeque<(u64, bool)>,
    /// How many of them have gone to their payers' groups, and have not ended.
    pub(super) proposed: u32,
    pub(super) pause: Option<Pause>,
    /// The name of the last one that has ended.
    pub(super) last_pause: u64,
    /// Its mark, until the group has passed that.
    pub(super) mark: Option<Mark>,
    /// Statements wait for its deposits to pass these times, which ascend.
    pub(super) awaited: VecDeque<u64>,
    pub(super) owed: Owed,
    /// How many payments have been begun in this period.
    pub(super) uses: u32,
    /// When its next step is to be sent. `None` while one is unanswered.
    pub(super) due: Option<Moment>,
    /// Whether the last deposit had no room for all that it could have brought.
    pub(super) is_behind: bool,
    /// Whether it was made once all payments had ended for good.
    pub(super) has_sent_last: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// Payments wait for it if it takes the place of another.
    Opening {
        is_awaited: bool,
    },
    Open,
    /// It ends once its payments have.
    Ending,
}

/// What a payment may do about one of its credits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Ready,
    Soon,
    No,
}

impl HeldPrepare {
    pub(super) fn new(
        (id, payee, group): (PrepareId, Payee, GroupId),
        neighbour: Option<Process>,
        is_awaited: bool,
        (time, now): (u64, Moment),
    ) -> HeldPrepare {
        HeldPrepare {
            id,
            payee,
            group,
            neighbour,
            phase: Phase::Opening { is_awaited },
            through: time,
            expiry: 0,
            answered_at: now,
            payers: PayerGroups::default(),
            offered_payers: None,
            spent: 0,
            under_way: VecDeque::new(),
            proposed: 0,
            pause: None,
            last_pause: 0,
            mark: None,
            awaited: VecDeque::new(),
            owed: Owed::default(),
            uses: 0,
            due: Some(now),
            is_behind: false,
            has_sent_last: false,
        }
    }

    pub(super) fn readiness(
        &self,
        leg: &Leg,
        (payer, groups): (GroupId, u64),
        now: Moment,
    ) -> Readiness {
        let Some(amount @ ..=LARGEST_CREDIT) = self.payee.amount_in(leg) else {
            return Readiness::No;
        };
        match self.phase {
            Phase::Opening { is_awaited: true } => Readiness::Soon,
            Phase::Opening { .. } | Phase::Ending => Readiness::No,
            // Ledger time may stand still. A group that has lost this prepare must not be paid for long.
            _ if now - self.answered_at >= TERM => Readiness::No,
            _ if !self.payers.contains(payer, groups) => Readiness::No,
            _ if amount > CREDIT_LIMIT - self.spent => Readiness::No,
            _ if self.owed.bytes() < MOST_OWED_BYTES => Readiness::Ready,
            _ if self.is_behind => Readiness::Soon,
            _ => Readiness::No,
        }
    }

    pub(super) fn is_half_spent(&self) -> bool {
        self.spent > CREDIT_LIMIT / 2
    }

    pub(super) fn begin_payment(&mut self, born: u64, amount: i64) {
        (self.spent, self.uses) = (self.spent + amount, self.uses.saturating_add(1));
        assert!(self.spent <= CREDIT_LIMIT, "a standing prepare's credits exceed its escrow");
        self.under_way.push_back((born, false));
    }

    /// Its credit, if it has one, must be owed by now. Returns whether a deposit is now due.
    pub(super) fn end_payment(&mut self, born: u64) -> bool {
        let place = self.under_way.partition_point(|it| it.0 < born);
        self.under_way[place].1 = true;
        while self.under_way.pop_front_if(|it| it.1).is_some() {}
        self.is_drained() || self.due.is_some() && self.has_awaited_deposit()
    }

    /// Must go with [`HeldPrepare::end_payment`], if that payment was proposed. Returns whether a
    /// pause has waited for it.
    pub(super) fn end_proposal(&mut self) -> bool {
        self.proposed -= 1;
        self.proposed == 0 && self.pause.is_some()
    }

    /// Notes that a statement has been told this `time`.
    pub(super) fn expect(&mut self, time: u64) {
        self.awaited.truncate(MOST_AWAITED - 1);
        self.awaited.push_back(time);
    }

    /// Whether a deposit would now pass the time of some statement.
    pub(super) fn has_awaited_deposit(&self) -> bool {
        let is_passed = |&time: &u64| {
            self.oldest_payment().is_none_or(|it| it > time.saturating_add(MARGIN_NANOS))
        };
        self.phase == Phase::Open && self.awaited.front().is_some_and(is_passed)
    }

    /// Whether a statement waits for payments that are still under way. Only one deposit is sent at a time,
    /// so one that left now would only delay the one that it needs.
    pub(super) fn is_too_early(&self) -> bool {
        self.phase == Phase::Open && !self.awaited.is_empty() && !self.has_awaited_deposit()
    }

    pub(super) fn is_drained(&self) -> bool {
        self.phase == Phase::Ending && self.under_way.is_empty()
    }

    /// How many have been begun since the oldest that has not ended.
    pub(super) fn under_way(&self) -> usize {
        self.under_way.len()
    }

    /// When the oldest payment was born that has not ended.
    pub(super) fn oldest_payment(&self) -> Option<u64> {
        self.under_way.front().map(|it| it.0)
    }

    /// Notes that the step which is about to be sent brings these groups.
    pub(super) fn offer(&mut self, payers: &PayerGroups) -> PayerGroups {
        self.offered_payers.insert(payers.clone()).clone()
    }

    /// The next deposit, given a new ledger `time` and the groups that this node pays in.
    ///
    /// The payments that a pause has kept back were born before its mark, but are dated after it.
    pub(super) fn deposit(&mut self, time: u64, payers: &PayerGroups) -> Deposit {
        let before = self.oldest_payment().unwrap_or(time);
        let (after, is_drained) = (self.through, self.is_drained());
        let wanted = if is_drained { time } else { before.saturating_sub(1) };
        let wanted = wanted.max(after).max(self.mark.map_or(0, |it| it.time));
        let (credits, through) = self.owed.encode(after, wanted);
        self.is_behind = through < wanted;
        self.offered_payers = None;
        let lacks_payers = self.phase == Phase::Open && !self.payers.covers(payers);
        let payers = lacks_payers.then(|| self.offer(payers));
        let is_last = is_drained && !self.is_behind;
        Deposit {
            id: self.id,
            after,
            through,
            clock: time,
            is_last,
            payers,
            mark: self.mark,
            credits,
        }
    }

    /// Takes in the group's answer.
    pub(super) fn hear(&mut self, terms: Terms, now: Moment) {
        (self.through, self.expiry, self.answered_at) = (terms.through, terms.expiry, now);
        self.mark.take_if(|it| it.time <= terms.through);
        while self.awaited.pop_front_if(|it| *it <= terms.through).is_some() {}
        self.owed.forget_through(terms.through);
        if let Some(payers) = self.offered_payers.take().filter(|_| !terms.is_sealed) {
            self.payers = payers;
        }
    }
}
