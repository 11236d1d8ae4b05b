//! What the node itself counts. Its parts register the rest.

use quillmark_replica::Role;
use quillmark_telemetry::{Counter, Gauge, Telemetry};
use std::sync::Arc;

pub(crate) struct Metrics {
    pub(crate) telemetry: Arc<Telemetry>,
    pub(crate) scrub: ScrubMetrics,
    pub(crate) replicas: Gauge,
    pub(crate) leaders: Gauge,
    pub(crate) heavy_share: Gauge,
    pub(crate) hot_bandwidth: Gauge,
    pub(crate) tolerated_latency: Gauge,
    pub(crate) client_round_trip: Gauge,
    pub(crate) elections: Counter,
    pub(crate) handovers: Counter,
    pub(crate) rewinds: Counter,
    pub(crate) turns: Counter,
    pub(crate) applier_turns: Counter,
    pub(crate) mail: Counter,
    pub(crate) rebuilds: Counter,
    pub(crate) messages_shed: Counter,
    pub(crate) snapshots_sent: Counter,
    pub(crate) snapshots_received: Counter,
    pub(crate) snapshots_refused: Counter,
    pub(crate) snapshots_resumed: Counter,
    pub(crate) spool_sent_bytes: Counter,
    pub(crate) steps_sent: Counter,
    pub(crate) step_bytes: Gauge,
    pub(crate) step_links: Gauge,
    pub(crate) step_detours: Counter,
    pub(crate) transactions_open: Gauge,
    pub(crate) standing_prepares: Gauge,
    pub(crate) standing_payments: Counter,
    pub(crate) standing_recoveries: Counter,
    pub(crate) stuck_groups: Gauge,
    pub(crate) first_stuck_group: Gauge,
}

impl Metrics {
    pub(crate) fn new(telemetry: Arc<Telemetry>) -> Metrics {
        Metrics {
            scrub: ScrubMetrics::new(&telemetry),
            replicas: telemetry.gauge("replicas", "Replicas of data groups that hold state here"),
            leaders: telemetry.gauge("leaders", "Data groups led here"),
            heavy_share: telemetry.gauge(
                "heavy_share_percent",
                "How much of their limits hot groups and snapshots may use",
            ),
            hot_bandwidth: telemetry
                .gauge("hot_bytes_per_second", "What hot groups may now write and read together"),
            tolerated_latency: telemetry.gauge(
                "tolerated_latency_micros",
                "The quiet p99 above which heavy work is slowed",
            ),
            client_round_trip: telemetry.gauge(
                "client_round_trip_micros",
                "The network's part in recent quiet requests, on average",
            ),
            elections: telemetry.counter("elections_total", "Elections begun, pre-votes aside"),
            handovers: telemetry.counter("handovers_total", "Elections that a leader asked for"),
            rewinds: telemetry
                .counter("follower_rewinds_total", "Followers whose disks had gone back in time"),
            turns: telemetry.counter("replica_turns_total", "Turns that replicas have had"),
            applier_turns: telemetry.counter("applier_turns_total", "Turns in the apply pool"),
            mail: telemetry.counter("replica_mail_total", "Pieces of mail that replicas have read"),
            rebuilds: telemetry.counter("raft_rebuilds_total", "Parked replicas that have woken"),
            messages_shed: telemetry
                .counter("messages_shed_total", "Peer messages dropped at a full queue"),
            snapshots_sent: telemetry.counter("snapshots_sent_total", "Snapshots sent"),
            snapshots_received: telemetry.counter("snapshots_received_total", "Snapshots received"),
            snapshots_refused: telemetry
                .counter("snapshots_refused_total", "Snapshots that arrived, and did not add up"),
            snapshots_resumed: telemetry
                .counter("snapshots_resumed_total", "Snapshots that went on where they broke off"),
            spool_sent_bytes: telemetry
                .counter("spool_sent_bytes_total", "Spooled entries sent to members that lag"),
            steps_sent: telemetry
                .counter("steps_sent_total", "Steps of transactions sent to other nodes"),
            step_bytes: telemetry.gauge(
                "step_bytes",
                "Bytes of other nodes' transaction steps that are not yet answered",
            ),
            transactions_open: telemetry.gauge(
                "transactions_open",
                "Transactions and statements that this node is coordinating",
            ),
            standing_prepares: telemetry.gauge(
                "standing_prepares",
                "Standing prepares that this node holds in busy accounts",
            ),
            standing_payments: telemetry.counter(
                "standing_payments_total",
                "Payments committed under standing prepares, each in one entry",
            ),
            standing_recoveries: telemetry.counter(
                "standing_recoveries_total",
                "Recoveries begun of standing prepares whose holders have fallen silent",
            ),
            stuck_groups: telemetry
                .gauge("stuck_groups", "Groups with a transaction that stays undecided"),
            first_stuck_group: telemetry.gauge(
                "first_stuck_group",
                "The number of one group with a transaction that stays undecided",
            ),
            step_detours: telemetry.counter(
                "step_detours_total",
                "Batches of transaction steps or replies that took the main link to a node",
            ),
            step_links: telemetry
                .gauge("step_links", "Connections for transaction steps, in either direction"),
            telemetry,
        }
    }

    /// Keeps the counts of replicas and leaders without ever visiting all groups.
    pub(crate) fn role_changed(&self, before: Role, after: Role) {
        let holds_state = |role| i64::from(!matches!(role, Role::Absent | Role::Removed));
        let leads = |role| i64::from(role == Role::Leader);
        self.replicas.add(holds_state(after) - holds_state(before));
        self.leaders.add(leads(after) - leads(before));
    }
}

pub(crate) struct ScrubMetrics {
    pub(crate) proved: Counter,
    pub(crate) mended: Counter,
    pub(crate) bytes: Counter,
}

impl ScrubMetrics {
    fn new(telemetry: &Telemetry) -> ScrubMetrics {
        let count = |name, help| telemetry.counter(name, help);
        ScrubMetrics {
            proved: count(
                "scrub_proved_total",
                "Copies of data groups that were checked against their sums here",
            ),
            mended: count("scrub_mended_total", "Copies here that borrowed records have mended"),
            bytes: count("scrub_read_bytes_total", "Keys and values that proofs have read here"),
        }
    }
}
