//! Has the copies replaced that keep a damaged file on the disk.
//!
//! The store can rewrite such a file only once it can read all that is wanted of it. Until then no merge
//! passes it, and what is beneath it keeps its space. So the groups of those copies are scrubbed out of
//! turn. That condemns nothing if the copy can be read again, or if no other can replace it.

use super::{compare, digest::Pace};
use crate::Node;
use quillmark_model::{Data, World};
use std::{sync::Arc, time::Duration};
use tokio::{task::block_in_place, time::sleep};

/// The wait between two rounds doubles for as long as they find the same copies.
const INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_secs(300);

pub(crate) async fn run(node: Arc<Node>) {
    let (mut copies, mut interval) = (Vec::new(), INTERVAL);
    loop {
        sleep(interval).await;
        let found = node.state.copies_in_the_way();
        let is_stuck = !found.is_empty() && found == copies;
        interval = if is_stuck { MAX_INTERVAL.min(2 * interval) } else { INTERVAL };
        copies = found;
        for &(group, copy) in &copies {
            let is_current = || node.state.applied(group).is_some_and(|it| it.copy == copy);
            let view = node.view.load_full();
            if let Some(assignment) = view.as_ref().and_then(|it| it.assignment(group))
                && assignment.moving.is_none()
                && !node.state.is_condemned(group, copy)
                && block_in_place(is_current)
            {
                compare::scrub(&node, group, &assignment.wanted, Pace::Awaited).await;
            }
        }
    }
}
