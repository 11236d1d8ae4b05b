//! Payments that are safe to repeat at any time.

use crate::{Client, Error};
use bytes::Bytes;
use quillmark_proto::{Leg, Op, aborted::Reason, limits::NAME_BYTES};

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
    floor: Option<i64>,
    memo: Bytes,
    also: Vec<Leg>,
}

/// A transfer has been made, exactly once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Paid {
    /// By this call, at this ledger time.
    Now(u64),
    /// By an earlier call with the same key.
    Earlier,
}

impl Transfer {
    /// With no fee, and a floor of 0.
    pub fn new(payer: impl Into<Bytes>, payee: impl Into<Bytes>, amount: i64) -> Transfer {
        let credits = vec![(payee.into(), amount)];
        Transfer { payer: payer.into(), credits, floor: Some(0), memo: Bytes::new(), also: vec![] }
    }

    /// Pays a further account.
    pub fn fee(mut self, account: impl Into<Bytes>, amount: i64) -> Transfer {
        self.credits.push((account.into(), amount));
        self.credits[1..].sort();
        self
    }

    /// The least that the payer may be left with. `None` allows any overdraft.
    pub fn floor(self, floor: Option<i64>) -> Transfer {
        Transfer { floor, ..self }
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

    /// Its legs, without an idempotency key: the payer's, the payee's, the fees' by name, and any others.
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
        legs[0].ops.push(Op::add(BALANCE, -total, self.floor));
        for extra in self.also.iter().cloned() {
            match legs.iter().position(|leg| leg.account == extra.account) {
                Some(place) => {
                    let end = legs[place].ops.len() - usize::from(place <= self.credits.len());
                    legs[place].ops.splice(end..end, extra.ops);
                }
                None => legs.push(extra),
            }
        }
        Ok(legs)
    }

    /// Such as `30 to shop, 1 to fees`. Every client of every release must write the same.
    fn terms(&self) -> Bytes {
        let credit = |(account, amount): &(Bytes, i64)| {
            let mut text = format!("{amount} to ").into_bytes();
            for &byte in account {
                text.extend(b",\\".contains(&byte).then_some(b'\\'));
                text.push(byte);
            }
            text
        };
        self.credits.iter().map(credit).collect::<Vec<_>>().join(&b", "[..]).into()
    }

    /// What it means that its key holds `terms`.
    fn repeats(&self, terms: Bytes) -> Result<Paid, Error> {
        if terms == self.terms() { Ok(Paid::Earlier) } else { Err(Error::KeyReused { terms }) }
    }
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
        if !(1..=KEY_BYTES).contains(&key.as_ref().len()) {
            return Err(Error::Invalid(format!(
                "an idempotency key must be 1 to {KEY_BYTES} bytes"
            )));
        }
        let key = Bytes::from([KEYS.as_bytes(), key.as_ref()].concat());
        let mut legs = transfer.legs()?;
        let guard = [Op::expect_missing(key.clone()), Op::put(key.clone(), transfer.terms())];
        legs[0].ops.splice(..0, guard);
        let debit = legs[0].ops.len() - 1;
        match self.transact(legs, transfer.memo.clone()).await {
            Ok(done) => Ok(Paid::Now(done.time)),
            Err(Error::Aborted { leg: 0, op: 0, current: Some(terms), .. }) => {
                transfer.repeats(terms)
            }
            Err(error @ Error::Aborted { leg: 0, op, .. }) if op == debit => Err(error.of_debit()),
            // Of several legs that fail, any may be named. So this may be a repeat all the same.
            Err(error @ Error::Aborted { leg: 1.., .. }) => {
                let terms = self.get(transfer.payer.clone(), key).await?;
                transfer.repeats(terms.ok_or(error)?)
            }
            Err(error) => Err(error),
        }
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
        ] {
            assert!(matches!(transfer.legs(), Err(Error::Invalid(_))), "{transfer:?}");
        }
    }

    #[test]
    fn terms_tell_transfers_apart_whatever_their_accounts_are_called() {
        let fees = Transfer::new("alice", "shop", 30).fee("tax", 2).fee("fees", 1);
        assert_eq!(fees.terms(), "30 to shop, 1 to fees, 2 to tax");
        assert_eq!(Transfer::new("alice", r"shop, 1 to \", 30).terms(), r"30 to shop\, 1 to \\");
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
