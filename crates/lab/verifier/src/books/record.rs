//! What was asked of the books, and what was answered.
//!
//! A `time`, `after` or `through` is a ledger time. All other moments are the recorder's.
#![allow(missing_docs)] // The fields that need a word have one.

use serde::{Deserialize, Serialize};

/// Names one request. Tokens sort as the requests' ids do.
pub type Token = u64;
/// Every value is a number. `None` is a missing key.
pub type Value = Option<i64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Books {
    /// Keeps this record's ids, and its key for [`Key::Funds`], apart from those of any other.
    pub run: u64,
    /// The name and the group of each.
    pub accounts: Vec<(String, u64)>,
    pub calls: Vec<Call>,
    /// The statements that were read under load.
    pub pages: Vec<Page>,
    /// Every account's whole history, once the load has ended. It says which writes ran.
    pub closing: Vec<Page>,
    /// The same from a restored cluster, with the time of its backup.
    pub restored: Option<(u64, Vec<Page>)>,
    pub cuts: Vec<Cut>,
    pub feed: Feed,
    #[serde(default)]
    pub ruled: super::rules::record::Ruled,
    /// Answers that fit their request in no history.
    pub malformed: Vec<String>,
}

/// In the order of their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    Balance,
    /// A second currency, which only these accounts hold, so that a trial balance sums no others.
    Funds,
    /// Present while a merchant takes no payments.
    Halted,
    /// A payment's idempotency key.
    Paid(Token),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    Get,
    /// Of a range with room for this key alone.
    Scan,
    Expect(Value),
    /// A put, or with `None` a delete.
    Set(Value),
    Add {
        delta: i64,
        floor: Option<i64>,
    },
}

impl Op {
    pub fn writes(self) -> bool {
        matches!(self, Op::Set(_) | Op::Add { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leg {
    pub account: usize,
    pub ops: Vec<(Key, Op)>,
}

impl Leg {
    pub fn writes(&self) -> bool {
        self.ops.iter().any(|(_, op)| op.writes())
    }
}

/// One request, and every copy of it that was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub token: Token,
    /// Otherwise it is a plain request, with one leg.
    pub is_transact: bool,
    pub legs: Vec<Leg>,
    pub deadline: u64,
    pub attempts: Vec<Attempt>,
}

impl Call {
    pub fn writes(&self) -> bool {
        self.legs.iter().any(Leg::writes)
    }

    pub fn first_sent(&self) -> u64 {
        self.attempts.iter().map(|it| it.sent).min().unwrap_or(u64::MAX)
    }

    /// When it was first said to be done.
    pub fn acknowledged(&self) -> Option<u64> {
        let done = self.attempts.iter().filter(|it| matches!(it.outcome, Outcome::Done { .. }));
        done.map(|it| it.received).min()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub node: u32,
    pub sent: u64,
    pub received: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// With each leg's time and results. A `Transact` that writes has none.
    Done {
        time: u64,
        legs: Vec<(u64, Vec<Value>)>,
    },
    Aborted {
        time: u64,
        leg: usize,
        op: usize,
        current: Value,
    },
    Refused,
    Unknown,
}

/// A statement's question.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    pub account: usize,
    pub after: u64,
    pub through: u64,
    pub limit: u32,
    pub reverse: bool,
}

/// A statement that was answered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub asked: Question,
    pub sent: u64,
    pub after: u64,
    pub through: u64,
    pub changes: Vec<Change>,
    pub more: bool,
    /// Those of [`MONEY`].
    pub values: [Value; 2],
}

/// The keys that a `Transact` only moves money between.
pub const MONEY: [Key; 2] = [Key::Balance, Key::Funds];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub time: u64,
    pub token: Token,
    pub accounts: u32,
    /// Whether it has the memo that goes with its token.
    pub has_memo: bool,
    /// Each with its value, and its delta.
    pub keys: Box<[(Key, Value, Option<i64>)]>,
}

/// The feed from a time on, over all the streams that continued one another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Feed {
    pub after: u64,
    pub batches: Vec<Batch>,
}

impl Feed {
    pub fn watermark(&self) -> u64 {
        self.batches.last().map_or(self.after, |batch| batch.watermark)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// Only those of these accounts, each with its own.
    pub changes: Vec<(usize, Change)>,
    pub watermark: u64,
}

/// What was said, between two moments, of all accounts at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cut {
    pub from: u64,
    pub to: u64,
    pub time: u64,
    pub shows: Shown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shown {
    /// The trial balance of [`Key::Funds`].
    Sum(i64),
    /// Each account in an export or a restored backup.
    Accounts(Vec<Contents>),
}

/// All of an account, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub keys: u64,
    pub funds: i64,
    pub digest: u64,
}

impl Contents {
    pub fn replace(&mut self, key: Key, old: Value, new: Value) {
        for value in old.into_iter().chain(new) {
            self.digest ^= crate::record::digest(format!("{key:?} {value}").as_bytes());
        }
        self.keys = self.keys + u64::from(new.is_some()) - u64::from(old.is_some());
        if key == Key::Funds {
            self.funds = new.unwrap_or(0);
        }
    }
}
