//! Mutual TLS for both ports. One authority signs every certificate of a cluster, and each
//! certificate carries a [`Role`].
//!
//! A certificate directory holds `NAME.crt` and `NAME.key` in PEM for `authority`, `admin`,
//! `client` and each `node-N`. A machine needs only `authority.crt` and the pair for its own role,
//! and the list of certificates that are `revoked`, if there is one.

pub mod audit;
mod authority;
mod der;
mod error;
mod expiry;
mod files;
mod fingerprint;
mod handshake_queue;
mod handshakes;
mod holder;
mod identity;
mod prefix;
mod revocation;
mod role;
mod trust;
mod verifier;

pub use authority::{Authority, generate};
pub use error::Error;
pub use handshake_queue::{HandshakeQueue, PendingConnection};
pub use handshakes::shake_hands;
pub use holder::{Holder, Permission};
pub use identity::Identity;
pub use prefix::Prefix;
pub use revocation::{Revoked, revoke};
pub use role::{Role, SERVER_NAME, role_of};
