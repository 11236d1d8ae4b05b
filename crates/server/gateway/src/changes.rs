//! The `Changes` service.

use crate::{
    Backend, ChangeBatches, Room, admin::AdminService, connection::caller::Caller,
    shared::eviction::until_evicted,
};
use futures::TryStreamExt;
use quillmark_proto::{
    ExpireRequest, FollowRequest, NowReply, NowRequest,
    changes_server::Changes,
    follow_request::Start,
    limits::{Invalid, check_span, check_time},
    unix_micros,
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status};

/// A consumer that starts at its own time of day may be this far ahead.
const CLOCK_LEEWAY_NANOS: u64 = 2_000_000_000;
/// A node cannot tell a slow consumer from one that reads nothing, since their libraries read ahead. So a stream
/// that has run this long may have to give way to a newcomer. Only a consumer that still reads comes back.
const TURN: Duration = Duration::from_secs(60);
/// Long enough for the groups of a node that has just failed to find new leaders.
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(20);

#[tonic::async_trait]
impl<B: Backend> Changes for AdminService<B> {
    type FollowStream = ChangeBatches;

    async fn now(&self, call: Request<NowRequest>) -> Result<Response<NowReply>, Status> {
        if let Some(after) = call.get_ref().hold_after {
            if !Caller::of(&call).may_go_on_with(call.get_ref()) {
                return Err(Status::permission_denied("a hold needs the admin role"));
            }
            self.timestamp_service.hold(after).await?;
            return self.timestamp_service.time_for_cut().await.map(Response::new);
        }
        self.timestamp_service.now().await.map(Response::new)
    }

    async fn follow(
        &self,
        call: Request<FollowRequest>,
    ) -> Result<Response<ChangeBatches>, Status> {
        let (caller, request) = (Caller::of(&call).clone(), call.into_inner());
        let owner = caller.owner();
        check_time(request.through).map_err(invalid)?;
        if let Some(Start::After(after)) = request.start {
            check_span(after, request.through).map_err(invalid)?;
            // Only a start that seems to be ahead depends on the other nodes.
            let least = after.saturating_sub(CLOCK_LEEWAY_NANOS);
            if least / 1000 > unix_micros() {
                let time = self.timestamp_service.time_for_cut().await?.time;
                if least > time {
                    return Err(in_the_future(after, time));
                }
            }
        }
        let (pool, evicted) = (self.feed_memory.clone(), CancellationToken::new());
        let token = evicted.clone();
        let room: Room = Arc::new(move |bytes| {
            // One that is larger than the pool takes all of it, and so runs alone.
            let (reservation, bytes) =
                (pool.reserve(owner, &token), pool.limit().min(bytes as u64));
            reservation
                .try_take_turn(bytes, Instant::now(), TURN)
                .then(|| Box::new(reservation) as _)
        });
        let batches = caller.confine_feed(self.backend.follow(request, room)?);
        let status = Status::unavailable("this stream had to give way to another consumer's");
        Ok(Response::new(until_evicted(batches, (), evicted, status)))
    }

    async fn expire(&self, call: Request<ExpireRequest>) -> Result<Response<NowReply>, Status> {
        let ExpireRequest { through } = self.require_admin(call)?;
        check_time(through).map_err(invalid)?;
        let NowReply { time, kept_after } = self.timestamp_service.time_for_cut().await?;
        if through > time {
            return Err(in_the_future(through, time));
        }
        self.await_watermark(through.max(kept_after.saturating_add(1))).await?;
        self.backend.expire(through).await?;
        Ok(Response::new(NowReply { time, kept_after: kept_after.max(through) }))
    }
}

impl<B: Backend> AdminService<B> {
    /// Waits until every group is final through `time`. Before that, a payer's history may be all that tells of a credit.
    async fn await_watermark(&self, time: u64) -> Result<(), Status> {
        let start = Some(Start::After(time - 1));
        let request = FollowRequest { start, through: time, ..FollowRequest::default() };
        let batches = self.backend.follow(request, Arc::new(|_| Some(Box::new(()) as _)))?;
        let why =
            "a group cannot serve, or has an undecided transaction that is no later than that time";
        let ended = timeout(WATERMARK_TIMEOUT, batches.try_for_each(async |_| Ok(()))).await;
        ended.map_err(|_| Status::unavailable(why))?
    }
}

fn invalid(why: Invalid) -> Status {
    Status::invalid_argument(why.to_string())
}

fn in_the_future(asked: u64, time: u64) -> Status {
    Status::invalid_argument(format!("{asked} is in the future: ledger time is {time}"))
}
