//! Proxies between nodes, so that links can be cut and healed without privileges.

use std::{collections::BTreeSet, future, io, net::Ipv4Addr, slice};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::watch, task::JoinSet};

/// From one node to another.
pub(crate) type Link = (u32, u32);

/// The way from any node to the client port of `node`. No node has the id 0.
pub(crate) fn to_client_port(node: u32) -> Link {
    (0, node)
}

/// The way that the connections chosen by [`Network::single_out`] need too.
const SINGLED_OUT: Link = (0, 0);

/// Tells a connection by the first bytes that its caller sends.
type Pick = fn(&[u8]) -> bool;

/// The links between a cluster's nodes. Clones control the same links.
///
/// A cut is silent, like lost packets: nothing is closed, and what was sent on an open connection
/// arrives late, once the link heals. Clients are never cut off, so they can still reach a node
/// that wrongly believes it leads.
#[derive(Debug, Clone, Default)]
pub struct Network {
    cuts: watch::Sender<BTreeSet<Link>>,
    forgettings: watch::Sender<()>,
    stalls: watch::Sender<()>,
    pick: watch::Sender<Option<Pick>>,
}

impl Network {
    /// Holds back everything that `from` sends to `to`. The other direction is untouched.
    pub fn cut(&self, from: u32, to: u32) {
        self.cuts.send_if_modified(|cuts| cuts.insert((from, to)));
    }

    /// Holds back all that other nodes send to the client port of `node`, and leaves its peer port alone.
    pub fn cut_client_port(&self, node: u32) {
        self.cuts.send_if_modified(|cuts| cuts.insert(to_client_port(node)));
    }

    /// Chooses, by their first bytes, among the peer connections that are made from now on.
    pub fn single_out(&self, pick: fn(&[u8]) -> bool) {
        self.pick.send_replace(Some(pick));
    }

    /// Holds back what the callers send on those connections, and leaves all others alone.
    pub fn cut_singled_out(&self) {
        self.cuts.send_if_modified(|cuts| cuts.insert(SINGLED_OUT));
    }

    /// Undoes every cut.
    pub fn heal_all(&self) {
        self.cuts.send_modify(BTreeSet::clear);
    }

    /// Silences the open connections to client ports for good, like a firewall that loses its state.
    /// New ones work. Peer links are spared: they would notice that nothing is acknowledged, but a
    /// proxy's kernel goes on acknowledging.
    pub fn forget_connections(&self) {
        self.forgettings.send_replace(());
    }

    /// Silences the open connections between peers for good, like a proxy that stalls. New ones work.
    pub fn stall_peer_connections(&self) {
        self.stalls.send_replace(());
    }

    /// Listens on `port`, and returns the task that relays its connections to `target`.
    pub(crate) async fn proxy(
        &self,
        port: u16,
        route: Route,
    ) -> io::Result<impl Future<Output = ()> + use<>> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        let network = self.clone();
        Ok(async move {
            let mut relays = JoinSet::new();
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    relays.spawn(network.clone().relay(caller, route.clone()));
                }
                while relays.try_join_next().is_some() {}
            }
        })
    }

    async fn relay(self, mut caller: TcpStream, mut route: Route) -> io::Result<()> {
        let pick = self.pick.borrow().filter(|_| !route.is_to_client_port());
        if let Some(pick) = pick {
            let mut first = [0; 64];
            let length = caller.peek(&mut first).await?;
            route.outward.extend(pick(&first[..length]).then_some(SINGLED_OUT));
        }
        if is_cut(&self.cuts.borrow(), &route.outward) {
            // A real cut would not have let this connection form, so none of it may ever arrive.
            let mut nowhere = tokio::io::sink();
            tokio::select! {
                _ = tokio::io::copy(&mut caller, &mut nowhere) => {}
                () = self.whole(&route.outward) => {}
            }
            return Ok(());
        }
        let mut callee = TcpStream::connect(&route.target).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        let silencings = if route.is_to_client_port() { &self.forgettings } else { &self.stalls };
        let mut silencings = silencings.subscribe();
        let both_ways = async {
            tokio::try_join!(
                self.carry(from_caller, to_callee, &route.outward),
                self.carry(from_callee, to_caller, slice::from_ref(&route.back)),
            )
        };
        tokio::select! {
            biased;
            _ = silencings.changed() => future::pending().await,
            carried = both_ways => carried.map(drop),
        }
    }

    async fn carry(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        links: &[Link],
    ) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let read = from.read(&mut buffer).await;
            // Even the news that a connection has closed does not cross a cut.
            self.whole(links).await;
            match read? {
                0 => return to.shutdown().await,
                length => to.write_all(&buffer[..length]).await?,
            }
        }
    }

    async fn whole(&self, links: &[Link]) {
        let mut cuts = self.cuts.subscribe();
        cuts.wait_for(|cuts| !is_cut(cuts, links)).await.expect("`self` holds the sender");
    }
}

fn is_cut(cuts: &BTreeSet<Link>, links: &[Link]) -> bool {
    links.iter().any(|link| cuts.contains(link))
}

/// Where a proxy leads, and which cuts stop it.
#[derive(Debug, Clone)]
pub(crate) struct Route {
    pub(crate) target: String,
    /// What the caller sends needs all of these.
    pub(crate) outward: Vec<Link>,
    /// Carries what the callee sends.
    pub(crate) back: Link,
}

impl Route {
    /// Both ways of a peer connection belong to one link.
    fn is_to_client_port(&self) -> bool {
        !self.outward.contains(&self.back)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ports::Ports;

    #[tokio::test]
    async fn a_cut_holds_one_direction_until_it_heals() {
        let (network, mut ports) = (Network::default(), Ports::default());
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = server.local_addr().unwrap().to_string();
        let port = ports.free().unwrap();
        let route = Route { target, outward: vec![(1, 2)], back: (2, 1) };
        tokio::spawn(network.proxy(port, route).await.unwrap());
        let mut caller = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        let (mut callee, _) = server.accept().await.unwrap();

        network.cut(1, 2);
        caller.write_u8(7).await.unwrap();
        for byte in 0..20 {
            callee.write_u8(byte).await.unwrap();
            assert_eq!(caller.read_u8().await.unwrap(), byte);
        }
        assert_eq!(callee.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        network.heal_all();
        assert_eq!(callee.read_u8().await.unwrap(), 7);
    }
}
