//! The machine's limit: what a write's packets and syncs cost under the full load, and nothing else.
//!
//! A client sends 300 bytes to a leader, which passes them to two followers. All three write and
//! sync them, and the leader answers once two have. There is no Raft, no store and no gRPC, and
//! one thread serves all of a node's sockets. No real node can be faster.

mod client;
mod latencies;
mod link;
mod log;
mod server;

use anyhow::Result;
pub use client::Client;
pub use latencies::Latencies;
pub use server::Server;
use std::{
    net::{Ipv4Addr, TcpListener},
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

/// The limit of one machine that holds every node and the clients.
#[derive(Debug, Clone, Copy)]
pub struct LocalLimit {
    /// Three or more.
    pub nodes: usize,
    /// Over all nodes together.
    pub quiet_per_second: f64,
    /// On the first node.
    pub hot_per_second: f64,
    /// Added to every sync.
    pub sync_delay: Duration,
    /// How long to measure for.
    pub duration: Duration,
}

impl LocalLimit {
    /// The latencies of quiet writes on the first node, with the logs in `directory`.
    pub fn measure(self, directory: &Path) -> Result<Latencies> {
        let bind = |_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
        let listeners: Vec<_> = (0..self.nodes).map(bind).collect::<Result<_, _>>()?;
        let addresses: Vec<_> =
            listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?;
        let open = |(index, listener)| {
            Server::open(index, listener, &addresses, directory, self.sync_delay)
        };
        let servers: Vec<_> = listeners.into_iter().enumerate().map(open).collect::<Result<_>>()?;

        let client = |leader: usize, per_second, is_quiet| Client {
            leader: addresses[leader],
            per_second,
            is_quiet,
            duration: self.duration,
        };
        let quiet =
            (0..self.nodes).map(|it| client(it, self.quiet_per_second / self.nodes as f64, true));
        let hot = (self.hot_per_second > 0.0).then(|| client(0, self.hot_per_second, false));
        let is_over = &AtomicBool::new(false);
        thread::scope(|scope| {
            let serve = |server: Server| {
                scope.spawn(move || server.run(Duration::ZERO, || is_over.load(Relaxed)))
            };
            let servers: Vec<_> = servers.into_iter().map(serve).collect();
            let clients: Vec<_> =
                quiet.chain(hot).map(|it| scope.spawn(move || it.run())).collect();
            let seen: Vec<_> = clients.into_iter().map(join).collect();
            is_over.store(true, Relaxed);
            servers.into_iter().try_for_each(|server| join(server).map(drop))?;
            Ok(seen.into_iter().collect::<Result<Vec<_>>>()?.swap_remove(0))
        })
    }
}

fn join<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().expect("the probe's threads do not panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_is_answered_before_its_syncs() {
        let limit = LocalLimit {
            nodes: 4,
            quiet_per_second: 2_000.0,
            hot_per_second: 1_000.0,
            sync_delay: Duration::from_millis(5),
            duration: Duration::from_millis(300),
        };
        let seen = limit.measure(&std::env::temp_dir()).unwrap().total();
        assert!(seen.served.count() > 0);
        assert!(seen.served.quantile_ms(0.0, 0).unwrap() >= 5.0);
    }
}
