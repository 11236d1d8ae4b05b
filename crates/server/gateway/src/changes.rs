//! The `Changes` service.

use crate::{
    Backend, ChangeBatches, admin::AdminService, connection::caller::Caller, peers::Peers,
};
use quillmark_proto::{
    ExpireRequest, FeedMessage, FollowRequest, NowReply, NowRequest, changes_server::Changes,
};
use std::time::Duration;
use tokio::time::timeout;
use tonic::{Request, Response, Status};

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
            // Any export tries this, so a refusal is nothing for the audit log.
            if !Caller::of(&call).is_admin() {
                return Err(Status::permission_denied("a hold needs the admin role"));
            }
            self.timekeeper.hold(after).await;
        }
        self.timekeeper.now().await.map(Response::new)
    }

    async fn follow(
        &self,
        call: Request<FollowRequest>,
    ) -> Result<Response<ChangeBatches>, Status> {
        self.backend.follow(call.into_inner(), self.feed_peers.clone()).map(Response::new)
    }

    async fn expire(&self, call: Request<ExpireRequest>) -> Result<Response<NowReply>, Status> {
        let ExpireRequest { through } = self.require_admin(call)?;
        let NowReply { time, kept_after } = self.timekeeper.now().await?;
        if through > time {
            return Err(Status::invalid_argument(format!(
                "{through} is in the future: ledger time is {time}"
            )));
        }
        self.backend.expire(through).await?;
        Ok(Response::new(NowReply { time, kept_after: kept_after.max(through) }))
    }
}
