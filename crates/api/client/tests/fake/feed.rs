//! A feed whose only change is as large as any can be.

use futures::stream::{self, BoxStream, StreamExt};
use quillmark_client::proto::{
    Change, ChangeBatch, ExpireRequest, FollowRequest, NowReply, NowRequest,
    changes_server::Changes,
};
use tonic::{Request, Response, Status};

pub(super) struct OneLargeChange;

#[tonic::async_trait]
impl Changes for OneLargeChange {
    type FollowStream = BoxStream<'static, Result<ChangeBatch, Status>>;

    async fn follow(
        &self,
        _: Request<FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        let changes = vec![Change { memo: vec![0; 300_000].into(), ..Change::default() }];
        Ok(Response::new(stream::iter([Ok(ChangeBatch { changes, ..<_>::default() })]).boxed()))
    }

    async fn now(&self, _: Request<NowRequest>) -> Result<Response<NowReply>, Status> {
        Err(Status::unimplemented(""))
    }

    async fn expire(&self, _: Request<ExpireRequest>) -> Result<Response<NowReply>, Status> {
        Err(Status::unimplemented(""))
    }
}
