//! Accounts with rules, and their holds. Each of these calls is safe to repeat after any error.

use crate::{Client, Error};
use bytes::Bytes;
use quillmark_proto::{
    AccountSummary, GetAccount, Leg, Op, SetRules,
    aborted::Reason,
    op::Kind,
    rules::{HoldRecord, HoldState},
};
use std::time::Duration;

impl Client {
    /// Gives an account rules, which the servers then enforce against every caller. Debits and holds must leave it
    /// the `floor`, if it has one. It needs a certificate that may set rules.
    pub async fn open_account(
        &self,
        account: impl Into<Bytes>,
        currency: &str,
        floor: Option<i64>,
    ) -> Result<(), Error> {
        self.run_leg(Leg::new(account, [Op::open_account(currency, floor)])).await
    }

    /// Changes an account's state, its floor, or both. It needs the same certificate.
    pub async fn set_rules(
        &self,
        account: impl Into<Bytes>,
        change: SetRules,
    ) -> Result<(), Error> {
        self.run_leg(Leg::new(account, [change.into()])).await
    }

    /// Its rules, its balance and what is held, at one instant. `None` if it has no rules.
    pub async fn account(
        &self,
        account: impl Into<Bytes>,
    ) -> Result<Option<AccountSummary>, Error> {
        match self.execute_one(account, Kind::GetAccount(GetAccount::default()).into()).await {
            Err(Error::Aborted { reason: Reason::NoRules, .. }) => Ok(None),
            result => Ok(result?.account.map(|it| *it)),
        }
    }

    /// Reserves `amount` until it is [captured](crate::Transfer::of_hold) or voided, or its `lifetime` is over.
    ///
    /// An account uses each `id` once. A repeat succeeds, and changes nothing, while that hold is open.
    pub async fn hold(
        &self,
        account: impl Into<Bytes>,
        id: impl Into<Bytes>,
        amount: i64,
        currency: &str,
        lifetime: Duration,
    ) -> Result<(), Error> {
        let account = account.into();
        let leg = Leg::new(account.clone(), [Op::hold(id, amount, lifetime)]).in_currency(currency);
        let Err(error) = self.run_leg(leg).await else { return Ok(()) };
        // A repeat is recognised before the currency is checked.
        let is_repeat = hold_in(&error, Reason::HoldExists).is_some_and(|it| it.amount == amount)
            && self.account(account).await?.is_some_and(|it| it.currency == currency);
        if is_repeat { Ok(()) } else { Err(error.of_debit()) }
    }

    /// Frees what is left of a hold. It succeeds too if that was voided before or has expired, but not if a capture ended it.
    pub async fn void(&self, account: impl Into<Bytes>, id: impl Into<Bytes>) -> Result<(), Error> {
        let is_voided = |it: HoldRecord| it.state == HoldState::Voided;
        match self.run_leg(Leg::new(account, [Op::release(id, 0, false)])).await {
            Err(Error::Aborted { reason: Reason::HoldExpired, .. }) => Ok(()),
            Err(error) if hold_in(&error, Reason::HoldEnded).is_some_and(is_voided) => Ok(()),
            result => result,
        }
    }

    async fn run_leg(&self, leg: Leg) -> Result<(), Error> {
        self.transact([leg], "").await.map(drop)
    }
}

/// The hold that has declined a request, if that was for this `reason`.
fn hold_in(error: &Error, reason: Reason) -> Option<HoldRecord> {
    match error {
        Error::Aborted { reason: found, current, .. } if *found == reason => {
            HoldRecord::parse(current.as_ref()?)
        }
        _ => None,
    }
}
