//! What a benchmark does, as read from TOML: a cluster, loads, and a sequence of judged windows.

mod catalog;
mod event;
mod load;
mod sizing;
mod threshold;

pub use catalog::built_in_names;
pub(crate) use event::Event;
pub(crate) use load::{Bursts, Load, Pace, Sends};
pub use sizing::Overrides;
pub(crate) use threshold::Threshold;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZero, time::Duration};

/// The load whose latency is the headline. It covers every group that no set claims.
pub(crate) const QUIET: &str = "quiet";
/// The size of the value of an ordinary ledger entry.
pub(crate) const VALUE_BYTES: usize = 200;

/// One benchmark. The stressed node, on which hot spots and faults land, is the first in the map.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub(crate) name: String,
    pub(crate) about: String,
    pub(crate) cluster: ClusterShape,
    #[serde(default)]
    pub(crate) sets: BTreeMap<String, GroupSet>,
    pub(crate) loads: BTreeMap<String, Load>,
    pub(crate) payments: Option<PaymentAccounts>,
    pub(crate) wave: Option<Wave>,
    pub(crate) disk_traffic: Option<DiskTraffic>,
    /// How long the first window's loads run before anything counts.
    #[serde(with = "quillmark_config::duration")]
    pub(crate) warm_up: Duration,
    pub(crate) windows: Vec<Window>,
    /// The length of the whole measurement, if the windows are to be fitted to one.
    #[serde(default, with = "quillmark_config::duration")]
    pub(crate) duration: Option<Duration>,
    /// Runs the windows again and again until `duration` has passed.
    #[serde(default)]
    pub(crate) repeat: bool,
    /// Afterwards, replaces the cluster by one of this many nodes, restored from a backup.
    pub(crate) restore_onto: Option<u32>,
    /// Judged over all windows together. See [`Window::promises`].
    #[serde(default)]
    pub(crate) promises: Vec<Threshold>,
    #[serde(default)]
    pub(crate) aims: Vec<Threshold>,
    /// Every way in which this run differs from the scenario as written.
    #[serde(default)]
    pub(crate) notes: Vec<String>,
    /// Whether less than the full load is offered, so that thresholds on throughput mean nothing.
    #[serde(default)]
    pub(crate) sized_down: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClusterShape {
    pub nodes: u32,
    pub groups: u64,
    /// Of each group. By default three.
    pub replicas: Option<usize>,
    /// How many zones the nodes are dealt out to.
    pub zones: Option<NonZero<u32>>,
    pub node_args: Vec<String>,
    /// The room that the nodes need on the disk, all together.
    #[serde(default)]
    pub disk_gb: f64,
    /// Limits each node's memory, page cache included.
    pub memory_mib: Option<u64>,
    /// Confines each node to this many cores of its own.
    pub cores: Option<NonZero<usize>>,
    /// Old entries written to every group beforehand.
    #[serde(default)]
    pub fill_bytes: usize,
    /// In a full group. By default 200.
    pub accounts: Option<usize>,
    /// The part of each account's old entries that take the place of earlier ones, which are
    /// written first and then deleted. That ages the store.
    #[serde(default)]
    pub turnover: f64,
    /// The part of the accounts whose balance is last written by `Put`, as after an import.
    #[serde(default)]
    pub imported: f64,
    /// Entries have keys of 9 bytes, and the old ones values of 2. They are as many as otherwise.
    #[serde(default)]
    pub small_entries: bool,
    /// Restarts each node once the groups are filled, so that the filling warms no cache.
    #[serde(default)]
    pub cold_start: bool,
}

/// What a larger store's merges would ask of the disk, all through the run. As much is freed as written.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DiskTraffic {
    pub written_mb_per_second: f64,
    pub read_mb_per_second: f64,
}

/// Groups set aside from the quiet load.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct GroupSet {
    pub count: usize,
    #[serde(default)]
    pub led_by_stressed: bool,
    /// In each group. By default 200 in a full one, and 16 in an empty one.
    pub accounts: Option<usize>,
    /// Old entries written to each beforehand.
    #[serde(default)]
    pub fill_bytes: usize,
}

/// The accounts that pay one another.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PaymentAccounts {
    /// Each is in a quiet group of its own, as far as there are enough.
    pub wallets: usize,
    /// With any, there is also a fee account, which the stressed node leads.
    #[serde(default)]
    pub merchants: usize,
}

/// Replicas that move at once, scattered over the groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Wave {
    pub groups: usize,
    /// How many of them are filled to 2 MiB beforehand.
    #[serde(default)]
    pub full: usize,
    /// Moves this set, which has that many groups, instead of quiet ones.
    pub set: Option<String>,
    /// Moves them onto the stressed node instead of off it.
    #[serde(default)]
    pub inward: bool,
    /// Asks for each in a call of its own, instead of all in one.
    #[serde(default)]
    pub separately: bool,
    /// For [`Event::SparseWave`].
    pub sparse_one_in: Option<NonZero<usize>>,
}

