//! The places where a request can wait.

/// One part of a request's way through a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// From its batch's arrival until the request's own turn at admission.
    Connection,
    /// From admission until it is in its group's mailbox.
    Admission,
    /// Until a worker takes the group.
    RunQueue,
    /// Until the log has made the entry durable.
    Log,
    /// One sync of the log.
    Sync,
    /// Until a message to a peer is written to its socket.
    PeerLink,
    /// From commit until the entry is applied.
    Apply,
    /// Until a finished reply is handed to its connection.
    Reply,
    /// From arrival to reply.
    Total,
    /// The same for a payment. One that may wait for other groups is not in the total.
    Payment,
}

impl Stage {
    /// Every stage, in order.
    pub const ALL: [Stage; 10] = [
        Stage::Connection,
        Stage::Admission,
        Stage::RunQueue,
        Stage::Log,
        Stage::Sync,
        Stage::PeerLink,
        Stage::Apply,
        Stage::Reply,
        Stage::Total,
        Stage::Payment,
    ];

    /// Its name in the API and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Stage::Connection => "connection",
            Stage::Admission => "admission",
            Stage::RunQueue => "run_queue",
            Stage::Log => "log",
            Stage::Sync => "sync",
            Stage::PeerLink => "peer_link",
            Stage::Apply => "apply",
            Stage::Reply => "reply",
            Stage::Total => "total",
            Stage::Payment => "payment",
        }
    }

    /// Every stage twice: for quiet groups (`false`), then for hot ones.
    pub(crate) fn with_classes() -> impl Iterator<Item = (Stage, bool)> {
        Stage::ALL.into_iter().flat_map(|stage| [(stage, false), (stage, true)])
    }
}
