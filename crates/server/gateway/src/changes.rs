//! The `Changes` service.

use crate::{Backend, admin::AdminService};
use quillmark_proto::{NowReply, NowRequest, changes_server::Changes};
use tonic::{Request, Response, Status};

#[tonic::async_trait]
impl<B: Backend> Changes for AdminService<B> {
    async fn now(&self, call: Request<NowRequest>) -> Result<Response<NowReply>, Status> {
        if let Some(after) = call.get_ref().hold_after {
            self.require_admin_quietly(call)?;
            self.timekeeper.hold(after).await;
        }
        self.timekeeper.now().await.map(Response::new)
    }
}
