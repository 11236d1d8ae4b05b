//! The reserved keys in which an account keeps its rules and its holds, and what they say.
//!
//! They are ordinary keys to whatever reads, so statements, the feed, exports and backups all have them.

use crate::AccountState;
use std::fmt;

/// The key that rules govern.
pub const BALANCE: &[u8] = b"balance";
/// Only the servers make keys that begin so.
pub const RESERVED: &[u8] = b"quillmark/";
/// Holds the account's [`Rules`].
pub const RULES: &[u8] = b"quillmark/rules";
/// Holds the sum of the keys under [`DUE`].
pub const HELD: &[u8] = b"quillmark/held";
/// With a hold's id after it, it holds that [`HoldRecord`] for good.
pub const HOLD: &[u8] = b"quillmark/hold/";
/// Begins the [keys](due_key) that list the open holds by expiry, each with the amount that is left.
pub const DUE: &[u8] = b"quillmark/due/";
const TIME_DIGITS: usize = 20;

/// Whether `key` is one of those above.
pub fn is_servers_key(key: &[u8]) -> bool {
    key == RULES || key == HELD || key.starts_with(HOLD) || key.starts_with(DUE)
}

/// Where the hold with this id is kept.
pub fn hold_key(id: &[u8]) -> Vec<u8> {
    [HOLD, id].concat()
}

/// Where an open hold is listed. Without an id, it is below the keys of all that expire then or later.
pub fn due_key(expires: u64, id: &[u8]) -> Vec<u8> {
    [DUE, format!("{expires:0TIME_DIGITS$}/").as_bytes(), id].concat()
}

/// The id in such a key.
pub fn id_in_due_key(key: &[u8]) -> Option<&[u8]> {
    key.get(DUE.len() + TIME_DIGITS + 1..)
}

/// An account's rules. They are stored as text, such as `EUR open 0` or `EUR frozen none`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rules<'a> {
    /// It never changes.
    pub currency: &'a str,
    /// Never `Unspecified`.
    pub state: AccountState,
    /// The least that a debit or a hold may leave available.
    pub floor: Option<i64>,
}

impl<'a> Rules<'a> {
    /// `None` unless `text` is as they are stored.
    pub fn parse(text: &'a [u8]) -> Option<Rules<'a>> {
        let mut words = text.splitn(3, |&byte| byte == b' ');
        let currency = str::from_utf8(words.next()?).ok()?;
        let state = AccountState::named(words.next()?)?;
        let floor = match words.next()? {
            b"none" => None,
            number => Some(str::from_utf8(number).ok()?.parse().ok()?),
        };
        Some(Rules { currency, state, floor })
    }
}

impl fmt::Display for Rules<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} ", self.currency, self.state.name())?;
        match self.floor {
            Some(floor) => write!(formatter, "{floor}"),
            None => formatter.write_str("none"),
        }
    }
}

impl AccountState {
    /// Those that an account can be in.
    pub const ALL: [AccountState; 4] =
        [AccountState::Open, AccountState::NoDebits, AccountState::Frozen, AccountState::Closed];

    /// As it is stored, and as the command line spells it.
    pub fn name(self) -> &'static str {
        match self {
            AccountState::Unspecified => "unspecified",
            AccountState::Open => "open",
            AccountState::NoDebits => "no-debits",
            AccountState::Frozen => "frozen",
            AccountState::Closed => "closed",
        }
    }

    /// The reverse.
    pub fn named(name: &[u8]) -> Option<AccountState> {
        AccountState::ALL.into_iter().find(|it| it.name().as_bytes() == name)
    }
}

/// How a hold stands in its record. An open one may have expired since that was written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum HoldState {
    Open,
    Captured,
    Voided,
    Expired,
}

impl HoldState {
    fn name(self) -> &'static str {
        match self {
            HoldState::Open => "open",
            HoldState::Captured => "captured",
            HoldState::Voided => "voided",
            HoldState::Expired => "expired",
        }
    }
}

/// A hold. It is stored as text with its fields in order, such as `open 2000 500 1799564400000000000`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HoldRecord {
    /// Only an open one changes.
    pub state: HoldState,
    /// What it reserved at first.
    pub amount: i64,
    /// How much of that has been captured.
    pub captured: i64,
    /// The first ledger time at which it holds nothing.
    pub expires: u64,
}

impl HoldRecord {
    /// `None` unless `text` is as one is stored.
    pub fn parse(text: &[u8]) -> Option<HoldRecord> {
        use HoldState::*;
        let mut words = str::from_utf8(text).ok()?.splitn(4, ' ');
        let name = words.next()?;
        let state = [Open, Captured, Voided, Expired].into_iter().find(|it| it.name() == name)?;
        let (amount, captured) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let record = HoldRecord { state, amount, captured, expires: words.next()?.parse().ok()? };
        (0..=amount).contains(&captured).then_some(record)
    }

    /// What has not been captured.
    pub fn left(&self) -> i64 {
        self.amount - self.captured
    }
}

impl fmt::Display for HoldRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let HoldRecord { state, amount, captured, expires } = self;
        write!(formatter, "{} {amount} {captured} {expires}", state.name())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_forms_never_change() {
        let rules = Rules { currency: "EUR", state: AccountState::NoDebits, floor: Some(-5) };
        let free = Rules { state: AccountState::Open, floor: None, ..rules };
        for (rules, text) in [(rules, "EUR no-debits -5"), (free, "EUR open none")] {
            assert_eq!((&*rules.to_string(), Rules::parse(text.as_bytes())), (text, Some(rules)));
        }
        let hold = HoldRecord { state: HoldState::Voided, amount: 9, captured: 2, expires: 77 };
        assert_eq!(hold.to_string(), "voided 9 2 77");
        assert_eq!(HoldRecord::parse(b"voided 9 2 77"), Some(hold));
        assert_eq!(due_key(77, b"a/b"), b"quillmark/due/00000000000000000077/a/b");
        assert_eq!(id_in_due_key(&due_key(u64::MAX, b"a/b")), Some(&b"a/b"[..]));
    }
}
