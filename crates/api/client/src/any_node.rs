//! Calls that any node can answer.

use crate::{Client, Error, NodeConnection, client::MAX_REQUEST_TIMEOUT};
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_proto::{CLUSTER_HEADER, GetStatusRequest};
use rustc_hash::FxHashSet;
use std::{collections::VecDeque, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Response, Status};

/// About how long it waits before it asks a node again.
const PAUSE: Duration = Duration::from_millis(100);

impl Client {
    /// A connection to some node that has just answered.
    pub async fn any_node(&self) -> Result<NodeConnection, Error> {
        let greet = |node: NodeConnection| async move {
            let status = node.cluster().get_status(GetStatusRequest::default()).await?;
            Ok(status.map(|_| node))
        };
        self.ask_any(PAUSE, greet).await
    }

    /// Makes a call to one node after another, and round again, until one answers or the timeout is over.
    /// Each has a `head_start` on the next, or a quarter of the time left if that is less.
    pub(crate) async fn ask_any<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        head_start: Duration,
        call: impl Fn(NodeConnection) -> F,
    ) -> Result<T, Error> {
        let ask = async |address: String, pause: Duration| {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let outcome = match self.open(&address).await.ok() {
                Some(node) => Some(call(node).await),
                None => None,
            };
            (address, outcome)
        };
        let end = Instant::now() + self.options.timeout.min(MAX_REQUEST_TIMEOUT);
        let (mut known, mut failed) = (FxHashSet::default(), FxHashSet::default());
        let (mut turns, mut calls) = (VecDeque::new(), FuturesUnordered::new());
        let (mut met_member, mut met_stranger) = (false, false);
        while Instant::now() < end {
            turns.extend(self.addresses().into_iter().filter(|it| known.insert(it.clone())));
            if let Some(address) = turns.pop_front() {
                let pause = if failed.contains(&address) { PAUSE } else { Duration::ZERO };
                calls.push(ask(address, pause.mul_f64(rand::random_range(0.5..1.5))));
            }
            let left = end.saturating_duration_since(Instant::now());
            let wait = if turns.is_empty() { left } else { head_start.min(left / 4) };
            let Ok(Some((address, outcome))) = timeout(wait, calls.next()).await else { continue };
            match outcome {
                Some(Ok(reply)) => return Ok(reply.into_inner()),
                Some(Err(status)) => match status.code() {
                    Code::InvalidArgument => return Err(Error::Invalid(status.message().into())),
                    Code::PermissionDenied => return Err(Error::Denied(status.message().into())),
                    Code::OutOfRange => return Err(Error::TooOld),
                    _ if status.metadata().contains_key(CLUSTER_HEADER) => met_stranger = true,
                    _ => met_member = true,
                },
                None => self.suspect_stale_map(),
            }
            failed.insert(address.clone());
            turns.push_back(address);
            if met_stranger && !met_member && failed.len() == known.len() {
                break;
            }
        }
        Err(if met_stranger && !met_member { Error::OtherCluster } else { Error::Unavailable })
    }
}
