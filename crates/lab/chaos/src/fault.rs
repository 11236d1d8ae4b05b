//! The kinds of fault.

use serde::Serialize;

/// Something that can happen to a cluster.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL.
    Kill,
    /// SIGKILL for every node at once.
    KillAll,
    /// A node dies, and its disk loses all that was not synced.
    PowerCut,
    /// That, for every node at once.
    PowerCutAll,
    /// Every node dies at once, and one stays away. After `cluster trust-disks`, every group must serve.
    Blackout,
    /// SIGTERM.
    Terminate,
    /// SIGSTOP.
    Pause,
    /// A node loses all its links.
    Isolate,
    /// A node loses its links to some of the others.
    PartialCut,
    /// A node can only send, or only receive.
    OneWayCut,
    /// The cluster falls into two parts.
    Split,
    /// Syncs take tens of milliseconds.
    SlowDisk,
    /// Syncs take seconds.
    StalledDisk,
    /// A sync fails.
    FailedSync,
    /// Some of a node's copies are damaged as by bad memory, and no read reports it.
    Damage,
    /// A node comes back with an empty data directory.
    Wipe,
    /// A node comes back with an earlier copy of its data directory.
    Rollback,
    /// A node is dead, paused or cut off until the cluster gives up on it, and then returns.
    LongAbsence,
    /// A node runs on an empty directory for a few seconds, and then on its own again.
    FailedMount,
    /// That, for two nodes at once.
    TwoFailedMounts,
    /// While one node is dead the others restart in turn, and every group must serve after each.
    RollingRestart,
    /// Two nodes are dead, paused or cut off, and every group of five replicas must serve meanwhile.
    TwoAbsences,
    /// Two nodes come back at once with empty data directories, or with earlier copies. It takes five replicas.
    TwoLostDisks,
    /// A node is drained, and later resumed.
    Drain,
    /// A new node joins.
    Add,
    /// A node is retired for good.
    Retire,
}
