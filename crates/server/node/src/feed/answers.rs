//! Answers what streams ask of this node, its own among them.

use super::{cuts::await_closed_timestamp, decode, encode_answer};
use crate::{Node, path::Waiter};
use quillmark_feed::{Answer, Question, Report, read_in_bulk};
use quillmark_ledger::{HistoryRpc, TimeRange};
use quillmark_model::{Data, GroupId};
use quillmark_proto::{FeedMessage, limits::LISTED_MESSAGES};
use quillmark_runtime::feed::{self as runtime, ReplicaStatus};
use std::sync::{Arc, atomic::Ordering::SeqCst};
use tokio::{sync::oneshot, task::spawn_blocking};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

/// What one counts as in pacing, beside its result.
const HISTORY_RPC_BYTES: usize = 8 << 10;
/// The same for a group that is read in bulk, and so shares blocks with its neighbours.
const GROUP_BYTES: usize = 2 << 10;
/// Several times what a stream asks for at once.
const MAX_TIME_RANGES: usize = 1_024;

/// `Admin.AskFeed`.
pub(crate) async fn answer_peer(
    node: &Arc<Node>,
    message: FeedMessage,
) -> Result<FeedMessage, Status> {
    let mut question =
        decode(&message).ok_or_else(|| Status::invalid_argument("the question is malformed"))?;
    // Only a group's leader decides what expires, by the map and the holds.
    if matches!(question, Question::HistoryRpc { history_rpc: HistoryRpc::Expire(_), .. }) {
        return Err(Status::failed_precondition(
            "history expires at no caller's word: see `quillmark history --help`",
        ));
    }
    let is_too_long = match &mut question {
        Question::Close { groups, .. } if groups.len() <= LISTED_MESSAGES => {
            groups.sort_unstable();
            groups.dedup();
            false
        }
        Question::Close { .. } => true,
        Question::Read { time_ranges, .. } => time_ranges.len() > MAX_TIME_RANGES,
        Question::HistoryRpc { history_rpc: HistoryRpc::Promote(_), .. } => {
            return Err(Status::failed_precondition("only a group's leader promotes its balances"));
        }
        Question::Poll(_) | Question::HistoryRpc { .. } => false,
    };
    if is_too_long {
        return Err(Status::invalid_argument("the question names too many groups"));
    }
    crate::ledger_time::reach(node, question.heard()).await?;
    let shared = node.clone();
    let task = node
        .feed
        .runtime
        .spawn(async move { encode_answer(&shared, &answer(&shared, question).await) });
    AbortOnDropHandle::new(task).await.map_err(|_| Status::unavailable("the node is stopping"))
}

pub(super) async fn answer(node: &Arc<Node>, question: Question) -> Answer {
    let answer = match question {
        _ if !node.loaded.load(SeqCst) => None,
        Question::Poll(_) => report(node.clone(), question).await,
        Question::Close { heard, .. } => {
            await_closed_timestamp(node, heard).await;
            report(node.clone(), question).await
        }
        Question::Read { time_ranges, wants_digest } => read(node, time_ranges, wants_digest).await,
        Question::HistoryRpc { group, .. } if group >= node.settings.cluster.groups => None,
        Question::HistoryRpc { group, history_rpc, heard } => {
            run_history_rpc(node, group, history_rpc, heard).await
        }
    };
    answer.unwrap_or(Answer::Again(0))
}

async fn report(node: Arc<Node>, question: Question) -> Option<Answer> {
    let place = node.feed.reporters.clone().acquire_owned().await;
    let report = spawn_blocking(move || {
        let _held_even_if_the_caller_leaves = place;
        report_now(&node, &question)
    });
    report.await.ok()?.map(Answer::Report)
}

/// May block.
fn report_now(node: &Node, question: &Question) -> Option<Report> {
    let replica_status = |group| node.replicas.inspect(group, ReplicaStatus::of)?;
    runtime::report(node, question, replica_status, |group| node.state.applied(group))
}

async fn read(
    node: &Arc<Node>,
    time_ranges: Vec<(GroupId, TimeRange)>,
    wants_digest: bool,
) -> Option<Answer> {
    let (place, shared) = (node.feed.readers.clone().acquire_owned().await, node.clone());
    let reading = node.snapshots.runtime().spawn_blocking(move || {
        let view = shared.view.load_full();
        let read =
            |group, time_range: &_| runtime::read(view.as_ref()?, &shared.state, group, time_range);
        (read_in_bulk(&time_ranges, wants_digest, read), place)
    });
    let ((excerpts, bytes), _place) = reading.await.ok()?;
    node.feed.reads.add(excerpts.len() as u64);
    node.snapshots.pace_archiving(GROUP_BYTES * excerpts.len() + bytes).await;
    Some(Answer::Excerpts(excerpts))
}

pub(crate) async fn run_history_rpc(
    node: &Node,
    group: GroupId,
    history_rpc: HistoryRpc,
    heard: u64,
) -> Option<Answer> {
    let _place = node.feed.history_rpcs.acquire().await;
    let counter = match history_rpc {
        HistoryRpc::Expire(_) => &node.feed.expiries,
        HistoryRpc::Read(_) => &node.feed.reads,
        HistoryRpc::Pass => &node.feed.entries,
        HistoryRpc::Promote(_) => &node.feed.promotions,
    };
    let (sender, reply) = oneshot::channel();
    let waiter = Waiter::Local(Box::new(|reply| _ = sender.send(reply)));
    runtime::run_history_rpc(node, group, history_rpc, heard, waiter);
    let answer = Answer::from(reply.await.ok()?);
    if let Answer::Done(result) = &answer {
        counter.add(1);
        node.snapshots.pace_archiving(HISTORY_RPC_BYTES + result.len()).await;
    }
    Some(answer)
}
