//! What was asked of the accounts with rules, and what was answered.
#![allow(missing_docs)] // The fields that need a word have one.

use crate::books::record::Token;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ruled {
    /// The name and the group of each.
    pub accounts: Vec<(String, u64)>,
    pub calls: Vec<Call>,
    /// Each account's whole history once the load has ended, if all could be read. It says which writes ran.
    pub histories: Vec<Vec<Line>>,
    pub sums: Vec<Sum>,
    /// The time of each export or backup, and the balances in it.
    pub cuts: Vec<(u64, BTreeMap<usize, i64>)>,
    /// Payments that were looked up by their keys once they had been acknowledged, and the time that was found.
    pub lookups: Vec<(Token, Option<u64>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub token: Token,
    pub legs: Vec<Leg>,
    pub sent: u64,
    /// One for each copy.
    pub outcomes: Vec<Outcome>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leg {
    pub account: usize,
    /// The one that it names.
    pub currency: Option<usize>,
    pub ops: Vec<Op>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    Open {
        currency: usize,
        floor: Option<i64>,
    },
    SetState(State),
    SetFloor(Option<i64>),
    /// Puts an idempotency key, which is named after its call.
    Key,
    Add(i64),
    /// Its id is its call's token.
    Hold {
        amount: i64,
        lifetime: u64,
    },
    Release {
        id: Token,
        amount: i64,
        keep_rest: bool,
    },
}

/// Each allows less than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum State {
    #[default]
    Open,
    NoDebits,
    Frozen,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done(u64),
    /// The reason has its name in the API.
    Declined {
        time: u64,
        leg: usize,
        op: usize,
        reason: String,
    },
    Refused,
    Unknown,
}

/// One change of a statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub time: u64,
    pub token: Token,
    /// The running balance, if it changed that.
    pub balance: Option<i64>,
    pub first_account: usize,
    /// The accounts and the deltas that it lists.
    pub legs: Vec<(usize, Option<i64>)>,
}

/// An answer of `Accounts.Sum`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sum {
    pub time: u64,
    pub prefix: String,
    /// By currency, the sum and how many accounts it covers.
    pub sums: BTreeMap<usize, (i64, u64)>,
}

impl Call {
    /// The time that it was acknowledged with.
    pub fn time(&self) -> Option<u64> {
        self.outcomes
            .iter()
            .find_map(|it| if let Outcome::Done(time) = it { Some(*time) } else { None })
    }
}

impl Leg {
    /// What it adds to the balance.
    pub fn delta(&self) -> Option<i64> {
        self.ops.iter().find_map(|op| if let Op::Add(delta) = op { Some(*delta) } else { None })
    }
}
