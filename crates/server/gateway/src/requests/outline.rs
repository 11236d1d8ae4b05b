//! As much of a request as admission needs, read without copying or allocating.
//!
//! So a refused request is never decoded, and a flood costs little more than receiving its bytes.

use crate::admission::Weight;
use crate::requests::wire::{Field, take_field};
use prost::Message;
use quillmark_proto::{
    Request,
    limits::{CALLER_BYTES, Invalid, LEGS, NAME_BYTES, OPERATIONS, REQUEST_BYTES, STATEMENT_KEYS},
    shared_copy,
};

/// A request that has been split from its batch, but not decoded.
#[derive(Default)]
pub(crate) struct Outline<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) tag: u64,
    pub(crate) account: &'a [u8],
    pub(crate) deadline_unix_micros: u64,
    pub(crate) gets: usize,
    pub(crate) scans: usize,
    pub(crate) writes: bool,
    operations: usize,
    nested: Nested,
}

/// The lists within its operations, which could take far more memory once decoded.
#[derive(Default)]
struct Nested {
    legs: u32,
    operations: u32,
    keys: u32,
    /// The first leg, and operation in it, that has lists in turn.
    too_deep: Option<(u32, u32)>,
}

/// Why a request could not be read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Undecodable {
    #[error("a request is not a well-formed message")]
    Malformed,
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl<'a> Outline<'a> {
    /// An error comes with the tag to refuse it under, which is 0 if even that cannot be read.
    pub(crate) fn of(bytes: &'a [u8]) -> Result<Outline<'a>, (u64, Undecodable)> {
        let mut outline = Outline { bytes, ..Outline::default() };
        let read = outline.read().ok_or(Undecodable::Malformed);
        match read.and_then(|()| Ok(outline.check()?)) {
            Ok(()) => Ok(outline),
            Err(why) => Err((outline.tag, why)),
        }
    }

    pub(crate) fn weight(&self) -> Weight {
        Weight::of(self.bytes.len(), self.gets, self.scans)
    }

    /// The accounts of its legs after the first, if it is a transaction that writes.
    pub(crate) fn visit_payees(&self, mut visit: impl FnMut(&[u8])) {
        if self.nested.legs < 2 || !self.writes {
            return;
        }
        let mut of_leg = |leg: &[u8]| {
            for_each(leg, 1, |account| {
                if account != self.account {
                    visit(account);
                }
                // A leg has only one.
                None
            });
            Some(())
        };
        for_each(self.bytes, 3, |op| for_each(op, 7, |it| for_each(it, 1, &mut of_leg)));
    }

    /// The request gets a buffer of its own, since it may long outlive its batch.
    pub(crate) fn decode(&self) -> Result<Request, Undecodable> {
        Request::decode(shared_copy(self.bytes)).map_err(|_| Undecodable::Malformed)
    }

    /// The numbers are those of the fields of `Request`.
    fn read(&mut self) -> Option<()> {
        let mut rest = self.bytes;
        while !rest.is_empty() {
            match take_field(&mut rest)? {
                (1, Field::Number(tag)) => self.tag = tag,
                (2, Field::Bytes(account)) => self.account = account,
                (3, Field::Bytes(operation)) => {
                    self.count(operation, None)?;
                    self.operations += 1;
                }
                (4, Field::Number(deadline)) => self.deadline_unix_micros = deadline,
                _ => {}
            }
        }
        Some(())
    }

    /// The numbers are those of the kinds of `Op`. Of several, the last counts. One in a leg has a `place`.
    fn count(&mut self, mut operation: &[u8], place: Option<(u32, u32)>) -> Option<()> {
        let mut kind = 0;
        while !operation.is_empty() {
            match take_field(&mut operation)? {
                (number @ (1..=6 | 9..=14), _) => kind = number,
                (7 | 8, _) if place.is_some() => {
                    self.nested.too_deep = self.nested.too_deep.or(place);
                }
                (7, Field::Bytes(transact)) => for_each(transact, 1, |leg| self.count_leg(leg))?,
                (8, Field::Bytes(statement)) => {
                    self.scans += 1;
                    for_each(statement, 5, |_| {
                        self.nested.keys += 1;
                        Some(())
                    })?;
                }
                _ => {}
            }
        }
        self.gets += usize::from(matches!(kind, 1 | 13));
        self.writes |= matches!(kind, 2..=4 | 9..=12 | 14);
        self.scans += usize::from(kind == 6);
        Some(())
    }

    fn count_leg(&mut self, leg: &[u8]) -> Option<()> {
        let Nested { legs: place, operations: before, .. } = self.nested;
        self.nested.legs += 1;
        for_each(leg, 2, |operation| {
            self.nested.operations += 1;
            self.count(operation, Some((place, self.nested.operations - before - 1)))
        })
    }

    /// The limits that make it safe to admit and to decode. The others are checked afterwards.
    fn check(&self) -> Result<(), Invalid> {
        let Nested { legs, operations, keys, too_deep } = self.nested;
        if self.bytes.len() > REQUEST_BYTES + CALLER_BYTES {
            Err(Invalid::TooLarge)
        } else if !(1..=NAME_BYTES).contains(&self.account.len()) {
            Err(Invalid::Account)
        } else if !(1..=OPERATIONS).contains(&self.operations) || operations as usize > OPERATIONS {
            Err(Invalid::OperationCount)
        } else if legs as usize > LEGS {
            Err(Invalid::LegCount)
        } else if keys as usize > STATEMENT_KEYS {
            Err(Invalid::StatementKeys)
        } else {
            too_deep
                .map_or(Ok(()), |(leg, op)| Err(Invalid::LegOperation(leg as usize, op as usize)))
        }
    }
}

/// Visits each item of the list that is field `number` of `message`. `None` if anything is malformed.
fn for_each(
    mut message: &[u8],
    number: u32,
    mut visit: impl FnMut(&[u8]) -> Option<()>,
) -> Option<()> {
    while !message.is_empty() {
        match take_field(&mut message)? {
            (found, Field::Bytes(item)) if found == number => visit(item)?,
            _ => {}
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use quillmark_proto::{Op, limits, op::Kind};

    proptest! {
        #[test]
        fn it_agrees_with_the_generated_decoder_on_damaged_requests(
            damage in prop::collection::vec((0..60usize, any::<u8>()), 0..4),
        ) {
            let ops = vec![Op::put("key", "value"), Op::get("key"), Op::scan("from", "to", 9), Op::add("sum", -3, Some(0))];
            let request = Request { tag: 9, account: "a".into(), ops, deadline_unix_micros: 500, ..Request::default() };
            let mut bytes = request.encode_to_vec();
            damage.into_iter().for_each(|(index, byte)| bytes[index] = byte);
            let whole = Request::decode(&bytes[..]).ok();
            if let Some(whole) = whole.filter(|whole| limits::check(whole, 0).is_ok()) {
                let outline = Outline::of(&bytes).unwrap();
                let count = |is: fn(&Kind) -> bool| whole.ops.iter().filter(|op| op.kind.as_ref().is_some_and(is)).count();
                prop_assert_eq!(outline.tag, whole.tag);
                prop_assert_eq!(outline.account, &whole.account[..]);
                prop_assert_eq!(outline.deadline_unix_micros, whole.deadline_unix_micros);
                prop_assert_eq!(outline.writes, whole.writes());
                prop_assert_eq!(outline.gets, count(|kind| matches!(kind, Kind::Get(_))));
                prop_assert_eq!(outline.scans, count(|kind| matches!(kind, Kind::Scan(_))));
            } else {
                _ = Outline::of(&bytes);
            }
        }
    }

    #[test]
    fn a_payment_shows_its_other_accounts() {
        let post = |account| quillmark_proto::Leg::new(account, [Op::add("balance", 1, None)]);
        let ops = vec![Op::transact(["a", "shop", "fees"].map(post), "memo")];
        let bytes = Request { account: "a".into(), ops, ..Request::default() }.encode_to_vec();
        let mut found = Vec::new();
        Outline::of(&bytes).unwrap().visit_payees(|it| found.push(it.to_vec()));
        assert_eq!(found, [b"shop", b"fees"]);
    }

    #[test]
    fn too_many_operations_are_refused_before_they_are_decoded() {
        let ops = vec![Op::default(); 100_000];
        let bytes =
            Request { tag: 7, account: "a".into(), ops, ..Request::default() }.encode_to_vec();
        assert!(matches!(
            Outline::of(&bytes),
            Err((7, Undecodable::Invalid(Invalid::OperationCount)))
        ));
    }
}
