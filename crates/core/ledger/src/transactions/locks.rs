//! What the intents of a group have reserved of one key.
//!
//! This is two-phase locking with O'Neil's escrow method. An *escrow add* is a leg whose only
//! operation on a key is one `Add`. It returns no sum, so such legs commute. Reads share a key, and
//! so do escrow adds. A lock holds only totals, so a hot account's costs no more than any other's.
//!
//! Writes that do not conflict can get the same time, and an account's changes of one time must fit one reply and one
//! write of a restore. Only those that are pending together can tie. So large legs also share a budget of their account's.

use super::{
    Records, Tally, TransactionStore, Work,
    records::{Slot, lock_key, locks_end},
};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Add, Leg, Op, op::Kind, rules::BALANCE};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The most different floors among the escrow adds that are pending on one key.
const MAX_FLOORS: usize = 32;
/// A leg is large if its change may exceed this.
const SMALL_CHANGE_BYTES: usize = 2 << 10;
/// What the large legs that are pending in one account may come to, unless there is only one.
const LARGE_CHANGES_BYTES: i128 = 64 << 10;
/// What a change may say of a key beyond its operation: a running balance, and framing.
const KEY_CHANGE_BYTES: usize = 24;

/// One lock stands for all the keys of an account's rules and holds. No client's key has its name.
pub(super) const RULES_AND_HOLDS: &[u8] = b"";
/// What a change of rules or holds locks. They stay as they are under any lock on the balance.
static MONEY_LOCKS: [(Bytes, Use); 2] =
    [(Bytes::from_static(BALANCE), Use::Write), (Bytes::from_static(RULES_AND_HOLDS), Use::Delete)];

/// What a leg does with a key.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Use {
    #[default]
    Read,
    /// Its only operation there is one Add.
    EscrowAdd,
    Write,
    /// A write after which the key may be missing.
    Delete,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lock {
    pub(super) mode: Use,
    holders: u32,
    /// The sum of their ranks.
    ranks: u128,
    /// The sums of the negative escrow adds, and of the positive ones. In a budget, the credits are
    /// bytes.
    debits: i128,
    credits: i128,
    /// How many of them have each floor.
    floors: BTreeMap<i64, u32>,
}

/// What some work wants of one key, and the lock that is there.
pub(super) struct Claim<'a> {
    pub(super) leg: u32,
    pub(super) key: &'a [u8],
    pub(super) escrow_add: Option<&'a Add>,
    pub(super) lock: Option<Lock>,
    mode: Use,
    /// What it wants of a budget. It is 0 for a key.
    bytes: i128,
    slot: Slot,
}

impl Use {
    pub(super) fn conflicts_with(self, other: Use) -> bool {
        self != other || self >= Use::Write
    }
}

impl Lock {
    /// Whether work of this rank must give way to the holders. They are judged by their mean. Only those in
    /// a deadlock stay for long, and the last in rank of those is not before the mean of any of them.
    pub(super) fn outranks(&self, rank: u128) -> bool {
        rank >= self.ranks / u128::from(self.holders.max(1))
    }

    /// Whether `add` and the pending escrow adds keep their floors and stay in range, whichever of
    /// them commit, and in any order. The key holds `balance`.
    pub(super) fn has_escrow_for(&self, add: &Add, balance: i64) -> bool {
        let least = self.debits.saturating_add(i128::from(balance) + i128::from(add.delta.min(0)));
        let most = self.credits.saturating_add(i128::from(balance) + i128::from(add.delta.max(0)));
        let theirs = self.floors.keys().next_back().copied().filter(|_| add.delta < 0);
        let floor = add.floor.max(theirs).unwrap_or(i64::MIN);
        let has_place = |floor| self.floors.len() < MAX_FLOORS || self.floors.contains_key(&floor);
        least >= floor.into() && most <= i64::MAX.into() && add.floor.is_none_or(has_place)
    }

    /// Whether the pending escrow adds stay in range if the key comes to hold `number`.
    pub(super) fn stays_in_range(&self, number: i64) -> bool {
        [self.debits, self.credits]
            .iter()
            .all(|it| i64::try_from(it.saturating_add(number.into())).is_ok())
    }

    /// The sum of a debit and those that are pending, unless that is beyond 64 bits.
    pub(super) fn debits_with(&self, debit: i64) -> Option<i64> {
        self.debits.saturating_add(debit.into()).try_into().ok()
    }

