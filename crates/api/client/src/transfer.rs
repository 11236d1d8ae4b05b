//! Payments that are safe to repeat at any time.

use crate::{Client, Error};
use bytes::Bytes;
use quillmark_proto::rules::{RULES, Rules};
use quillmark_proto::{Change, Leg, Op, Statement, aborted::Reason, limits::NAME_BYTES};

const BALANCE: &str = "balance";
/// The payer keeps each idempotency key under this, with the terms of its transfer.
const KEYS: &str = "payment/";
const KEY_BYTES: usize = NAME_BYTES - KEYS.len();

/// A payment on the key `balance`. The payer pays the amount and all fees.
#[derive(Debug, Clone)]
pub struct Transfer {
    payer: Bytes,
    /// The payee's, and then the fees.
    credits: Vec<(Bytes, i64)>,
    /// `None` until it is given.
    floor: Option<Option<i64>>,
    /// Empty for accounts without rules.
    currency: String,
    /// The id of the hold that it captures, and whether the rest stays held.
    hold: Option<(Bytes, bool)>,
    in_return: Option<Return>,
    memo: Bytes,
    also: Vec<Leg>,
}

/// The second half of an exchange.
#[derive(Debug, Clone)]
struct Return {
    payer: Bytes,
    payee: Bytes,
    amount: i64,
    currency: String,
}

/// A transfer has been made, exactly once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Paid {
    /// By this call, at this ledger time.
    Now(u64),
    /// By an earlier call with the same key, at this time. That is unknown if the payment's history
    /// has expired, or could not be read in time.
    Earlier(Option<u64>),
}

impl Transfer {
    /// With no fee, and a floor of 0 unless it is given a currency.
    pub fn new(payer: impl Into<Bytes>, payee: impl Into<Bytes>, amount: i64) -> Transfer {
        let credits = vec![(payee.into(), amount)];
        let (floor, currency, hold, in_return, memo, also) = Default::default();
        Transfer { payer: payer.into(), credits, floor, currency, hold, in_return, memo, also }
    }

    /// For accounts with rules, which must all have this currency. The payer's rules then set its floor.
    pub fn currency(self, currency: impl Into<String>) -> Transfer {
        Transfer { currency: currency.into(), ..self }
    }

    /// Makes it a capture of the payer's hold, which must cover the amount and the fees. Unless it
    /// is to `keep_rest` for further captures, that ends the hold.
    pub fn of_hold(self, id: impl Into<Bytes>, keep_rest: bool) -> Transfer {
        Transfer { hold: Some((id.into(), keep_rest)), ..self }
    }

    /// Makes it an exchange, in which two further accounts with rules move another currency.
    pub fn in_return(
        self,
        payer: impl Into<Bytes>,
        payee: impl Into<Bytes>,
        amount: i64,
        currency: impl Into<String>,
    ) -> Transfer {
        let (payer, payee, currency) = (payer.into(), payee.into(), currency.into());
        Transfer { in_return: Some(Return { payer, payee, amount, currency }), ..self }
    }

    /// Pays a further account.
    pub fn fee(mut self, account: impl Into<Bytes>, amount: i64) -> Transfer {
        self.credits.push((account.into(), amount));
        self.credits[1..].sort();
        self
    }

    /// The least that the payer may be left with. `None` allows any overdraft that its rules do.
    pub fn floor(self, floor: Option<i64>) -> Transfer {
        Transfer { floor: Some(floor), ..self }
    }

    /// What the statements of all its accounts say of it, in at most 1 KiB.
    pub fn memo(self, memo: impl Into<Bytes>) -> Transfer {
        Transfer { memo: memo.into(), ..self }
    }

    /// Makes `ops` on any account part of the same transaction. They run before the money moves.
    pub fn also(mut self, account: impl Into<Bytes>, ops: impl Into<Vec<Op>>) -> Transfer {
        self.also.push(Leg::new(account, ops));
        self
    }

