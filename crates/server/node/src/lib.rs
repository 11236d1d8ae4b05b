//! A running node: the threads, sockets and files that the runtime crate runs on.
//!
//! A write comes in by `backend`, and `path` is the rest of its way. Off to the side are `control`,
//! which runs the control plane, `snapshots`, `integrity`, `feed` and `admin`. `start` puts them
//! together.

mod admin;
mod archive;
mod backend;
mod background_throttle;
mod beginning;
mod calls;
mod cgroups;
mod clock;
mod control;
mod coordinator;
mod cpu_limit;
mod error;
mod export_check;
mod feed;
mod gauges;
mod integrity;
mod ledger_time;
mod loading;
mod membership;
mod memory;
mod memory_balloon;
mod metrics;
mod path;
mod peer_port;
mod recorder;
mod reload;
mod settings;
mod snapshots;
mod space;
mod start;
mod stop;

pub use error::Error;
pub use memory::{MIN_MEMORY, default_memory};
pub use memory_balloon::MemoryLimit;
pub use quillmark_store::{AUDIT_LOG, exit_at_once};
pub use quillmark_telemetry::{Console, last_words};
pub use settings::Settings;
pub use start::{default_workers, run};

use arc_swap::ArcSwapOption;
use clock::Clock;
use dashmap::DashMap;
use quillmark_control::{FrameFilter, View};
use quillmark_model::{DiskId, GroupId, IncarnationId, ReplicaId, Stored, World};
use quillmark_replica::Budget;
use quillmark_store::{Log, Spool, State};
use quillmark_tls::Identity;
use quillmark_transport::Transport;
use std::sync::{Arc, Weak, atomic::AtomicBool};

/// The handles that a node's threads share.
struct Node {
    /// For work that outlives the call that starts it.
    this: Weak<Node>,
    settings: Settings,
    identity: Option<Identity>,
    incarnation: IncarnationId,
    disk: DiskId,
    clock: Clock,
    metrics: metrics::Metrics,
    /// Empty until a map that admits this disk is durable. No replica has a turn before then.
    view: ArcSwapOption<View>,
    /// What the disk held of each group, until the group's first turn takes it.
    unloaded: DashMap<GroupId, Stored>,
    /// Whether every replica has had that turn.
    loaded: AtomicBool,
    budget: Budget,
    replicas: path::Mailboxes,
    lanes: path::Lanes,
    appliers: path::Appliers,
    log: Log<path::Awaited>,
    state: State,
    spool: Spool,
    transport: Transport,
    frame_filter: Arc<FrameFilter>,
    snapshots: snapshots::Snapshots,
    copies: integrity::Copies,
    feed: feed::Feed,
    beginning: beginning::Knowledge,
    pause_detector: export_check::PauseDetector,
    archive: quillmark_backup::Server,
    coordinator: Arc<coordinator::Handle>,
    payments: quillmark_runtime::Payments<quillmark_gateway::Ticket>,
    control: control::Control,
    calls: calls::Calls,
    client_ports: control::ClientPorts,
    watches: admin::watches::Watches,
    last_backup: admin::figures::LastBackup,
}

impl Node {
    /// Whether the map, once there is one, still has all of `replicas`.
    fn are_mapped(&self, group: GroupId, replicas: &[ReplicaId]) -> bool {
        let Some(view) = self.view.load_full() else { return true };
        let is_mapped =
            |id| view.assignment(group).is_some_and(|it| it.replicas().any(|it| it == id));
        replicas.iter().copied().all(is_mapped)
    }
}
