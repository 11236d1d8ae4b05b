//! Holds, which reserve a part of a balance until they are captured, are voided or expire.
//!
//! Expiry is lazy, as in a cache with a time to live, so it takes no timer and no entry. A hold counts for nothing
//! once its group's time has reached its expiry, and that time never goes back. Open holds are listed by expiry, so
//! a debit that their total would stop reads just the expired ones. Each later commit of a hold, a release or
//! new rules also *sweeps* a few of those: it records their end, and takes them off the list.

use super::{Attempt, abort, locate, rules::Checked};
use crate::{numbers, overlay::Span};
use quillmark_model::section::{ENTRIES, NUMBERS};
use quillmark_proto::{
    AccountState, Hold, Release,
    aborted::Reason,
    reply::Outcome,
    rules::{DUE, HELD, HoldRecord, HoldState, due_key, hold_key, id_in_due_key},
};

/// It is more than the one that a write usually adds, so expired holds do not pile up.
const SWEPT_AT_ONCE: usize = 4;

impl Attempt<'_, '_, '_> {
    #[cold]
    pub(super) fn hold(&mut self, asked: &Hold, op: u32) -> Checked {
        let &Hold { ref id, amount, lifetime_nanos } = asked;
        if !self.context.is_decided {
            // It comes first, so that a repeat is known for one whatever has happened since.
            if let Some(earlier) = self.find_hold(id) {
                let reason = self.end_of(&earlier).unwrap_or(Reason::HoldExists);
                return Err(declined(reason, op, &earlier));
            }
            if let Some(floor) = self.admit(AccountState::Open, op)?.flatten() {
                self.check_floor(floor, -amount, op)?;
            }
            self.listed().checked_add(amount).ok_or_else(|| abort(Reason::Overflow, op, None))?;
        }
        let expires = self.context.time.saturating_add(lifetime_nanos);
        self.may_sweep |= self.listed() > 0;
        self.store_hold(id, 0, HoldRecord { state: HoldState::Open, amount, captured: 0, expires });
        Ok(())
    }

    /// The account's state does not matter here, but it does to the debit of a capture.
    #[cold]
    pub(super) fn release(&mut self, asked: &Release, op: u32) -> Checked {
        let &Release { ref id, amount, keep_rest } = asked;
        let hold = self.find_hold(id).ok_or_else(|| abort(Reason::NoHold, op, None))?;
        if !self.context.is_decided {
            let excess = (amount > hold.left()).then_some(Reason::ExceedsHold);
            if let Some(reason) = self.end_of(&hold).or(excess) {
                return Err(declined(reason, op, &hold));
            }
            if !self.context.currency.is_empty() {
                self.admit(AccountState::Closed, op)?;
            }
        }
        // A decided release was checked at its vote, and has had the lock since.
        let is_covered = hold.state == HoldState::Open && amount <= hold.left();
        self.overlay.demand("a hold that is released", is_covered.then_some(()));
        let state = match amount {
            0 => HoldState::Voided,
            _ if keep_rest && amount < hold.left() => HoldState::Open,
            _ => HoldState::Captured,
        };
        let captured = hold.captured.saturating_add(amount);
        self.may_sweep |= self.listed() > hold.left() || hold.expires <= self.context.time;
        self.store_hold(id, hold.left(), HoldRecord { state, captured, ..hold });
        Ok(())
    }

    /// It must follow all the operations of a leg, which may release a hold that has expired since their vote.
    #[cold]
    pub(super) fn sweep(&mut self) {
        let mut ids = Vec::new();
        if self.listed() > 0 {
            self.visit_expired(|key, _| {
                ids.extend(id_in_due_key(key).map(Vec::from));
                ids.len() < SWEPT_AT_ONCE
            });
        }
        for id in ids {
            if let Some(hold) = self.find_hold(&id) {
                self.store_hold(&id, hold.left(), HoldRecord { state: HoldState::Expired, ..hold });
            }
        }
    }

    /// Whether the holds that have not expired come to `most` or less.
    pub(super) fn holds_at_most(&mut self, most: i128) -> bool {
        let excess = i64::try_from(i128::from(self.listed()) - most).unwrap_or(0);
        self.expired(excess) >= excess
    }

    /// The total of the list, in which some may have expired.
    pub(super) fn listed(&mut self) -> i64 {
        let slot = self.reserved_number(HELD);
        numbers::parse(slot.and_then(|it| self.overlay.edits.value(it))).unwrap_or(0)
    }

    /// Adds up the listed holds that have expired, until that is `enough`.
    pub(super) fn expired(&self, enough: i64) -> i64 {
        let mut sum = 0_i64;
        if enough > 0 {
            self.visit_expired(|_, left| {
                sum = sum.saturating_add(left);
                sum < enough
            });
        }
        sum
    }

    /// Gives `visit` the key of each, and what is left of it, until it returns false.
    fn visit_expired(&self, mut visit: impl FnMut(&[u8], i64) -> bool) {
        let first_live = due_key(self.context.time.saturating_add(1), &[]);
        let (start, end) = (self.account.key(DUE), self.account.key(&first_live));
        self.overlay.scan(Span::ascending(&start, &end), &mut |key, left| {
            visit(self.account.strip(key), numbers::parse(Some(left)).unwrap_or(0))
        });
    }

    fn find_hold(&mut self, id: &[u8]) -> Option<HoldRecord> {
        let slot = locate(self.account, &hold_key(id), self.names, self.overlay);
        HoldRecord::parse(self.overlay.edits.value(slot)?)
    }

    /// Why nothing more can be done with it, if that is so.
    fn end_of(&self, hold: &HoldRecord) -> Option<Reason> {
        match hold.state {
            HoldState::Open if self.context.time < hold.expires => None,
            HoldState::Open | HoldState::Expired => Some(Reason::HoldExpired),
            HoldState::Captured | HoldState::Voided => Some(Reason::HoldEnded),
        }
    }

    /// Writes a hold's record, its place in the list, and the list's total, which had `was_listed` of it.
    fn store_hold(&mut self, id: &[u8], was_listed: i64, hold: HoldRecord) {
        let left = (hold.state == HoldState::Open).then(|| hold.left());
        let (delta, mut digits) = (left.unwrap_or(0) - was_listed, itoa::Buffer::new());
        let total = self.listed().saturating_add(delta);
        // History adds a delta to what the key held. An earlier release, or an import, may have put anything there.
        let old = locate(self.account, HELD, self.names, self.overlay);
        let sum =
            numbers::parse(self.overlay.edits.value(old)).and_then(|it| it.checked_add(delta));
        let delta = (sum == Some(total)).then_some(delta);
        self.store(NUMBERS, HELD, Some(digits.format(total).as_bytes()), delta);
        self.store(ENTRIES, &hold_key(id), Some(hold.to_string().as_bytes()), None);
        let left = left.map(|it| digits.format(it).as_bytes());
        self.store(ENTRIES, &due_key(hold.expires, id), left, None);
    }
}

fn declined(reason: Reason, op: u32, hold: &HoldRecord) -> Box<Outcome> {
    abort(reason, op, Some(hold.to_string().as_bytes()))
}
