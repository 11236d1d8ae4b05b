//! The vocabulary that the parts of a node share: names, messages, durable records, and the two
//! traits through which a replica sees everything outside itself.

pub mod account_key;
mod announcement;
mod applied;
mod condition;
mod cutoffs;
mod excerpt;
mod ids;
mod log;
mod membership;
mod message;
mod packed;
mod peer_log_position;
mod position;
mod stamp;
mod state_hash;
mod time;
mod versions;
mod visit;
mod world;

pub use announcement::{Announcement, Checkpoint};
pub use applied::{Applied, Change, Data, section};
pub use condition::{Backpressure, Condition};
pub use cutoffs::Cutoffs;
pub use excerpt::Excerpt;
pub use ids::{
    ClusterId, CopyId, Disk, DiskId, GroupId, IncarnationId, LEAP, METADATA_GROUP, MapVersion,
    NodeId, ReadRound, ReplicaId,
};
pub use log::{Entries, Entry, EntryKind, HardState, LogRecord, Stored, Tail};
pub use membership::{Assignment, Membership, Replicas};
pub use message::{Body, DialFailure, Ending, Envelope, Urgency};
pub use packed::{ChangeRef, PackedChanges};
pub use peer_log_position::{LogSummary, PeerLogPosition};
pub use position::Position;
pub use stamp::IncarnationStamp;
pub use state_hash::{ReportedHash, StateHash};
pub use time::{FAR_AHEAD, LatestObserved, Moment, TIMESTAMP_BOUND_LEAD};
pub use versions::{ClusterVersion, Versions};
pub use visit::Visit;
pub use world::{Bootstrap, LeaderEligibility, Presence, World};
