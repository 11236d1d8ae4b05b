//! Sends postings to etcd's leader, as a user who knows its limits would.
//!
//! Each connection keeps a few transactions in flight, and puts all that has gathered meanwhile into
//! the next. etcd has no admission control, so the hot load is held to a number of open requests.

use super::{api, batch::Batch};
use crate::{EtcdLimits, answer::Answer};
use anyhow::Result;
use quillmark_proto::{Request, unix_micros};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, mpsc},
    time::timeout,
};
use tonic::{
    Code,
    transport::{Channel, Endpoint},
};

type Done = Box<dyn FnOnce(Answer) + Send>;

/// Where the leader is.
#[derive(Clone)]
pub(crate) struct Leader {
    /// Whether the connections that are made from this carry hot load.
    pub is_hot: bool,
    endpoint: Arc<Endpoint>,
    transactions: usize,
    /// A place for each request that all such connections together may have open.
    hot_places: Arc<Semaphore>,
}

#[derive(Clone)]
pub(crate) struct Client {
    leader: Leader,
    /// Deadlines bound what waits here.
    queue: mpsc::UnboundedSender<(Request, Done)>,
}

impl Leader {
    pub(super) fn at(endpoint: Endpoint, limits: EtcdLimits) -> Leader {
        let hot_places = Arc::new(Semaphore::new(limits.hot_requests.get()));
        let transactions = limits.transactions.get();
        Leader { is_hot: false, endpoint: Arc::new(endpoint), transactions, hot_places }
    }
}

impl Client {
    pub(crate) async fn connect(leader: Leader) -> Result<Client> {
        let (queue, arrivals) = mpsc::unbounded_channel();
        tokio::spawn(send_batches(leader.endpoint.connect().await?, leader.transactions, arrivals));
        Ok(Client { leader, queue })
    }

    pub(crate) fn submit(&self, request: Request, done: impl FnOnce(Answer) + Send + 'static) {
        let Leader { is_hot, hot_places, .. } = &self.leader;
        let Ok(place) = is_hot.then(|| hot_places.clone().try_acquire_owned()).transpose() else {
            return done(Answer::Busy);
        };
        let done = move |answer| {
            drop(place);
            done(answer);
        };
        assert!(
            self.queue.send((request, Box::new(done))).is_ok(),
            "the sender outlives its queue"
        );
    }
}

async fn send_batches(
    channel: Channel,
    in_flight: usize,
    mut arrivals: mpsc::UnboundedReceiver<(Request, Done)>,
) {
    let slots = Arc::new(Semaphore::new(in_flight));
    let mut waiting = VecDeque::new();
    while let Ok(slot) = slots.clone().acquire_owned().await {
        if waiting.is_empty() {
            let Some(first) = arrivals.recv().await else { return };
            waiting.push_back(first);
        }
        waiting.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
        let now = unix_micros();
        while let Some((_, done)) = waiting.pop_front_if(|it| it.0.deadline_unix_micros <= now) {
            done(Answer::Refused);
        }
        if let Some(batch) = Batch::take(&mut waiting) {
            let sending = send(channel.clone(), batch);
            tokio::spawn(async move {
                sending.await;
                drop(slot);
            });
        }
    }
}

async fn send(channel: Channel, batch: Batch<Done>) {
    let left = Duration::from_micros(batch.deadline_unix_micros().saturating_sub(unix_micros()));
    match timeout(left, api::transact(channel, batch.transaction())).await {
        Ok(Ok(response)) => batch.answers(response).for_each(|(done, answer)| done(answer)),
        Ok(Err(status)) if status.code() == Code::ResourceExhausted => {
            batch.callers().for_each(|done| done(Answer::Busy));
        }
        _ => batch.callers().for_each(|done| done(Answer::Unknown)),
    }
}
