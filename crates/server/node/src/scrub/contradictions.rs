//! Has a group scrubbed at once if a write has had different outcomes on two of its copies.

use super::{compare, digest::Pace};
use crate::Node;
use parking_lot::Mutex;
use quillmark_model::{GroupId, Replicas, World};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{sync::Notify, time::sleep};

/// A group that finds no room is named again by its next write.
const MAX_WAITING: usize = 256;
/// A group that stays disputed is named by every write.
const PAUSE: Duration = Duration::from_secs(1);

/// The groups that wait to be scrubbed.
#[derive(Default)]
pub(crate) struct Contradictions {
    groups: Mutex<VecDeque<GroupId>>,
    news: Notify,
}

impl Contradictions {
    /// It never waits.
    pub(crate) fn note(&self, group: GroupId) {
        let mut groups = self.groups.lock();
        if groups.len() < MAX_WAITING && !groups.contains(&group) {
            groups.push_back(group);
            self.news.notify_one();
        }
    }
}

pub(crate) async fn run(node: Arc<Node>) {
    let waiting = &node.scrubber.contradictions;
    loop {
        let next = waiting.groups.lock().pop_front();
        let Some(group) = next else {
            waiting.news.notified().await;
            continue;
        };
        tracing::error!(group, "a write has had different outcomes on two copies");
        if !node.settings.scrub_every.is_zero()
            && let Some(voters) = voters_at_rest(&node, group)
        {
            compare::scrub(&node, group, &voters, Pace::Awaited).await;
        }
        sleep(PAUSE).await;
    }
}

fn voters_at_rest(node: &Node, group: GroupId) -> Option<Replicas> {
    let view = node.view.load();
    let assignment = view.as_ref()?.assignment(group).filter(|it| it.moving.is_none())?;
    Some(assignment.wanted.clone())
}
