//! What can be checked of currencies, rules and holds without any account's data.

use super::{CURRENCY_BYTES, HOLD_ID_BYTES, Invalid, LONGEST_HOLD_NANOS, require};
use crate::{
    AccountState, Leg, Op,
    op::Kind,
    rules::{BALANCE, RESERVED, is_servers_key},
};

/// Whether it would make a reserved key, or delete one that the servers keep. Other keys with that prefix
/// may date from an earlier release, and so can still be deleted.
#[inline]
pub(super) fn writes_reserved_key(op: &Op) -> bool {
    match &op.kind {
        Some(Kind::Put(it)) => it.key.starts_with(RESERVED),
        Some(Kind::Add(it)) => it.key.starts_with(RESERVED),
        Some(Kind::Delete(it)) => is_servers_key(&it.key),
        _ => false,
    }
}

/// Checks an operation of the leg at `place`, and says whether it is of a kind that only a leg may hold.
pub(super) fn check_operation(place: usize, leg: &Leg, op: &Op) -> Result<bool, Invalid> {
    let is_id = |id: &[u8]| (1..=HOLD_ID_BYTES).contains(&id.len());
    let (holds, otherwise) = match &op.kind {
        Some(Kind::OpenAccount(it)) => (is_currency(&it.currency), Invalid::Currency(place)),
        Some(Kind::SetRules(it)) => (
            AccountState::try_from(it.state).is_ok()
                && (it.state != 0 || it.floor.is_some() || it.no_floor)
                && !(it.floor.is_some() && it.no_floor),
            Invalid::SetRules(place),
        ),
        Some(Kind::Hold(it)) => (
            is_id(&it.id)
                && it.amount > 0
                && (1..=LONGEST_HOLD_NANOS).contains(&it.lifetime_nanos)
                && !leg.currency.is_empty(),
            Invalid::Hold(place),
        ),
        Some(Kind::Release(it)) => (
            is_id(&it.id) && (it.amount > 0 || it.amount == 0 && !it.keep_rest),
            Invalid::Release(place),
        ),
        Some(Kind::Expect(it)) if is_servers_key(&it.key) => (false, Invalid::ReservedKey),
        _ if writes_reserved_key(op) => (false, Invalid::ReservedKey),
        _ => return Ok(false),
    };
    require(holds, otherwise).map(|()| true)
}

/// Each leg that names a currency must use its balance, and each currency must sum to zero.
pub(super) fn check_currencies(legs: &[Leg]) -> Result<(), Invalid> {
    for (place, leg) in legs.iter().enumerate().filter(|it| !it.1.currency.is_empty()) {
        require(is_currency(&leg.currency), Invalid::Currency(place))?;
        let is_hold = |op: &Op| matches!(op.kind, Some(Kind::Hold(_) | Kind::Release(_)));
        let has_money = deltas(leg).next().is_some() || leg.ops.iter().any(is_hold);
        require(has_money, Invalid::IdleCurrency(place))?;
        let is_alike = |other: &&Leg| other.currency == leg.currency;
        if !legs[..place].iter().any(|it| is_alike(&it)) {
            let sum: i128 = legs.iter().filter(is_alike).flat_map(deltas).sum();
            require(sum == 0, Invalid::Unbalanced(place))?;
        }
    }
    Ok(())
}

/// Whether a transaction's legs keep to that.
pub fn are_balanced(legs: &[Leg]) -> bool {
    check_currencies(legs).is_ok()
}

fn deltas(leg: &Leg) -> impl Iterator<Item = i128> {
    leg.ops.iter().filter_map(|op| match &op.kind {
        Some(Kind::Add(add)) if add.key == BALANCE => Some(add.delta.into()),
        _ => None,
    })
}

fn is_currency(code: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    (1..=CURRENCY_BYTES).contains(&code.len()) && code.bytes().all(is_allowed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Request, SetRules, limits::check};
    use std::time::Duration;

    fn checked(ops: Vec<Op>) -> Result<(), Invalid> {
        let (account, request_id) = ("a".into(), vec![1; 16].into());
        check(&Request { account, ops, request_id, deadline_unix_micros: 1, ..<_>::default() }, 0)
    }

    fn transact<const N: usize>(legs: [(&str, Op); N]) -> Result<(), Invalid> {
        let legs = legs.into_iter().enumerate().map(|(place, (currency, op))| {
            Leg::new("a".repeat(place + 1), [op]).in_currency(currency)
        });
        checked(vec![Op::transact(Vec::from_iter(legs), "")])
    }

    fn add(delta: i64) -> Op {
        Op::add("balance", delta, None)
    }

    #[test]
    fn each_currency_must_sum_to_zero_by_itself() {
        let exchange = [("EUR", add(-5)), ("USD", add(6)), ("EUR", add(5)), ("USD", add(-6))];
        assert_eq!(transact(exchange), Ok(()));
        assert_eq!(transact([("EUR", add(-5)), ("USD", add(5))]), Err(Invalid::Unbalanced(0)));
        assert_eq!(transact([("", add(-5)), ("EUR", add(5))]), Err(Invalid::Unbalanced(1)));
        let wraps = [("EUR", add(i64::MAX)), ("EUR", add(i64::MAX)), ("EUR", add(2))];
        assert_eq!(transact(wraps), Err(Invalid::Unbalanced(0)));
    }

    #[test]
    fn malformed_rules_and_holds_are_told_what_is_wrong() {
        let hour = Duration::from_secs(3_600);
        let both = SetRules { floor: Some(1), no_floor: true, ..SetRules::default() };
        for (currency, op, why) in [
            ("E R", add(0), Invalid::Currency(0)),
            ("", Op::open_account("", None), Invalid::Currency(0)),
            ("EUR", Op::put("balance", "5"), Invalid::IdleCurrency(0)),
            ("", SetRules::default().into(), Invalid::SetRules(0)),
            ("", both.into(), Invalid::SetRules(0)),
            ("", SetRules { state: 9, ..SetRules::default() }.into(), Invalid::SetRules(0)),
            ("", Op::hold("h", 1, hour), Invalid::Hold(0)),
            ("EUR", Op::hold("", 1, hour), Invalid::Hold(0)),
            ("EUR", Op::hold("h", 0, hour), Invalid::Hold(0)),
            ("EUR", Op::hold("h", 1, Duration::ZERO), Invalid::Hold(0)),
            ("EUR", Op::hold("h", 1, Duration::MAX), Invalid::Hold(0)),
            ("", Op::release("h", -1, false), Invalid::Release(0)),
            ("", Op::release("h", 0, true), Invalid::Release(0)),
        ] {
            assert_eq!(transact([(currency, op)]), Err(why));
        }
        assert_eq!(checked(vec![Op::open_account("EUR", None)]), Err(Invalid::OnlyInLeg(0)));
    }

    #[test]
    fn no_caller_writes_the_keys_of_rules_and_holds() {
        for op in [
            Op::put("quillmark/rules", "EUR open none"),
            Op::put("quillmark/other", ""),
            Op::add("quillmark/held", -1, None),
            Op::delete("quillmark/hold/h"),
            Op::delete("quillmark/due/0/h"),
        ] {
            assert_eq!(checked(vec![op.clone()]), Err(Invalid::ReservedKey));
            assert_eq!(transact([("", op)]), Err(Invalid::ReservedKey));
        }
        // Clients ask for a fresh id with this.
        assert_eq!(checked(vec![Op::delete("quillmark/fresh-id")]), Ok(()));
    }
}
