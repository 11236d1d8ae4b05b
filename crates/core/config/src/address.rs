//! Addresses of the form `host:port`, judged without asking a resolver.

use std::net::{IpAddr, Ipv6Addr};

/// Why a text is no address.
#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not of the form host:port")]
pub struct NotAnAddress(String);

/// An address as a person typed it, without the spaces around it.
pub fn parse_address(text: &str) -> Result<String, NotAnAddress> {
    let address = text.trim();
    split(address).map(|_| address.into()).ok_or_else(|| NotAnAddress(address.into()))
}

/// Whether `address` (`host:port`) can only be reached from its own machine.
pub fn is_loopback(address: &str) -> bool {
    split(address).is_some_and(|(host, _)| match host.parse::<IpAddr>() {
        Ok(ip) => ip.to_canonical().is_loopback(),
        Err(_) => host.eq_ignore_ascii_case("localhost"),
    })
}

/// The host, without the brackets of an IPv6 address, and the port.
pub(crate) fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok().filter(|&port| port != 0)?;
    if let Some(inner) = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        return inner.parse::<Ipv6Addr>().is_ok().then_some((inner, port));
    }
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    (!host.is_empty() && host.bytes().all(allowed)).then_some((host, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_machine_is_loopback() {
        assert!(["127.0.0.9:1", "[::1]:1", "localhost:1"].into_iter().all(is_loopback));
        assert!(!["0.0.0.0:1", "10.0.0.1:1", "localhost.example:1"].into_iter().any(is_loopback));
    }

    #[test]
    fn malformed_addresses_are_rejected() {
        for address in ["host", ":1", "host:0", "host:65536", "::1:1", "http://host:1"] {
            assert_eq!(split(address), None, "{address}");
        }
    }
}
