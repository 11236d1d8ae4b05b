//! The public gRPC API, and the rules for a valid request.

#[allow(missing_docs, clippy::all)]
mod generated {
    tonic::include_proto!("quillmark.v1");
}
mod cluster_name;
mod credentials;
mod details;
pub mod dial;
mod hot_spots;
pub mod limits;
mod refusals;
mod replies;
mod requests;
pub mod rules;
mod shared_bytes;
mod text;

pub use cluster_name::{CLUSTER_HEADER, ClusterName, NODE_HEADER, NamedChannel};
pub use credentials::{Credentials, Verifier, endpoint};
pub use generated::*;
pub use refusals::{DIRECT_MARK, INDIRECT_TRAILER, REFUSAL_TRAILER, WIDE_DIRECT_MARK};
pub use requests::step_class;
pub use shared_bytes::shared_copy;
pub use text::shown;

/// Has `Execute` look for the leader only once, and return a refusal as a reply.
pub const RELAY_HEADER: &str = "quillmark-relay";
/// The id of the node whose copies `Archive.RelayGroups` is to send.
pub const HOLDER_HEADER: &str = "quillmark-holder";

/// The compiled `.proto` files, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The hash that places an account in a group, and orders the accounts within it.
pub fn account_hash(account: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(account)
}

/// The group that holds `account` in a cluster of `groups` groups.
pub fn group_of(account: &[u8], groups: u64) -> u64 {
    group_of_hash(account_hash(account), groups)
}

/// The same, given its hash.
pub fn group_of_hash(hash: u64, groups: u64) -> u64 {
    ((u128::from(hash) * u128::from(groups)) >> 64) as u64
}

impl FollowRequest {
    /// For all the changes of one of `count` equal shares of the hashes. The first has the `place` 0.
    pub fn for_share(place: u64, count: u64) -> FollowRequest {
        assert!(place < count, "there is no such share");
        let start = |place: u64| (u128::from(place) << 64).div_ceil(count.into());
        let (first_hash, last_hash) = (start(place) as u64, Some((start(place + 1) - 1) as u64));
        FollowRequest { first_hash, last_hash, ..FollowRequest::default() }
    }
}

impl Retention {
    /// Whether a restore is unfinished.
    pub fn is_restoring(&self) -> bool {
        self.restore_edits % 2 == 1
    }
}

/// The wall clock, in the unit of `Request::deadline_unix_micros`.
pub fn unix_micros() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}