    /// Counts one holder in, or with a `sign` of -1 out. A lock that was damaged must not overflow.
    fn count(&mut self, sign: i32, rank: u128, escrow_add: Option<&Add>) {
        self.holders = self.holders.saturating_add_signed(sign);
        self.ranks = self.ranks.wrapping_add_signed(rank as i128 * i128::from(sign));
        let Some(&Add { delta, floor, .. }) = escrow_add else { return };
        let total = if delta < 0 { &mut self.debits } else { &mut self.credits };
        *total = total.wrapping_add(i128::from(delta) * i128::from(sign));
        if let Some(floor) = floor {
            let count = self.floors.remove(&floor).unwrap_or(0).saturating_add_signed(sign);
            self.floors.extend((count > 0).then_some((floor, count)));
        }
    }
}

impl<'a> Claim<'a> {
    /// One for each key of `work`. At home it claims its request's id too, so that a resend waits.
    pub(super) fn all(
        work: &'a Work,
        is_home: bool,
        tally: &Tally,
        copy: &impl Records,
    ) -> Vec<Claim<'a>> {
        let claim = |leg, account: &[u8], key: &'a [u8], (mode, escrow_add)| {
            let (slot, lock) = Slot::read(lock_key(account, key), tally.has_intents(), copy);
            Claim { leg, key, escrow_add, lock, mode, bytes: 0, slot }
        };
        let mut claims = Vec::new();
        claims.extend(is_home.then(|| claim(u32::MAX, &[], &work.attempt.id, (Use::Write, None))));
        for (place, leg) in work.legs() {
            claims
                .extend(uses(leg).into_iter().map(|(key, it)| claim(place, &leg.account, key, it)));
            let bytes =
                leg.encoded_len() + KEY_CHANGE_BYTES * leg.ops.len() + work.transact.memo.len();
            if bytes > SMALL_CHANGE_BYTES && leg.writes() {
                let (slot, lock) = Slot::read(locks_end(&leg.account), tally.has_intents(), copy);
                let (mode, bytes) = (Use::Read, bytes as i128);
                claims.push(Claim {
                    leg: place,
                    key: &[],
                    escrow_add: None,
                    lock,
                    mode,
                    bytes,
                    slot,
                });
            }
        }
        claims
    }

    /// The lock that is in its way, if any.
    pub(super) fn obstacle(&self) -> Option<&Lock> {
        if self.bytes > 0 {
            return self.lock.as_ref().filter(|it| it.credits > LARGE_CHANGES_BYTES - self.bytes);
        }
        self.lock.as_ref().filter(|lock| lock.mode.conflicts_with(self.mode))
    }

    pub(super) fn take(self, rank: u128, store: &mut impl TransactionStore) {
        let mut lock = self.lock.unwrap_or(Lock { mode: self.mode, ..Lock::default() });
        lock.count(1, rank, self.escrow_add);
        lock.credits = lock.credits.wrapping_add(self.bytes);
        self.slot.set(Some(&lock), store);
    }

    pub(super) fn release(self, rank: u128, store: &mut impl TransactionStore) {
        let Some(mut lock) = store.demand(self.lock) else { return };
        lock.count(-1, rank, self.escrow_add);
        lock.credits = lock.credits.wrapping_sub(self.bytes);
        let is_reserved = lock.debits != 0 || lock.credits != 0 || !lock.floors.is_empty();
        let is_sound = lock.debits <= 0 && lock.credits >= 0 && (lock.holders > 0 || !is_reserved);
        store.insist(is_sound && lock.mode == self.mode, "the escrow of a lock");
        self.slot.set(Some(&lock).filter(|it| it.holders > 0), store);
    }
}

fn uses(leg: &Leg) -> BTreeMap<&Bytes, (Use, Option<&Add>)> {
    let mut uses = BTreeMap::<_, (Use, _)>::new();
    if leg.ops.iter().any(Op::changes_rules_or_holds) {
        uses.extend(MONEY_LOCKS.iter().map(|(key, mode)| (key, (*mode, None))));
    }
    for (key, kind) in leg.ops.iter().filter_map(|op| op.key().zip(op.kind.as_ref())) {
        let alone = match kind {
            Kind::Add(add) => (Use::EscrowAdd, Some(add)),
            Kind::Put(_) => (Use::Write, None),
            Kind::Delete(_) => (Use::Delete, None),
            _ => (Use::Read, None),
        };
        let joined = uses.get(key).map(|(earlier, _)| match alone.0.max(*earlier) {
            Use::EscrowAdd => (Use::Write, None),
            mode => (mode, None),
        });
        uses.insert(key, joined.unwrap_or(alone));
    }
    uses
}