    /// Its legs, without an idempotency key: the payer's, the payee's, the fees' by name, the two of an exchange, and any others.
    pub fn legs(&self) -> Result<Vec<Leg>, Error> {
        let (mut legs, mut total) = (vec![Leg::new(self.payer.clone(), [])], 0_i64);
        for (account, amount) in &self.credits {
            require(*amount > 0, "an amount must be positive")?;
            let is_new = legs.iter().all(|leg| leg.account != account);
            require(is_new, "the payer, the payee and each fee's account must differ")?;
            require(*amount <= i64::MAX - total, "the amounts must add up to less than 2^63")?;
            total += amount;
            legs.push(Leg::new(account.clone(), [Op::add(BALANCE, *amount, None)]));
        }
        let floor = self.floor.unwrap_or(self.currency.is_empty().then_some(0));
        legs[0].ops.extend(self.hold.clone().map(|(id, keep)| Op::release(id, total, keep)));
        legs[0].ops.push(Op::add(BALANCE, -total, floor));
        legs.iter_mut().for_each(|leg| leg.currency.clone_from(&self.currency));
        if let Some(Return { payer, payee, amount, currency }) = &self.in_return {
            require(*amount > 0, "an amount must be positive")?;
            require(!currency.is_empty(), "an exchange must name its second currency")?;
            for (account, delta) in [(payer, -amount), (payee, *amount)] {
                let is_new = legs.iter().all(|leg| leg.account != account);
                require(is_new, "the accounts of an exchange must differ")?;
                let post = Op::add(BALANCE, delta, None);
                legs.push(Leg::new(account.clone(), [post]).in_currency(currency));
            }
        }
        let posted = legs.len();
        for extra in self.also.iter().cloned() {
            match legs.iter().position(|leg| leg.account == extra.account) {
                Some(place) => {
                    let end = legs[place].ops.len() - usize::from(place < posted);
                    legs[place].ops.splice(end..end, extra.ops);
                }
                None => legs.push(extra),
            }
        }
        Ok(legs)
    }

    /// Such as `30 to shop, 1 to fees`. Every client of every release must write the same.
    fn terms(&self) -> Bytes {
        let term = |words: &str, name: &Bytes| {
            let mut text = Vec::from(words);
            for &byte in name {
                text.extend(b",\\".contains(&byte).then_some(b'\\'));
                text.push(byte);
            }
            text
        };
        let credits = self.credits.iter();
        let mut terms =
            Vec::from_iter(credits.map(|(to, amount)| term(&format!("{amount} to "), to)));
        terms.extend(self.hold.as_ref().map(|(id, _)| term("of hold ", id)));
        if let Some(Return { payer, payee, amount, .. }) = &self.in_return {
            terms.extend([term(&format!("for {amount} to "), payee), term("from ", payer)]);
        }
        terms.join(&b", "[..]).into()
    }
}

/// The stored terms have no currency. A transfer may name none, as before there were rules.
fn differs_in_currency(first: &Change, repeat: &[Leg]) -> bool {
    let mut named = first.legs.iter().filter(|was| !was.currency.is_empty());
    named.any(|was| {
        repeat.iter().any(|is| {
            is.account == was.account && !is.currency.is_empty() && is.currency != was.currency
        })
    })
}

/// Where its payer keeps an idempotency key.
pub fn payment_key(key: &[u8]) -> Result<Bytes, Error> {
    if !(1..=KEY_BYTES).contains(&key.len()) {
        return Err(Error::Invalid(format!("an idempotency key must be 1 to {KEY_BYTES} bytes")));
    }
    Ok([KEYS.as_bytes(), key].concat().into())
}

fn require(holds: bool, otherwise: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Invalid(otherwise.into())) }
}

impl Error {
    /// What this means if the operation that failed was a payer's debit: a floor that was not kept
    /// becomes [`Error::InsufficientFunds`].
    pub fn of_debit(self) -> Error {
        let Error::Aborted { reason: Reason::BelowFloor, current, .. } = self else { return self };
        let balance = current.and_then(|it| str::from_utf8(&it).ok()?.parse().ok());
        Error::InsufficientFunds { balance: balance.unwrap_or(0) }
    }
}

