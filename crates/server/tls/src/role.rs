//! What the holder of a certificate may do.
//!
//! The role is a DNS name in the certificate. That way the ordinary check of a server's name is
//! also the check of its role, in any TLS library.

use crate::Prefix;
use quillmark_model::NodeId;
use rustls::pki_types::{CertificateDer, ServerName};
use std::fmt;

/// The name that every node, and nobody else, can prove. Clients ask for it instead of an address,
/// so nodes can move or sit behind proxies without new certificates.
pub const SERVER_NAME: &str = "node.quillmark.internal";

pub(crate) const DOMAIN: &str = ".quillmark.internal";

/// Who holds a certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// A node. Only nodes may serve, or speak on the peer port.
    Node(NodeId),
    /// An operator, who may also change the cluster.
    Admin,
    /// An application, which may read and write.
    Client,
}

impl Role {
    /// The name that only the holder of this very role can prove.
    pub fn server_name(self) -> ServerName<'static> {
        self.dns_name().try_into().expect("a role's name is a valid DNS name")
    }

    pub(crate) fn dns_name(self) -> String {
        format!("{self}{DOMAIN}")
    }

    fn from_dns_name(name: &str) -> Option<Role> {
        match name.strip_suffix(DOMAIN)? {
            "admin" => Some(Role::Admin),
            "client" => Some(Role::Client),
            _ if Prefix::from_dns_name(name).is_some() => Some(Role::Client),
            other => other.strip_prefix("node-")?.parse().ok().map(Role::Node),
        }
    }
}

/// As in the names of its files: `node-7`, `admin` or `client`.
impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::Node(node) => write!(formatter, "node-{node}"),
            Role::Admin => formatter.write_str("admin"),
            Role::Client => formatter.write_str("client"),
        }
    }
}

/// The role in a chain that a handshake has already verified. `None` unless it names exactly one.
pub fn role_of(chain: &[CertificateDer<'_>]) -> Option<Role> {
    let certificate = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
    let mut roles = certificate.valid_dns_names().filter_map(Role::from_dns_name);
    roles.next().filter(|_| roles.next().is_none())
}
