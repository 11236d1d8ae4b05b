//! Whether a follower would take a snapshot.
//!
//! A replica that waits for its peer log positions discards any. Its node does not say which of its
//! replicas wait, so a leader probes first, and sends a snapshot only to one that has spoken.

use quillmark_model::{LeaderEligibility, ReplicaId, World};

/// What has come from a follower since it was last away, or was sent a snapshot.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum SnapshotReadiness {
    Unheard,
    /// Nothing, and a snapshot waits for it.
    Probed,
    Heard,
}

impl SnapshotReadiness {
    pub(crate) fn may_be_silent(self, follower: ReplicaId, world: &dyn World) -> bool {
        // A node settles for as long as it has a silent replica, even one that awaits only the map.
        let is_settling = world
            .presence(follower)
            .is_some_and(|it| it.leader_eligibility == LeaderEligibility::Settling);
        self != SnapshotReadiness::Heard && (is_settling || world.is_waiting(follower.node()))
    }
}
