//! An account's rules, which bind every change of its balance.
//!
//! They are a reserved key among the numbers, so they lie beside the balance and stay in memory. A group
//! whose [names](crate::numbers) lack that key looks nothing up.
//!
//! Whatever changes rules or holds takes the write lock on the balance. So they cannot change under a pending
//! escrow add, and escrow adds still commute. Only a vote checks them: a commit has no conditions.

use super::{Attempt, abort};
use crate::{numbers, overlay::Slot};
use quillmark_model::section::NUMBERS;
use quillmark_proto::{
    AccountState, AccountSummary, OpenAccount, SetRules,
    aborted::Reason,
    reply::Outcome,
    rules::{BALANCE, RULES, Rules},
};
use xxhash_rust::xxh3::xxh3_64;

/// What some operations run under, beside their account's keys.
#[derive(Clone, Copy, Default)]
pub(crate) struct Context<'a> {
    /// The one that their leg names, if any.
    pub(crate) currency: &'a str,
    /// That of their vote, or of their commit.
    pub(crate) time: u64,
    /// Whether they have been voted on, so that no rule may decline them any more.
    pub(crate) is_decided: bool,
}

pub(super) type Checked<T = ()> = Result<T, Box<Outcome>>;

impl Attempt<'_, '_, '_> {
    /// Declines a `Put` or a `Delete` of the balance, unless the account has no rules.
    #[cold]
    pub(super) fn check_replacement(&mut self, op: u32) -> Checked {
        match self.admit(AccountState::Open, op)? {
            Some(_) => Err(self.decline(Reason::WrongCurrency, op)),
            None => Ok(()),
        }
    }

    /// Declines an `Add` to the balance that the rules do not allow.
    #[inline(never)]
    pub(super) fn check_add(&mut self, delta: i64, op: u32) -> Checked {
        let needed = if delta < 0 { AccountState::Open } else { AccountState::NoDebits };
        match self.admit(needed, op)? {
            Some(Some(floor)) if delta < 0 => self.check_floor(floor, delta, op),
            _ => Ok(()),
        }
    }

    /// Checks the leg's currency, and that the state is no stricter than `needed`. Returns the floor if there are rules.
    pub(super) fn admit(&mut self, needed: AccountState, op: u32) -> Checked<Option<Option<i64>>> {
        let (slot, named) = (self.reserved_number(RULES), self.context.currency);
        let reason = match self.rules_in(slot) {
            None if named.is_empty() => return Ok(None),
            None => Reason::NoRules,
            Some(rules) if rules.currency != named => Reason::WrongCurrency,
            Some(rules) if rules.state <= needed => return Ok(Some(rules.floor)),
            Some(Rules { state: AccountState::Closed, .. }) => Reason::Closed,
            Some(Rules { state: AccountState::Frozen, .. }) => Reason::Frozen,
            Some(_) => Reason::NoDebits,
        };
        Err(self.decline(reason, op))
    }

    /// Checks that a change by `delta` leaves `floor`, beside all that is held.
    pub(super) fn check_floor(&mut self, floor: i64, delta: i64, op: u32) -> Checked {
        let balance = self.balance(op)?;
        let spare = i128::from(balance) + i128::from(delta) - i128::from(floor);
        if spare >= 0 && self.holds_at_most(spare) {
            return Ok(());
        }
        let slot = self.locate(BALANCE);
        Err(abort(Reason::BelowFloor, op, self.overlay.edits.value(slot)))
    }

    /// A repeat changes nothing, so it cannot undo a freeze or a new floor.
    #[cold]
    pub(super) fn open_account(&mut self, asked: &OpenAccount, op: u32) -> Checked {
        let new =
            Rules { currency: &asked.currency, state: AccountState::Open, floor: asked.floor };
        let slot = self.reserved_number(RULES);
        if self.rules_in(slot).is_some_and(|old| old != new) {
            return Err(self.decline(Reason::HasRules, op));
        }
        self.balance(op)?;
        self.store(NUMBERS, RULES, Some(new.to_string().as_bytes()), None);
        self.has_rules_to_check = !self.context.is_decided;
        Ok(())
    }

    #[cold]
    pub(super) fn set_rules(&mut self, asked: &SetRules, op: u32) -> Checked {
        let slot = self.reserved_number(RULES);
        let Some(old) = self.rules_in(slot) else { return Err(self.decline(Reason::NoRules, op)) };
        let state = Some(asked.state()).filter(|&it| it != AccountState::Unspecified);
        let floor = asked.floor.or(old.floor).filter(|_| !asked.no_floor);
        let new = Rules { state: state.unwrap_or(old.state), floor, ..old }.to_string();
        let must_be_empty = state == Some(AccountState::Closed) && !self.context.is_decided;
        if must_be_empty && (self.balance(op)? != 0 || !self.holds_at_most(0)) {
            return Err(self.decline(Reason::NotEmpty, op));
        }
        self.store(NUMBERS, RULES, Some(new.as_bytes()), None);
        self.may_sweep = true;
        Ok(())
    }

    /// What `GetAccount` answers.
    pub(super) fn summary(&mut self) -> Checked<AccountSummary> {
        let slot = self.reserved_number(RULES);
        let Some(rules) = self.rules_in(slot) else { return Err(self.decline(Reason::NoRules, 0)) };
        let (currency, state, floor) = (rules.currency.into(), rules.state.into(), rules.floor);
        let (balance, listed) = (self.balance(0)?, self.listed());
        let held = listed.saturating_sub(self.expired(listed));
        Ok(AccountSummary { currency, state, floor, balance, held })
    }

    fn balance(&mut self, op: u32) -> Checked<i64> {
        let slot = self.locate(BALANCE);
        let current = self.overlay.edits.value(slot);
        numbers::parse(current).ok_or_else(|| abort(Reason::NotANumber, op, current))
    }

    /// Reads a key that the servers keep only among the numbers.
    pub(super) fn reserved_number(&mut self, key: &[u8]) -> Option<Slot> {
        self.names.may_contain(key).then(|| self.overlay.load(NUMBERS, self.account, key))
    }

    fn rules_in(&self, slot: Option<Slot>) -> Option<Rules<'_>> {
        let value = self.overlay.edits.value(slot?)?;
        let rules = Rules::parse(value);
        if rules.is_none() {
            self.overlay.ignored.update(|hashes| hashes | xxh3_64(value));
        }
        rules
    }

    /// Its `current` has the rules.
    #[cold]
    fn decline(&mut self, reason: Reason, op: u32) -> Box<Outcome> {
        let slot = self.reserved_number(RULES);
        abort(reason, op, slot.and_then(|it| self.overlay.edits.value(it)))
    }
}
