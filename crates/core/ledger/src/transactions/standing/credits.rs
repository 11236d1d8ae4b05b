//! The legs that a standing prepare covers, and how they travel to their account.

use crate::encoding::{Reader, Writer};
use bytes::Bytes;
use quillmark_proto::{Add, Leg, Op, limits::ID_BYTES, op::Kind};
use serde::{Deserialize, Serialize};

/// What the credits under one standing prepare may come to.
pub const CREDIT_LIMIT: i64 = 1 << 52;

/// All of a credit's leg but its amount. A standing prepare is checked for this, and covers no other.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Payee {
    pub account: Bytes,
    pub key: Bytes,
    pub currency: String,
}

impl Payee {
    /// The key and the amount, if `leg` is a credit: one `Add` that is not negative, and has no floor.
    pub fn credit_in(leg: &Leg) -> Option<(&Bytes, i64)> {
        match &leg.ops[..] {
            [Op { kind: Some(Kind::Add(Add { key, delta: amount @ 0.., floor: None })) }] => {
                Some((key, *amount))
            }
            _ => None,
        }
    }

    /// That of a credit, in memory of its own, so that it does not keep a whole batch of requests alive.
    pub fn of(leg: &Leg) -> Option<Payee> {
        let [account, key] =
            [&leg.account, Payee::credit_in(leg)?.0].map(|it| Bytes::copy_from_slice(it));
        Some(Payee { account, key, currency: leg.currency.clone() })
    }

    /// The amount, if `leg` is a credit to it.
    pub fn amount_in(&self, leg: &Leg) -> Option<i64> {
        // Any field that a leg gains must be compared here, or rule the leg out.
        let (Leg { account, ops: _, currency }, (key, amount)) = (leg, Payee::credit_in(leg)?);
        ((account, key, currency) == (&self.account, &self.key, &self.currency)).then_some(amount)
    }

    /// The reverse of [`Payee::of`].
    pub(super) fn leg(&self, amount: i64) -> Leg {
        let Payee { account, key, currency } = self.clone();
        Leg { account, ops: vec![Op::add(key, amount, None)], currency }
    }
}

/// One leg of a payment that has committed. They sort as changes do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub struct Credit<'a> {
    pub time: u64,
    pub id: &'a [u8; ID_BYTES],
    pub amount: i64,
    /// How many the payment changes.
    pub accounts: u32,
    pub memo: &'a [u8],
    pub payer: &'a [u8],
    pub caller: &'a [u8],
    /// Whether only a forced recovery may have committed it. Its request may then have been sent
    /// again, and been credited for that.
    pub is_unconfirmed: bool,
}

impl<'a> Credit<'a> {
    /// Appends it to others.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.word(self.time);
        out.extend_from_slice(self.id);
        out.varint(self.amount as u64);
        out.varint(u64::from(self.accounts) << 1 | u64::from(self.is_unconfirmed));
        [self.memo, self.payer, self.caller].into_iter().for_each(|it| out.string(it));
    }

    /// Those that were appended to `encoded`. `None` if it is malformed.
    pub fn all_in(encoded: &'a [u8]) -> Option<Vec<Credit<'a>>> {
        let (mut from, mut all) = (Reader(encoded), Vec::with_capacity(encoded.len() / 32));
        while !from.0.is_empty() {
            let (time, id) = (from.word()?, from.array()?);
            let (amount, accounts_and_flag) = (from.varint()?.try_into().ok()?, from.varint32()?);
            all.push(Credit {
                time,
                id,
                amount,
                accounts: accounts_and_flag >> 1,
                is_unconfirmed: accounts_and_flag & 1 == 1,
                memo: from.string()?,
                payer: from.string()?,
                caller: from.string()?,
            });
        }
        Some(all)
    }
}