impl Client {
    /// Makes `transfer`, unless its payer has already made one with this idempotency `key`.
    ///
    /// After any error, [`Error::OutcomeUnknown`] included, it is safe to call again with the same
    /// key, from any process and at any later time. A transfer that fails does not use its key up.
    pub async fn transfer(
        &self,
        key: impl AsRef<[u8]>,
        transfer: &Transfer,
    ) -> Result<Paid, Error> {
        let key = payment_key(key.as_ref())?;
        let mut legs = transfer.legs()?;
        let guard = [Op::expect_missing(key.clone()), Op::put(key.clone(), transfer.terms())];
        legs[0].ops.splice(..0, guard);
        let debit = legs[0].ops.len() - 1;
        let terms = match self.transact(legs, transfer.memo.clone()).await {
            Ok(done) => return Ok(Paid::Now(done.time)),
            Err(Error::Aborted { leg: 0, op: 0, current: Some(terms), .. }) => terms,
            Err(error @ Error::Aborted { leg: 0, op, .. }) if op == debit => {
                return Err(error.of_debit());
            }
            // Of several legs that fail, any may be named. So this may be a repeat all the same.
            Err(error @ Error::Aborted { leg: 1.., .. }) => {
                self.get(transfer.payer.clone(), key.clone()).await?.ok_or(error)?
            }
            Err(error) => return Err(error),
        };
        if terms != transfer.terms() {
            return Err(Error::KeyReused { terms });
        }
        let first = self.last_change(transfer.payer.clone(), key).await.ok().flatten();
        let repeat = transfer.legs()?;
        let differs = match &first {
            Some(first) => differs_in_currency(first, &repeat),
            None => self.names_another_currency(&repeat).await?,
        };
        if differs {
            return Err(Error::KeyReused { terms });
        }
        Ok(Paid::Earlier(first.map(|it| it.time)))
    }

    /// Whether any leg's account keeps another currency than it names. That never changes, so no earlier transfer named it.
    async fn names_another_currency(&self, legs: &[Leg]) -> Result<bool, Error> {
        for leg in legs.iter().filter(|it| !it.currency.is_empty()) {
            let rules = self.get(leg.account.clone(), RULES).await?;
            if rules.as_deref().and_then(Rules::parse).is_some_and(|it| it.currency != leg.currency)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The payer's change for the transfer that it made with this idempotency `key`, or `None` if it has made none.
    /// That has the time, the memo, the caller and all the legs. It is [`Error::TooOld`] if the key has paid, but
    /// that history has expired.
    pub async fn payment(
        &self,
        payer: impl Into<Bytes>,
        key: impl AsRef<[u8]>,
    ) -> Result<Option<Change>, Error> {
        self.last_change(payer.into(), payment_key(key.as_ref())?).await
    }

    /// That of a key, unless it is missing.
    async fn last_change(&self, account: Bytes, key: Bytes) -> Result<Option<Change>, Error> {
        let wanted =
            Statement { keys: vec![key], of_key: true, limit: 1, reverse: true, ..<_>::default() };
        let mut page = self.statement_page(account, wanted).await?;
        page.values.pop().map(|_| page.changes.pop().ok_or(Error::TooOld)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_that_would_move_money_backwards_or_nowhere_are_refused() {
        let pay = |amount| Transfer::new("alice", "shop", amount);
        for transfer in [
            pay(0),
            pay(-1),
            pay(i64::MIN),
            pay(5).fee("fees", -1),
            pay(i64::MAX).fee("fees", 1),
            pay(5).fee("shop", 1),
            Transfer::new("alice", "alice", 5),
            pay(5).in_return("fx", "bob", i64::MIN, "USD"),
            pay(5).in_return("fx", "alice", 5, "USD"),
        ] {
            assert!(matches!(transfer.legs(), Err(Error::Invalid(_))), "{transfer:?}");
        }
    }

    #[test]
    fn terms_tell_transfers_apart_whatever_their_accounts_are_called() {
        let fees = Transfer::new("alice", "shop", 30).fee("tax", 2).fee("fees", 1);
        assert_eq!(fees.terms(), "30 to shop, 1 to fees, 2 to tax");
        assert_eq!(Transfer::new("alice", r"shop, 1 to \", 30).terms(), r"30 to shop\, 1 to \\");
        let whole = Transfer::new("a", "b", 3).of_hold("h,", true).in_return("c", "d", 4, "USD");
        assert_eq!(whole.terms(), r"3 to b, of hold h\,, for 4 to d, from c");
    }

    #[test]
    fn further_operations_keep_their_order_and_come_before_the_money() {
        let [a, b] = ["a", "b"].map(Op::delete);
        let mut transfer = Transfer::new("alice", "shop", 5);
        for (account, op) in [("shop", &a), ("log", &a), ("shop", &b), ("log", &b)] {
            transfer = transfer.also(account, [op.clone()]);
        }
        let shop = Leg::new("shop", [a.clone(), b.clone(), Op::add(BALANCE, 5, None)]);
        assert_eq!(transfer.legs().unwrap()[1..], [shop, Leg::new("log", [a, b])]);
    }
}
