//! The settings of a node's links.

use quillmark_tls::Identity;
use std::time::Duration;
use tokio::runtime::Handle;

/// The settings of a node's links.
#[derive(Debug, Clone)]
pub struct Options {
    /// This node's credentials. Without them, connections are plain and peers are believed.
    pub tls: Option<Identity>,
    /// A link is closed after this long without traffic.
    pub idle_timeout: Duration,
    /// A link whose data gets nowhere for this long is dialed afresh, rather than left to TCP's
    /// ever longer pauses.
    pub stall_timeout: Duration,
    /// How long either end waits for the other to prove who it is. A whole cluster's TLS handshakes
    /// can take a node seconds, and timing them out would only make it start over.
    pub handshake_timeout: Duration,
    /// A bulk stream fails when a send or a receive makes no progress for this long.
    pub bulk_timeout: Duration,
    /// The most incoming connections at once. Another takes the place of one that has yet to prove
    /// who it is, or else is closed unread.
    pub connection_limit: usize,
    /// Where hot links run. A node gives them a thread. Without one, none is dialed.
    pub hot_runtime: Option<Handle>,
    /// The runtimes of the lanes after the first, whose own is that of the main links.
    pub lane_runtimes: Vec<Handle>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            // Gains encryption, and peers that prove who they are, for a CPU cost within the noise
            // (47 µs against 49, one run each). Off because it needs certificates. Turn it on
            // beyond loopback, as `--tls` does: journal/27-peer-links.md.
            tls: None,
            idle_timeout: Duration::from_secs(10),
            stall_timeout: Duration::from_millis(1500),
            handshake_timeout: Duration::from_secs(10),
            bulk_timeout: Duration::from_secs(15),
            connection_limit: 4096,
            hot_runtime: None,
            lane_runtimes: Vec::new(),
        }
    }
}
