//! How a gateway runs.

use crate::{Credits, Lanes};
use quillmark_tls::Identity;
use std::{sync::Arc, time::Duration};
use tokio::runtime::Handle;

/// How a gateway runs.
#[derive(Debug, Clone)]
pub struct Options {
    /// The node's own identity. Without one the port is plain, and every caller is an admin.
    pub tls: Option<Identity>,
    /// Whether it takes a write without a request id from a connection that a proxy may have made.
    pub allows_writes_without_id: bool,
    /// How much work it lets in.
    pub credits: Credits,
    /// The memory for open calls: their requests, and what HTTP/2 holds of their replies.
    pub call_bytes: u64,
    /// The memory for replies that wait their turn on `Pipeline` streams.
    pub unsent_bytes: u64,
    /// The memory for the frozen copies that `ReadGroups` calls send.
    pub frozen_bytes: u64,
    /// How many such calls there may be. Further ones are treated as further pipelines are.
    pub group_reads: usize,
    /// The memory for streams of the feed.
    pub feed_bytes: u64,
    /// A further connection turns out one that has no place yet. It takes the place of one whose caller
    /// has many more, or else its requests are busy.
    pub connections: usize,
    /// How many of them applications cannot take, up to an eighth.
    pub kept_connections: usize,
    /// A further `Pipeline` call takes the place of one whose caller has many more, or else is busy.
    pub pipelines: usize,
    /// For a handshake, a connection's first request, a request's headers, or the answer to a ping.
    pub stall_timeout: Duration,
    /// Connections are dealt out to these. If there are none, they share the listener's runtime.
    pub runtimes: Vec<Handle>,
    /// The threads that run quiet groups. Light streams of requests are served there.
    pub lanes: Arc<Lanes>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            // Gains encryption and roles; its cost on this port was not measured by itself. Off
            // because it needs certificates. Turn it on beyond loopback, as `--tls` does:
            // journal/27-peer-links.md.
            tls: None,
            // Gains callers that send no ids. Off because a proxy can run such a write twice. Turn
            // it on as `--allow-writes-without-id` does: journal/170-writes-without-an-id.md.
            allows_writes_without_id: false,
            credits: Credits::default(),
            call_bytes: 1 << 30,
            unsent_bytes: 256 << 20,
            frozen_bytes: 256 << 20,
            group_reads: 256,
            feed_bytes: 256 << 20,
            connections: 65_536,
            kept_connections: 64,
            pipelines: 4_096,
            stall_timeout: Duration::from_secs(20),
            // Gains cheaper sleeps: three runtimes of one thread took 52 to 58% of a core, where
            // one of three took 86%. Off because the caller must own the threads. Turn it on under
            // real load, as a node does: journal/22-gateway-threads.md.
            runtimes: Vec::new(),
            // Gains a wake-up for each quiet write: 226 µs of CPU a write against 293, in one run
            // each. Off because only a node has lanes. Turn it on wherever there are any, as a
            // node does: journal/22-gateway-threads.md.
            lanes: Arc::default(),
        }
    }
}
