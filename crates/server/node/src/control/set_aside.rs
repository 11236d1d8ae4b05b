//! Gives up the data that was set aside early, if the rebuild needs its space.

use crate::{Node, integrity::spare};
use futures::FutureExt;
use quillmark_control::ControlPlane;
use quillmark_model::GroupId;
use quillmark_store::Store;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::task::JoinHandle;

/// Asking the control plane takes a walk over the node's spans.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SetAside {
    last_asked: Option<Instant>,
    /// The other members are being asked about their copies.
    inquiry: Option<JoinHandle<Result<(), GroupId>>>,
    /// The group at which the last inquiry ended.
    obstacle: Option<GroupId>,
}

impl SetAside {
    pub(super) fn make_way(
        &mut self,
        node: &Arc<Node>,
        store: &Store,
        control_plane: &ControlPlane,
    ) {
        if !store.is_crowded_by_set_aside() {
            return;
        }
        let ended = self.inquiry.take_if(|it| it.is_finished()).and_then(FutureExt::now_or_never);
        match ended {
            Some(Ok(Ok(()))) if control_plane.has_majorities_without_old_disks() => {
                tracing::warn!("the data that was set aside is deleted, since its room is needed");
                return store.drop_set_aside();
            }
            Some(Ok(Err(group))) if self.obstacle.replace(group) != Some(group) => tracing::warn!(
                group,
                "set-aside-N is kept, since this group has no two sound and current copies elsewhere"
            ),
            _ => {}
        }
        if self.inquiry.is_some() || self.last_asked.is_some_and(|it| it.elapsed() < INTERVAL) {
            return;
        }
        let is_first = self.last_asked.replace(Instant::now()).is_none();
        if control_plane.has_majorities_without_old_disks() {
            let inquiry = spare::holds_all_of_old_disks(node.clone(), self.obstacle);
            self.inquiry = Some(node.snapshots.runtime().spawn(inquiry));
        } else if is_first {
            tracing::warn!(
                "the room of set-aside-N is needed, but it is kept until each of its groups has a \
                 majority of other members running"
            );
        }
    }
}
