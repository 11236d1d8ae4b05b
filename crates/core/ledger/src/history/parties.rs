//! Who had a part in a change: its caller, and the other accounts of its transaction.
//!
//! Only the first account's change lists the legs, and each other change names just that account. So a payment
//! stores each name once more at most, and any one of its changes leads to all the others.
//!
//! A leg is a byte of flags, and then those of its account, its currency and its delta that they call for.

use super::{BALANCE, Label, OutboxLeg};
use crate::encoding::{Reader, Writer, unzigzag, whole, zigzag};
use quillmark_proto::{Leg, op::Kind};
use serde::{Deserialize, Serialize};

/// The leg is the change's own, so its account is left out.
const IS_OWN: u8 = 1;
/// Its account and its delta are those of the next leg in the change's outbox.
const IS_OWED: u8 = 2;
/// Its currency differs from that of the leg before.
const HAS_CURRENCY: u8 = 4;
const HAS_DELTA: u8 = 8;

/// All are empty in a change that was made before release 0.4.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parties<'a> {
    #[serde(serialize_with = "whole")]
    pub(crate) caller: &'a [u8],
    /// It is left empty in that account's own change, which has the legs instead.
    #[serde(serialize_with = "whole")]
    pub(crate) first_account: &'a [u8],
    #[serde(serialize_with = "whole")]
    pub(crate) legs: &'a [u8],
}

/// One of those legs.
pub(super) struct ListedLeg<'a> {
    pub(super) account: &'a [u8],
    pub(super) currency: &'a [u8],
    pub(super) delta: Option<i64>,
}

impl<'a> Parties<'a> {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.caller.len() | self.first_account.len() | self.legs.len() == 0
    }

    /// That of a change to `account`.
    pub(super) fn first_account(&self, account: &'a [u8]) -> &'a [u8] {
        if self.legs.is_empty() { self.first_account } else { account }
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        [self.caller, self.first_account, self.legs].into_iter().for_each(|it| out.string(it));
    }

    pub(super) fn read(from: &mut Reader<'a>) -> Option<Parties<'a>> {
        Some(Parties {
            caller: from.string()?,
            first_account: from.string()?,
            legs: from.string()?,
        })
    }

    /// Appends the `legs` of a whole transaction. `owed` has a bit for each that is in the outbox.
    pub(crate) fn list(legs: &[Leg], owed: u16, out: &mut Vec<u8>) {
        let listed = legs.iter().enumerate().filter(|it| it.1.writes()).map(|(place, leg)| {
            let is_owed = owed >> place & 1 == 1;
            let delta = (!is_owed).then(|| delta_of(leg)).flatten();
            (ListedLeg { account: &leg.account, currency: leg.currency.as_bytes(), delta }, is_owed)
        });
        Parties::list_given(listed, out);
    }

    /// The same, given each leg and whether it is owed. The first is the change's own.
    pub(super) fn list_given<'b>(
        legs: impl Iterator<Item = (ListedLeg<'b>, bool)>,
        out: &mut Vec<u8>,
    ) {
        let mut last_currency = &[][..];
        for (place, (ListedLeg { account, currency, delta }, is_owed)) in legs.enumerate() {
            let source = if place == 0 { IS_OWN } else { IS_OWED * u8::from(is_owed) };
            let is_other = std::mem::replace(&mut last_currency, currency) != currency;
            out.push(source | (HAS_CURRENCY * u8::from(is_other)) | delta.map_or(0, |_| HAS_DELTA));
            if source == 0 {
                out.string(account);
            }
            if is_other {
                out.string(currency);
            }
            delta.inspect(|&delta| out.varint(zigzag(delta)));
        }
    }
}

impl<'a> Label<'a> {
    /// Shows the legs that it lists, as a change to `account`. `None` if they are malformed.
    pub(super) fn visit_legs(
        &self,
        account: &'a [u8],
        mut visit: impl FnMut(ListedLeg<'a>),
    ) -> Option<()> {
        let (mut from, mut outbox) = (Reader(self.parties.legs), Reader(self.outbox));
        let mut currency = &[][..];
        while let Some(flags) = from.byte() {
            let (account, mut delta) = match flags & (IS_OWN | IS_OWED) {
                0 => (from.string()?, None),
                IS_OWN => (account, None),
                _ => OutboxLeg::read(&mut outbox)
                    .map(|it| (it.account, (it.key == BALANCE).then_some(it.amount)))?,
            };
            if flags & HAS_CURRENCY != 0 {
                currency = from.string()?;
            }
            if flags & HAS_DELTA != 0 {
                delta = Some(unzigzag(from.varint()?));
            }
            visit(ListedLeg { account, currency, delta });
        }
        Some(())
    }
}

/// What a leg adds to the balance, if that is all that it does to it.
fn delta_of(leg: &Leg) -> Option<i64> {
    let mut sum = None;
    for op in &leg.ops {
        match &op.kind {
            Some(Kind::Add(add)) if add.key == BALANCE => {
                sum = Some(sum.unwrap_or(0) + i128::from(add.delta));
            }
            Some(Kind::Put(_) | Kind::Delete(_)) if op.key().is_some_and(|it| it == BALANCE) => {
                return None;
            }
            _ => {}
        }
    }
    sum?.try_into().ok()
}
