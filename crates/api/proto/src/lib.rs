//! The public gRPC API, and the rules for a valid request.

#[allow(missing_docs, clippy::all)]
mod generated {
    tonic::include_proto!("quillmark.v1");
}
mod cluster_name;
mod credentials;
mod details;
pub mod dial;
pub mod limits;
mod refusals;
mod replies;
mod requests;
mod text;

pub use cluster_name::{CLUSTER_HEADER, ClusterName, NODE_HEADER, NamedChannel};
pub use credentials::{Credentials, endpoint};
pub use generated::*;
pub use refusals::REFUSAL_TRAILER;
pub use requests::step_class;
pub use text::shown;

/// Has `Execute` look for the leader only once, and return a refusal as a reply.
pub const RELAY_HEADER: &str = "quillmark-relay";

/// The compiled `.proto` files, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The hash that places an account in a group, and orders the accounts within it.
pub fn account_hash(account: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(account)
}

/// The group that holds `account` in a cluster of `groups` groups.
pub fn group_of(account: &[u8], groups: u64) -> u64 {
    ((u128::from(account_hash(account)) * u128::from(groups)) >> 64) as u64
}

/// The wall clock, in the unit of `Request::deadline_unix_micros`.
pub fn unix_micros() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}
