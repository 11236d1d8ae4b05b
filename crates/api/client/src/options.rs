//! What a caller may tune.

use quillmark_proto::{Credentials, unix_micros};
use std::{fmt, sync::Arc, time::Duration};

/// Settings for a [`Client`](crate::Client).
#[derive(Debug, Clone)]
pub struct Options {
    /// The time allowed to connect, and to a request that names neither a deadline nor an id (55 s at most).
    pub timeout: Duration,
    /// Each is served by its own task. One group's requests always share a connection.
    pub connections_per_node: usize,
    /// The most requests that may await an answer at once. An eighth as many again are allowed to
    /// groups that have hardly any open, so that one busy account cannot shut the others out.
    pub max_in_flight: usize,
    /// Whether to back off and try again when a node is busy, rather than say so at once. With
    /// this, requests also wait here while a node has more from this client than it serves promptly.
    pub retry_busy: bool,
    /// Whether to keep to the windows that nodes give for busy groups. Requests beyond one wait
    /// here, or without `retry_busy` are refused here. Turn it off only to test a node.
    pub follow_windows: bool,
    /// Credentials for mutual TLS. Without them, connections are plain.
    pub tls: Option<Credentials>,
    /// What deadlines are worked out from.
    pub clock: Clock,
}

/// Tells the time, in Unix microseconds. By default it is this machine's wall clock.
#[derive(Clone)]
pub struct Clock(pub Arc<dyn Fn() -> u64 + Send + Sync>);

impl fmt::Debug for Clock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Clock")
    }
}

impl Default for Options {
    fn default() -> Options {
        Options {
            timeout: Duration::from_secs(5),
            connections_per_node: 1,
            max_in_flight: 65_536,
            retry_busy: true,
            follow_windows: true,
            // Gains the way into a cluster that uses TLS. Off because it needs a certificate. Turn
            // it on when the nodes have `--tls`. Its cost in a client was not measured;
            // journal/27-peer-links.md has it between nodes.
            tls: None,
            clock: Clock(Arc::new(unix_micros)),
        }
    }
}
