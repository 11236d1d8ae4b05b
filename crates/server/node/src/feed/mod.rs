//! The threads of the feed and of expiry. The crate `feed` decides.

mod aging;
mod answers;
mod cuts;
mod expiry;
mod permits;
mod streams;

pub(crate) use answers::{answer_peer, run_history_rpc};
pub(crate) use cuts::closed;
pub(crate) use streams::follow;

use crate::Node;
use quillmark_proto::FeedMessage;
use quillmark_telemetry::{Counter, Gauge, Telemetry};
use serde::{Serialize, de::DeserializeOwned};
use std::{sync::Arc, time::Duration};
use tokio::{runtime::Handle, sync::Semaphore};

/// A node's first report may have to read thousands of heads.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const REPORTS_AT_ONCE: usize = 4;
/// Each keeps one read of the disk under way.
const READERS: usize = 4;
/// Each may hold an excerpt.
const HISTORY_RPCS_AT_ONCE: usize = 32;

pub(crate) struct Feed {
    pub(crate) runtime: Handle,
    reporters: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    history_rpcs: Semaphore,
    streams: Gauge,
    changes_sent: Counter,
    reads: Counter,
    entries: Counter,
    expiries: Counter,
    promotions: Counter,
}

impl Feed {
    pub(crate) fn new(runtime: Handle, telemetry: &Telemetry) -> Feed {
        Feed {
            runtime,
            reporters: Arc::new(Semaphore::new(REPORTS_AT_ONCE)),
            readers: Arc::new(Semaphore::new(READERS)),
            history_rpcs: Semaphore::new(HISTORY_RPCS_AT_ONCE),
            streams: telemetry.gauge("feed_streams", "Consumers that follow the feed here"),
            changes_sent: telemetry
                .counter("feed_changes_total", "Changes sent to consumers of the feed"),
            reads: telemetry.counter(
                "feed_reads_total",
                "Reads of a group's stored history here, for any stream",
            ),
            entries: telemetry
                .counter("feed_entries_total", "Entries for groups that held a watermark up"),
            promotions: telemetry.counter(
                "balance_promotions_total",
                "Entries that have moved stored balances to where they stay in memory, up to 64 each",
            ),
            expiries: telemetry.counter(
                "history_expiries_total",
                "Entries that have expired history in groups that it led",
            ),
        }
    }
}

pub(crate) fn start(node: &Arc<Node>) {
    node.feed.runtime.spawn(expiry::run(node.clone()));
    node.feed.runtime.spawn(aging::run(node.clone()));
}

fn encode(message: &impl Serialize) -> FeedMessage {
    let encoded = postcard::to_stdvec(message).expect("plain data always encodes").into();
    FeedMessage { encoded, ..FeedMessage::default() }
}

/// The asker's own map may be stale. Its stream must then neither wait, nor go on over a past that has changed here.
fn encode_answer(node: &Node, answer: &impl Serialize) -> FeedMessage {
    let view = node.view.load_full();
    let (recoveries, map_version) =
        view.map_or((0, 0), |it| (it.map().retention().recoveries, it.map().version()));
    FeedMessage { recoveries, map_version, ..encode(answer) }
}

fn decode<T: DeserializeOwned>(message: &FeedMessage) -> Option<T> {
    postcard::from_bytes(&message.encoded).ok()
}
