//! How a gateway runs.

use crate::Credits;
use quillmark_tls::Identity;
use std::time::Duration;
use tokio::runtime::Handle;

/// How a gateway runs.
#[derive(Debug, Clone)]
pub struct Options {
    /// The node's own identity. Without one the port is plain, and every caller is an admin.
    pub tls: Option<Identity>,
    /// How much work it lets in.
    pub credits: Credits,
    /// A further connection takes the place of one whose handshake is unfinished, or else is closed.
    pub connections: usize,
    /// Further `Pipeline` calls are refused as busy.
    pub pipelines: usize,
    /// For a handshake, a connection's first request, a request's headers, or the answer to a ping.
    pub stall_timeout: Duration,
    /// Connections are dealt out to these. If there are none, they share the listener's runtime.
    pub runtimes: Vec<Handle>,
    /// The runtime of the thread that runs quiet groups. Light streams of requests are served there.
    pub poller: Option<Handle>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            tls: None,
            credits: Credits::default(),
            connections: 4_096,
            pipelines: 4_096,
            stall_timeout: Duration::from_secs(20),
            runtimes: Vec::new(),
            poller: None,
        }
    }
}