/// A stretch of the run. It begins with its event, and ends once that is over and `lasts` is up.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Window {
    pub name: String,
    pub loads: Vec<String>,
    pub event: Option<Event>,
    #[serde(default, with = "quillmark_config::duration")]
    pub lasts: Duration,
    /// Stops waiting for the event after this long. Its time is then judged only if already too long.
    #[serde(default, with = "quillmark_config::duration")]
    pub cut_after: Option<Duration>,
    /// What Quillmark guarantees. These and the answers decide the verdict.
    #[serde(default)]
    pub promises: Vec<Threshold>,
    /// What it strives for beyond that. These are reported, and decide nothing.
    #[serde(default)]
    pub aims: Vec<Threshold>,
}

impl Scenario {
    pub(crate) fn has_event(&self, event: Event) -> bool {
        self.windows.iter().any(|window| window.event == Some(event))
    }

    fn validate(&self) -> Result<()> {
        ensure!(!self.windows.is_empty(), "a scenario needs a window");
        ensure!(self.loads.contains_key(QUIET), "a scenario needs a load named `{QUIET}`");
        ensure!(!self.repeat || self.duration.is_some(), "`repeat` needs a `duration`");
        ensure!(self.wave.is_some() || !self.has_event(Event::Wave), "[wave] is missing");
        for name in self.windows.iter().flat_map(|window| &window.loads) {
            ensure!(self.loads.contains_key(name), "there is no load named `{name}`");
        }
        let one_in = self.wave.as_ref().and_then(|wave| wave.sparse_one_in);
        ensure!(
            one_in.is_some() || !self.has_event(Event::SparseWave),
            "`sparse_one_in` is missing"
        );
        ensure!((0.0..=1.0).contains(&self.cluster.turnover), "`turnover` must be from 0 to 1");
        ensure!((0.0..=1.0).contains(&self.cluster.imported), "`imported` must be from 0 to 1");
        ensure!(self.cluster.accounts != Some(0), "a group needs an account");
        if let Some(DiskTraffic { written_mb_per_second, read_mb_per_second }) = self.disk_traffic {
            let is_in_range = |rate| (1.0..=1e5).contains(&rate);
            let are_in_range =
                is_in_range(written_mb_per_second) && is_in_range(read_mb_per_second);
            ensure!(are_in_range, "the rates of [disk_traffic] must be from 1 to 100,000");
        }
        self.loads.iter().try_for_each(|(name, load)| self.validate_load(name, load))
    }

    fn validate_load(&self, name: &str, load: &Load) -> Result<()> {
        let set = load.set.as_ref().and_then(|set| self.sets.get(set));
        let has_groups = load.set.is_none() || set.is_some_and(|set| set.count > 0);
        ensure!(has_groups, "`{name}` names a set that is missing or empty");
        ensure!(name != QUIET || set.is_none(), "`{QUIET}` cannot name a set");
        let is_filled = self.cluster.fill_bytes > 0 || set.is_some_and(|set| set.fill_bytes > 0);
        let overwrites = load.sends == Sends::Overwrites;
        let needs_entries = load.read_share > 0.0 || overwrites || load.sends == Sends::Records;
        ensure!(is_filled || !needs_entries, "`{name}` needs groups that are filled");
        ensure!((0.0..=1.0).contains(&load.read_share), "`read_share` must be from 0 to 1");
        ensure!((0.0..=1.0).contains(&load.split_share), "`split_share` must be from 0 to 1");
        ensure!(load.merchant_skew > 0.0, "`merchant_skew` must be above 0");
        ensure!(!overwrites || !self.cluster.small_entries, "small entries cannot be overwritten");
        ensure!(set.is_none_or(|set| set.accounts != Some(0)), "`{name}` needs an account");
        if load.sends.is_of_payments() {
            let merchants = usize::from(load.sends != Sends::Transfers);
            let has_accounts =
                self.payments.is_some_and(|it| it.wallets > 1 && it.merchants >= merchants);
            ensure!(has_accounts, "`{name}` needs more wallets or merchants in [payments]");
            ensure!(
                !load.unary && set.is_none() && name != QUIET,
                "`{name}` cannot be `{QUIET}` or `unary`, or name a set"
            );
        }
        ensure!(load.senders > 0, "`{name}` needs a sender");
        let is_own = load.connections_of.is_none();
        ensure!(is_own || !load.unary, "`{name}` needs connections of its own to be `unary`");
        Ok(())
    }
}
