//! Decodes the legs of a usual payment, at under half of prost's cost. Every replica does that for every step.

use crate::encoding::{Reader, string_key, unzigzag, varint_key};
use bytes::Bytes;
use quillmark_proto::{Add, Expect, Leg, Op, Put, Transact, op::Kind};

/// Fields of an operation.
const PUT: u8 = string_key(2);
const ADD: u8 = string_key(4);
const EXPECT: u8 = string_key(5);

/// `None` unless its fields are in the order in which prost writes them, and its only operations are
/// `Add`, `Put` and `Expect`. Its strings share the memory of `encoded`.
pub(super) fn decode(encoded: &Bytes) -> Option<Transact> {
    let mut from = Fields { encoded, rest: Reader(encoded) };
    let legs = from.repeated(1, leg)?;
    let (memo, caller) = (from.bytes(2)?, from.text(3)?);
    from.end(Transact { legs, memo: memo.unwrap_or_default(), caller })
}

#[inline]
fn leg(mut from: Fields<'_>) -> Option<Leg> {
    let account = from.bytes(1)?.unwrap_or_default();
    let (ops, currency) = (from.repeated(2, op)?, from.text(3)?);
    from.end(Leg { account, ops, currency })
}

#[inline]
fn op(mut outer: Fields<'_>) -> Option<Op> {
    let field = outer.rest.byte()?;
    let mut from = outer.message()?;
    let key = from.bytes(1)?.unwrap_or_default();
    let kind = match field {
        PUT => Kind::Put(Put { key, value: from.bytes(2)?.unwrap_or_default() }),
        ADD => Kind::Add(Add { key, delta: from.signed(2)?.unwrap_or(0), floor: from.signed(3)? }),
        EXPECT => Kind::Expect(Expect { key, value: from.bytes(2)? }),
        _ => return None,
    };
    outer.end(from.end(Op { kind: Some(kind) })?)
}

/// What is left of one message within `encoded`. Each method takes the field of that `number` if it
/// comes next, and returns `None` if it is malformed.
#[derive(Clone, Copy)]
struct Fields<'a> {
    encoded: &'a Bytes,
    rest: Reader<'a>,
}

impl<'a> Fields<'a> {
    #[inline]
    fn message(&mut self) -> Option<Fields<'a>> {
        Some(Fields { rest: Reader(self.rest.string()?), ..*self })
    }

    /// They are counted first, so that one allocation of the right size holds them.
    #[inline]
    fn repeated<T>(&mut self, number: u8, one: impl Fn(Fields<'a>) -> Option<T>) -> Option<Vec<T>> {
        let (mut ahead, mut count) = (self.rest, 0);
        while ahead.skip(string_key(number)) {
            ahead.string()?;
            count += 1;
        }
        let mut all = Vec::with_capacity(count);
        while self.rest.skip(string_key(number)) {
            all.push(one(self.message()?)?);
        }
        Some(all)
    }

    #[inline]
    fn bytes(&mut self, number: u8) -> Option<Option<Bytes>> {
        match self.rest.skip(string_key(number)) {
            true => Some(Some(self.encoded.slice_ref(self.rest.string()?))),
            false => Some(None),
        }
    }

    #[inline]
    fn text(&mut self, number: u8) -> Option<String> {
        match self.rest.skip(string_key(number)) {
            true => str::from_utf8(self.rest.string()?).ok().map(String::from),
            false => Some(String::new()),
        }
    }

    #[inline]
    fn signed(&mut self, number: u8) -> Option<Option<i64>> {
        match self.rest.skip(varint_key(number)) {
            true => Some(Some(unzigzag(self.rest.varint()?))),
            false => Some(None),
        }
    }

    #[inline]
    fn end<T>(self, message: T) -> Option<T> {
        self.rest.0.is_empty().then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, option, prelude::*, sample::Index};
    use prost::Message;

    fn any_bytes() -> impl Strategy<Value = Bytes> {
        prop_oneof![vec(any::<u8>(), 0..3), vec(any::<u8>(), 0..200)].prop_map(Bytes::from)
    }

    fn usual_transaction() -> impl Strategy<Value = Transact> {
        let number = || prop_oneof![-1..2_i64, any::<i64>()];
        let kind = prop_oneof![
            (any_bytes(), any_bytes()).prop_map(|(key, value)| Kind::Put(Put { key, value })),
            (any_bytes(), option::of(any_bytes()))
                .prop_map(|(key, value)| Kind::Expect(Expect { key, value })),
            (any_bytes(), number(), option::of(number()))
                .prop_map(|(key, delta, floor)| Kind::Add(Add { key, delta, floor })),
        ];
        let leg = (any_bytes(), vec(kind.prop_map(Op::from), 0..4), ".{0,3}")
            .prop_map(|(account, ops, currency)| Leg { account, ops, currency });
        (vec(leg, 0..4), any_bytes(), ".{0,3}").prop_map(|(legs, memo, caller)| Transact {
            legs,
            memo,
            caller,
        })
    }

    proptest! {
        #[test]
        fn it_decodes_every_usual_transaction(transact in usual_transaction()) {
            prop_assert_eq!(decode(&transact.encode_to_vec().into()), Some(transact));
        }

        #[test]
        fn whatever_it_decodes_of_damaged_bytes_prost_decodes_alike(
            transact in usual_transaction(),
            changes in vec((any::<Index>(), any::<u8>()), 64),
        ) {
            let whole = transact.encode_to_vec();
            for (place, byte) in changes.into_iter().filter(|_| !whole.is_empty()) {
                let mut damaged = whole.clone();
                *place.get_mut(&mut damaged) = byte;
                let damaged = Bytes::from(damaged);
                let own = decode(&damaged);
                prop_assert!(own.is_none() || own == Transact::decode(damaged).ok());
            }
        }
    }

    #[test]
    fn any_other_operation_is_left_to_prost() {
        let transact = Transact { legs: vec![Leg::new("a", [Op::get("k")])], ..<_>::default() };
        assert_eq!(decode(&transact.encode_to_vec().into()), None);
    }
}
