//! What a window can begin with.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Something done to the stressed node or the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Event {
    /// Over at the last acknowledged removal.
    Wave,
    /// Removes one in [`Wave::sparse_one_in`](super::Wave::sparse_one_in) of the node's replicas,
    /// none of which is in the wave.
    SparseWave,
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
    /// Kills every node in the zone of that one. Without zones, each node is one.
    KillZoneOf(u32),
    /// Starts them together, and is over once all are ready.
    RestartZoneOf(u32),
    KillAll,
    /// Starts them together, and is over once all are ready.
    RestartAll,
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
    /// For so long, stops the node for half of every 100 ms, as a host that is short of cores does.
    Stutter(#[serde(with = "quillmark_config::duration")] Duration),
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
    /// Over once `quillmark trial-balance` has summed every account at one time.
    TrialBalance,
}
