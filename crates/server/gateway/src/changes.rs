//! The `Changes` service.

use crate::{
    Backend, ChangeBatches, admin::AdminService, connection::caller::Caller, peers::Peers,
};
use quillmark_proto::{
    ExpireRequest, FeedMessage, FollowRequest, NowReply, NowRequest,
    changes_server::Changes,
    follow_request::Start,
    limits::{Invalid, check_span, check_time},
    unix_micros,
};
use std::time::Duration;
use tokio::time::timeout;
use tonic::{Request, Response, Status};

/// A consumer that starts at its own time of day may be this far ahead.
const CLOCK_LEEWAY_NANOS: u64 = 2_000_000_000;

/// How a stream reaches other nodes. No forwarded request shares these connections, or waits behind their answers.
pub struct FeedPeers(pub(crate) Peers);

impl FeedPeers {
    /// `None` unless that node answers within `patience`.
    pub async fn ask(
        &self,
        (node, address): (u32, String),
        question: FeedMessage,
        patience: Duration,
    ) -> Option<FeedMessage> {
        let peer = self.0.reach(node, address, patience).await?;
        Some(timeout(patience, peer.admin().ask_feed(question)).await.ok()?.ok()?.into_inner())
    }
}

#[tonic::async_trait]
impl<B: Backend> Changes for AdminService<B> {
    type FollowStream = ChangeBatches;

    async fn now(&self, call: Request<NowRequest>) -> Result<Response<NowReply>, Status> {
        if let Some(after) = call.get_ref().hold_after {
            if !Caller::of(&call).may_go_on_with(call.get_ref()) {
                return Err(Status::permission_denied("a hold needs the admin role"));
            }
            self.timekeeper.hold(after).await?;
        }
        self.timekeeper.now().await.map(Response::new)
    }

    async fn follow(
        &self,
        call: Request<FollowRequest>,
    ) -> Result<Response<ChangeBatches>, Status> {
        let request = call.into_inner();
        if let Some(Start::After(after)) = request.start {
            check_span(after, request.through).map_err(invalid)?;
            // Only a start that seems to be ahead depends on the other nodes.
            let least = after.saturating_sub(CLOCK_LEEWAY_NANOS);
            if least / 1000 > unix_micros() {
                let time = self.timekeeper.now().await?.time;
                if least > time {
                    return Err(in_the_future(after, time));
                }
            }
        }
        self.backend.follow(request, self.feed_peers.clone()).map(Response::new)
    }

    async fn expire(&self, call: Request<ExpireRequest>) -> Result<Response<NowReply>, Status> {
        let ExpireRequest { through } = self.require_admin(call)?;
        check_time(through).map_err(invalid)?;
        let NowReply { time, kept_after } = self.timekeeper.now().await?;
        if through > time {
            return Err(in_the_future(through, time));
        }
        self.backend.expire(through).await?;
        Ok(Response::new(NowReply { time, kept_after: kept_after.max(through) }))
    }
}

fn invalid(why: Invalid) -> Status {
    Status::invalid_argument(why.to_string())
}

fn in_the_future(asked: u64, time: u64) -> Status {
    Status::invalid_argument(format!("{asked} is in the future: ledger time is {time}"))
}
