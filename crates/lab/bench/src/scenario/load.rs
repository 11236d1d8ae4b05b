//! The requests that a scenario sends.

use super::VALUE_BYTES;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One stream of requests.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Load {
    /// The set it goes to. Without one it goes to the quiet groups, and is timed as precisely.
    pub set: Option<String>,
    #[serde(default)]
    pub sends: Sends,
    pub pace: Pace,
    /// It skips what the generator cannot send in time, as a load on a set does.
    #[serde(default)]
    pub is_flood: bool,
    /// From a request's intended send. An answer after this is a miss.
    #[serde(default = "a_second", with = "quillmark_config::duration")]
    pub deadline: Duration,
    /// The group at rank `n * u^skew` is picked, for a uniform `u`; 1 is uniform.
    #[serde(default = "uniform")]
    pub skew: f64,
    /// The same for the merchants.
    #[serde(default = "uniform")]
    pub merchant_skew: f64,
    /// The part of the payments that are split among several merchants.
    #[serde(default)]
    pub split_share: f64,
    #[serde(default = "value_bytes")]
    pub value_bytes: usize,
    /// The part of the requests that read the balance and scan old entries instead.
    #[serde(default)]
    pub read_share: f64,
    /// Each posting deletes the entry this many before it, so that a long run fits the disk.
    pub keep_entries: Option<u32>,
    pub bursts: Option<Bursts>,
    /// Threads that send it, each on connections of its own.
    #[serde(default = "one")]
    pub senders: usize,
    /// Uses that load's connections instead of its own.
    pub connections_of: Option<String>,
    /// Its own connections send everything, whatever windows the nodes give, as a plain gRPC
    /// client does.
    #[serde(default)]
    pub ignores_credits: bool,
    /// A request that is refused as `BUSY` is sent again until its deadline, as clients do by default.
    #[serde(default)]
    pub retries_busy: bool,
    /// Each request is an `Execute` call of its own, in place of a part of a `Pipeline`.
    #[serde(default)]
    pub unary: bool,
}

/// The kind of a load's requests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Sends {
    #[default]
    Postings,
    /// Reads of an account's balance.
    Balances,
    /// Reads of one old entry, which is seldom in a cache.
    Records,
    /// Puts over old entries, which ask for nothing to be read.
    Overwrites,
    /// From a wallet to a merchant, with a fee.
    Payments,
    /// From one wallet to another.
    Transfers,
    /// From the fee account to a wallet.
    Payouts,
    /// From a merchant to a wallet.
    Refunds,
    /// The same, of all that the merchant is known to hold. That keeps it near its floor.
    Settlements,
    /// Reads of the fee account's balance, by `Get`.
    FeeBalances,
    /// Its balance and last ten changes, by `Statement`.
    FeeStatements,
    /// The same two for a merchant.
    MerchantBalances,
    MerchantStatements,
    /// A wallet's balance and last ten changes.
    WalletStatements,
    /// Nothing. Each sender follows its share of the change feed, from where the run began.
    Feed,
}

impl Sends {
    pub(crate) fn is_of_payments(self) -> bool {
        !matches!(
            self,
            Sends::Postings | Sends::Balances | Sends::Records | Sends::Overwrites | Sends::Feed
        )
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Pace {
    /// Open loop, over all its groups together.
    PerSecond(f64),
    /// Open loop, at a multiple of what the first window served.
    TimesFirstWindow(f64),
    /// Closed loop, to find out what the cluster can take.
    InFlight(usize),
}

/// Every `length`, the load moves to another `groups` of its set, or falls silent.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Bursts {
    pub groups: usize,
    #[serde(with = "quillmark_config::duration")]
    pub length: Duration,
}

fn uniform() -> f64 {
    1.0
}

fn value_bytes() -> usize {
    VALUE_BYTES
}

fn a_second() -> Duration {
    Duration::from_secs(1)
}

fn one() -> usize {
    1
}
