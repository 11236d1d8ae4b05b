//! Connections that have yet to prove who they are. When a port is full, these give way.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    io,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard},
};
use tokio::sync::oneshot;

/// One port's connections that have yet to prove who they are.
#[derive(Clone, Default)]
pub struct HandshakeQueue(Arc<Mutex<PendingConnections>>);

#[derive(Default)]
struct PendingConnections {
    arrivals: u64,
    /// In the order of their arrival. Dropping a sender turns its pending connection out.
    by_host: HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
}

/// A place in a [`HandshakeQueue`].
pub struct PendingConnection {
    handshake_queue: HandshakeQueue,
    host: IpAddr,
    arrival: u64,
    eviction: oneshot::Receiver<()>,
}

impl HandshakeQueue {
    /// A connection has come from this address.
    pub fn enter(&self, from: IpAddr) -> PendingConnection {
        let host = host_of(from);
        let (mut connections, (place, eviction)) = (self.connections(), oneshot::channel());
        connections.arrivals += 1;
        let arrival = connections.arrivals;
        connections.by_host.entry(host).or_default().insert(arrival, place);
        PendingConnection { handshake_queue: self.clone(), host, arrival, eviction }
    }

    /// Turns out the oldest pending connection of the host that has most, unless there is none.
    pub fn evict_one(&self) -> bool {
        let mut connections = self.connections();
        let oldest = connections
            .by_host
            .iter()
            .filter_map(|(&host, its)| Some((its.len(), Reverse(*its.first_key_value()?.0), host)));
        oldest.max().is_some_and(|(_, Reverse(arrival), host)| connections.remove(host, arrival))
    }

    fn connections(&self) -> MutexGuard<'_, PendingConnections> {
        self.0.lock().expect("no panic is survived")
    }
}

/// One host commonly has a whole /64.
pub(crate) fn host_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl PendingConnections {
    fn remove(&mut self, host: IpAddr, arrival: u64) -> bool {
        let Some(its) = self.by_host.get_mut(&host) else { return false };
        let was_there = its.remove(&arrival).is_some();
        if its.is_empty() {
            self.by_host.remove(&host);
        }
        was_there
    }
}

impl PendingConnection {
    /// Leaves the handshake queue with the outcome of `proof`. A pending connection that was
    /// evicted always fails.
    pub async fn prove<T>(mut self, proof: impl Future<Output = T>) -> io::Result<T> {
        let outcome = tokio::select! {
            biased;
            _ = &mut self.eviction => None,
            outcome = proof => Some(outcome),
        };
        let kept_its_place = self.handshake_queue.connections().remove(self.host, self.arrival);
        outcome.filter(|_| kept_its_place).ok_or(io::ErrorKind::ResourceBusy.into())
    }
}

impl Drop for PendingConnection {
    fn drop(&mut self) {
        self.handshake_queue.connections().remove(self.host, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_oldest_guest_of_the_host_with_most_gives_way() {
        let handshake_queue = HandshakeQueue::default();
        let connections = ["192.0.2.1", "2001:db8::1", "2001:db8::2"];
        let connections =
            connections.map(|address| handshake_queue.enter(address.parse().unwrap()));
        assert!(handshake_queue.evict_one());
        for (pending_connection, stays) in connections.into_iter().zip([true, false, true]) {
            assert_eq!(pending_connection.prove(async {}).await.is_ok(), stays);
        }
        assert!(!handshake_queue.evict_one());
    }
}
