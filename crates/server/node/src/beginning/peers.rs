//! `Admin.GetBeginning`: each node asks every other once.

use super::{current, record, update};
use crate::Node;
use futures::future::join_all;
use quillmark_model::NodeId;
use quillmark_proto::{GetBeginningRequest, HistoryBeginning};
use std::{pin::pin, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// How long cuts and the feed wait for a node that does not answer.
const TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

pub(crate) fn answer(node: &Node) -> Option<HistoryBeginning> {
    current(node).map(|it| record::message(it.beginning, it.recoveries))
}

/// Ends once all have answered. `then` is called as soon as readers no longer wait for that.
pub(super) async fn ask_all(node: &Node, recoveries: u32, then: impl FnOnce()) {
    let others =
        crate::admin::status::members(node).into_iter().filter(|&it| it != node.settings.id);
    let mut all = pin!(async {
        join_all(others.map(|other| hear(node, other, recoveries))).await;
        update(node, |it| it.beginning.conclude());
    });
    let is_late = timeout(TIMEOUT, &mut all).await.is_err();
    update(node, |it| it.has_asked = true);
    then();
    if is_late {
        all.await;
    }
}

/// Asks until `other` answers, or is gone.
async fn hear(node: &Node, other: NodeId, recoveries: u32) {
    let began = Instant::now();
    let is_expected = || {
        node.view
            .load()
            .as_ref()
            .and_then(|view| view.map().node(other))
            .is_some_and(|it| !it.is_gone())
    };
    while is_expected() {
        if let Some(answer) = node.calls().ask(other, GetBeginningRequest {}, CALL_TIMEOUT).await
            && answer.recoveries == recoveries
        {
            return update(node, |it| it.beginning.merge(record::beginning(answer)));
        }
        sleep((began.elapsed() / 10).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
    }
}
