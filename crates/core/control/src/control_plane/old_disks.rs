//! When the data that a node has set aside may be deleted.

use super::ControlPlane;
use quillmark_model::{Assignment, ReplicaId, Replicas};
use quillmark_placement::{MIN_VOTERS, Map};

impl ControlPlane {
    /// Whether every group that still lists an earlier disk of this node has a majority of running
    /// members without it. Their copies may still be damaged or behind, which only they can say.
    /// The cost follows the node's spans.
    pub fn has_majorities_without_old_disks(&self) -> bool {
        let Some(map) = self.map_store.durable().filter(|map| self.has_old_disks(map)) else {
            return false;
        };
        let is_running = |id| map.disk_of(id).is_some_and(|disk| self.monitor.is_present(disk));
        self.on_old_disks(map).all(|assignment| has_majority(assignment, is_running))
    }

    fn has_old_disks(&self, map: &Map) -> bool {
        let own = map.node(self.disk.node);
        own.is_some_and(|own| own.disk() == self.disk.id && own.disks().count() > 1)
    }

    /// The assignments that list an earlier disk of this node. Most are moving, so those come first.
    fn on_old_disks<'a>(&self, map: &'a Map) -> impl Iterator<Item = &'a Assignment> {
        let node = self.disk.node;
        let spans = map.moving_spans().chain(map.spans_of(node)).map(|span| &span.assignment);
        let is_old = move |id: ReplicaId| id.node() == node && !map.is_current(id);
        spans.chain([map.metadata()]).filter(move |it| it.replicas().any(is_old))
    }
}

/// Those that a move has added are the newest. They may hold nothing yet, so they do not count.
fn has_majority(assignment: &Assignment, is_running: impl Fn(ReplicaId) -> bool) -> bool {
    let mut voters: Replicas = assignment.replicas().collect();
    voters.sort_unstable_by_key(|id| id.version());
    voters.truncate(assignment.wanted.len().max(MIN_VOTERS));
    voters.iter().filter(|&&id| is_running(id)).count() > voters.len() / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_does_not_make_up_for_a_member_that_is_away() {
        let [one, two, old] = [1, 2, 3].map(|node| ReplicaId::new(node, 1));
        let new = ReplicaId::new(3, 7);
        let assignment = Assignment {
            wanted: [new, one, two].into_iter().collect(),
            leaving: [old].into_iter().collect(),
            moving: Some(7),
        };
        assert!(has_majority(&assignment, |id| id != old));
        assert!(!has_majority(&assignment, |id| id != old && id != two));
    }
}
