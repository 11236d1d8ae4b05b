//! `Cluster.Move`: asks the metadata group for a move.
//!
//! The move itself needs nothing from here, so it goes on if the caller or this node leaves.

use super::removals;
use crate::Node;
use quillmark_control::{Committed, RemovalWatch};
use quillmark_gateway::Removals;
use quillmark_placement::{Command, Outcome, Refused};
use quillmark_proto::MoveRequest;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};
use tonic::Status;

/// How long a move waits for an earlier move of the same group to finish, and how often it looks.
const QUEUE_LIMIT: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(200);

pub(crate) async fn start(node: &Arc<Node>, request: MoveRequest) -> Result<Removals, Status> {
    let MoveRequest { groups, from, to, move_id, report_voted_out } = request;
    // It is empty or whole. Even a caller without one needs one, because `record` retries.
    let move_id = Some(move_id[..].try_into().unwrap_or_else(|_| rand::random()));
    let Committed { outcome, version } =
        record(node, Command::Move { groups, from, to, move_id }).await?;
    let Outcome::Moving(pending) = outcome else {
        return Err(Status::internal("the move was not recorded as one"));
    };
    Ok(removals::watch(node, from, RemovalWatch::new(pending, version), report_voted_out))
}

async fn record(node: &Node, command: Command) -> Result<Committed, Status> {
    let give_up = Instant::now() + QUEUE_LIMIT;
    loop {
        match node.control.command(command.clone()).await? {
            Ok(recorded) => return Ok(recorded),
            Err(refused) if refused.is_retryable() && Instant::now() < give_up => {
                sleep(RETRY).await
            }
            Err(refused) => return Err(status_of(&refused)),
        }
    }
}

fn status_of(refused: &Refused) -> Status {
    match refused {
        _ if refused.is_retryable() => Status::unavailable(refused.to_string()),
        Refused::WrongNodeState { .. }
        | Refused::Witness(_)
        | Refused::ChangesRole(_)
        | Refused::CostsMajority { .. }
        | Refused::TooManySpans
        | Refused::Provisional { .. }
        | Refused::NowhereToPut(_) => Status::failed_precondition(refused.to_string()),
        _ => Status::invalid_argument(refused.to_string()),
    }
}
