//! The rules for a `Transact` and a `Statement`.

use super::{
    Invalid, LEGS, MEMO_BYTES, OPERATIONS, STATEMENT_KEYS, check_operation, is_name, money, require,
};
use crate::{Op, Request, Statement, Transact, op::Kind, rules::BALANCE};

pub(super) fn check_transact(request: &Request, transact: &Transact) -> Result<(), Invalid> {
    check_legs(request, transact)?;
    money::check_currencies(&transact.legs)?;
    check_form(request, transact)
}

fn check_legs(request: &Request, Transact { legs, .. }: &Transact) -> Result<(), Invalid> {
    require((1..=LEGS).contains(&legs.len()), Invalid::LegCount)?;
    require(legs[0].account == request.account, Invalid::FirstLeg)?;
    let operations: usize = legs.iter().map(|leg| leg.ops.len()).sum();
    require(operations <= OPERATIONS, Invalid::OperationCount)?;
    legs.iter().enumerate().try_for_each(|(place, leg)| {
        require(is_name(&leg.account), Invalid::LegAccount(place))?;
        let is_new = legs[..place].iter().all(|earlier| earlier.account != leg.account);
        require(is_new, Invalid::RepeatedAccount(place))?;
        require(!leg.ops.is_empty(), Invalid::EmptyLeg(place))?;
        let check = |(index, op)| match money::check_operation(place, leg, op)? {
            true => Ok(()),
            false => check_operation(index, op),
        };
        leg.ops.iter().enumerate().try_for_each(check).map_err(|invalid| match invalid {
            Invalid::UnknownOperation(op) | Invalid::NotAlone(op) => {
                Invalid::LegOperation(place, op)
            }
            Invalid::Key(op) => Invalid::LegKey(place, op),
            Invalid::Value(op) => Invalid::LegValue(place, op),
            other => other,
        })
    })
}

fn check_form(request: &Request, Transact { legs, memo, .. }: &Transact) -> Result<(), Invalid> {
    let reads = |op: &Op| matches!(op.kind, Some(Kind::Get(_) | Kind::Scan(_)));
    let mut ops = legs.iter().flat_map(|leg| &leg.ops);
    if !request.writes() {
        return require(ops.all(reads) && memo.is_empty(), Invalid::NeitherForm);
    }
    require(!ops.any(reads), Invalid::WriteThatReads)?;
    require(memo.len() <= MEMO_BYTES, Invalid::Memo)?;
    require(!request.request_id.is_empty(), Invalid::WriteWithoutId)?;
    require(request.restore_epoch == 0, Invalid::RestoreEpoch)
}

pub(super) fn check_statement(
    Statement { after, through, keys, of_key, .. }: &Statement,
) -> Result<(), Invalid> {
    super::check_span(*after, *through)?;
    let is_new = |place: usize| !keys[..place].contains(&keys[place]);
    require(keys.len() <= STATEMENT_KEYS && (0..keys.len()).all(is_new), Invalid::StatementKeys)?;
    require(!of_key || matches!(&keys[..], [key] if key != BALANCE), Invalid::OfKey)?;
    require(keys.iter().all(|key| is_name(key)), Invalid::Key(0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Leg, limits::check};

    const TIME: u64 = 1_769_817_600_000_000_000;

    fn request(kind: Kind) -> Request {
        let (account, request_id) = ("a".into(), vec![1; 16].into());
        let ops = vec![kind.into()];
        Request { account, ops, request_id, deadline_unix_micros: 1, ..Request::default() }
    }

    fn transact(legs: Vec<Leg>, memo: usize) -> Request {
        request(Kind::Transact(Transact { legs, memo: vec![0; memo].into(), ..<_>::default() }))
    }

    fn post(account: &str) -> Leg {
        Leg::new(account.to_owned(), [Op::add("balance", 1, None)])
    }

    fn posts(count: usize) -> Vec<Leg> {
        (1..=count).map(|length| post(&"a".repeat(length))).collect()
    }

    fn statement(after: u64, through: u64, keys: &[&'static str]) -> Request {
        let keys = keys.iter().map(|&key| key.into()).collect();
        request(Kind::Statement(Statement { after, through, keys, ..Statement::default() }))
    }

    #[test]
    fn requests_at_the_limits_are_valid() {
        let guard = Leg::new("b", vec![Op::expect_missing("k"); OPERATIONS - 1]);
        for valid in [
            transact(posts(LEGS), MEMO_BYTES),
            transact(vec![post("a"), guard], 0),
            transact(vec![Leg::new("a", [Op::get("k")]), Leg::new("b", [Op::scan("", "", 0)])], 0),
            statement(TIME, 0, &["1", "2", "3", "4", "5", "6", "7", "8"]),
            statement(TIME, TIME, &[]),
        ] {
            assert_eq!(check(&valid, 0), Ok(()));
        }
    }

    #[test]
    fn a_malformed_request_is_told_what_is_wrong() {
        let second = |ops: Vec<Op>| transact(vec![post("a"), Leg::new("b", ops)], 0);
        let (valid, large) = (transact(posts(2), 0), Op::put("k", vec![0; 64 << 10]));
        let beside = [valid.ops.clone(), vec![Op::get("k")]].concat();
        for (request, why) in [
            (transact(posts(0), 0), Invalid::LegCount),
            (transact(posts(LEGS + 1), 0), Invalid::LegCount),
            (transact(posts(2), MEMO_BYTES + 1), Invalid::Memo),
            (transact(vec![post("b")], 0), Invalid::FirstLeg),
            (transact(vec![post("a"), post("")], 0), Invalid::LegAccount(1)),
            (transact(vec![post("a"), post("b"), post("a")], 0), Invalid::RepeatedAccount(2)),
            (transact(vec![Leg::new("a", [Op::expect_missing("k")])], 0), Invalid::NeitherForm),
            (transact(vec![Leg::new("a", [Op::get("k")])], 1), Invalid::NeitherForm),
            (second(vec![]), Invalid::EmptyLeg(1)),
            (second(vec![Op::get("k")]), Invalid::WriteThatReads),
            (second(vec![Op::delete("")]), Invalid::LegKey(1, 0)),
            (second(vec![Op::put("k", vec![0; 65 << 10])]), Invalid::LegValue(1, 0)),
            (second(valid.ops.clone()), Invalid::LegOperation(1, 0)),
            (second(vec![Op::default()]), Invalid::LegOperation(1, 0)),
            (second(vec![Op::delete("k"); OPERATIONS]), Invalid::OperationCount),
            (second(vec![large; 4]), Invalid::TooLarge),
            (Request { ops: beside, ..valid.clone() }, Invalid::NotAlone(0)),
            (Request { request_id: "".into(), ..valid.clone() }, Invalid::WriteWithoutId),
            (Request { restore_epoch: 1, ..valid }, Invalid::RestoreEpoch),
            (request(Kind::Step("any".into())), Invalid::UnknownOperation(0)),
            (statement(TIME + 1, TIME, &[]), Invalid::Span),
            (statement(0, 2027, &[]), Invalid::TimeUnit(2027)),
            (statement(0, 0, &["k", "k"]), Invalid::StatementKeys),
            (statement(0, 0, &[""]), Invalid::Key(0)),
        ] {
            assert_eq!(check(&request, 0), Err(why));
        }
    }
}
