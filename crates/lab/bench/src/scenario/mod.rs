//! What a benchmark does, as read from TOML: a cluster, loads, and a sequence of judged windows.

mod catalog;
mod sizing;
mod threshold;

pub use catalog::built_in_names;
pub use sizing::Overrides;
pub(crate) use threshold::Threshold;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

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
    pub(crate) wave: Option<Wave>,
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
    pub node_args: Vec<String>,
    /// The room that the nodes need on the disk, all together.
    #[serde(default)]
    pub disk_gb: f64,
    /// Limits each node's memory, page cache included.
    pub memory_mib: Option<u64>,
    /// Old entries written to every group beforehand.
    #[serde(default)]
    pub fill_bytes: usize,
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

/// One stream of requests.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Load {
    /// The set it goes to. Only the quiet load has none.
    pub set: Option<String>,
    pub pace: Pace,
    /// The group at rank `n * u^skew` is picked, for a uniform `u`; 1 is uniform.
    #[serde(default = "uniform")]
    pub skew: f64,
    #[serde(default = "value_bytes")]
    pub value_bytes: usize,
    /// The part of the requests that read the balance and scan old entries instead of posting.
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

/// Something done to the stressed node or the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Event {
    /// Over at the last acknowledged removal.
    Wave,
    /// Puts the wave's replicas back, so that it can be repeated.
    UndoWave,
    AwaitCleanup,
    /// Over once cleanup is, and the files have shrunk by four fifths of what the wave removed.
    AwaitSpace,
    Kill,
    /// Kills the node, and empties its disk.
    Wipe,
    /// Restarts the node, and is over once every one of its replicas has caught up.
    CatchUp,
    KillNode(u32),
    /// Asks that node to stop, with SIGTERM.
    StopNode(u32),
    /// Starts that node, and is over once `quillmark cluster wait` has succeeded.
    StartNode(u32),
    /// Writes this many MiB of old entries, spread over all groups.
    FillMib(usize),
    /// Over once every group has taken a new write.
    WriteToAll,
    /// Over once the node is ready.
    Restart,
    Pause,
    Resume,
    CutOff,
    Heal,
    /// Over once the node leads nearly all that it led at first.
    AwaitLeaderships,
    SlowSyncs(#[serde(with = "quillmark_config::duration")] Duration),
    /// Over once replicas and leaders are even to within 10%.
    AddNodes(u32),
    /// Over once the added nodes hold nothing.
    RetireAdded,
    /// Over once the stressed node's replicas all exist elsewhere.
    AwaitRebuild,
    /// Over once `quillmark backup` is.
    Backup,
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
        for (name, load) in &self.loads {
            let set = load.set.as_ref().and_then(|set| self.sets.get(set));
            let has_groups = set.is_some_and(|set| set.count > 0);
            ensure!(has_groups != (name == QUIET), "every load but `{QUIET}` must name a set");
            let is_filled = set.is_some_and(|set| set.fill_bytes > 0);
            ensure!(load.read_share == 0.0 || is_filled, "`{name}` reads a set that is not filled");
            ensure!(set.is_none_or(|set| set.accounts != Some(0)), "`{name}` needs an account");
            ensure!(load.senders > 0, "`{name}` needs a sender");
        }
        Ok(())
    }
}

fn uniform() -> f64 {
    1.0
}

fn value_bytes() -> usize {
    VALUE_BYTES
}

fn one() -> usize {
    1
}
