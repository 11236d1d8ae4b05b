//! Loopback ports that no other launcher on this machine will pick.

use crate::Error;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

/// Below the ports that the kernel hands to outgoing connections, any of which could otherwise
/// take a node's port while that node restarts.
const CANDIDATES: Range<u16> = 10_000..32_768;
/// From a node's client port to its peer port, unless the cluster is too large for that.
const PEER_OFFSET: u32 = 100;

/// Hands out ports, and keeps them reserved until it is dropped.
///
/// A node must bind its TCP port itself, so the reservation is the UDP port of the same number.
/// It excludes other launchers, leaves no file behind, and ends with this process.
#[derive(Debug, Default)]
pub(crate) struct Ports {
    reservations: Vec<UdpSocket>,
}

impl Ports {
    /// The client and peer ports of node `id`.
    pub(crate) fn for_node(
        &mut self,
        id: u32,
        base: Option<u16>,
        founders: u32,
    ) -> Result<(u16, u16), Error> {
        let Some(base) = base else { return Ok((self.free()?, self.free()?)) };
        let client = u32::from(base) + id - 1;
        let peer = client + founders.next_multiple_of(PEER_OFFSET);
        u16::try_from(client).ok().zip(u16::try_from(peer).ok()).ok_or(Error::NoPorts)
    }

    pub(crate) fn free(&mut self) -> Result<u16, Error> {
        for _ in CANDIDATES {
            let address = (Ipv4Addr::LOCALHOST, rand::random_range(CANDIDATES));
            if let Ok(reservation) = UdpSocket::bind(address)
                && TcpListener::bind(address).is_ok()
            {
                self.reservations.push(reservation);
                return Ok(address.1);
            }
        }
        Err(Error::NoPorts)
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
    fn a_base_port_numbers_the_nodes_in_order() {
        let mut ports = Ports::default();
        assert_eq!(ports.for_node(2, Some(7101), 5).unwrap(), (7102, 7202));
        assert_eq!(ports.for_node(1, Some(7101), 200).unwrap(), (7101, 7301));
        assert!(ports.for_node(1, Some(65_500), 3).is_err());
    }
}
