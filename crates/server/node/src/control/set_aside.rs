//! Gives up the data that was set aside early, if the rebuild needs its space.

use quillmark_coordinator::Coordinator;
use quillmark_store::Store;
use std::time::{Duration, Instant};

/// Asking the coordinator takes a walk over the node's spans.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SetAside {
    last_asked: Option<Instant>,
}

impl SetAside {
    pub(super) fn make_way(&mut self, store: &Store, coordinator: &Coordinator) {
        if !store.is_crowded_by_set_aside()
            || self.last_asked.is_some_and(|it| it.elapsed() < INTERVAL)
        {
            return;
        }
        let is_first = self.last_asked.replace(Instant::now()).is_none();
        if coordinator.can_spare_old_disks() {
            tracing::warn!("the data that was set aside is deleted, since its room is needed");
            store.drop_set_aside();
        } else if is_first {
            tracing::warn!(
                "the room of set-aside-N is needed, but it is kept until each of its groups has a \
                 majority of other members running"
            );
        }
    }
}
