//! Loopback ports that no other launcher on this machine will pick.

use crate::Error;
use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{self, UnixDatagram},
    },
    thread,
    time::{Duration, Instant},
};
use tokio::net::TcpSocket;

/// Holds the first and last port that the kernel hands to outgoing connections.
const OUTGOING_PORTS: &str = "/proc/sys/net/ipv4/ip_local_port_range";
const USUAL_CANDIDATES: Range<u16> = 10_000..32_768;
/// How long a port that was chosen by the caller is waited for.
const RELEASE_TIME: Duration = Duration::from_secs(3);
const MIN_CANDIDATES: u16 = 2_000;
/// From a node's client port to its peer port, unless the cluster is too large for that.
const PEER_OFFSET: u32 = 100;

/// Hands out ports, and keeps them reserved until it is dropped.
///
/// A node must bind its TCP port itself, so the reservation is the UDP port of the same number.
/// It excludes other launchers, leaves no file behind, and ends with this process.
#[derive(Debug, Default)]
pub(crate) struct Ports {
    reservations: Vec<UdpSocket>,
    claims: Vec<UnixDatagram>,
}

impl Ports {
    /// The client and peer ports of node `id`.
    pub(crate) fn for_node(
        &mut self,
        id: u32,
        base: Option<u16>,
        initial_nodes: u32,
    ) -> Result<(u16, u16), Error> {
        let Some(base) = base else { return Ok((self.free()?, self.free()?)) };
        let client = u32::from(base) + id - 1;
        let peer = client + initial_nodes.next_multiple_of(PEER_OFFSET);
        u16::try_from(client).ok().zip(u16::try_from(peer).ok()).ok_or(Error::NoPorts)
    }

    /// Fails if a port that the caller chose is in use, or is about to be by another launcher.
    /// Whoever has it would otherwise answer in place of our node.
    ///
    /// The caller may hold the UDP port, having reserved it just as [`Ports::free`] does. So the
    /// claim is an abstract socket's name.
    pub(crate) fn claim(&mut self, port: u16) -> io::Result<()> {
        let name = net::SocketAddr::from_abstract_name(format!("quillmark-port-{port}"))?;
        self.claims.push(UnixDatagram::bind_addr(&name)?);
        // The nodes of a launcher that was killed outlive it for a moment.
        let began = Instant::now();
        loop {
            match can_bind((Ipv4Addr::LOCALHOST, port).into()) {
                Err(_) if began.elapsed() < RELEASE_TIME => thread::sleep(RELEASE_TIME / 100),
                bound => return bound,
            }
        }
    }

    pub(crate) fn free(&mut self) -> Result<u16, Error> {
        let candidates = candidates(&fs::read_to_string(OUTGOING_PORTS).unwrap_or_default());
        for _ in candidates.clone() {
            let address = (Ipv4Addr::LOCALHOST, rand::random_range(candidates.clone()));
            if let Ok(reservation) = UdpSocket::bind(address)
                && can_bind(address.into()).is_ok()
            {
                self.reservations.push(reservation);
                return Ok(address.1);
            }
        }
        Err(Error::NoPorts)
    }
}

/// It must not listen: a process that another thread is starting may inherit the socket for a
/// moment, and a listening one would then keep the port from its real user.
fn can_bind(address: SocketAddr) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

/// Ports below those of outgoing connections, any of which could otherwise take a node's port
/// while that node restarts. If there are too few, that risk has to be run.
fn candidates(outgoing: &str) -> Range<u16> {
    let Range { start, end } = USUAL_CANDIDATES;
    let first = outgoing.split_whitespace().next().and_then(|port| port.parse::<u16>().ok());
    match first {
        Some(first) if first >= start + MIN_CANDIDATES => start..first.min(end),
        _ => USUAL_CANDIDATES,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn two_launchers_never_share_a_port() {
        let mut launchers = [Ports::default(), Ports::default()];
        let ports: HashSet<u16> = (0..600).map(|n| launchers[n % 2].free().unwrap()).collect();
        assert_eq!(ports.len(), 600);
    }

    #[test]
    fn ports_are_chosen_below_those_of_outgoing_connections() {
        assert_eq!(candidates("16384\t32767\n"), 10_000..16_384);
        for outgoing in ["32768\t60999\n", "49152\t65535\n", "1024\t65535\n", ""] {
            assert_eq!(candidates(outgoing), USUAL_CANDIDATES);
        }
    }

    #[test]
    fn a_base_port_numbers_the_nodes_in_order() {
        let mut ports = Ports::default();
        assert_eq!(ports.for_node(2, Some(7101), 5).unwrap(), (7102, 7202));
        assert_eq!(ports.for_node(1, Some(7101), 200).unwrap(), (7101, 7301));
        assert!(ports.for_node(1, Some(65_500), 3).is_err());
    }
}
